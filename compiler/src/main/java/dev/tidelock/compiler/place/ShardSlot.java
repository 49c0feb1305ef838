package dev.tidelock.compiler.place;

import dev.tidelock.model.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A shard on which fragments may be placed.
 *
 * @param site where its leader should run
 * @param machine on which its leader should run
 * @param siteDurable whether all its copies are at {@code site}; only nodes with {@code durability: site} go there
 * @param load the sum of {@code Plan.load} over the parts that it already runs
 * @param remote whether its site is far from all others, which makes it a slow place to decide steps that cross a cut
 */
public record ShardSlot(int id, String site, String machine, boolean siteDurable, long load, boolean remote) {
    private static final int MADE_UP_MACHINES_A_SITE = 1024;

    /** A shard that is not known to be remote. */
    public ShardSlot(int id, String site, String machine, boolean siteDurable, long load) {
        this(id, site, machine, siteDurable, load, false);
    }

    public ShardSlot withLoad(long other) {
        return new ShardSlot(id, site, machine, siteDurable, other, remote);
    }

    /** Shards for planning without a cluster: every site that {@code rules} name, with machines to spare. */
    public static List<ShardSlot> madeUp(List<PlacementRule> rules) {
        List<String> named = rules.stream()
                .map(PlacementRule::site)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        List<String> sites = named.isEmpty() ? List.of("a") : named;
        int machines = rules.stream().anyMatch(PlacementRule::spread) ? MADE_UP_MACHINES_A_SITE : 1;
        List<ShardSlot> slots = new ArrayList<>();
        for (boolean siteDurable : List.of(false, true)) {
            for (int machine = 1; machine <= machines; machine++) {
                for (String site : sites) {
                    slots.add(new ShardSlot(slots.size(), site, site + machine, siteDurable, 0));
                }
            }
        }
        return slots;
    }
}
