package dev.tidelock.cluster.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Service;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssertAlternative;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CallsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration LONG = PATIENCE.multipliedBy(2);
    private static final ByteString PING = ByteString.copyFromUtf8("ping");

    private final ServerLoop loop = ServerLoop.start();
    private final BlockingQueue<CompletableFuture<ByteString>> held = new LinkedBlockingQueue<>();
    private final Transport b = listen("b");
    private final Calls answering = new Calls(b);
    private final Transport a = listen("a");
    private final Calls asking = new Calls(a);

    CallsTest() throws IOException {
        a.setAddress("b", b.address());
        answering.serve("hold", (_, _) -> {
            var reply = new CompletableFuture<ByteString>();
            held.add(reply);
            return reply;
        });
    }

    @AfterEach
    void stop() {
        asking.close();
        answering.close();
        loop.close();
    }

    private Transport listen(String id) throws IOException {
        return Transport.start(
                loop, new TransportOptions("harbour", id, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }

    private static Service echo(Calls calls, String name) {
        return calls.serve(name, (_, request) -> completedFuture(request));
    }

    private CompletableFuture<ByteString> nextHeld() {
        return Uninterruptibles.takeUninterruptibly(held);
    }

    private static ThrowableAssertAlternative<?> failureOf(CompletableFuture<?> future) {
        return assertThat(future).failsWithin(PATIENCE).withThrowableThat().havingCause();
    }

    private static void assertGetsCancelled(CompletableFuture<?> future) {
        assertThat(future).failsWithin(PATIENCE);
        assertThat(future).isCancelled();
    }

    @Test
    void aCallIsAnsweredOrSaysWhyNot() {
        echo(answering, "echo");
        answering.serve("full", (from, _) -> {
            throw new ClusterException(ClusterException.Kind.REFUSED, "no room for " + from);
        });
        Service echo = echo(asking, "echo");
        assertThat(echo.call("a", PING, LONG)).succeedsWithin(PATIENCE).isEqualTo(PING);
        assertThat(echo.call("b", PING, LONG)).succeedsWithin(PATIENCE).isEqualTo(PING);
        failureOf(echo(asking, "full").call("b", PING, LONG))
                .withMessage("no room for a")
                .isInstanceOfSatisfying(
                        ClusterException.class, e -> assertThat(e.kind()).isEqualTo(ClusterException.Kind.REFUSED));
        failureOf(echo(asking, "later").call("b", PING, LONG)).withMessage("server b is still starting");
        failureOf(echo.call("nobody", PING, LONG)).withMessageContaining("its address is not known");
    }

    @Test
    void aRequestOrReplyPastTheLimitFailsItsCall() {
        ByteString huge = UnsafeByteOperations.unsafeWrap(new byte[Transport.MAX_MESSAGE_BYTES]);
        answering.serve("huge", (_, _) -> completedFuture(huge));
        Service service = echo(asking, "huge");
        failureOf(service.call("b", huge, LONG)).withMessageContaining("over the limit");
        failureOf(service.call("b", PING, LONG)).withMessageContaining("over the limit");
    }

    @Test
    void aDeadlineEndsItsOwnCallAndHandlerOnly() {
        Service hold = echo(asking, "hold");
        var patient = hold.call("b", PING, LONG);
        var patientReply = nextHeld();
        failureOf(hold.call("b", PING, Duration.ofMillis(50))).withMessageContaining("did not answer in 50 ms");
        assertGetsCancelled(nextHeld());
        patientReply.complete(PING);
        assertThat(patient).succeedsWithin(PATIENCE).isEqualTo(PING);
    }

    @Test
    void aLostConnectionEndsTheCallAtBothEnds() {
        var call = echo(asking, "hold").call("b", PING, LONG);
        var reply = nextHeld();
        a.setAddress("b", "no-port");
        failureOf(call).withMessage("server b cannot be reached: its address changed");
        assertGetsCancelled(reply);
    }

    @Test
    void aReplyMeantForAnEarlierRunAnswersNothing() {
        var abandoned = echo(asking, "hold").call("b", PING, LONG);
        var lateReply = nextHeld();
        asking.close();
        failureOf(abandoned).withMessageContaining("stopping");

        try (var restarted = new Calls(a)) {
            var fresh = echo(restarted, "hold").call("b", PING, LONG);
            var freshReply = nextHeld();
            lateReply.complete(ByteString.EMPTY);
            freshReply.complete(PING);
            assertThat(fresh).succeedsWithin(PATIENCE).isEqualTo(PING);
        }
    }
}
