package dev.tidelock.compiler.place;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Chooses the shard of each synchronous channel, once its nodes have theirs. */
public final class AtomPlaces {
    /** Channels on one shard that all write, or all read, one node elsewhere. They share a wire. */
    record Wire(int node, int shard, boolean writes) {}

    private final int[] nodeShards;
    private final Map<Wire, Integer> possibleUsers = new HashMap<>();

    public AtomPlaces(Connector connector, int[] nodeShards) {
        this.nodeShards = nodeShards;
        for (Channel channel : connector.channels()) {
            if (isPipe(channel.primitive()) && writerShard(channel) != readerShard(channel)) {
                possibleUsers.merge(wireAfter(channel), 1, Integer::sum);
                possibleUsers.merge(wireBefore(channel), 1, Integer::sum);
            }
        }
    }

    public int shardOf(Channel channel) {
        if (channel.primitive() instanceof Primitive.Lossy) {
            return readerShard(channel);
        }
        if (isPipe(channel.primitive())) {
            // In a tie it stays with its writer, so that a filter is evaluated where the item is.
            boolean sharesMoreBefore = possibleUsers.getOrDefault(wireBefore(channel), 0)
                    > possibleUsers.getOrDefault(wireAfter(channel), 0);
            return sharesMoreBefore ? readerShard(channel) : writerShard(channel);
        }
        Map<Integer, Long> votes = new TreeMap<>();
        channel.outputs().forEach(node -> votes.merge(nodeShards[node], 2L, Long::sum));
        channel.inputs().forEach(node -> votes.merge(nodeShards[node], 2L, Long::sum));
        // The odd vote breaks a tie in favour of the one end that takes part in every step.
        if (channel.primitive() instanceof Primitive.Router) {
            votes.merge(writerShard(channel), 1L, Long::sum);
        } else if (channel.primitive() instanceof Primitive.PriorityMerger) {
            votes.merge(readerShard(channel), 1L, Long::sum);
        }
        return Collections.max(votes.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    static boolean isPipe(Primitive channel) {
        return channel instanceof Primitive.Sync
                || channel instanceof Primitive.Stamp
                || channel instanceof Primitive.Filter
                || channel instanceof Primitive.Transformer;
    }

    private Wire wireBefore(Channel pipe) {
        return new Wire(pipe.inputs().getFirst(), readerShard(pipe), false);
    }

    private Wire wireAfter(Channel pipe) {
        return new Wire(pipe.outputs().getFirst(), writerShard(pipe), true);
    }

    private int writerShard(Channel channel) {
        return nodeShards[channel.inputs().getFirst()];
    }

    private int readerShard(Channel channel) {
        return nodeShards[channel.outputs().getFirst()];
    }
}
