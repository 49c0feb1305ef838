package dev.tidelock.engine;

import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One part's history as it was at some moment. It shares only immutable objects with the engine, so another thread may read it. */
public interface HistoryReader {
    /**
     * A step's place in the order of its connector's history, which no move or change alters.
     *
     * @param time the step's time of day in its upper bits, and in the others how many steps its part had recorded at that time.
     *     It never goes back, so after a clock that was far ahead it is later than the step's own time.
     */
    record Place(long time, long step) implements Comparable<Place> {
        public static final Place FIRST = new Place(0, 0);

        private static final int COUNT_BITS = 20;
        private static final long LAST_MILLIS = Long.MAX_VALUE >> COUNT_BITS;

        private static final Comparator<Place> ORDER =
                Comparator.comparingLong(Place::time).thenComparingLong(Place::step);

        /** The least {@link #time} of a step at that time of day. */
        public static long timeAt(long epochMillis) {
            return Math.clamp(epochMillis, 0, LAST_MILLIS) << COUNT_BITS;
        }

        /** The last place before all of that {@link #time}. */
        public static Place before(long time) {
            return new Place(time - 1, Long.MAX_VALUE);
        }

        /** The inverse of {@link #timeAt}. */
        public static long millisOf(long time) {
            return time >> COUNT_BITS;
        }

        @Override
        public int compareTo(Place other) {
            return ORDER.compare(this, other);
        }
    }

    /** See {@link Completion}. */
    record Operation(Completion.Kind kind, String end, String client, long seq, Value value) {}

    record Step(Place place, long epochMillis, List<Operation> operations) {}

    /** The times of day from the one to the other. */
    record Period(long sinceMillis, long untilMillis) {
        public static final Period ANY = new Period(0, Long.MAX_VALUE);

        public boolean overlaps(long firstMillis, long lastMillis) {
            return lastMillis >= sinceMillis && firstMillis <= untilMillis;
        }
    }

    /**
     * Asks for the first steps that meet all its conditions.
     *
     * @param untilTime the last {@link Place#time} that is wanted
     * @param keyFields where values have their keys, as in {@link Recording}
     * @param keys as {@link dev.tidelock.keys.KeyPath#exactKey} gives them, of which a value must have one. Empty for any step.
     * @param visible the other operations count as if they had not been recorded
     * @param mostBytes the answer ends with the step whose values bring it to so many
     */
    record Question(
            Place after,
            long untilTime,
            Period period,
            @Nullable String keyFields,
            List<Object> keys,
            @Nullable Long step,
            Predicate<Operation> visible,
            int mostSteps,
            long mostBytes) {}

    /** It has all that was asked for up to the place {@code reached}, which lies after the question's. That is null if it has all. */
    record Answer(List<Step> steps, @Nullable Place reached) {}

    /** Null unless the part records its steps. */
    @Nullable
    Recording settings();

    boolean isEmpty();

    /** Whether the part has been undeployed. */
    boolean hasEnded();

    /** No step has a later {@link Place#time}. It is 0 if the part has had none under this leader. */
    long newestTime();

    /** Searches. {@code disk} gives a chunk's items, and may wait or throw. */
    Answer find(Question question, Function<Chunk, List<Value>> disk);
}
