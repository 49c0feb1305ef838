package dev.tidelock.client;

import dev.tidelock.client.News.Failure;
import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.Window.Slot;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Applies the cluster's answers to a {@link Window}, and reports how each operation ends. Needs the session's lock. */
final class Answers {
    /** How long after its timeout an operation waits for the cluster's own verdict. */
    static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final String BEHIND = "no operation after seq ";
    private static final String PAST_DONE = "past the client's done";

    /** Passes words on to the callers. */
    interface Listener {
        void onUnknown(Call call, Outcome.Unknown unknown);

        /** The word is an {@link Outcome} or a {@link Failure}. Completions come in order of {@code seq}. */
        void onLastWord(long seq, Call call, Object word);
    }

    private final Window window;
    private final int partition;
    private final Listener listener;
    private final BooleanSupplier mayReuseSeq;
    /** Whether the session will say no {@code done} by itself that makes room for a seq. */
    private final LongPredicate outrunsDone;
    /** Every operation below this has had its last word. */
    private long reportFrom;
    /** The first rejection that left a gap in the numbers, and what it means for every later operation. */
    private @Nullable Failure gap;

    Answers(Window window, int partition, Listener listener, BooleanSupplier mayReuseSeq, LongPredicate outrunsDone) {
        this.window = window;
        this.partition = partition;
        this.listener = listener;
        this.mayReuseSeq = mayReuseSeq;
        this.outrunsDone = outrunsDone;
    }

    /** Whether an operation failed only because an earlier one was rejected. */
    static boolean isBehindRejection(TidelockException error) {
        return String.valueOf(error.getMessage()).startsWith(BEHIND);
    }

    /** Why the session can start nothing more, if a rejection has left a gap. */
    @Nullable
    TidelockException gapError() {
        return gap == null ? null : gap.error();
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
                var completed = new Outcome.Completed(seq, run.getSteps(i), run.getNegotiated(), value, partition);
                // A slot is old, so the collector has to look at each one that has held an outcome, however briefly.
                if (seq == settledThrough() + 1) {
                    report(seq, completed);
                    reportFrom = seq + 1;
                } else {
                    slot.early = completed;
                }
            }
        }
        reportInOrder();
        return bytes;
    }

    /** Returns whether the operation has to be sent again. */
    boolean notCompleted(NotCompleted answer, long nowNanos) {
        long seq = answer.getSeq();
        Slot slot = waiting(seq);
        if (slot == null) {
            return false;
        }
        if (answer.hasRefused()) {
            end(seq, new Outcome.Refused(seq, answer.getRefused()));
            return false;
        }
        if (gap != null && seq > gap.seq()) {
            fail(seq, gap.error());
            return false;
        }
        if (answer.hasRejected()) {
            boolean hopeless = seq == window.first()
                    && outrunsDone.test(seq)
                    && answer.getRejected().getMessage().contains(PAST_DONE);
            if (answer.getRejected().getCode() != Error.Code.TOO_MANY || hopeless) {
                reject(seq, TidelockException.of(answer.getRejected()), nowNanos);
                return false;
            }
            window.turnedAway(slot);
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
            if (slot.mayTellUnknown()) {
                if (slot.overdueNanos(nowNanos) >= GRACE_NANOS) {
                    tellUnknown(seq, slot, reason);
                } else {
                    timed = true;
                }
            }
        }
        return timed;
    }

    /**
     * What was sent may have happened, and it returns how many those are. An item behind a take in doubt stays kept, so that none
     * comes out of order.
     */
    int failAll(TidelockException error) {
        TidelockException inDoubt = error.inDoubt();
        int doubts = 0;
        for (long seq = window.first(); seq < window.next(); seq++) {
            Slot slot = window.slot(seq);
            if (slot.early != null && slot.early.value() == null) {
                lastWord(seq, slot.early);
            } else {
                boolean mayHaveHappened = slot.everSent && !error.rulesOut(seq);
                doubts += mayHaveHappened && slot.awaited ? 1 : 0;
                lastWord(seq, new Failure(seq, mayHaveHappened ? inDoubt : error));
            }
        }
        return doubts;
    }

    private void reject(long seq, TidelockException error, long nowNanos) {
        if (error.code() == Code.GONE || error.code() == Code.CONFLICT) {
            end(seq, new Failure(seq, error));
            return;
        }
        boolean mayBeRepeated = window.slot(seq).value != null && window.slot(seq).toldUnknown;
        fail(seq, error);
        if (seq == window.next() - 1 && !mayBeRepeated && mayReuseSeq.getAsBoolean()) {
            window.retractNewest();
            return;
        }
        // The seq is still free, and the cluster would hold every later operation until someone used it. So each that
        // was sent goes again as cancelled, and fails when the cluster says that it has let go of it.
        String why = BEHIND + seq + " happened, because of it: " + error.getMessage();
        gap = new Failure(seq, new TidelockException(error.code(), why));
        for (long later = seq + 1; later < window.next(); later++) {
            Slot slot = window.slot(later);
            if (!slot.settled && !slot.everSent) {
                fail(later, gap.error());
            } else if (slot.cancel(nowNanos)) {
                window.sendAgain(later);
            }
        }
    }

    /** Its seq stays unused, so {@code done} must not pass it. */
    private void fail(long seq, TidelockException error) {
        window.settle(window.slot(seq));
        lastWord(seq, new Failure(seq, error));
    }

    private void end(long seq, Object word) {
        window.settle(window.slot(seq));
        lastWord(seq, word);
        window.release(window.slot(seq));
        reportInOrder();
    }

    private void reportInOrder() {
        reportFrom = Math.max(reportFrom, window.first());
        for (; reportFrom < window.next() && window.slot(reportFrom).settled; reportFrom++) {
            Outcome.Completed completed = window.slot(reportFrom).early;
            if (completed != null) {
                report(reportFrom, completed);
            }
        }
    }

    private void report(long seq, Outcome.Completed completed) {
        lastWord(seq, completed);
        if (completed.value() == null) {
            window.release(window.slot(seq));
        }
    }

    private void tellUnknown(long seq, Slot slot, String reason) {
        if (slot.mayTellUnknown()) {
            slot.toldUnknown = true;
            listener.onUnknown(window.call(seq), new Outcome.Unknown(seq, reason));
        }
    }

    private void lastWord(long seq, Object word) {
        Slot slot = window.slot(seq);
        if (slot.awaited) {
            listener.onLastWord(seq, window.call(seq), word);
            window.forgetCall(seq);
        }
        slot.early = null;
    }

    private @Nullable Slot waiting(long seq) {
        return window.holds(seq) && !window.slot(seq).settled ? window.slot(seq) : null;
    }
}
