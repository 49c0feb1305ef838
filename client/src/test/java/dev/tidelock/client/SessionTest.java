package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionTest extends ClientFixture {
    @Test
    void aPutAndItsTakeReportOneStep() {
        CompletableFuture<Outcome> take = connection.reader("wire/out").takeAsync();

        Outcome.Completed put = (Outcome.Completed) connection.writer("wire/in").put(item(7));

        assertThat(take.join()).isEqualTo(new Outcome.Completed(1, put.step(), false, item(7)));
    }

    @Test
    void aSubscriptionBeginsWithItsReceipt() throws InterruptedException {
        cluster.savesRequests = true;
        PortReader reader = connection.reader("wire/out");
        cluster.disconnect("wire/out");

        CompletableFuture<Void> subscribing = CompletableFuture.runAsync(() -> reader.subscribe(new Pending()));
        Thread.sleep(300);

        assertThat(subscribing).isNotDone();
        cluster.reconnect("wire/out");
        subscribing.join();
        assertThat(cluster.requests()).anyMatch(request -> request.getTakesCount() > 0);
    }

    @Test
    void manyPutsArriveInOrderInFewMessages() throws InterruptedException {
        PortReader reader = connection.reader("wire/out");
        BlockingQueue<Payload> taken = new LinkedBlockingQueue<>();
        reader.subscribe(new Callback() {
            @Override
            public void onOutcome(Outcome outcome) {
                if (outcome instanceof Outcome.Completed completed) {
                    taken.add(completed.item());
                    reader.acknowledge(completed.seq());
                }
            }

            @Override
            public void onError(long seq, TidelockException error) {}
        });

        assertAllComplete(putAll(connection.writer("wire/in"), items(0, 100_000)));

        for (Payload expected : items(0, 100_000)) {
            assertThat(taken.take()).isEqualTo(expected);
        }
        assertThat(cluster.requests().size()).isLessThan(10_000);
    }

    @Test
    void aSubscriptionWithAFullWindowHearsItsSessionEnd() {
        connection.writer("queue/in").put(item(1));
        CompletableFuture<Outcome> taken = new CompletableFuture<>();
        CompletableFuture<TidelockException.Code> ended = new CompletableFuture<>();
        connection
                .reader("queue/out", SessionOptions.named("customs").withWindow(1))
                .subscribe(new Callback() {
                    @Override
                    public void onOutcome(Outcome outcome) {
                        taken.complete(outcome);
                    }

                    @Override
                    public void onError(long seq, TidelockException error) {
                        ended.complete(error.code());
                    }
                });
        taken.join();

        connection.reader("queue/out", "customs");

        assertThat(ended).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(TidelockException.Code.SUPERSEDED);
    }

    @Test
    void aTimeoutIsRefusedAndTheNextOperationGoesOn() {
        PortWriter writer = connection.writer("wire/in");

        assertThat(writer.put(item(1), BRIEFLY)).isEqualTo(new Outcome.Refused(1, "timeout"));

        CompletableFuture<Outcome> put = writer.putAsync(item(2));
        assertThat(((Outcome.Completed) connection.reader("wire/out").take()).item())
                .isEqualTo(item(2));
        assertThat(put.join().seq()).isEqualTo(2);
    }

    @Test
    void cancellingSparesLaterOperations() {
        PortReader reader = connection.reader("queue/out");
        CompletableFuture<Outcome> earlier = reader.takeAsync();
        reader.cancel();
        CompletableFuture<Outcome> later = reader.takeAsync();

        assertThat(earlier.join()).isInstanceOf(Outcome.Refused.class);
        connection.writer("queue/in").put(item(1));
        assertThat(later.join()).isInstanceOf(Outcome.Completed.class);
    }

    @Test
    void aResumedReaderGetsAgainAllFromItsFirstUnacknowledgedItem() {
        assertAllComplete(putAll(connection.writer("queue/in"), items(1, 5)));
        try (PortReader reader = connection.reader("queue/out", "customs")) {
            List<Outcome> taken = List.of(reader.take(), reader.take(), reader.take());
            reader.acknowledge(taken.get(0).seq());
            reader.acknowledge(taken.get(2).seq());
        }

        assertThat(emptyQueue("customs")).isEqualTo(items(2, 5));
        assertThat(emptyQueue("customs")).isEmpty();
    }

    @Test
    void aResumedWriterGoesOnAtItsNextSeqAndEndsTheOldSession() {
        PortWriter old = connection.writer("wire/in", "crane");
        old.put(item(1), BRIEFLY);

        PortWriter resumed = connection.writer("wire/in", "crane");

        assertThat(resumed.nextSeq()).isEqualTo(2);
        assertFails(Code.SUPERSEDED, () -> old.put(item(2)));
    }

    @Test
    void anExplicitSeqRepeatsWithoutDoubling() {
        SessionOptions first = SessionOptions.named("script").startingAt(1).keepingOutcomes();
        Outcome outcome;
        try (PortWriter writer = connection.writer("queue/in", first)) {
            outcome = writer.put(item(1));
        }

        assertThat(connection.writer("queue/in", first).put(item(1))).isEqualTo(outcome);
        assertThat(emptyQueue("reader")).containsExactly(item(1));
    }

    @Test
    void aSeqAtOrBelowDoneIsGone() {
        try (PortWriter writer = connection.writer("queue/in", "crane")) {
            writer.put(item(1));
        }
        PortWriter again =
                connection.writer("queue/in", SessionOptions.named("crane").startingAt(1));

        assertFails(Code.GONE, () -> again.put(item(1)));
        assertThat(again.put(item(2))).isInstanceOf(Outcome.Completed.class);
    }

    @Test
    void aThrowawayNameIsErasedUnlessItHoldsAnUnacknowledgedItem() {
        PortReader reader = connection.reader("queue/out");
        try (reader;
                PortWriter writer = connection.writer("queue/in")) {
            writer.put(item(1));
            reader.take();
        }

        assertThat(cluster.clientsOf("queue/in")).isEmpty();
        assertThat(emptyQueue(reader.client())).containsExactly(item(1));
    }

    @Test
    void tooManyIsRetried() {
        AtomicInteger seen = new AtomicInteger();
        cluster.rejectPuts(value -> seen.incrementAndGet() % 50 == 7 ? Error.Code.TOO_MANY : null);

        assertAllComplete(putAll(connection.writer("queue/in"), items(0, 200)));

        assertThat(emptyQueue("reader")).isEqualTo(items(0, 200));
    }

    @Test
    void aRejectedValueLeavesItsSeqForTheNext() {
        cluster.rejectPuts(value -> value.toStringUtf8().equals("{") ? Error.Code.BAD_REQUEST : null);
        PortWriter writer = connection.writer("queue/in");

        assertFails(Code.BAD_REQUEST, () -> writer.put(Payload.json("{")));
        assertFails(Code.TOO_LARGE, () -> writer.put(Payload.opaque(new byte[PortWriter.MAX_VALUE_BYTES + 1])));

        assertThat(writer.put(item(1)).seq()).isEqualTo(1);
    }

    @Test
    void aThrowawayThatARejectionHasEndedIsErased() throws InterruptedException, ExecutionException {
        cluster.rejectPuts(value -> value.toStringUtf8().equals("{") ? Error.Code.BAD_REQUEST : null);
        PortWriter writer = connection.writer("queue/in");
        // On the loop, so that the third is outstanding when the second is rejected.
        var puts = connection
                .executor()
                .submit(() -> Stream.of(item(1), Payload.json("{"), Payload.json("{"))
                        .map(writer::putAsync)
                        .toList());

        assertThatThrownBy(puts.get().get(2)::join).hasCauseInstanceOf(TidelockException.class);
        assertFails(Code.BAD_REQUEST, () -> writer.put(item(4)));
        writer.close();

        assertThat(cluster.requests()).anyMatch(Request::getForget);
    }

    @Test
    void throwawaysThatShareTheirOptionsAreTwoClients() {
        SessionOptions options = SessionOptions.throwaway().withWindow(16);
        PortWriter one = connection.writer("queue/in", options);
        PortWriter other = connection.writer("queue/in", options);

        Outcome.Completed first = (Outcome.Completed) one.put(item(1));
        Outcome.Completed second = (Outcome.Completed) other.put(item(1));

        assertThat(second.step()).isNotEqualTo(first.step());
    }

    @Test
    void aFullWindowHoldsTheCallerBack() {
        PortWriter writer =
                connection.writer("wire/in", SessionOptions.throwaway().withWindow(2));
        putAll(writer, items(0, 2));

        assertThat(writer.room()).isZero();
        assertFails(Code.TOO_MANY, () -> writer.put(item(2), BRIEFLY));
    }

    @Test
    void openingNamesWhatIsWrong() {
        assertFails(Code.NOT_FOUND, () -> connection.writer("queue/nothing"));
        assertFails(Code.WRONG_DIRECTION, () -> connection.writer("queue/out"));
    }

    @Test
    void anOpeningEndsTheUnfinishedOpeningsOfItsNameAndNoOthers() {
        cluster.disconnect("queue/out");
        var first = connection.readerAsync("queue/out", SessionOptions.named("customs"));
        var other = connection.readerAsync("queue/out", SessionOptions.named("audit"));
        var retry = connection.readerAsync("queue/out", SessionOptions.named("customs"));

        assertFails(Code.SUPERSEDED, () -> Futures.await(first));
        cluster.reconnect("queue/out");
        assertThat(List.of(other.join(), retry.join())).allMatch(PortReader::isOpen);
    }

    @Test
    void anOpeningThatWasGivenUpDoesNotGoOn() throws InterruptedException, ExecutionException {
        cluster.disconnect("queue/out");
        connection.readerAsync("queue/out", SessionOptions.named("cancelled")).cancel(false);
        connection.readerAsync("queue/out", SessionOptions.named("late")).completeExceptionally(new TimeoutException());
        Thread.currentThread().interrupt();
        assertFails(Code.CLOSED, () -> connection.reader("queue/out", "interrupted"));
        assertThat(Thread.interrupted()).isTrue();

        assertThat(connection.executor().submit(connection::sessionCount).get()).isZero();
    }

    @Test
    void itIsCalledOffBeforeItsHandlersRun() {
        cluster.disconnect("queue/out");
        var opening = connection.readerAsync("queue/out", SessionOptions.named("late"));
        var sessionsLeft = opening.handle(
                (reader, error) -> CompletableFuture.supplyAsync(connection::sessionCount, connection.executor())
                        .join());

        opening.completeExceptionally(new TimeoutException());

        assertThat(sessionsLeft.join()).isZero();
    }

    @Test
    void aSessionThatIsClosedUnusedLeavesItsName() {
        connection.writer("queue/in", "idle").close();

        assertThat(cluster.requests()).filteredOn(Request::getLeave).hasSize(1);
    }

    @Test
    void soDoesAThrowawayThatIsCalledOffAndItErasesNothing() throws InterruptedException, ExecutionException {
        connection.writer("wire/in", "warm");
        // On the loop, so that it cannot have opened.
        Runnable callOff = () ->
                connection.writerAsync("queue/in", SessionOptions.throwaway()).cancel(false);
        connection.executor().submit(callOff).get();
        connection.close();

        assertThat(cluster.requests()).filteredOn(Request::getLeave).hasSize(2);
        assertThat(cluster.requests()).noneMatch(Request::getForget);
    }

    @Test
    void norDoesOneThatHasOpenedOnItsWayToTheCaller() {
        Session opened = connection
                .writer("queue/in", SessionOptions.throwaway())
                .partitions
                .only();

        opened.callOff();
        connection.close();

        assertThat(cluster.requests()).noneMatch(Request::getForget);
        assertThat(cluster.requests()).filteredOn(Request::getLeave).hasSize(1);
    }

    @Test
    void aReadingOfKeptOutcomesLeavesTheNameToo() {
        assertThat(connection.writer("queue/in", "idle").keptOutcomes()).isEmpty();

        assertThat(cluster.requests()).filteredOn(Request::getLeave).hasSize(1);
    }

    @Test
    void theNetworkThreadRefusesToBlock() {
        PortWriter writer = connection.writer("queue/in");

        assertThatThrownBy(() ->
                        connection.executor().submit(() -> writer.put(item(1))).get())
                .hasCauseInstanceOf(IllegalStateException.class);
    }
}
