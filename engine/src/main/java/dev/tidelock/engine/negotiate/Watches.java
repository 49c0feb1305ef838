package dev.tidelock.engine.negotiate;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.FreeReading;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.NextItems;
import dev.tidelock.engine.negotiate.Bidder.Bid;
import dev.tidelock.model.End;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Finds a mesh fragment's bids for ends that have nothing yet. A nearer rival would use each take or place as it came, so a waiting source
 * watches one far sink that each of its steps lacks. Far sources need no watch, since their homes see those steps too. {@link Waits} adds
 * the ends that patience keeps.
 */
final class Watches {
    private final Siftings siftings = new Siftings();

    void find(View view, BiConsumer<LiveEnd, Bid> watch) {
        findLacks(view, watch);
        view.waits.forEachKept(
                (end, since, mayServe) -> keep(view, view.end(end), since, mayServe.getAsBoolean(), watch));
    }

    private static void findLacks(View view, BiConsumer<LiveEnd, Bid> watch) {
        BitSet empty = new BitSet();
        view.ends()
                .filter(end -> !end.piece.isOwn()
                        && end.kind().sink()
                        && end.definition.node() != End.NO_NODE
                        && !end.hasSupply()
                        && Outlook.isInService(end))
                .forEach(end -> empty.set(end.viewIndex));
        if (empty.isEmpty()) {
            return;
        }
        List<Integer> waiting = view.ends()
                .filter(end -> end.piece.isOwn() && end.kind().source() && end.first() != null)
                .map(end -> end.viewIndex)
                .sorted(Comparator.comparingLong(view::since))
                .toList();
        Prospects prospects =
                view.scope.prospects().given(new Outlook(view), empty::get, new FreeReading(new WorkLimit(view)));
        for (int source : waiting) {
            Bid bid = new Bid(view.since(source), true, ByteString.EMPTY);
            try {
                Optional<Integer> sink = lackOf(view, prospects, source, empty);
                while (sink.isPresent()) {
                    empty.clear(sink.get());
                    watch.accept(view.end(sink.get()), bid);
                    sink = lackOf(view, prospects, source, empty);
                }
            } catch (Patience.RanOut _) {
                // A watch that trips in vain costs a rival one round trip.
                empty.stream().forEach(sink -> watch.accept(view.end(sink), bid));
                return;
            }
        }
    }

    /** The rarest of those sinks that some step of the source lacks. */
    private static Optional<Integer> lackOf(View view, Prospects prospects, int source, BitSet empty) {
        return empty.isEmpty()
                ? Optional.empty()
                : prospects
                        .candidate(
                                source,
                                Scope.orLast(step -> step.ends().stream().anyMatch(empty::get)))
                        .stream()
                        .flatMap(step -> step.ends().stream())
                        .filter(empty::get)
                        .min(Comparator.comparingLong(end -> view.end(end).usage.lastTicket()));
    }

    /** An item that does not suit the request is left to its rivals. */
    private void keep(View view, LiveEnd end, long since, boolean mayServe, BiConsumer<LiveEnd, Bid> watch) {
        Sieve sieve = end.piece.isOwn() || !end.kind().source()
                ? null
                : view.scope.prospects().sieve(end.viewIndex);
        if (mayServe
                || (sieve != null
                        && siftings.of(end, sieve).verdict(end.region::schedule) == NextItems.Verdict.NONE_PASSES)) {
            watch.accept(end, new Bid(since, true, sieve == null ? ByteString.EMPTY : siftings.text(sieve)));
        }
    }
}
