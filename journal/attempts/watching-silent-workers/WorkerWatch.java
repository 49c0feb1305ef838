package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.model.JobItems;
import dev.tidelock.model.Value;
import dev.tidelock.server.api.Liveness;
import dev.tidelock.server.ports.PortResponse;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Notices a library's reader that waits for jobs, and has been silent for half their lease. Its stream must end before that lease does,
 * or its takes would get the same jobs again, until they had no tries left. A library pings while it waits, and one that was
 * only slow opens another stream. It belongs to the stream's thread.
 */
final class WorkerWatch {
    /** For a ping to arrive, past the time at which it is due. */
    private static final long PING_SLACK_MILLIS = 150;

    private final AtomicLong portLeaseMillis;
    private final PingAdvice pings;
    private final Liveness liveness;
    private final EventExecutor thread;
    private final Runnable onSilence;

    private @Nullable Future<?> alarm;
    private long leaseMillis;
    private long heardNanos = System.nanoTime();
    private long askedSeq;
    private long answeredSeq;

    /** @param portLeaseMillis what any stream of the port last saw, since a new stream's reader may hold jobs already; 0 if no job */
    WorkerWatch(
            AtomicLong portLeaseMillis, PingAdvice pings, Liveness liveness, EventExecutor thread, Runnable onSilence) {
        this.portLeaseMillis = portLeaseMillis;
        this.pings = pings;
        this.liveness = liveness;
        this.thread = thread;
        this.onSilence = onSilence;
    }

    void heard(Request request) {
        heardNanos = System.nanoTime();
        for (Takes takes : request.getTakesList()) {
            askedSeq = Math.max(askedSeq, takes.getFirstSeq() + takes.getCount() - 1);
        }
        setAlarm();
    }

    void answered(PortResponse response) {
        answeredSeq = Math.max(answeredSeq, response.completions().highestSeq());
        for (NotCompleted answer : response.rest().getNotCompletedList()) {
            answeredSeq = Math.max(answeredSeq, answer.hasRefused() ? answer.getSeq() : 0);
        }
        Value item = response.completions().lastItem();
        if (item != null) {
            long millis = JobItems.leaseMillisOf(item);
            if (millis != portLeaseMillis.get()) {
                portLeaseMillis.set(millis);
            }
            setAlarm();
        }
    }

    void stop() {
        if (alarm != null) {
            alarm.cancel(false);
            alarm = null;
        }
    }

    private void setAlarm() {
        if (leaseMillis != portLeaseMillis.get()) {
            leaseMillis = portLeaseMillis.get();
            stop();
        }
        if (alarm == null && leaseMillis > 0 && askedSeq > answeredSeq) {
            alarm = thread.schedule(this::review, nanosLeft(), TimeUnit.NANOSECONDS);
        }
    }

    private void review() {
        alarm = null;
        if (!liveness.isLive()) {
            // The silence was this server's own.
            heardNanos = System.nanoTime();
        }
        if (askedSeq > answeredSeq && nanosLeft() <= 0) {
            onSilence.run();
        } else {
            setAlarm();
        }
    }

    private long nanosLeft() {
        long patienceMillis = Math.max(leaseMillis / 2, pings.toldMillis() + PING_SLACK_MILLIS);
        return TimeUnit.MILLISECONDS.toNanos(patienceMillis) - (System.nanoTime() - heardNanos);
    }
}
