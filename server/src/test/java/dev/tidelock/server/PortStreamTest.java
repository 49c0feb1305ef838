package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Problem;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import io.grpc.CallOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What a gRPC stream does between the client and a shard. */
class PortStreamTest {
    private static final Value LARGEST = Value.json('"' + "x".repeat(Limits.VALUE_BYTES - 2) + '"');

    private final StubMember member = StubMember.start("s1");
    private final StubShard shard = member.shard;

    PortStreamTest() throws IOException {}

    @AfterEach
    void stop() {
        member.stopServer();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aClientIsPlacedByItsRoundTripWhileItsStreamLasts() throws Exception {
        Map<String, Long> farSites = Map.of("far", TimeUnit.SECONDS.toNanos(1));
        try (RawStream _ = open("orders/in")) {
            assertThat(member.audience().sites("near", farSites).values()).containsExactly("near");
        }
        for (int waits = 0;
                waits < 1_000 && !member.audience().sites("near", farSites).isEmpty();
                waits++) {
            Thread.sleep(10);
        }
        assertThat(member.audience().sites("near", farSites)).isEmpty();
    }

    @Test
    void aLibraryThatIsTooOldOrTooNewIsToldWhichReleaseItNeeds() throws Exception {
        assertThat(errorOf(opening().setReconnects(true)).getMessage()).contains("release 0.4.0 or later");
        assertThat(errorOf(opening().setProtocol(2)).getMessage()).contains("upgrade the servers");
        assertThat(shard.heard).isEmpty();
    }

    @Test
    void aSessionOfAnotherClusterIsEnded() throws Exception {
        Error error = errorOf(opening().setProtocol(1).setGeneration(7).setCluster("elsewhere"));

        assertThat(error.getCode()).isEqualTo(Error.Code.OTHER_CLUSTER);
        assertThat(shard.heard).isEmpty();
    }

    private static Open.Builder opening() {
        return Open.newBuilder().setPort("orders/in").setClient("c");
    }

    private Error errorOf(Open.Builder open) throws InterruptedException {
        try (var stream = new RawStream(member.self().address(), open, CallOptions.DEFAULT)) {
            return stream.next().getError();
        }
    }

    @Test
    void anUnknownOutcomeTakesBackAReceiptOfTheSameResponse() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.answer(caller -> {
                caller.savedThrough(5);
                caller.unknown(3, "its step is in doubt");
            });

            assertThat(stream.next().getSavedThrough()).isEqualTo(2);
        }
    }

    @Test
    void aHalfCloseDoesNotOvertakeAnErasure() throws Exception {
        try (RawStream stream = open("orders/in")) {
            stream.send(Request.newBuilder().setForget(true));
            stream.halfClose();

            assertThat(List.of(shard.next(), shard.next())).containsExactly("forget", "close");
        }
    }

    @Test
    void theAnswersOfOneCommitShareAResponseInRuns() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.answer(caller -> {
                caller.completed(1, 11, false, null);
                caller.completed(2, 12, false, null);
                caller.completed(3, 13, true, null);
                caller.refused(4, "timeout");
                caller.completed(5, 15, true, null);
                caller.doneSaved(1);
            });
            Response response = stream.next();
            assertThat(response.getCompletedList())
                    .extracting(Completed::getStepsList)
                    .containsExactly(List.of(11L, 12L), List.of(13L), List.of(15L));
            assertThat(response.getNotCompleted(0).getRefused()).isEqualTo("timeout");
            assertThat(response.getDoneSaved()).isEqualTo(1);
            assertThat(response.getRequestGapMs()).isEqualTo(7);
            assertThat(response.getSteppedThrough()).isEqualTo(9);
        }
    }

    @Test
    void aReaderWithTakesToSpareGetsSeveralCommitsInOneResponse() throws Exception {
        try (RawStream stream = openWithTakes(100)) {
            answerTakes(1, 3);
            shard.endGathering();
            assertThat(stream.next().getCompleted(0).getStepsList()).containsExactly(1L, 2L, 3L);
        }
    }

    @Test
    void aReaderThatIsRunningOutOfTakesIsAnsweredAtOnce() throws Exception {
        try (RawStream stream = openWithTakes(6)) {
            answerTakes(1, 3);
            assertThat(stream.next().getCompleted(0).getStepsList()).containsExactly(1L, 2L);
            assertThat(stream.next().getCompleted(0).getStepsList()).containsExactly(3L);
        }
    }

    @Test
    void aRefusalDoesNotWaitForMoreAnswers() throws Exception {
        try (RawStream stream = openWithTakes(100)) {
            answerTakes(1, 1);
            shard.answer(caller -> caller.refused(2, "timeout"));
            Response response = stream.next();
            assertThat(response.getCompleted(0).getStepsList()).containsExactly(1L);
            assertThat(response.getNotCompleted(0).getSeq()).isEqualTo(2);
        }
    }

    @Test
    void largeAnswersAreSplitToFitADefaultClient() throws Exception {
        try (RawStream stream = open("orders/out")) {
            answerWithLargest(5);
            for (int seq = 1; seq <= 5; seq++) {
                Completed run = stream.next().getCompleted(0);
                assertThat(run.getFirstSeq()).isEqualTo(seq);
                assertThat(run.getValuesList()).containsExactly(LARGEST.bytes());
            }
        }
    }

    @Test
    void aBadValueRejectsOnlyItsOwnPut() throws Exception {
        try (RawStream stream = open("orders/in")) {
            stream.send(RawStream.puts(1, "1", "{oops", LARGEST + " ", "4"));
            assertThat(stream.next().getNotCompletedList())
                    .extracting(NotCompleted::getRejected)
                    .extracting(Error::getCode)
                    .containsExactly(Error.Code.BAD_REQUEST, Error.Code.TOO_LARGE);
            assertThat(List.of(shard.next(), shard.next())).containsExactly("put 1 1", "put 4 4");
        }
    }

    @Test
    void requestsPastALimitEndTheStreamAndNeverReachTheShard() throws Exception {
        String large = LARGEST.toString();
        assertEnds(RawStream.takes(1, -1), Error.Code.TOO_LARGE);
        assertEnds(RawStream.takes(0, 1), Error.Code.BAD_REQUEST);
        assertEnds(RawStream.takes(Long.MAX_VALUE, 2), Error.Code.BAD_REQUEST);
        assertEnds(Request.newBuilder().setDone(-1), Error.Code.BAD_REQUEST);
        assertEnds(RawStream.puts(1, large, large, large, large, large), Error.Code.TOO_LARGE);
    }

    @Test
    void badNamesAreTurnedDown() throws Exception {
        assertThat(firstResponse("orders", "c").getError().getMessage()).contains("CONNECTOR/PORT");
        assertThat(firstResponse("orders/in", "").getError().getMessage()).contains("no client");
        assertThat(firstResponse("orders/in", "c".repeat(257)).getError().getMessage())
                .contains("256");
        assertThat(firstResponse("orders/in", "a\nb").getError().getMessage()).contains("control character");
    }

    @Test
    void aPingIsAnsweredWhileTheEngineIsBusy() throws Exception {
        var busy = new Semaphore(0);
        try (RawStream stream = open("orders/in")) {
            shard.submit(0, _ -> busy.acquireUninterruptibly());
            stream.send(Request.newBuilder().setPing(true));
            assertThat(stream.nextOfAnyKind()).isEqualTo(Response.getDefaultInstance());
        } finally {
            busy.release();
        }
    }

    @Test
    void aCrowdedServerAsksOnceForRarerPings() throws Exception {
        List<RawStream> streams = new ArrayList<>();
        try {
            while (streams.size() < 420) {
                streams.add(open("orders/out"));
            }
            for (int advice : new int[] {210, 0}) {
                streams.getFirst().send(Request.newBuilder().setPing(true));
                assertThat(streams.getFirst().nextOfAnyKind().getPingAfterMs()).isEqualTo(advice);
            }
            while (streams.size() < 500) {
                streams.add(open("orders/out"));
            }
            streams.getLast().send(Request.newBuilder());
            assertThat(streams.getLast().nextOfAnyKind().getPingAfterMs()).isEqualTo(250);
        } finally {
            streams.forEach(RawStream::close);
        }
    }

    @Test
    void aSavedDoneGetsItsOwnResponseOnlyForAPing() throws Exception {
        try (RawStream stream = open("orders/out")) {
            for (long done : new long[] {3, 4}) {
                stream.send(Request.newBuilder().setDone(done));
                assertThat(shard.next()).isEqualTo("done " + done);
                shard.answer(caller -> caller.doneSaved(done));
            }
            stream.send(Request.newBuilder().setPing(true));
            assertThat(stream.next().getDoneSaved()).isEqualTo(4);
        }
    }

    @Test
    void theEndOfTheTermRedirectsAndSoDoesAFollower() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.endTerm();
            Response last = stream.next();
            assertThat(last.getRedirect().getLeader()).isEmpty();
            assertThat(last.getRedirect().getFallbacksList()).contains("other:7400");
        }
        assertThat(firstResponse("orders/in", "c").hasRedirect()).isTrue();
    }

    @Test
    void aPlannedHandoverIsAnnounced() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.successor.complete(member.copies(StubMember.SHARD).getLast());
            assertThat(stream.next().getNextLeader()).isEqualTo("other:7400");
        }
    }

    @Test
    void aClientThatComesDuringAnElectionIsToldOfTheWinner() throws Exception {
        StubMember winner = StubMember.start("s2");
        member.follow(null);
        try (RawStream stream = new RawStream(member.self().address(), "orders/in", "c")) {
            member.doubted.join();
            member.follow(winner);
            assertThat(stream.next().getRedirect().getLeader())
                    .isEqualTo(winner.self().address());
        } finally {
            winner.stopServer();
        }
    }

    @Test
    void aClientIsSentBackToTheLeaderThatItLostOnlyIfNoOtherComes() throws Exception {
        StubMember lost = StubMember.start("s2");
        StubMember winner = StubMember.start("s3");
        member.follow(lost);
        var open = Open.newBuilder()
                .setPort("orders/in")
                .setClient("c")
                .setLostLeader(lost.self().address());
        try (RawStream first = new RawStream(member.self().address(), open, CallOptions.DEFAULT)) {
            assertThat(first.next().getRedirect().getLeader()).isEqualTo(open.getLostLeader());
            try (RawStream second = new RawStream(member.self().address(), open, CallOptions.DEFAULT)) {
                Thread.sleep(300);
                member.follow(winner);
                assertThat(second.next().getRedirect().getLeader())
                        .isEqualTo(winner.self().address());
            }
        } finally {
            lost.stopServer();
            winner.stopServer();
        }
    }

    @Test
    void aStreamAtAHaltedPartIsToldToTryAgain() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.answer(caller -> caller.failed(Problem.HALTED, "orders is halted"));
            var last = stream.next();
            assertThat(last.hasRedirect()).isTrue();
            assertThat(last.hasError()).isFalse();
        }
    }

    @Test
    void aPortThatTheShardLacksIsGoneOnlyIfTheCatalogSaysSo() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.answer(caller -> caller.failed(Problem.NO_SUCH_PORT, "frozen"));
            assertThat(stream.next().getRedirect().getLeader())
                    .isEqualTo(member.self().address());
        }
        try (RawStream stream = open("orders/in")) {
            member.catalog.remove("in");
            shard.answer(caller -> caller.failed(Problem.NO_SUCH_PORT, "frozen"));
            assertThat(stream.next().getError().getCode()).isEqualTo(Error.Code.NO_SUCH_PORT);
        }
    }

    @Test
    void aServerThatIsBehindNeverDeniesANewPort() throws Exception {
        member.catalog.put("returns", Operation.PUT);
        member.catalogAnswers = false;
        assertThat(firstResponse("orders/returns", "c").hasRedirect()).isTrue();
        member.catalogAnswers = true;
        open("orders/returns").close();
        assertThat(firstResponse("orders/retruns", "c").getError().getMessage()).endsWith("did you mean 'returns'?");
    }

    @Test
    void aFullShardHoldsTheClientBackAndStillShowsLife() throws Exception {
        try (RawStream stream = open("orders/in")) {
            shard.fill();
            stream.send(RawStream.puts(1, "1"));
            assertThat(shard.next()).isEqualTo("put 1 1");
            for (int seq = 2; seq <= 4; seq++) {
                stream.send(RawStream.puts(seq, LARGEST.toString()));
            }
            for (int heartbeats = 0; heartbeats < 3; heartbeats++) {
                assertThat(stream.nextOfAnyKind()).isEqualTo(Response.getDefaultInstance());
            }
            assertThat(shard.heard).isEmpty();
            assertThat(stream.isWritable()).isFalse();

            shard.makeRoom();
            for (int seq = 2; seq <= 4; seq++) {
                assertThat(shard.next()).startsWith("put " + seq);
            }
        }
    }

    @Test
    void aCancelAndADoneGetPastPutsThatHaveNoRoomWhichAreRejectedOnceThereIs() throws Exception {
        int puts = 70;
        Puts.Builder largest = Puts.newBuilder().setOpaque(true).addValues(LARGEST.bytes());
        try (RawStream stream = open("orders/in")) {
            for (int seq = 1; seq <= puts; seq++) {
                stream.send(Request.newBuilder().addPuts(largest.setFirstSeq(seq)));
            }
            stream.send(Request.newBuilder().setDone(1).setCancel(true));
            int read = 0;
            while (!shard.next().equals("done 1")) {
                read++;
            }
            assertThat(shard.next()).isEqualTo("cancel");
            assertThat(read).isLessThan(puts);

            long lastRead = read;
            shard.answer(caller -> caller.refused(lastRead, "timeout"));
            assertThat(stream.next().getNotCompleted(0).hasRefused()).isTrue();
            assertThat(stream.next().getNotCompletedList())
                    .allMatch(answer -> answer.getRejected().getCode() == Error.Code.TOO_MANY)
                    .extracting(NotCompleted::getSeq)
                    .containsExactlyElementsOf(
                            LongStream.rangeClosed(read + 1, puts).boxed().toList());
            stream.send(RawStream.puts(read + 1, "1"));
            assertThat(shard.next()).isEqualTo("put " + (read + 1) + " 1");
        }
    }

    @Test
    void largeRequestsDoNotPileUpBeforeAFullShard() throws Exception {
        List<RawStream> streams = new ArrayList<>();
        try {
            shard.fill();
            Puts.Builder tiny = Puts.newBuilder().setFirstSeq(1).setOpaque(true);
            tiny.addAllValues(Collections.nCopies(1 << 16, ByteString.EMPTY));
            // No heap gives unanswered puts over 128 MiB, and each of these requests counts as 4.
            for (int puts = 1; puts > 0; ) {
                assertThat(streams).hasSizeLessThan(34);
                streams.add(open("orders/in"));
                streams.getLast().send(Request.newBuilder().addPuts(tiny).setCancel(true));
                puts = 0;
                while (!shard.next().equals("cancel")) {
                    puts++;
                }
            }
            shard.makeRoom();
            List<Long> rejected = new ArrayList<>();
            while (rejected.size() < 1 << 16) {
                streams.getLast().next().getNotCompletedList().forEach(answer -> rejected.add(answer.getSeq()));
            }
            assertThat(rejected)
                    .isEqualTo(LongStream.rangeClosed(1, 1 << 16).boxed().toList());
        } finally {
            streams.forEach(RawStream::close);
        }
    }

    @Test
    void aFullShardStillHearsItsReaders() throws Exception {
        try (RawStream stream = open("orders/out")) {
            shard.fill();
            stream.send(RawStream.takes(1, 1));
            stream.send(Request.newBuilder().setDone(1));
            assertThat(shard.next()).isEqualTo("take 1");
            assertThat(shard.next()).isEqualTo("done 1");
        }
    }

    @Test
    void aClientThatDoesNotReadIsNotReadEither() throws Exception {
        try (RawStream stream = open("orders/out")) {
            answerWithLargest(6);
            stream.next();
            stream.send(RawStream.takes(7, 1));
            stream.send(RawStream.takes(8, 1));
            assertThat(shard.next()).isEqualTo("take 7");
            assertThat(shard.heard.poll(300, TimeUnit.MILLISECONDS)).isNull();

            for (int i = 0; i < 5; i++) {
                stream.next();
            }
            assertThat(shard.next()).isEqualTo("take 8");
        }
    }

    private RawStream openWithTakes(int takes) throws InterruptedException {
        RawStream stream = open("orders/out");
        stream.send(RawStream.takes(1, takes));
        assertThat(shard.next()).isEqualTo("take 1");
        return stream;
    }

    /** Each in a batch of its own. */
    private void answerTakes(long firstSeq, long lastSeq) {
        LongStream.rangeClosed(firstSeq, lastSeq)
                .forEach(seq -> shard.answer(caller -> caller.completed(seq, seq, false, Value.json("1"))));
    }

    private void answerWithLargest(int takes) {
        shard.answer(caller -> {
            for (int seq = 1; seq <= takes; seq++) {
                caller.completed(seq, seq, false, LARGEST);
            }
        });
    }

    private void assertEnds(Request.Builder request, Error.Code code) throws InterruptedException {
        try (RawStream stream = open("orders/out")) {
            stream.send(request);
            assertThat(stream.next().getError().getCode()).isEqualTo(code);
            assertThat(shard.next()).isEqualTo("detach");
        }
    }

    private Response firstResponse(String port, String client) throws InterruptedException {
        try (var stream = new RawStream(member.self().address(), port, client)) {
            return stream.next();
        }
    }

    private RawStream open(String port) throws InterruptedException {
        var stream = new RawStream(member.self().address(), port, "c");
        assertThat(shard.next()).isEqualTo("open " + port + " c");
        shard.answer(caller -> caller.opened(Operation.PUT, 1, 0));
        assertThat(stream.next().getOpened().getFallbacksList()).containsExactly("other:7400");
        return stream;
    }
}
