package dev.tidelock.verify;

import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history: a request and its answer. Repeats of an operation are calls with the same port, client and seq.
 *
 * @param port as {@code CONNECTOR/PORT}
 * @param value what a put sent, or what a completed take got
 * @param answeredNs {@link #NEVER} if no answer came
 * @param step the id that a completed operation reported
 * @param confirms whether it is a take that confirms its retries
 * @param savedNs when its client had a receipt that held until the operation was settled, or else {@link #NEVER}
 * @param epoch tells apart the counts and keys that its connector's partitions have had. 0 if those never changed.
 */
public record Call(
        Operation op,
        String port,
        String client,
        long seq,
        @Nullable Value value,
        long sentNs,
        long answeredNs,
        Outcome outcome,
        @Nullable String step,
        boolean confirms,
        long savedNs,
        long epoch) {
    public static final long NEVER = Long.MAX_VALUE;

    public Call(
            Operation op,
            String port,
            String client,
            long seq,
            @Nullable Value value,
            long sentNs,
            long answeredNs,
            Outcome outcome,
            @Nullable String step) {
        this(op, port, client, seq, value, sentNs, answeredNs, outcome, step, false, NEVER, 0);
    }

    public Call confirming() {
        return new Call(op, port, client, seq, value, sentNs, answeredNs, outcome, step, true, savedNs, epoch);
    }

    public Call savedAt(long nanos) {
        return new Call(op, port, client, seq, value, sentNs, answeredNs, outcome, step, confirms, nanos, epoch);
    }

    public Call inEpoch(long number) {
        return new Call(op, port, client, seq, value, sentNs, answeredNs, outcome, step, confirms, savedNs, number);
    }
}
