package dev.tidelock.sim.cluster;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** An operator's view of the buffers and cells in a scripted test. */
record Holders(Lockstep cluster) {
    /** Those that the shards report as blocked. */
    List<String> blocked() {
        return cluster.shards().stream()
                .flatMap(this::parts)
                .flatMap(part -> part.blockages().stream())
                .flatMap(blockage -> blockage.holders().stream())
                .distinct()
                .toList();
    }

    /** Where its items leave from. */
    int shardOf(String holder) {
        return cluster.shards().stream()
                .filter(shard -> parts(shard)
                        .flatMap(part -> part.ends().stream())
                        .anyMatch(end -> end.name().equals(holder) && end.kind() != End.Kind.PUSH))
                .findFirst()
                .orElseThrow();
    }

    FirstItem first(String holder) {
        return await(answer -> admin(holder).firstItem(deployment(holder), holder, answer));
    }

    /** Gives the order, and lets no time pass. */
    void order(String holder, String id, Consumer<FirstItem> answer) {
        admin(holder).setAside(deployment(holder), holder, id, answer);
    }

    /** A new leader has no room for letters until it has heard from their port's shard. */
    FirstItem.State setAside(String holder, String id) {
        FirstItem.State state = await(answer -> order(holder, id, answer)).state();
        return state == FirstItem.State.NO_ROOM
                ? await(answer -> order(holder, id, answer)).state()
                : state;
    }

    FirstItem.State setFirstAside(String holder) {
        return setAside(holder, first(holder).id());
    }

    private FirstItem await(Consumer<Consumer<FirstItem>> question) {
        List<FirstItem> answers = new ArrayList<>();
        question.accept(answers::add);
        cluster.runUntil(1000, () -> !answers.isEmpty());
        cluster.run(50);
        return answers.getFirst();
    }

    private Admin admin(String holder) {
        return cluster.host(shardOf(holder)).engine.admin();
    }

    private long deployment(String holder) {
        return parts(shardOf(holder)).findFirst().orElseThrow().deployment();
    }

    private Stream<PartReport> parts(int shard) {
        return cluster.host(shard).engine.admin().report().stream();
    }
}
