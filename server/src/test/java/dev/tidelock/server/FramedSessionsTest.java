package dev.tidelock.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.tidelock.client.frames.Frames;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.model.Value;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes that docs/internals/frames.md describes, and the same endings as {@link StreamEndingsTest} has for gRPC. */
class FramedSessionsTest {
    private static final byte[] PREFACE = "TIDELOCK frames v1.0\r\n\r\n".getBytes(US_ASCII);

    private record Frame(int type, int stream, ByteBuffer payload) {}

    private final StubMember member = StubMember.start("s1");
    private final StubShard shard = member.shard;

    @AutoClose
    private final Socket socket;

    private final DataInputStream in;

    FramedSessionsTest() throws IOException {
        HostAndPort server = HostAndPort.fromString(member.self().address());
        socket = new Socket(server.getHost(), server.getPort());
        socket.setSoTimeout(20_000);
        in = new DataInputStream(socket.getInputStream());
        socket.getOutputStream().write(PREFACE);
        assertThat(in.readNBytes(PREFACE.length)).isEqualTo(PREFACE);
    }

    @AfterEach
    void stop() {
        member.stopServer();
    }

    @Test
    void sessionsShareAConnectionAndEndApart() throws Exception {
        open(1, false);
        open(2, false);
        send(Frames.END, 1, new byte[0]);
        assertThat(shard.next()).isEqualTo("close");

        send(Frames.LAST, 2, RawStream.takes(1, 1).build().toByteArray());
        assertThat(shard.next()).isEqualTo("take 1");
        shard.answer(caller -> caller.completed(1, 6, false, Value.json("7")));

        Frame answer = next(Frames.LAST);
        assertThat(answer.stream()).isEqualTo(2);
        assertThat(Response.parseFrom(answer.payload())
                        .getCompleted(0)
                        .getValues(0)
                        .toStringUtf8())
                .isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource({"false, close", "true, detach"})
    void anEndWithdrawsUnlessTheClientReconnects(boolean reconnects, String ending) throws Exception {
        open(1, reconnects);
        send(Frames.END, 1, new byte[0]);
        assertThat(shard.next()).isEqualTo(ending);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDeathOfTheClientsProcessWithdraws(boolean withUnreadData) throws Exception {
        open(1, true);
        socket.setSoLinger(withUnreadData, 0);
        socket.close();
        assertThat(shard.next()).isEqualTo("close");
    }

    @Test
    void aServerThatStopsWithdrawsNothing() throws Exception {
        open(1, false);
        member.stopServer();
        assertThat(shard.next()).isEqualTo("detach");
    }

    @Test
    void aMalformedFrameEndsTheConnectionAndWithdrawsNothing() throws Exception {
        open(1, false);
        send(99, 1, new byte[3]);
        assertThat(shard.next()).isEqualTo("detach");
        assertThat(in.readAllBytes()).hasSizeLessThan(100);
    }

    @Test
    void aFramePastTheLimitIsNotWaitedFor() throws Exception {
        open(1, false);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Frames.HEADER_BYTES)
                        .putInt(Frames.OPEN << 24 | (Frames.MOST_BYTES + 1))
                        .array());
        assertThat(in.readAllBytes()).isEmpty();
    }

    @Test
    void aMalformedRequestEndsOnlyItsStream() throws Exception {
        open(1, false);
        send(Frames.LAST, 1, new byte[] {-1});
        assertThat(next(Frames.END).stream()).isEqualTo(1);
        assertThat(shard.next()).isEqualTo("detach");

        send(Frames.PING, 0, new byte[0]);
        assertThat(next(Frames.PONG).payload().getInt()).isEqualTo(200);
    }

    @Test
    void aRequestPastTheLimitIsRefused() throws Exception {
        open(1, false);
        for (int piece = 0; piece <= 512; piece++) {
            send(Frames.PART, 1, new byte[Frames.PIECE_BYTES]);
        }

        Response response = Response.getDefaultInstance();
        while (!response.hasError()) {
            response = Response.parseFrom(next(Frames.LAST).payload());
        }
        assertThat(response.getError().getCode()).isEqualTo(Error.Code.TOO_LARGE);
    }

    private void open(int stream, boolean reconnects) throws Exception {
        send(Frames.OPEN, stream, new byte[0]);
        Open.Builder open = Open.newBuilder()
                .setPort("orders/out")
                .setClient("c" + stream)
                .setProtocol(1)
                .setReconnects(reconnects);
        send(Frames.LAST, stream, Request.newBuilder().setOpen(open).build().toByteArray());
        assertThat(next(Frames.OPEN).stream()).isEqualTo(stream);
        assertThat(shard.next()).isEqualTo("open orders/out c" + stream);
    }

    private void send(int type, int stream, byte[] payload) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(Frames.HEADER_BYTES + payload.length);
        socket.getOutputStream()
                .write(frame.putInt(type << 24 | payload.length)
                        .putInt(stream)
                        .put(payload)
                        .array());
    }

    private Frame next(int type) throws IOException {
        while (true) {
            int head = in.readInt();
            var frame = new Frame(head >>> 24, in.readInt(), ByteBuffer.wrap(in.readNBytes(head & 0xffffff)));
            if (frame.type() == type) {
                return frame;
            }
        }
    }
}
