package dev.tidelock.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidelock.client.Coalescing;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Problem;
import dev.tidelock.model.Operation;
import dev.tidelock.net.Sockets;
import dev.tidelock.server.Http.Answer;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An HTTP request at a server that does not lead its port. */
class ForwardingTest {
    private static final String PUT = "{'port': 'orders/in', 'client': 'c', 'seq': 1, 'value': 7}";
    private static final String BATCH = PUT.replace("'value': 7", "'values': [" + "7, ".repeat(99) + "7]");
    private static final String NAME = "{'port': 'orders/in', 'client': 'c'}";

    private final StubMember entry = StubMember.start("entry");
    private final StubMember leader = StubMember.start("leader");
    private final StubMember successor = StubMember.start("successor");
    private final Http http = new Http(URI.create(entry.self().http()));

    ForwardingTest() throws IOException {
        entry.follow(leader);
    }

    @AfterEach
    void stop() {
        List.of(entry, leader, successor).forEach(StubMember::stopServer);
    }

    @Test
    void itFollowsALeaderThatStepsDown() throws Exception {
        CompletableFuture<Answer> answer = putAtLeader();
        entry.follow(successor);
        leader.follow(successor);
        completeAtSuccessor(answer);
    }

    @Test
    void itLeavesALeaderThatHasFallenSilent() throws Exception {
        CompletableFuture<Answer> answer = putAtLeader();
        entry.follow(successor);
        completeAtSuccessor(answer);
        expectOnlyDetach(leader);
    }

    @Test
    void itWaitsOutAnElection() throws Exception {
        entry.follow(null);
        CompletableFuture<Answer> answer = http.postLater("put", PUT);
        assertThat(http.post("put", PUT.replace("}", ", 'timeoutMs': 0}")).field("reason"))
                .contains("no leader");
        entry.follow(successor);
        completeAtSuccessor(answer);
    }

    @Test
    void aSilentLeaderMeansUnknownAndTheRequestIsLeftToItsTimeout() throws Exception {
        Answer answer = http.post("put", PUT.replace("}", ", 'timeoutMs': 50}"));
        assertThat(answer.status()).isEqualTo(503);
        assertThat(answer.field("outcome")).isEqualTo("unknown");
        expectPut(leader);
        expectOnlyDetach(leader);
    }

    @Test
    void aClosedConnectionWithdrawsTheRequestAtTheLeader() throws Exception {
        try (var _ = http.write(Http.rawPost("put", PUT))) {
            expectPut(leader);
        }
        assertThat(leader.shard.next()).isEqualTo("detach");
        expectWithdrawal(leader);
    }

