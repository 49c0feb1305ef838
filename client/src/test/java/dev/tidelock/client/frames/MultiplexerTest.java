package dev.tidelock.client.frames;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultiplexerTest {
    private static final int WINDOW = 100_000;
    private static final int MOST_BYTES = 500_000;
    private static final FramedStream.Side<BytesValue> SIDE =
            new FramedStream.Side<>(BytesValue.parser(), WINDOW, WINDOW, 30_000, MOST_BYTES);

    private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(true);
    private final Peer near = new Peer();
    private final Peer far = new Peer();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void eachStreamGetsItsMessagesInOrderHoweverTheyAreCutAndHeldBack(int seed) {
        random.setSeed(seed);
        List<Stream> senders = IntStream.range(0, 5).mapToObj(near::open).toList();
        List<Stream> receivers = IntStream.range(0, 5).mapToObj(far::open).toList();
        for (int step = 0; step < 1500; step++) {
            int id = random.nextInt(5);
            switch (random.nextInt(5)) {
                case 0, 1 -> {
                    if (senders.get(id).isReady()) {
                        senders.get(id).send(random.nextInt(1 << random.nextInt(19)));
                    }
                }
                case 2 -> receivers.get(id).request(random.nextInt(3));
                case 3 -> near.setWritable(random.nextInt(4) > 0);
                default -> exchange();
            }
        }
        near.setWritable(true);
        receivers.forEach(stream -> stream.request(10_000));
        far.socket.runPendingTasks();
        senders.forEach(Stream::end);
        settle();

        for (int id = 0; id < 5; id++) {
            assertThat(receivers.get(id).received).isEqualTo(senders.get(id).sent);
            assertThat(receivers.get(id).end).isEqualTo(FramedStream.End.BY_PEER);
        }
        assertThat(memory.metric().usedDirectMemory()).isZero();
    }

    @Test
    void aStreamThatIsNotReadHoldsOnlyItsWindowAndHoldsUpNoOther() {
        Stream stalled = near.open(1);
        far.open(1);
        for (int round = 0; round < 100 && stalled.isReady(); round++) {
            stalled.send(10_000);
            settle();
        }
        Stream other = far.open(2);
        other.request(1);
        near.open(2).send(5);
        settle();

        assertThat(stalled.sent.size()).isBetween(10, 14);
        assertThat(other.received).hasSize(1);
    }

    @Test
    void smallMessagesOfManyStreamsLeaveInOneWrite() {
        settle();
        near.socket.pipeline().fireChannelReadComplete();
        IntStream.range(0, 100).forEach(id -> near.open(id).send(20));
        near.socket.runPendingTasks();

        assertThat(near.socket.outboundMessages()).hasSize(1);
    }

    @Test
    void aSmallMessagePassesAnotherStreamsLargeOne() {
        near.open(1).send(90_000);
        near.open(2).send(5);
        far.open(1).request(1);
        far.open(2).request(1);
        settle();

        assertThat(far.order).containsExactly(2, 1);
    }

    @Test
    void aMessagePastTheLimitIsNotKept() {
        Stream receiver = far.open(1);
        receiver.request(2);
        Stream sender = near.open(1);
        sender.send(MOST_BYTES + 1);
        sender.send(1);
        settle();

        assertThat(receiver.tooLarge).isTrue();
        assertThat(receiver.received).isEmpty();
        assertThat(receiver.holdsBuffers()).isFalse();
    }

    @Test
    void aPeerThatIgnoresItsCreditIsFoundOut() {
        far.open(1);
        for (int piece = 0; piece < 9; piece++) {
            near.send(Frames.LAST, 1, new byte[Frames.PIECE_BYTES]);
        }

        assertThatThrownBy(this::settle).isInstanceOf(CorruptedFrameException.class);
    }

    @Test
    void aClosedConnectionEndsItsStreamsAndFreesTheirBuffers() {
        Stream sender = near.open(1);
        Stream receiver = far.open(1);
        sender.send(3 * WINDOW);
        settle();

        near.close();
        far.socket.unsafe().close(far.socket.voidPromise());
        settle();

        assertThat(List.of(sender.end, receiver.end)).containsOnly(FramedStream.End.WITH_CONNECTION);
        assertThat(near.wasClosedHere()).isTrue();
        assertThat(far.wasClosedHere()).isFalse();
        assertThat(memory.metric().usedDirectMemory()).isZero();
    }

    private void settle() {
        boolean moved = true;
        while (moved) {
            moved = exchange();
        }
    }

    private boolean exchange() {
        boolean there = pass(near, far);
        return pass(far, near) || there;
    }

    private boolean pass(Peer from, Peer to) {
        from.socket.runPendingTasks();
        boolean any = !from.socket.outboundMessages().isEmpty();
        for (ByteBuf bytes = from.socket.readOutbound(); bytes != null; bytes = from.socket.readOutbound()) {
            while (bytes.isReadable() && to.socket.isOpen()) {
                int count = Math.min(bytes.readableBytes(), 1 + random.nextInt(1 << random.nextInt(17)));
                to.socket.writeInbound(Unpooled.buffer().writeBytes(bytes, count));
            }
            bytes.release();
        }
        return any;
    }

    private final class Peer extends Multiplexer {
        final EmbeddedChannel socket = new EmbeddedChannel(this);
        final List<Integer> order = new ArrayList<>();

        Peer() {
            socket.config().setAllocator(memory);
            sendPreface();
        }

        Stream open(int id) {
            Stream stream = new Stream(this, id);
            stream.register();
            return stream;
        }

        void setWritable(boolean writable) {
            socket.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
        }

        @Override
        protected void onGreeted() {}

        @Override
        protected void onControl(int type, int stream, ByteBuf payload) {}

        @Override
        protected int pongNumber() {
            return 0;
        }

        @Override
        protected void onIdle() {}
    }

    private final class Stream extends FramedStream<BytesValue> {
        final List<BytesValue> sent = new ArrayList<>();
        final List<BytesValue> received = new ArrayList<>();
        final Peer peer;

        @Nullable
        End end;

        boolean tooLarge;

        Stream(Peer peer, int id) {
            super(peer, id, SIDE);
            this.peer = peer;
        }

        void send(int bytes) {
            byte[] content = new byte[bytes];
            random.nextBytes(content);
            BytesValue message = BytesValue.of(ByteString.copyFrom(content));
            sent.add(message);
            send(message, message.getSerializedSize(), BytesValue::writeTo);
        }

        @Override
        protected void onMessage(BytesValue message) {
            received.add(message);
            peer.order.add(id);
        }

        @Override
        protected void onReady() {}

        @Override
        protected void onEnd(End how) {
            end = how;
        }

        @Override
        protected void onFailure(Exception cause) {
            throw new AssertionError(cause);
        }

        @Override
        protected void onTooLarge() {
            tooLarge = true;
        }

        @Override
        protected void onArrival() {}
    }
}
