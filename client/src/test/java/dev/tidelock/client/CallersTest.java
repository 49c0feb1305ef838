package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.fake.FakeCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that give up, throw or wait, in the ways that only Java has. */
class CallersTest extends ClientFixture {
    private final PortReader reader = connection.reader("queue/out", "customs");
    private final PortWriter writer = connection.writer("queue/in", "crane");
    private final BlockingQueue<Outcome> heard = new LinkedBlockingQueue<>();

    @Test
    void anInterruptedTakeLeavesItsItemToTheNext() {
        Thread.currentThread().interrupt();
        assertFails(Code.CLOSED, reader::take);
        assertThat(Thread.interrupted()).isTrue();

        assertAllComplete(putAll(writer, items(1, 3)));

        assertThat(itemsOf(reader.take(), reader.take())).isEqualTo(items(1, 3));
    }

    @Test
    void takesThatTimedOutOrWereCancelledLeaveTheirItemsToCallbacks() throws InterruptedException {
        CompletableFuture<Outcome> timed = reader.takeAsync();
        CompletableFuture<Outcome> cancelled = reader.takeAsync();
        assertThatThrownBy(timed.orTimeout(1, TimeUnit.MILLISECONDS)::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(cancelled.cancel(true)).isTrue();
        assertAllComplete(putAll(writer, items(1, 4)));

        assertThat(reader.take(1, null, callback(heard::add))).isEqualTo(1);
        reader.subscribe(callback(heard::add));

        assertThat(itemsOf(heard.take(), heard.take(), heard.take())).isEqualTo(items(1, 4));
    }

    @Test
    void aFutureThatIsCancelledBehindASlowHandlerGivesItsItemBack() throws InterruptedException {
        CompletableFuture<Void> go = new CompletableFuture<>();
        CompletableFuture<Void> slow = reader.takeAsync().thenRun(go::join);
        CompletableFuture<Outcome> behind = reader.takeAsync();
        reader.take(1, null, callback(heard::add));
        assertAllComplete(putAll(writer, items(1, 4)));
        assertThat(itemsOf(heard.take())).containsExactly(item(3));

        assertThat(behind.cancel(true)).isTrue();

        assertThat(itemsOf(reader.take())).containsExactly(item(2));
        go.complete(null);
        slow.join();
    }

    @Test
    void aCallbackThatThrowsAnErrorHearsEachItemOnce() throws InterruptedException {
        assertAllComplete(putAll(writer, items(1, 4)));

        reader.take(3, null, callback(outcome -> {
            heard.add(outcome);
            if (outcome.seq() == 2) {
                throw new NoClassDefFoundError("thrown by the test");
            }
        }));

        assertThat(itemsOf(heard.take(), heard.take(), heard.take())).isEqualTo(items(1, 4));
    }

    @Test
    void aHandlerMayWaitForItsOwnSession() {
        CompletableFuture<Long> handled = reader.takeAsync().thenApply(taken -> {
            reader.acknowledge(taken.seq());
            reader.saveDone().join();
            long next = reader.takeAsync().thenApply(Outcome::seq).join();
            reader.closeAsync().join();
            return next;
        });

        assertAllComplete(putAll(writer, items(1, 3)));

        assertThat(handled).succeedsWithin(30, TimeUnit.SECONDS).isEqualTo(2L);
    }

    @Test
    void aHandlerMayWaitForACombinationOfLaterFutures() {
        CompletableFuture<Outcome> first = reader.takeAsync();
        CompletableFuture<Outcome> second = reader.takeAsync();
        CompletableFuture<Long> handled = first.thenApply(taken -> {
            CompletableFuture.allOf(second, reader.takeAsync().thenApply(Outcome::seq))
                    .join();
            CompletableFuture.anyOf(new CompletableFuture<>(), reader.takeAsync())
                    .join();
            return CompletableFuture.completedFuture(0)
                    .thenCompose(zero -> reader.takeAsync())
                    .join()
                    .seq();
        });

        assertAllComplete(putAll(writer, items(1, 6)));

        assertThat(handled).succeedsWithin(30, TimeUnit.SECONDS).isEqualTo(5L);
    }

    @Test
    void onlyWhatAHandlerWaitsForGoesOutOfTurnAndThatInOrder() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        CompletableFuture<Outcome> shutdown = new CompletableFuture<>();
        List<CompletableFuture<?>> later = new ArrayList<>();
        CompletableFuture<Void> first = reader.takeAsync().thenAccept(taken -> {
            for (int count = 0; count < 4; count++) {
                later.add(CompletableFuture.anyOf(reader.takeAsync(), shutdown)
                        .thenAccept(outcome -> handled.add(((Outcome) outcome).seq())));
            }
            CompletableFuture.allOf(later.get(3), later.get(1)).join();
            handled.add(taken.seq());
        });

        assertAllComplete(putAll(writer, items(1, 6)));

        assertThat(first).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(later.get(2)).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(3L, 5L, 1L, 2L, 4L);
    }

