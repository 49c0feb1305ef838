package dev.tidelock.engine.shard;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The shards to which a leader's parts need links, counted by part, so that a change to one does not visit the others. */
final class Peers {
    private final Map<Long, List<Integer>> byDeployment = new HashMap<>();
    private final Multiset<Integer> all = TreeMultiset.create();

    void set(long deployment, List<Integer> shards) {
        List<Integer> before =
                shards.isEmpty() ? byDeployment.remove(deployment) : byDeployment.put(deployment, shards);
        if (before != null) {
            before.forEach(all::remove);
        }
        all.addAll(shards);
    }

    Set<Integer> shards() {
        return all.elementSet();
    }
}