    @Test
    void stayIsRefusedWhileALeaderMayBeOfAReleaseThatIgnoresIt() throws Exception {
        entry.level = 2;

        Answer answer = http.post("put", PUT.replace("}", ", 'stay': true}"));

        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.field("error")).contains("upgrade --finish");
        assertThat(leader.shard.heard).isEmpty();
    }

    @Test
    void aWithdrawalFollowsTheLeadUntilItIsSaved() throws Exception {
        try (var _ = http.write(Http.rawPost("put", PUT))) {
            expectPut(leader);
            entry.follow(null);
            leader.follow(null);
            entry.doubted.join();
        }
        // Time for the close to be noticed while there is no leader.
        Thread.sleep(300);
        entry.follow(successor);
        expectWithdrawal(successor);

        StubMember third = StubMember.start("third");
        try {
            entry.follow(third);
            expectWithdrawal(third);
            assertThat(third.shard.ticket).isPositive().isEqualTo(leader.shard.ticket);
            third.shard.answer(caller -> {
                caller.opened(Operation.PUT, 1, 0);
                caller.rejected(1, Problem.CONFLICT, "not settled");
            });
            expectOnlyDetach(third);
        } finally {
            third.stopServer();
        }
    }

    @Test
    void aWithdrawalOutlastsTheTimeoutOfItsRequest() throws Exception {
        try (var _ = http.write(Http.rawPost("put", PUT.replace("}", ", 'timeoutMs': 3000}")))) {
            expectPut(leader);
        }
        assertThat(leader.shard.next()).isEqualTo("detach");
        expectWithdrawal(leader);
        entry.follow(null);
        Thread.sleep(4_000);

        entry.follow(successor);

        expectWithdrawal(successor);
    }

    @Test
    void resumeReadsAgainIfADoneTakesItsPageAway() throws Exception {
        CompletableFuture<Answer> answer = http.postLater("resume", "{'port': 'orders/in', 'client': 'c'}");
        awaitHeard("open orders/in c");
        leader.shard.answer(caller -> caller.opened(Operation.PUT, 2, 0));
        awaitHeard("recall 1");
        leader.shard.answer(caller -> {
            caller.opened(Operation.PUT, 2, 1);
            caller.rejected(1, Problem.GONE, "at or below done");
        });

        assertThat(answer.join())
                .isEqualTo(
                        new Answer(
                                200,
                                "{\"operation\":\"put\",\"generation\":\"home.0\",\"nextSeq\":2,\"done\":1,\"savedThrough\":1,\"kept\":[]}"));
    }

    private void awaitHeard(String wanted) throws InterruptedException {
        String heard;
        do {
            heard = leader.shard.next();
        } while (!heard.equals(wanted));
    }

    @Test
    void aForwarderThatStopsWithdrawsNothing() throws Exception {
        try (var _ = http.write(Http.rawPost("put", PUT))) {
            expectPut(leader);
            entry.stopServer();
            expectOnlyDetach(leader);
        }
    }

    @Test
    void anOverloadedShardRefusesQuickly() {
        leader.shard.fill();
        assertThat(http.post("put", PUT).status()).isEqualTo(429);
    }

    @Test
    void aRejectionAfterATryThatMayHaveFiredIsUnknown() throws Exception {
        CompletableFuture<Answer> answer = putAtLeader();
        successor.shard.fill();
        entry.follow(successor);
        assertThat(answer.join().field("outcome")).isEqualTo("unknown");
    }

    @Test
    void aLargeBatchThatIsRejectedIsNotUnknown() throws Exception {
        CompletableFuture<Answer> answer = http.postLater("put", BATCH);

        answerBatch(answer, (caller, seq) -> caller.rejected(seq, Problem.GONE, "x".repeat(200)));

        assertThat(answer.join().status()).isEqualTo(410);
    }

    @Test
    void aLargeRepeatOfAnOldGenerationGetsItsOutcomes() throws Exception {
        CompletableFuture<Answer> answer = http.postLater("put", BATCH);

        answerBatch(answer, (caller, seq) -> caller.refused(seq, "x".repeat(200)));

        assertThat(answer.join().status()).isEqualTo(207);
    }

    /** At each try, and without {@code opened}. */
    private void answerBatch(CompletableFuture<Answer> answer, ObjIntConsumer<Caller> each)
            throws InterruptedException {
        while (!answer.isDone()) {
            if ("put 100 7".equals(leader.shard.heard.poll(10, TimeUnit.MILLISECONDS))) {
                leader.shard.answer(caller -> IntStream.rangeClosed(1, 100).forEach(seq -> each.accept(caller, seq)));
            }
        }
    }

    @Test
    void aRequestAtAHaltedPartIsUnknownAndSaysWhy() throws Exception {
        CompletableFuture<Answer> answer = putAtLeader();
        leader.shard.answer(caller -> caller.failed(Problem.HALTED, "orders is halted"));
        assertThat(answer.join().status()).isEqualTo(503);
        assertThat(answer.join().field("reason")).contains("orders is halted");
    }

    @Test
    void aSupersededRequestIsUnknownAndNotRefused() throws Exception {
        CompletableFuture<Answer> answer = putAtLeader();
        leader.shard.answer(caller -> caller.opened(Operation.PUT, 1, 0));
        leader.shard.answer(caller -> caller.failed(Problem.SUPERSEDED, "the client resumed elsewhere"));
        assertThat(answer.join().status()).isEqualTo(503);
    }

    @Test
    void aCloseBehindALongPipelineWithdrawsItsFirstRequest() throws Exception {
        try (var socket = http.write(Http.rawPost("put", PUT).repeat(40))) {
            expectPut(leader);
            assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
                    .isEqualTo("HTTP/1.1 100");
        }
        assertThat(leader.shard.next()).isEqualTo("detach");
        expectWithdrawal(leader);
    }

    @Test
    void aRequestThatComesTogetherWithItsCloseIsNeverSent() throws Exception {
        assumeTrue(Epoll.isAvailable());
        int tries = 1;
        while (!putsAndClosesAtOnce("c" + tries)) {
            tries++;
        }

        Thread.sleep(500);
        assertThat(leader.shard.heard).doesNotContain("open orders/in c" + tries);
        if (tries == 1) {
            assertThat(leader.shard.heard).isEmpty();
        }
    }

    /** Returns false if it took so long that the cork, which holds for 200 ms, may have let the request go first. */
    private boolean putsAndClosesAtOnce(String client) throws InterruptedException {
        EventLoopGroup threads = Sockets.newThreads(Thread.ofPlatform().factory(), Coalescing.handlers(() -> false));
        try {
            URI address = URI.create(entry.self().http());
            Channel corked = new Bootstrap()
                    .group(threads)
                    .channel(Sockets.dialling())
                    .option(EpollChannelOption.TCP_CORK, true)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(address.getHost(), address.getPort())
                    .sync()
                    .channel();
            long corkedNanos = System.nanoTime();
            corked.writeAndFlush(Unpooled.copiedBuffer(
                            Http.rawPost("put", PUT.replace("'c'", "'" + client + "'")), US_ASCII))
                    .addListener(ChannelFutureListener.CLOSE);
            corked.closeFuture().sync();
            return System.nanoTime() - corkedNanos < TimeUnit.MILLISECONDS.toNanos(150);
        } finally {
            threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void aRequestWithoutTheCurrentGenerationIsToldWhatToSend() throws Exception {
        CompletableFuture<Answer> answer = putAtLeader();

        leader.shard.answer(caller -> caller.failed(Problem.SUPERSEDED, "resumed"));

        assertThat(answer.join().status()).isEqualTo(412);
        assertThat(answer.join().field("error")).contains("resumed", "'generation'", "/v1/resume");
    }

    @Test
    void aRequestThatMayHaveBeenAcceptedStaysInItsGenerationAndEndsUnknown() throws Exception {
        CompletableFuture<Answer> answer = http.postLater("put", PUT.replace("'c'", "'c', 'generation': 'home.46'"));
        expectPut(leader);
        entry.follow(successor);
        expectPut(successor);
        assertThat(successor.shard.lastOpening.generation()).isEqualTo(0x46);

        successor.shard.answer(caller -> caller.failed(Problem.FORGOTTEN, "erased"));

        assertThat(answer.join().field("outcome")).isEqualTo("unknown");
        assertThat(successor.shard.heard).isEmpty();
    }

    @Test
    void aResumeThatNamesItsPredecessorNeverFollowsAnother() throws Exception {
        CompletableFuture<Answer> answer =
                http.postLater("resume", NAME.replace("'c'", "'c', 'generation': 'home.46'"));
        awaitHeard("open orders/in c");
        assertThat(leader.shard.lastOpening.follows()).isEqualTo(0x46);

        leader.shard.answer(caller -> {
            caller.outdated(50);
            caller.failed(Problem.SUPERSEDED, "resumed");
        });

        assertThat(answer.join().status()).isEqualTo(412);
        assertThat(leader.shard.heard).isEmpty();
    }

    @Test
    void aNameThatUtf8CannotHoldIsRejected() {
        assertThat(http.post("put", PUT.replace("'c'", "'c\\ud83d'")).status()).isEqualTo(400);
        assertThat(leader.shard.heard).isEmpty();
    }

    private CompletableFuture<Answer> putAtLeader() throws InterruptedException {
        CompletableFuture<Answer> answer = http.postLater("put", PUT);
        expectPut(leader);
        return answer;
    }

    private void completeAtSuccessor(CompletableFuture<Answer> answer) throws InterruptedException {
        expectPut(successor);
        successor.shard.answer(caller -> caller.completed(1, 0xf00d, false, null));
        assertThat(answer.join()).isEqualTo(new Answer(200, "{\"outcome\":\"completed\",\"step\":\"f00d\"}"));
    }

    private static void expectWithdrawal(StubMember member) throws InterruptedException {
        assertThat(List.of(member.shard.next(), member.shard.next(), member.shard.next()))
                .containsExactly("open orders/in c", "withdraw 1", "recall 1");
    }

    private static void expectOnlyDetach(StubMember member) throws InterruptedException {
        assertThat(member.shard.next()).isEqualTo("detach");
        assertThat(member.shard.heard.poll(300, TimeUnit.MILLISECONDS)).isNull();
    }

    private static void expectPut(StubMember member) throws InterruptedException {
        assertThat(List.of(member.shard.next(), member.shard.next())).containsExactly("open orders/in c", "put 1 7");
    }
}