    @Test
    void aHandlerThatWaitsForSomethingElseKeepsItsTurn() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        CompletableFuture<Boolean> elsewhere = ready.thenApply(same -> same);
        CompletableFuture<Void> first = reader.takeAsync().thenAccept(taken -> {
            elsewhere.join();
            handled.add(taken.seq());
        });
        CompletableFuture<Outcome> second = reader.takeAsync();
        CompletableFuture<Void> all = CompletableFuture.allOf(
                first, second.thenAccept(taken -> handled.add(taken.seq())), ready.runAfterBoth(second, () -> {}));

        assertAllComplete(putAll(writer, items(1, 3)));
        ready.completeOnTimeout(true, 300, TimeUnit.MILLISECONDS).join();

        assertThat(all).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneOfABatchThatAnotherHandlerWaitsFor(boolean sameSession) {
        List<Long> handled = new CopyOnWriteArrayList<>();
        PortReader batch = sameSession ? reader : connection.reader("queue/out", "batch");
        CompletableFuture<Void> job = reader.takeAsync().thenRun(() -> {
            CompletableFuture<Boolean> lookup = new CompletableFuture<>();
            CompletableFuture<Void> slow = batch.takeAsync().thenRun(() -> {
                lookup.completeOnTimeout(true, 300, TimeUnit.MILLISECONDS).join();
                handled.add(1L);
            });
            CompletableFuture<Void> quick = batch.takeAsync().thenRun(() -> handled.add(2L));
            var unused = putAll(writer, items(2, 4));
            CompletableFuture.allOf(slow, quick).join();
        });

        assertAllComplete(putAll(writer, items(1, 2)));

        assertThat(job).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theHandlersOfTwoSessionsMayWaitForEachOthersLaterFutures(boolean combined) {
        PortReader other = connection.reader("queue/out", "other");
        List<CompletableFuture<Outcome>> firsts = List.of(reader.takeAsync(), other.takeAsync());
        List<CompletableFuture<Outcome>> seconds = List.of(other.takeAsync(), reader.takeAsync());
        var begun = new Phaser(2);
        var handled = new CompletableFuture<?>[2];
        Arrays.setAll(
                handled,
                side -> firsts.get(side).thenRun(() -> {
                    begun.arriveAndAwaitAdvance();
                    (combined ? CompletableFuture.allOf(seconds.get(side)) : seconds.get(side)).join();
                }));

        assertAllComplete(putAll(writer, items(1, 5)));

        assertThat(CompletableFuture.allOf(handled)).succeedsWithin(30, TimeUnit.SECONDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orOneForTheOtherHandlerItself(boolean combined) {
        PortReader other = connection.reader("queue/out", "other");
        CompletableFuture<Void> outer = reader.takeAsync().thenRun(() -> {
            CompletableFuture<Outcome> later = reader.takeAsync();
            CompletableFuture<Outcome> inner = other.takeAsync().thenApply(taken -> later.join());
            var unused = putAll(writer, items(2, 4));
            (combined ? CompletableFuture.allOf(inner) : inner).join();
        });

        assertAllComplete(putAll(writer, items(1, 2)));

        assertThat(outer).succeedsWithin(30, TimeUnit.SECONDS);
    }

    @Test
    void orForAStageThatFollowsACombination() {
        PortReader other = connection.reader("queue/out", "other");
        CompletableFuture<Thread> waiter = new CompletableFuture<>();
        CompletableFuture<Void> outer = reader.takeAsync().thenRun(() -> {
            CompletableFuture<Outcome> later = reader.takeAsync();
            CompletableFuture<Outcome> first = other.takeAsync();
            CompletableFuture<Void> inner =
                    CompletableFuture.allOf(first, other.takeAsync()).thenRun(later::join);
            waiter.complete(Thread.currentThread());
            inner.join();
        });
        assertAllComplete(putAll(writer, items(1, 2)));
        assertThat(waiter).succeedsWithin(30, TimeUnit.SECONDS);
        while (!(LockSupport.getBlocker(waiter.join()) instanceof CompletableFuture.AsynchronousCompletionTask)) {
            LockSupport.parkNanos(1_000_000);
        }

        assertAllComplete(putAll(writer, items(2, 5)));

        assertThat(outer).succeedsWithin(30, TimeUnit.SECONDS);
    }

    @Test
    void aHandlerOutOfTurnMayWaitForTheOneThatWaitsForItsBatch() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        CompletableFuture<Outcome> first = reader.takeAsync();
        CompletableFuture<Outcome> second = reader.takeAsync();
        CompletableFuture<Outcome> third = reader.takeAsync();
        CompletableFuture<Void> fourth = reader.takeAsync().thenRun(() -> handled.add(4L));
        CompletableFuture<Void> earlier = first.thenRun(() -> {
            CompletableFuture.allOf(second, third).join();
            handled.add(1L);
        });
        CompletableFuture<Void> later = second.thenRun(() -> {
            earlier.join();
            handled.add(2L);
        });

        assertAllComplete(putAll(writer, items(1, 5)));

        assertThat(CompletableFuture.allOf(later, fourth)).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(1L, 2L, 4L);
    }

    @Test
    void aFutureThatAnotherSessionsHandlerJoinsKeepsItsTurn() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        PortReader other = connection.reader("queue/out", "other");
        CompletableFuture<Void> slow = other.takeAsync().thenRun(() -> {
            pause();
            handled.add(1L);
        });
        CompletableFuture<Boolean> quick = other.takeAsync().thenApply(taken -> handled.add(2L));
        CompletableFuture<Void> job = reader.takeAsync().thenRun(quick::join);

        assertAllComplete(putAll(writer, items(1, 4)));

        assertThat(CompletableFuture.allOf(slow, job)).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(1L, 2L);
    }

    @Test
    void theNextTurnWaitsForAHandlerThatRanOutOfTurn() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        CompletableFuture<Outcome> first = reader.takeAsync();
        CompletableFuture<Outcome> second = reader.takeAsync();
        CompletableFuture<Void> slow = second.thenRun(() -> {
            pause();
            handled.add(2L);
        });
        CompletableFuture<Void> third = reader.takeAsync().thenRun(() -> handled.add(3L));
        var unused = first.thenRun(second::join);

        assertAllComplete(putAll(writer, items(1, 4)));

        assertThat(CompletableFuture.allOf(slow, third)).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(2L, 3L);
    }

