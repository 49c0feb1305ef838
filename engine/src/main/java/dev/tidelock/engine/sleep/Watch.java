package dev.tidelock.engine.sleep;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.automaton.match.LevelTree;
import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** The sleepers of one source that have the same lack, by age. Those with a wish are indexed by it, so a new item finds its own. */
final class Watch {
    /** @param fit that of the sleepers' wishes, if they have any */
    record Key(int source, Stuck.Need need, @Nullable Fit fit, boolean ofPool) {}

    /** Where one sleeper is. */
    record Place(
            Watch watch,
            Sleeper sleeper,
            long key,
            long rank,
            @Nullable Wish wish) {}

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
                return wish == null || item == null || wish.isMetBy(item, effort);
            } catch (Patience.RanOut _) {
                return true;
            }
        }
    }

    static final Fit.Mark PLAIN = new Fit.Mark(0, 0);

    final int end;
    final Key key;
    private final LevelTree<Place> places = new LevelTree<>();

    Watch(int end, Key key) {
        this.end = end;
        this.key = key;
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    void add(Sleeper sleeper, Fit.Mark mark, @Nullable Wish wish) {
        long rank = sleeper.waiter.rank();
        // Requests that have got their places back may be equally old.
        for (Place other;
                (other = places.first(mark.key(), rank - 1, Double.NEGATIVE_INFINITY)) != null
                        && other.rank == rank; ) {
            rank++;
        }
        Place place = new Place(this, sleeper, mark.key(), rank, wish);
        places.add(place.key, rank, -mark.level(), place);
        sleeper.places.add(place);
    }

    void remove(Place place) {
        places.remove(place.key, place.rank);
    }
}
