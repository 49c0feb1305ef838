package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Sifting;
import java.util.HashMap;
import java.util.Map;

/** Keeps what is known of waiting items from one watch to the next, since one look may not get through them all. */
final class Siftings {
    private final Map<Map.Entry<LiveEnd, Sieve>, Sifting> known = new HashMap<>(0);

    Sifting of(LiveEnd end, Sieve sieve) {
        return known.computeIfAbsent(Map.entry(end, sieve), _ -> new Sifting(end, sieve));
    }
}
