package dev.tidelock.engine.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One client's saved requests, as runs of seqs with the same terms. A thousand takes are one run. */
final class SavedRequests {
    private final RangeMap<Long, Effect.Terms> runs = TreeRangeMap.create();

    /** No run ends before this seq, so until it is reached there is nothing to let go of. */
    private long firstEnd = Long.MAX_VALUE;

    Effect.@Nullable Since place;

    Optional<Effect.Since> place(long nextSeq) {
        return Optional.ofNullable(place).filter(since -> since.seq() == nextSeq);
    }

    Effect.@Nullable Terms terms(long seq) {
        return runs.get(seq);
    }

    void put(long firstSeq, long lastSeq, Effect.Terms terms) {
        runs.putCoalescing(Range.closedOpen(firstSeq, lastSeq + 1), terms);
        findFirstEnd();
    }

    void remove(long firstSeq, long lastSeq) {
        runs.remove(Range.closedOpen(firstSeq, lastSeq + 1));
        // A snapshot leaves it out from now on, so it must not come back with a repeat.
        if (place != null && terms(place.seq()) == null) {
            place = null;
        }
        findFirstEnd();
    }

    void settledBelow(long nextSeq) {
        if (nextSeq >= firstEnd) {
            remove(0, nextSeq - 1);
        }
    }

    List<Effect.Await> describe(int end, int lane, long nextSeq) {
        List<Effect.Await> described = new ArrayList<>();
        runs.subRangeMap(Range.atLeast(nextSeq))
                .asMapOfRanges()
                .forEach((run, terms) -> described.add(
                        new Effect.Await(end, lane, run.lowerEndpoint(), run.upperEndpoint() - 1, terms)));
        return described;
    }

    private void findFirstEnd() {
        var first = runs.asMapOfRanges().keySet().iterator();
        firstEnd = first.hasNext() ? first.next().upperEndpoint() : Long.MAX_VALUE;
    }
}
