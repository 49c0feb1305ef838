package dev.tidelock.compiler.place;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.StateNames;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Need;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds where a stored plan does not meet its channels' {@linkplain Need needs}, as one of an earlier release may not. */
public final class UnsafePlaces {
    private UnsafePlaces() {}

    /**
     * In words.
     *
     * @param onlySites gives the site that has all the copies of a shard, as the plan numbers it, or null
     */
    public static List<String> in(Connector connector, Plan plan, IntFunction<@Nullable String> onlySites, int level) {
        IntPredicate isSiteDurable = shard -> onlySites.apply(shard) != null;
        List<String> found = new ArrayList<>();
        plan.parts().stream()
                .flatMap(part -> part.fragments().stream())
                .filter(fragment -> fragment.neighbourhood() != null && !Meshes.hasOnlyLocalRules(fragment))
                .forEach(fragment -> found.add("region " + fragment.region() + " is a mesh, but needs a root"));

        Wiring wiring = new Wiring(connector);
        Set<String> firstNodes = plan.parts().stream()
                .flatMap(part -> part.buffers().stream())
                .map(buffer -> StateNames.firstNode(buffer.name()))
                .collect(Collectors.toSet());
        Chains chains = Chains.beginningAt(wiring, node -> firstNodes.contains(wiring.name(node)));
        RegionNeeds needs = chains.needs();
        int[] nodeShards = plan.nodes().stream().mapToInt(Plan.Place::shard).toArray();
        AskedSplits asked = new AskedSplits(wiring, chains, nodeShards, onlySites);
        boolean mayAsk = level >= AskedSplits.LEVEL;
        Map<String, Integer> nodes = new HashMap<>();
        connector.nodes().forEach(name -> nodes.put(name, nodes.size()));
        Map<String, Buffer> buffers = new HashMap<>();
        plan.parts().forEach(part -> part.buffers().forEach(buffer -> buffers.put(buffer.name(), buffer)));
        for (Buffer buffer : buffers.values()) {
            Integer from = nodes.get(StateNames.firstNode(buffer.name()));
            Integer to = nodes.get(StateNames.lastNode(buffer.name()));
            if (from == null || to == null) {
                // Dead letters flow in no step of the connector's own.
                continue;
            }
            String site = onlySites.apply(buffer.readerShard());
            if (buffer.writerShard() != buffer.readerShard()) {
                if (!needs.allowsSplit(from, to) && !(mayAsk && asked.areSafe(from, to))) {
                    found.add(buffer.name() + " is split, but a step may rest on its being full or empty");
                }
            } else if (buffer.keyed() == null && site != null && !site.equals(onlySites.apply(nodeShards[to]))) {
                found.add(buffer.name() + " lies at one site, which its reader does not ask for");
            } else if (buffer.keyed() == null && mayAsk && asked.applyTo(from, to)) {
                found.add(buffer.name() + " is whole, so one of its ends stops while a site is cut off");
            }
            if (buffer.keyed() != null
                    && isSiteDurable.test(buffer.readerShard())
                    && wiring.keyedBuffers().stream()
                            .filter(channel -> channel.primitive().equals(buffer.keyed())
                                    && channel.inputs().getFirst().equals(from))
                            .anyMatch(channel -> hasNodeAtSeveralSites(channel, plan, isSiteDurable))) {
                found.add(buffer.name() + " lies at one site, which its own nodes do not ask for");
            }
        }
        return found;
    }

    private static boolean hasNodeAtSeveralSites(Channel buffer, Plan plan, IntPredicate isSiteDurable) {
        return RegionNeeds.nodesWith(Need.NO_CUT, buffer).isEmpty()
                && Wiring.ends(buffer).stream()
                        .anyMatch(node ->
                                !isSiteDurable.test(plan.nodes().get(node).shard()));
    }
}
