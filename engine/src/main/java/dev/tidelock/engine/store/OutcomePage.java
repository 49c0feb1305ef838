package dev.tidelock.engine.store;

import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive outcomes of a {@link Ledger}, with no object for each. The ledger releases each place once, from the first on. */
abstract sealed class OutcomePage {
    final long firstSeq;
    int count;

    // The ledger keeps these sums, so that a page which is forgotten whole needs no look at its values.
    int keptBytes;
    int heapBytes;
    int timeouts;
    int keptItems;

    private OutcomePage(long firstSeq, int count) {
        this.firstSeq = firstSeq;
        this.count = count;
    }

    final boolean has(long seq) {
        return seq >= firstSeq && seq < firstSeq + count;
    }

    abstract long step(int place);

    /** A put's fingerprint, or the index of a take's item in its chunk. */
    abstract long number(int place);

    /** Nothing for a put, a take's {@link Value} or chunk, {@link Ledger#TIMEOUT}, or the whole {@link Effect.Use} of another refusal. */
    abstract @Nullable Object content(int place);

    abstract void release(int from, int to, Sharing sharing);

    /** Outcomes that were settled one by one. */
    static final class Singles extends OutcomePage {
        private static final int MOST = 16;

        /** Each outcome's step and number. Null while all are 0, as those of takes that timed out are. */
        private long @Nullable [] numbers;

        private @Nullable Object[] contents = new Object[MOST];

        /** A bit for each place whose value is {@linkplain Sharing#isCountedForOthers counted for others}. */
        private int uncounted;

        Singles(long firstSeq) {
            super(firstSeq, 0);
        }

        boolean isFull() {
            return count == contents.length;
        }

        void add(long step, long number, @Nullable Object content, Sharing sharing) {
            if (step != 0 || number != 0) {
                numbers = numbers == null ? new long[2 * MOST] : numbers;
                numbers[2 * count] = step;
                numbers[2 * count + 1] = number;
            }
            if (content instanceof Value value) {
                uncounted |= sharing.isCountedForOthers(value) ? 1 << count : 0;
                sharing.added(value);
            }
            contents[count++] = content;
        }

        /** Gives back the room for further outcomes. */
        void trim() {
            contents = Arrays.copyOf(contents, count);
            numbers = numbers == null ? null : Arrays.copyOf(numbers, 2 * count);
        }

        @Override
        long step(int place) {
            return numbers == null ? 0 : numbers[2 * place];
        }

        @Override
        long number(int place) {
            return numbers == null ? 0 : numbers[2 * place + 1];
        }

        @Override
        @Nullable
        Object content(int place) {
            return contents[place];
        }

        @Override
        void release(int from, int to, Sharing sharing) {
            for (int place = from; place < to && sharing.followsValues(); place++) {
                if (contents[place] instanceof Value value && (uncounted & (1 << place)) == 0) {
                    sharing.dropped(value);
                }
            }
            Arrays.fill(contents, from, to, null);
        }
    }

    /** Outcomes that lie on a shelf, as {@link OutcomeFormat} packs them. {@link Sharing} does not count their values. */
    static final class Shelved extends OutcomePage {
        final Shelf shelf;

        /** Their end and lane are 0. */
        final List<Effect> outcomes;

        Shelved(long firstSeq, int count, Shelf shelf, List<Effect> outcomes) {
            super(firstSeq, count);
            this.shelf = shelf;
            this.outcomes = outcomes;
        }

        @Override
        long step(int place) {
            Effect outcome = outcomes.get(place);
            return outcome instanceof Effect.TakeSealed take ? take.step() : ((Effect.Use) outcome).step();
        }

        @Override
        long number(int place) {
            Effect outcome = outcomes.get(place);
            return outcome instanceof Effect.TakeSealed take ? take.index() : ((Effect.Use) outcome).fingerprint();
        }

        @Override
        @Nullable
        Object content(int place) {
            Effect outcome = outcomes.get(place);
            return outcome instanceof Effect.TakeSealed take ? take.chunk() : Ledger.content((Effect.Use) outcome);
        }

        @Override
        void release(int from, int to, Sharing sharing) {}
    }

    /** One lane's outcomes of a run: the puts, or the takes, whose items all the run's readers hold together. */
    static final class OfRun extends OutcomePage {
        private final long firstStep;
        private final int stride;
        private final ImmutableLongArray fingerprints;
        private final @Nullable RunItems items;

        OfRun(long firstSeq, Effect.Run run, @Nullable RunItems items) {
            super(firstSeq, run.count());
            this.firstStep = run.firstStep();
            this.stride = run.stride();
            this.fingerprints = items == null ? run.fingerprints() : ImmutableLongArray.of();
            this.items = items;
        }

        @Override
        long step(int place) {
            return Effect.Run.step(firstStep, stride * place);
        }

        @Override
        long number(int place) {
            return fingerprints.isEmpty() ? 0 : fingerprints.get(place);
        }

        @Override
        @Nullable
        Object content(int place) {
            return items == null ? null : items.at(place);
        }

        @Override
        void release(int from, int to, Sharing sharing) {
            if (items != null) {
                items.release(from, to, sharing);
            }
        }
    }
}
