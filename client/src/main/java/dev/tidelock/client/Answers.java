package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.Window.Slot;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the cluster's answers to a {@link Window}, and queues what the callbacks must hear. Everything runs on the
 * loop, and all but {@link #deliver} under the session's lock.
 */
final class Answers {
    /** How long after its timeout an operation waits for the cluster's own verdict. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Failure(long seq, TidelockException error) {}

    private final Window window;
    private final List<Callback> callbacks = new ArrayList<>();
    /** An {@link Outcome} or a {@link Failure} for each of the callbacks. */
    private final List<Object> news = new ArrayList<>();
    /** Every operation below this has had its last word. */
    private long reportFrom;

    Answers(Window window) {
        this.window = window;
    }

    /** Every operation up to this one has been answered. */
    long settledThrough() {
        return Math.max(reportFrom, window.first()) - 1;
    }

    /** Returns the bytes that were taken. */
    long completed(Completed run) {
        long bytes = 0;
        for (int i = 0; i < run.getStepsCount(); i++) {
            long seq = run.getFirstSeq() + i;
            Slot slot = waiting(seq);
            if (slot != null) {
                Payload value = i < run.getValuesCount() ? new Payload(run.getValues(i), run.getOpaque()) : null;
                bytes += value == null ? 0 : value.bytes().size();
                window.settle(slot);
                slot.early = new Outcome.Completed(seq, run.getSteps(i), run.getNegotiated(), value);
            }
        }
        reportInOrder();
        return bytes;
    }

    /**
     * Returns whether the operation has to be sent again.
     *
     * @throws TidelockException if the session cannot go on
     */
    boolean notCompleted(NotCompleted answer, long nowNanos) {
        long seq = answer.getSeq();
        Slot slot = waiting(seq);
        if (slot == null) {
            return false;
        }
        if (answer.hasRefused()) {
            end(slot, new Outcome.Refused(seq, answer.getRefused()));
            return false;
        }
        if (answer.hasRejected()) {
            TidelockException error = TidelockException.of(answer.getRejected());
            if (error.code() != Code.TOO_MANY) {
                reject(seq, slot, error);
                return false;
            }
        } else if (slot.overdueNanos(nowNanos) >= 0) {
            tellUnknown(seq, slot, answer.getUnknown());
        }
        window.sendAgain(seq);
        return true;
    }

    /** Tells callers whose timeouts are well past that the outcome is unknown. Returns whether any timeout is left. */
    boolean expire(long nowNanos, String reason) {
        boolean timed = false;
        for (long seq = Math.max(reportFrom, window.first()); seq < window.next(); seq++) {
            Slot slot = window.slot(seq);
            if (!slot.settled && !slot.toldUnknown && slot.timeoutNanos != Window.NO_TIMEOUT) {
                if (slot.overdueNanos(nowNanos) >= GRACE_NANOS) {
                    tellUnknown(seq, slot, reason);
                } else {
                    timed = true;
                }
            }
        }
        return timed;
    }

    void failAll(TidelockException error) {
        for (long seq = window.first(); seq < window.next(); seq++) {
            Slot slot = window.slot(seq);
            lastWord(slot, slot.early != null ? slot.early : new Failure(seq, error));
        }
    }

    /** Calls the callbacks. One that throws is reported as its thread's uncaught exception, and harms no other. */
    void deliver() {
        for (int i = 0; i < callbacks.size(); i++) {
            try {
                if (news.get(i) instanceof Failure failure) {
                    callbacks.get(i).onError(failure.seq(), failure.error());
                } else {
                    callbacks.get(i).onOutcome((Outcome) news.get(i));
                }
            } catch (RuntimeException | AssertionError e) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
            }
        }
        callbacks.clear();
        news.clear();
    }

    private void reject(long seq, Slot slot, TidelockException error) {
        if (error.code() == Code.GONE || error.code() == Code.CONFLICT) {
            end(slot, new Failure(seq, error));
            return;
        }
        // The seq is still free, and the cluster holds every later operation until it is used.
        window.settle(slot);
        lastWord(slot, new Failure(seq, error));
        if (seq != window.next() - 1) {
            throw new TidelockException(
                    error.code(), "no operation after seq " + seq + " happened, because of it: " + error.getMessage());
        }
        window.retractNewest();
    }

    private void end(Slot slot, Object word) {
        window.settle(slot);
        lastWord(slot, word);
        window.release(slot);
        reportInOrder();
    }

    private void reportInOrder() {
        reportFrom = Math.max(reportFrom, window.first());
        for (; reportFrom < window.next() && window.slot(reportFrom).settled; reportFrom++) {
            Slot slot = window.slot(reportFrom);
            Outcome.Completed completed = slot.early;
            if (completed != null) {
                lastWord(slot, completed);
                if (completed.value() == null) {
                    window.release(slot);
                }
            }
        }
    }

    private void tellUnknown(long seq, Slot slot, String reason) {
        if (!slot.toldUnknown && slot.callback != null) {
            slot.toldUnknown = true;
            callbacks.add(slot.callback);
            news.add(new Outcome.Unknown(seq, reason));
        }
    }

    private void lastWord(Slot slot, Object word) {
        if (slot.callback != null) {
            callbacks.add(slot.callback);
            news.add(word);
        }
        slot.callback = null;
        slot.early = null;
    }

    private @Nullable Slot waiting(long seq) {
        return window.holds(seq) && !window.slot(seq).settled ? window.slot(seq) : null;
    }
}
