package dev.tidelock.verify.search;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A step that clients saw: the completed operations that report one step id. */
public final class Firing {
    private static final int OPS_SHOWN = 6;

    public final String id;
    /** Unique in the history. */
    public final int number;

    public final List<Op> ops = new ArrayList<>(2);

    /** It took effect no earlier than this. */
    long earliestNs;
    /** It took effect no later than this. */
    long latestNs;

    int region;
    /** How many of its operations follow a completed one that the search has not fired. */
    int waitingFor;

    /** The put in its region whose item is needed just before its own; see {@link Urgency}. */
    @Nullable
    Firing previousInTurn;

    boolean fired;

    public Firing(String id, int number) {
        this.id = id;
        this.number = number;
    }

    boolean inTurn() {
        return previousInTurn == null || previousInTurn.fired;
    }

    public long lastSentNs() {
        return ops.stream().mapToLong(op -> op.sentNs).max().orElseThrow();
    }

    public long firstAnsweredNs() {
        return ops.stream().mapToLong(op -> op.answeredNs).min().orElseThrow();
    }

    @Override
    public String toString() {
        return ops.stream()
                .limit(OPS_SHOWN)
                .map(Op::toString)
                .collect(Collectors.joining(", ", "step " + id + " [", ops.size() > OPS_SHOWN ? ", ...]" : "]"));
    }
}
