package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.place.Meshes;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that placing a connector takes.
 *
 * @param upkeep whether the connector and its rules are those that run
 */
record Recipe(
        String name,
        Connector connector,
        List<PlacementRule> rules,
        Settings settings,
        String digest,
        Set<String> remoteSites,
        Intent intent,
        List<Integer> preferredShards,
        boolean upkeep) {
    record Placed(Definition definition, Layout layout) {}

    /** The shards on offer in the edit's catalog, which has the load of every deploy decided before, and so spreads them evenly. */
    Slots slots(Edit edit, Roster roster) {
        if (RestoreMark.isUnfinished(edit.base())) {
            throw new ClusterException(ClusterException.Kind.REFUSED, RestoreMark.UNFINISHED);
        }
        Slots slots = new Slots(edit.base(), roster, name, rules, remoteSites, upkeep);
        if (settings.partitioning() != null) {
            edit.base().deployments().family(PartitionNames.wholeOf(name)).stream()
                    .filter(row -> !row.isStopped() && !row.name().equals(name))
                    .map(Deployment::layout)
                    .filter(sibling -> sibling.epoch() == Partitioning.epochOf(settings.partitioning()))
                    .forEach(slots::avoid);
        }
        slots.prefer(preferredShards);
        return slots;
    }

    Recipe forPartition(String partition, Settings divided) {
        return new Recipe(partition, connector, rules, divided, digest, remoteSites, intent, preferredShards, upkeep);
    }

    /** Adds the definition to the edit, and any shard that it needs. */
    Placed place(Edit edit, long id, Slots slots, @Nullable Layout running) {
        Integer home = running == null ? null : slots.keep(running);
        boolean deadLetters =
                running != null && running.buffers().stream().anyMatch(Layout.BufferPlace::holdsDeadLetters);
        Plan plan;
        try {
            plan = Planner.plan(
                    name,
                    id,
                    connector,
                    slots.rules,
                    slots.all(),
                    home,
                    deadLetters,
                    edit.base().level());
        } catch (PlanException e) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, String.valueOf(e.getMessage()));
        }
        if (edit.base().level() >= Meshes.LEVEL) {
            plan = Meshes.whereTheyPay(plan, slots.all());
        }
        // The first part keeps what no other is the heir of, so it must outlast a site if any does.
        plan = plan.endingWith(slots.all().stream()
                .filter(ShardSlot::siteDurable)
                .map(ShardSlot::id)
                .collect(Collectors.toSet()));
        slots.makeUsed(plan, edit);
        Definition definition = new Definition(connector, rules, plan.with(settings), intent);
        edit.put(id, definition);
        String keptAt = Optional.ofNullable(running)
                .map(Layout::keptAt)
                .filter(edit.base().memberIds()::contains)
                .orElse(null);
        return new Placed(definition, Layouts.of(id, digest, definition).withKeptAt(keptAt));
    }
}
