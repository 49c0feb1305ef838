package dev.tidelock.verify;

import dev.tidelock.verify.meaning.Values;
import java.util.concurrent.atomic.AtomicLong;

/** What writers and readers keep alike: their latest answers and steps. Guarded by the tally's own lock. */
abstract class ClientTally {
    private static final int RECENT = 512;

    /** What the clients of one connector share. */
    record Shared(String connector, Sampler bySteps, Sampler byItems, Report report, AtomicLong originNs) {
        static final long UNSET = Long.MIN_VALUE;

        long sinceOriginNs(long timeNs) {
            if (originNs.get() == UNSET) {
                originNs.compareAndSet(UNSET, timeNs);
            }
            return timeNs - originNs.get();
        }
    }

    final int port;
    final String client;
    final Shared shared;
    final Timeline timeline = new Timeline();
    private final String place;
    /** Pairs of a seq and a hash of its answer. */
    private final long[] answers = new long[2 * RECENT];

    private final long[] stepHashes = new long[RECENT];

    ClientTally(Shared shared, int port, String portName, String client) {
        this.shared = shared;
        this.port = port;
        this.client = client;
        place = shared.connector() + "/" + portName + ", client " + client;
    }

    /** Notes an operation that completed or was refused. */
    final void settled(long seq, long id, Outcome outcome, long step, long sentNs, long answeredNs) {
        answers[slot(seq)] = seq;
        answers[slot(seq) + 1] = answerHash(id, outcome, step);
        boolean completed = outcome == Outcome.COMPLETED;
        if (completed) {
            long hash = Values.mix(step);
            int slot = (int) (hash & (RECENT - 1));
            if (stepHashes[slot] == hash) {
                // The sample would only find it a second time.
                shared.report()
                        .add(
                                Violation.Kind.SHARED_STEP,
                                1,
                                "%s: seq %d reports step %x, as another did",
                                place,
                                seq,
                                step);
            } else if (shared.bySteps().wants(step)) {
                shared.bySteps().add(new Sampler.Sighting(port, id, outcome, step, sentNs, answeredNs));
            }
            stepHashes[slot] = hash;
        }
        if (id >= 0 && shared.byItems().wants(id)) {
            shared.byItems().add(new Sampler.Sighting(port, id, outcome, completed ? step : 0, 0, 0));
        }
    }

    public final synchronized void repeated(long seq, long id, Outcome outcome, long step) {
        if (outcome != Outcome.UNKNOWN
                && answers[slot(seq)] == seq
                && answers[slot(seq) + 1] != answerHash(id, outcome, step)) {
            shared.report().add(Violation.Kind.ANSWERS_DIFFER, 1, "%s: seq %d got two different answers", place, seq);
        }
    }

    private static int slot(long seq) {
        return 2 * (int) (seq & (RECENT - 1));
    }

    private static long answerHash(long id, Outcome outcome, long step) {
        return outcome == Outcome.COMPLETED ? Values.mix(id, step) : 0;
    }
}
