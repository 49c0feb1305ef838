package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other threads that deal with a session's futures leave their handlers in order. */
class UnsharedFutureTest extends ClientFixture {
    private static final int TAKES = 20;

    private final PortReader reader = connection.reader("queue/out", "customs");
    private final PortWriter writer = connection.writer("queue/in", "crane");

    @ParameterizedTest
    @ValueSource(strings = {"join", "get", "async", "foreign", "foreign when done"})
    void handlersRunInOrderBeside(String other) {
        List<Long> handled = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Outcome>> takes = new ArrayList<>();
        List<CompletableFuture<Void>> stages = new ArrayList<>();
        for (int count = 0; count < TAKES; count++) {
            CompletableFuture<Outcome> take = reader.takeAsync();
            takes.add(take);
            stages.add(take.thenAccept(taken -> {
                pause(taken.seq() % 2 * 20);
                handled.add(taken.seq());
            }));
            stages.add(take.thenRun(() -> pause(3)));
            if (other.equals("async")) {
                stages.add(take.thenRunAsync(() -> {}));
            } else if (other.equals("foreign")) {
                stages.add(CompletableFuture.completedFuture("settings").runAfterBothAsync(take, () -> {}));
            } else if (other.equals("foreign when done")) {
                stages.add(take.thenRun(() -> {
                    var unused = CompletableFuture.completedFuture("settings").runAfterBothAsync(take, () -> {});
                    pause(10);
                }));
            }
        }

        for (int count = 0; count < TAKES; count++) {
            var unused = writer.putAsync(item(count));
        }
        switch (other) {
            case "join" -> takes.forEach(CompletableFuture::join);
            case "get" -> takes.forEach(Futures::getUnchecked);
            default -> {}
        }
        stages.forEach(CompletableFuture::join);

        assertThat(handled).isEqualTo(LongStream.rangeClosed(1, TAKES).boxed().toList());
    }

    @Test
    void alsoIfAHandlerJoinsThemOneAfterAnother() {
        List<Long> handled = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Outcome>> takes = new ArrayList<>();
        List<CompletableFuture<Void>> stages = new ArrayList<>();
        stages.add(reader.takeAsync().thenRun(() -> takes.forEach(CompletableFuture::join)));
        for (int count = 1; count < TAKES; count++) {
            takes.add(reader.takeAsync());
            stages.add(takes.get(count - 1).thenAccept(taken -> {
                pause(taken.seq() % 2 * 20);
                handled.add(taken.seq());
            }));
        }

        assertAllComplete(putAll(writer, items(0, TAKES)));
        stages.forEach(CompletableFuture::join);

        assertThat(handled).isEqualTo(LongStream.rangeClosed(2, TAKES).boxed().toList());
    }

    @Test
    void waitsThatTimeOutLeaveNothingBehind() {
        CompletableFuture<Outcome> take = reader.takeAsync();

        assertThatThrownBy(() -> take.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        assertThat(take.getNumberOfDependents()).isZero();
    }

    @Test
    void norDoesAnAsyncStageThatAnotherFutureHasWon() {
        CompletableFuture<Outcome> stop = reader.takeAsync();
        CompletableFuture<Outcome> other = new CompletableFuture<>();
        CompletableFuture<Void> either = stop.acceptEitherAsync(other, outcome -> {});

        other.cancel(true);

        assertThat(either).isCompletedExceptionally();
        assertThat(stop.getNumberOfDependents()).isZero();
    }

    @Test
    void anotherFuturesAsyncStagesShareOneRelay() {
        CompletableFuture<Outcome> stop = reader.takeAsync();

        for (int count = 0; count < 100; count++) {
            CompletableFuture<Outcome> other = new CompletableFuture<>();
            var unused = other.acceptEitherAsync(stop, outcome -> {});
            other.cancel(true);
        }

        assertThat(stop.getNumberOfDependents()).isOne();
        assertThat(stop.toCompletableFuture()).isSameAs(stop);
    }

    @Test
    void anAsyncHandlerHearsOfACancellationAsItIs() {
        CompletableFuture<Outcome> take = reader.takeAsync();
        CompletableFuture<Throwable> heard = take.handleAsync((taken, error) -> error);

        take.cancel(true);

        assertThat(heard.join()).isInstanceOf(CancellationException.class);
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
    void aMinimalStageDoesNotHideAHandlersWait() {
        CompletableFuture<Outcome> first = reader.takeAsync();
        CompletableFuture<Outcome> second = reader.takeAsync();
        CompletableFuture<Outcome> third = reader.takeAsync();
        var unused = second.minimalCompletionStage();
        CompletableFuture<Void> handled =
                first.thenRun(() -> CompletableFuture.allOf(third).join());

        assertAllComplete(putAll(writer, items(1, 4)));

        assertThat(handled).succeedsWithin(10, TimeUnit.SECONDS);
    }

    private static void pause(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
