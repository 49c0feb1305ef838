package dev.tidelock.automaton.search;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The pools in which an {@link Explainer}'s searches have found nothing that fits. */
final class Misfits {
    /** The index passes over pairs on which the test fails, so this many are tried for an error. Items that fail beside any other come first. */
    private static final int SAMPLED_ITEMS = 16;

    private final SetMultimap<Integer, Value> requests = HashMultimap.create();
    private final Map<Integer, String> errors = new HashMap<>();

    void clear() {
        requests.clear();
        errors.clear();
    }

    boolean has(int pool) {
        return requests.containsKey(pool);
    }

    void add(int pool, Rack rack, Wish wish, @Nullable ExpressionException failure, Effort effort) {
        boolean isFirst = !has(pool);
        requests.put(pool, wish.asking());
        try {
            if (failure != null) {
                throw failure;
            }
            Rack.Held held = rack.after(null);
            for (int tried = 0; isFirst && held != null && tried < SAMPLED_ITEMS; tried++, held = rack.after(held)) {
                var _ = wish.fit().holds(wish.asking(), held.item, effort);
            }
        } catch (ExpressionException e) {
            errors.putIfAbsent(pool, e.description());
        }
    }

    String describe(int pool, String name) {
        int count = requests.get(pool).size();
        return "nothing in the pool " + name + " fits "
                + (count == 1 ? "a waiting request" : count + " different waiting requests")
                + (errors.containsKey(pool) ? ", and for some of its items " + errors.get(pool) : "");
    }
}
