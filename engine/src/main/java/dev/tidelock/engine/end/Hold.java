package dev.tidelock.engine.end;

import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one step needs of one end, or what the steps of a {@linkplain Runs run} do. A run's hold names its first step.
 *
 * @param lane null for a cell, for a reason that is the whole end, and where the lane is chosen later or elsewhere
 * @param index in the lane
 * @param step the place of the step in its round
 * @param value what a source gives, a sink gets or a cell becomes
 * @param optional at a sink behind a lossy: the sink's own fragment settles whether the item is given or lost, and to whom
 * @param sieve at a put port that is a reason: only the items that pass it matter
 * @param run the item of each step of a run. Empty for a single step.
 */
public record Hold(
        LiveEnd end,
        Role role,
        @Nullable Lane lane,
        long index,
        int step,
        long stepId,
        @Nullable Value value,
        @Nullable String refusal,
        boolean optional,
        @Nullable Sieve sieve,
        List<Value> run) {
    public enum Role {
        /** The step uses the end, in the order of the holds. */
        USE,
        /** The step relies on the end's state, as a reason, to drop an item at it, or to set another end's item aside. */
        REASON,
        /** The step has reserved room at its coordinator's own sink. Whose room it is, is settled with the decision. */
        ROOM
    }

    public Hold(
            LiveEnd end,
            Role role,
            @Nullable Lane lane,
            long index,
            int step,
            long stepId,
            @Nullable Value value,
            @Nullable String refusal) {
        this(end, role, lane, index, step, stepId, value, refusal, false, null, List.of());
    }

    /** Relies on the whole end. */
    public static Hold reason(LiveEnd end, int step, long stepId, @Nullable Sieve sieve) {
        return new Hold(end, Role.REASON, null, 0, step, stepId, null, null, false, sieve, List.of());
    }

    public static Hold optional(
            LiveEnd end, Role role, @Nullable Lane lane, int step, long stepId, @Nullable Value value) {
        return new Hold(
                end, role, lane, lane == null ? 0 : lane.cursor, step, stepId, value, null, true, null, List.of());
    }

    /** A use of the first free position of a lane, or of an end without lanes. */
    public static Hold use(
            LiveEnd end, @Nullable Lane lane, int step, long stepId, @Nullable Value value, @Nullable String refusal) {
        return new Hold(end, Role.USE, lane, lane == null ? 0 : lane.cursor, step, stepId, value, refusal);
    }

    /** Relies on the first free position of a lane, or on a cell's content, and leaves it as it is. */
    public static Hold partner(LiveEnd end, @Nullable Lane lane, int step, long stepId) {
        return new Hold(end, Role.REASON, lane, lane == null ? 0 : lane.cursor, step, stepId, null, null);
    }

    /** The same hold, on a request that its {@link Fold} stands for. */
    public Hold at(Lane client, long seq) {
        return new Hold(client.end, role, client, seq, step, stepId, value, refusal);
    }

    /** The same hold for each of these items in turn, of which its own is the first. */
    public Hold forRun(List<Value> items) {
        return new Hold(end, role, lane, index, step, stepId, value, null, false, null, items);
    }

    public boolean isRun() {
        return !run.isEmpty();
    }

    /** An end counts it as so many holds. */
    public int steps() {
        return Math.max(1, run.size());
    }

    public long lastIndex() {
        return index + steps() - 1;
    }

    /** What the step at that place in its run needs. */
    Hold single(int place) {
        long position = lane == null ? 0 : index + place;
        return new Hold(end, role, lane, position, step + place, Effect.Run.step(stepId, place), run.get(place), null);
    }

    public long valueBytes() {
        long bytes = value == null ? 0 : value.size();
        for (int place = 1; place < run.size(); place++) {
            bytes += run.get(place).size();
        }
        return bytes;
    }

    public boolean isUseOf(End.Kind kind) {
        return role == Role.USE && end.kind() == kind;
    }

    /** Its durable form, with that number for its end. Only what cannot be worked out again is in it. */
    public Effect.Use effect(int endNumber) {
        boolean source = end.kind().source();
        return new Effect.Use(
                endNumber,
                lane == null ? 0 : lane.id,
                stepId,
                end.kind() == End.Kind.PUT ? end.fingerprintOfPut(value) : 0,
                !source && role == Role.USE ? value : null,
                source ? refusal : null);
    }

    public static Hold of(LiveEnd end, Role role, int step, long stepId, @Nullable Value value) {
        return new Hold(end, role, null, 0, step, stepId, value, null);
    }
}
