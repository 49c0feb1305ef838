package dev.tidelock.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.client.frames.Frames;
import dev.tidelock.client.frames.Multiplexer;
import dev.tidelock.client.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The client's end of one socket of a {@link FramedChannel}. Owned by the connection's loop. */
final class FramedConnection extends Multiplexer {
    private final FramedChannel owner;

    /** The calls for which a pong stands for the answer to a ping. */
    private final Set<FramedCall> listening = new LinkedHashSet<>(0);

    private Response pong = Response.getDefaultInstance();
    private @Nullable Throwable failure;
    private long pingedAtTick = -1;
    private int lastStream;

    FramedConnection(FramedChannel owner) {
        this.owner = owner;
    }

    int nextStream() {
        do {
            lastStream++;
        } while (lastStream == 0 || stream(lastStream) != null);
        return lastStream;
    }

    /** Why it has closed, if that is known. */
    @Nullable
    Throwable failure() {
        return failure;
    }

    /** The call hears each pong from now on, so all such calls fall due together, and share one ping. */
    void pingFor(FramedCall call, long tick) {
        listening.add(call);
        if (pingedAtTick != tick) {
            pingedAtTick = tick;
            send(Frames.PING, 0);
        }
    }

    void stopListening(FramedCall call) {
        listening.remove(call);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        sendPreface();
        send(Frames.HELLO, 0, owner.authority().getBytes(UTF_8));
    }

    @Override
    protected void onGreeted() {
        owner.greeted(this);
    }

    @Override
    protected void onControl(int type, int stream, ByteBuf payload) {
        if (type == Frames.OPEN && stream(stream) instanceof FramedCall.Stream opened) {
            opened.onAccepted();
        } else if (type == Frames.PONG) {
            int adviceMillis = payload.readInt();
            if (adviceMillis != pong.getPingAfterMs()) {
                pong = Response.newBuilder().setPingAfterMs(adviceMillis).build();
            }
            pingedAtTick = -1;
            List.copyOf(listening).forEach(call -> call.onPong(pong));
        }
    }

    @Override
    protected void onPartOfFrame(int stream) {
        owner.traffic.noteArrival();
    }

    @Override
    protected int pongNumber() {
        return 0;
    }

    @Override
    protected void onIdle() {
        owner.reviewIdleness();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failure = failure == null ? cause : failure;
        close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        owner.closed(this, failure instanceof CorruptedFrameException);
        super.channelInactive(context);
    }
}
