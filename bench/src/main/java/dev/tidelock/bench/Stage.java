package dev.tidelock.bench;

import dev.tidelock.client.PortSession;
import dev.tidelock.client.TidelockException;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all the clients of a process share while the load runs.
 *
 * @param run tells this run's items from those that earlier runs left behind
 * @param timerGridNanos timers are rounded up to this, so that under load one wake-up serves many
 */
record Stage(
        int run,
        long seed,
        Timeline timeline,
        Results results,
        Progress progress,
        @Nullable History history,
        long timerGridNanos) {

    History.@Nullable Log log(String operation, Workload.Port port, PortSession session) {
        List<History> histories = Stream.concat(
                        Stream.ofNullable(history), results.transcript.historyFor(port.toString()).stream())
                .toList();
        return histories.isEmpty()
                ? null
                : new History.Log(histories, operation, port.toString(), session.client(), timeline);
    }

    void at(long nanos, ScheduledExecutorService thread, Runnable task) {
        long rounded = Math.ceilDiv(nanos, timerGridNanos) * timerGridNanos;
        var _ = thread.schedule(task, rounded - timeline.now(), TimeUnit.NANOSECONDS);
    }

    void failed(PortSession session, TidelockException error) {
        if (error.code() != TidelockException.Code.CLOSED) {
            results.noteError(session.port() + ": " + error.getMessage());
        }
    }
}
