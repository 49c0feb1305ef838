package dev.tidelock.engine.sleep;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.automaton.match.LevelTree;
import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.model.Value;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sleepers of one source that have the same lack, by age. Those with a wish are indexed by it, so a new item finds its own. */
final class Watch {
    /** @param fit that of the sleepers' wishes, if they have any */
    record Key(int source, Stuck.Need need, @Nullable Fit fit, boolean ofPool) {}

    /**
     * Where one sleeper is.
     *
     * @param fitsNone whether no item of the pool meets its wish, but for those whose calls have yet to come to it
     */
    record Place(
            Watch watch,
            Sleeper sleeper,
            long key,
            long rank,
            @Nullable Wish wish,
            boolean fitsNone) {}

    /** Goes through the sleepers that something may concern, oldest first. */
    final class Cursor {
        private final @Nullable Value item;
        private final long afterSearch;
        private final long lastSearch;
        private Fit.@Nullable Mark mark = PLAIN;
        private @Nullable Place last;
        private boolean isOver;

        /** @param item null for all. Only those count that a search between the two numbers has put to sleep. */
        Cursor(@Nullable Value item, long afterSearch, long lastSearch, Effort effort) {
            this.item = item;
            this.afterSearch = afterSearch;
            this.lastSearch = lastSearch;
            if (key.fit() != null) {
                try {
                    mark = item == null ? null : key.fit().markOffered(item, effort);
                } catch (ExpressionException _) {
                    mark = null;
                    isOver = key.ofPool();
                } catch (Patience.RanOut _) {
                    mark = null;
                }
            }
        }

        @Nullable
        Sleeper next(Effort effort) {
            while (!isOver) {
                long rank = last == null ? Long.MIN_VALUE : last.rank;
                last = mark == null
                        ? places.after(last == null ? Long.MIN_VALUE : last.key, rank)
                        : places.first(mark.key(), rank, -mark.level());
                isOver = last == null;
                if (last != null
                        && last.sleeper.search > afterSearch
                        && last.sleeper.search <= lastSearch
                        && isMet(last.wish, effort)) {
                    return last.sleeper;
                }
            }
            return null;
        }

        /** Without a mark, it goes by key before age. */
        boolean goesByAge() {
            return mark != null;
        }

        /** A test that is too long for a turn is left to the search. */
        private boolean isMet(@Nullable Wish wish, Effort effort) {
            try {
                boolean met = wish == null || item == null || wish.isMetBy(item, effort);
                unsavedTests += met ? 0 : 1;
                return met;
            } catch (Patience.RanOut _) {
                return true;
            }
        }
    }

    static final Fit.Mark PLAIN = new Fit.Mark(0, 0);

    final int end;
    final Key key;
    private final LevelTree<Place> places = new LevelTree<>();

    /** Of pairs that did not fit, since its pool last saved its misfits. */
    long unsavedTests;

    int size;

    Watch(int end, Key key) {
        this.end = end;
        this.key = key;
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    void add(Sleeper sleeper, Fit.Mark mark, @Nullable Wish wish, int misfits) {
        size++;
        unsavedTests += Math.max(0, misfits);
        long rank = sleeper.waiter.rank();
        // Requests that have got their places back may be equally old.
        for (Place other;
                (other = places.first(mark.key(), rank - 1, Double.NEGATIVE_INFINITY)) != null
                        && other.rank == rank; ) {
            rank++;
        }
        Place place = new Place(this, sleeper, mark.key(), rank, wish, wish != null && misfits != Stuck.Lack.SOME_FIT);
        places.add(place.key, rank, -mark.level(), place);
        sleeper.places.add(place);
    }

    /** Gives the asking items of those whose wishes {@linkplain Place#fitsNone none meets}. */
    void forEachUnmet(Consumer<Value> work) {
        for (Place place = places.after(Long.MIN_VALUE, Long.MIN_VALUE);
                place != null;
                place = places.after(place.key, place.rank)) {
            if (place.fitsNone) {
                work.accept(requireNonNull(place.wish).asking());
            }
        }
    }

    void remove(Place place) {
        size--;
        places.remove(place.key, place.rank);
    }
}
