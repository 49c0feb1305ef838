package dev.tidelock.compiler.place;

import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Need;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A fifo on whose being full a step may rest is best kept whole. But if one of its ends has {@code durability: site} and the other
 * lies elsewhere, no one shard both keeps its items as its reader must and lets that site run on alone. Such a fifo is split, and those steps
 * ask its other half first. They then take effect in the past, which only some regions can allow.
 *
 * <p>Those steps wait while the fifo looks full and its reader is out of reach. Fifos are mostly empty, so one on whose being empty a step
 * may rest stays whole.
 */
public final class AskedSplits {
    /** The first at which shards can ask. */
    public static final int LEVEL = 4;

    private final Wiring wiring;
    private final RegionNeeds needs;
    private final IntFunction<@Nullable String> onlySites;
    private final int[] nodeShards;
    private final BitSet unfitRegions = new BitSet();

    /** @param onlySites gives the site that has all of a shard's copies, or null */
    AskedSplits(Wiring wiring, Chains chains, int[] nodeShards, IntFunction<@Nullable String> onlySites) {
        this.wiring = wiring;
        this.needs = chains.needs();
        this.onlySites = onlySites;
        this.nodeShards = nodeShards.clone();
        Map<Integer, Integer> regionShards = new HashMap<>();
        for (int node = 0; node < nodeShards.length; node++) {
            int shard = nodeShards[node];
            if (regionShards.computeIfAbsent(wiring.region(node), _ -> shard) != shard && !needs.forbidsCut(node)) {
                unfitRegions.set(wiring.region(node));
            }
        }
        for (Chains.Chain chain : chains.all()) {
            List<Integer> ends = List.of(chain.from(), chain.to());
            // A rack draws a whole fifo to its side, which cuts the region at the other end.
            ruleOutAt(ends, ends.stream().anyMatch(needs::forbidsCut) ? needs::forbidsCut : _ -> true);
        }
        for (Channel buffer : wiring.keyedBuffers()) {
            // Only fifos and racks tell which of their items are new.
            ruleOutAt(Wiring.ends(buffer), RegionNeeds.nodesWith(Need.NO_CUT, buffer)::contains);
        }
    }

    /** Whether a fifo between those nodes, which could not otherwise be split, is to be. */
    boolean applyTo(int from, int to) {
        return areSafe(from, to) && !Objects.equals(onlySites.apply(nodeShards[from]), onlySites.apply(nodeShards[to]));
    }

    boolean areSafe(int from, int to) {
        return !needs.restsOnLacks(to) && !unfitRegions.get(wiring.region(from));
    }

    /** Neither of two regions could rest on a buffer that the other changes in the past. */
    private void ruleOutAt(List<Integer> ends, Predicate<Integer> isFit) {
        boolean isShared = ends.stream()
                        .filter(needs::restsOnLacks)
                        .map(wiring::region)
                        .distinct()
                        .count()
                > 1;
        ends.stream()
                .filter(node -> isShared || !isFit.test(node))
                .forEach(node -> unfitRegions.set(wiring.region(node)));
    }
}
