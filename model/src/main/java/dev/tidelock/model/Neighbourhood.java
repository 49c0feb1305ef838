package dev.tidelock.model;

import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What a fragment of a mesh knows beyond its own wires. Only from level 3 on.
 *
 * @param shards of the other fragments that a step through this one may touch
 * @param onward for each neighbour that hears of others through this fragment, which those are
 */
public record Neighbourhood(List<Integer> shards, List<Onward> onward) {
    public record Onward(int neighbour, List<Integer> shards) {}

    Neighbourhood relabelled(IntUnaryOperator labels) {
        return new Neighbourhood(
                relabelled(shards, labels),
                onward.stream()
                        .map(way -> new Onward(labels.applyAsInt(way.neighbour()), relabelled(way.shards(), labels)))
                        .toList());
    }

    private static List<Integer> relabelled(List<Integer> shards, IntUnaryOperator labels) {
        return shards.stream().map(labels::applyAsInt).toList();
    }
}