    @Test
    void aFutureThatAHandlerHasGivenUpOnKeepsItsTurn() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        CompletableFuture<Outcome> first = reader.takeAsync();
        CompletableFuture<Boolean> second = reader.takeAsync().thenApply(taken -> handled.add(2L));
        CompletableFuture<Void> slow = first.thenRun(() -> {
            assertThatThrownBy(() -> second.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            assertAllComplete(putAll(writer, items(2, 3)));
            pause();
            handled.add(1L);
        });

        assertAllComplete(putAll(writer, items(1, 2)));

        assertThat(CompletableFuture.allOf(slow, second)).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(handled).containsExactly(1L, 2L);
    }

    /** Gives later handlers the time to overtake this one. */
    private static void pause() {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 300, TimeUnit.MILLISECONDS)
                .join();
    }

    @Test
    void laterItemsMoveUpWhenATakeIsCancelledThatHasItsItem() {
        CompletableFuture<Boolean> free = new CompletableFuture<>();
        CompletableFuture<Boolean> first = reader.takeAsync().thenApply(taken -> free.join());
        CompletableFuture<Outcome> second = reader.takeAsync();
        CompletableFuture<Outcome> third = reader.takeAsync();
        assertAllComplete(putAll(writer, items(1, 5)));
        assertThat(reader.take().seq()).isEqualTo(4);

        assertThat(second.cancel(false)).isTrue();
        free.complete(true);

        assertThat(first).succeedsWithin(30, TimeUnit.SECONDS);
        assertThat(List.of(third.join().seq(), reader.take().seq())).containsExactly(2L, 3L);
    }

    @Test
    void aWriterSaysWhenAnUnknownPutHoldsItUp() {
        cluster.elect(FakeCluster.NO_LEADER);
        assertThat(writer.put(item(0), BRIEFLY)).isInstanceOf(Outcome.Unknown.class);
        cluster.elect(0);
        for (int i = 1; i < Putters.KEPT_OUTCOMES; i++) {
            writer.put(item(i), null, callback(outcome -> {}));
        }

        assertFails(Code.TOO_MANY, () -> writer.put(item(1)));

        writer.repeat(1, null);
        assertThat(writer.put(item(1))).isInstanceOf(Outcome.Completed.class);
    }

    private static List<Payload> itemsOf(Outcome... outcomes) {
        return List.of(outcomes).stream()
                .map(outcome -> ((Outcome.Completed) outcome).item())
                .toList();
    }

    private static Callback callback(Consumer<Outcome> hear) {
        return new Callback() {
            @Override
            public void onOutcome(Outcome outcome) {
                hear.accept(outcome);
            }

            @Override
            public void onError(long seq, TidelockException error) {}
        };
    }
}
