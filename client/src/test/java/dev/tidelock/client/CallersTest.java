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
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
    void allHandlersOfASessionMayWaitForEachOtherInWaysThatNoFutureSees() {
        int takes = 300;
        Phaser allBegun = new Phaser(takes);
        var handled = new CompletableFuture<?>[takes];
        Arrays.setAll(handled, index -> reader.takeAsync().thenRun(allBegun::arriveAndAwaitAdvance));

        assertAllComplete(putAll(writer, items(0, takes)));

        assertThat(CompletableFuture.allOf(handled)).succeedsWithin(30, TimeUnit.SECONDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takesThatAreGivenUpAsTheirItemsComeLoseNoneAndKeepTheOrder(boolean cancels) {
        int count = 3_000;
        assertAllComplete(putAll(writer, items(0, count + 8)));
        List<Payload> got = new ArrayList<>();

        while (got.size() < count) {
            List<CompletableFuture<Outcome>> takes =
                    Stream.generate(reader::takeAsync).limit(8).toList();
            while (!takes.get(0).isDone()) {
                Thread.onSpinWait();
            }
            CompletableFuture<Outcome> unwanted = takes.get(1 + got.size() % 6);
            boolean gaveUp = cancels ? unwanted.cancel(true) : unwanted.completeExceptionally(new TimeoutException());
            assertThat(unwanted).isDone();
            assertThat(unwanted.isCompletedExceptionally()).isEqualTo(gaveUp);
            takes.stream()
                    .filter(take -> !take.isCompletedExceptionally())
                    .forEach(take -> got.addAll(itemsOf(take.join())));
        }

        assertThat(got).isEqualTo(items(0, got.size()));
    }

    @Test
    void aFailurePassesDownALongChainOfAsyncStages() {
        CompletableFuture<Outcome> take = reader.takeAsync();
        CompletableFuture<Outcome> last = take;
        for (int count = 0; count < 20_000; count++) {
            last = last.thenApplyAsync(taken -> taken);
        }

        take.cancel(true);

        assertThat(last).isCompletedExceptionally();
    }

    @Test
    void aWriterSaysWhenAnUnknownPutHoldsItUp() {
        cluster.elect(FakeCluster.NO_LEADER);
        assertThat(writer.put(item(0), BRIEFLY)).isInstanceOf(Outcome.Unknown.class);
        cluster.elect(0);
        for (int i = 1; i < SessionOptions.KEPT_OUTCOMES; i++) {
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
