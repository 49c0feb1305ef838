package dev.tidelock.cluster.catalog;

import dev.tidelock.model.Operation;
import java.util.List;
import java.util.Map;

/**
 * Where one deployment of a connector runs: enough to route clients and to report, and small enough for every server.
 *
 * @param id the deployment's number: the version of the catalog that recorded it
 * @param digest of the connector and its placement rules
 * @param ports by name, in the connector's order
 */
public record Layout(
        long id,
        String digest,
        Size size,
        List<PartPlace> parts,
        Map<String, PortPlace> ports,
        List<FragmentPlace> fragments,
        List<BufferPlace> buffers) {

    /** As {@code check} counts. */
    public record Size(int channels, int regions, int fragments) {}

    /** {@code neighbours} are the shards with which the part shares a cut wire or a buffer. */
    public record PartPlace(int shard, long load, List<Integer> neighbours) {}

    /** A fragment. */
    public record Place(int shard, int region) {}

    /** A port, and the fragment that has it. */
    public record PortPlace(Operation operation, Place place) {}

    /**
     * The fragments on one shard that have the same {@code nodes} of the main component. Most have none, and so take a
     * few bytes each.
     */
    public record FragmentPlace(int shard, List<String> nodes, List<Integer> regions) {}

    /**
     * A buffer, and the fragments that have its ends.
     *
     * @param tokensOnly no put's item can reach it: it holds only what the connector makes itself
     */
    public record BufferPlace(String name, int capacity, Place writer, Place reader, boolean tokensOnly) {}

    public List<Integer> shards() {
        return parts.stream().map(PartPlace::shard).toList();
    }

    /** All that must be remembered of a layout that no longer runs. */
    Layout retired() {
        List<PartPlace> idle = parts.stream()
                .map(part -> new PartPlace(part.shard(), 0, List.of()))
                .toList();
        return new Layout(id, digest, size, idle, Map.of(), List.of(), List.of());
    }
}
