package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.NextItems;
import java.util.HashMap;
import java.util.Map;

/** Keeps what is known of waiting items from one watch to the next, since one look may not get through them all. */
final class Siftings {
    private final Map<Map.Entry<LiveEnd, Sieve>, NextItems> known = new HashMap<>(0);

    NextItems of(LiveEnd end, Sieve sieve) {
        return known.computeIfAbsent(Map.entry(end, sieve), _ -> new NextItems(end, sieve));
    }
}
