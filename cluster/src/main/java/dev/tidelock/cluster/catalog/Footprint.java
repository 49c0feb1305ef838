package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The heap that connectors take before they hold anything, and the refusal of what would not fit. Every copy counts as a
 * leader, since failovers can make it one, and every server is taken to have as large a heap as this one.
 */
public final class Footprint {
    // What a leader's server was measured to keep of each.
    private static final int FRAGMENT_BYTES = 5500;
    private static final int END_BYTES = 1600;
    private static final int CHANNEL_BYTES = 1200;

    // What every server keeps for good of a connector that has been undeployed, and of each port with outcomes.
    private static final int NAME_BYTES = 2500;
    private static final int CLOSED_PORT_BYTES = 400;

    // What checking and planning take.
    private static final int PLANNED_PORT_BYTES = 2000;
    private static final int PLANNED_CHANNEL_BYTES = 800;
    private static final int PLANNED_NODE_BYTES = 500;

    // What answers to operators take.
    private static final int LISTED_BYTES = 400;
    private static final int COUNTED_BUFFER_BYTES = 250;

    /** Every server knows where each port and buffer is, which takes about this part of the whole. */
    private static final int LAYOUT_SHARE = 20;

    private final Totals totals;
    private final Map<String, Long> byServer = new HashMap<>();

    public Footprint(Catalog catalog) {
        totals = catalog.deployments().totals();
        for (Shard shard : catalog.dataShards()) {
            shard.holders()
                    .forEach(server ->
                            byServer.merge(server, totals.on(shard.id()).bytes(), Long::sum));
        }
    }

    public static long of(Part part) {
        return Contents.mostOf(List.of(part))
                + part.fragments().stream()
                        .mapToLong(fragment -> FRAGMENT_BYTES
                                + (long) END_BYTES
                                        * (endsButCells(fragment)
                                                + fragment.cuts().size())
                                + (long) CHANNEL_BYTES * fragment.atoms().size())
                        .sum();
    }

    public static long limit(long heapBytes) {
        return heapBytes / 2;
    }

    public static void requireRoomToPlan(String name, Connector connector, long expressionBytes, long heapBytes) {
        requireRoom(name + " is too large: checking it would take", toPlan(connector) + expressionBytes, heapBytes);
    }

    /** Without its expressions. */
    public static long toPlan(Connector connector) {
        // A port's or a channel's figure includes a node.
        int furtherNodes = connector.nodes().size()
                - connector.ports().size()
                - connector.channels().size();
        return (long) PLANNED_NODE_BYTES * Math.max(0, furtherNodes)
                + (long) PLANNED_PORT_BYTES * connector.ports().size()
                + (long) PLANNED_CHANNEL_BYTES * connector.channels().size();
    }

    /** For an answer that lists a connector's ports, buffers or channels. */
    public static long toDescribe(Layout layout) {
        long elements = (long) layout.ports().size()
                + layout.buffers().size()
                + layout.size().channels();
        return LISTED_BYTES * elements + layout.size().contentBytes();
    }

    /** For an answer that has the servers count the items of these connectors' buffers. */
    public static long toSurvey(List<Deployment> rows) {
        return COUNTED_BUFFER_BYTES
                * rows.stream()
                        .mapToLong(deployment -> deployment.layout().buffers().size())
                        .sum();
    }

    /** Refuses an edit that begins a deploy, a change or a move for which some server has no room. Any other must go on. */
    public static void requireRoom(Catalog before, Catalog after, long heapBytes) {
        after.deployments().since(before.version()).stream()
                .filter(next -> begins(before, next))
                .findFirst()
                .ifPresent(next -> {
                    Footprint old = new Footprint(before);
                    Footprint grown = new Footprint(after);
                    after.dataShards().stream()
                            .flatMap(shard -> shard.holders().stream())
                            .filter(server -> grown.on(server) > Math.max(old.on(server), limit(heapBytes)))
                            .forEach(server -> requireRoom(
                                    "with " + next.name() + ", the connectors on server " + server
                                            + grown.namesInWords() + " would take",
                                    grown.on(server),
                                    heapBytes));
                });
    }

    public long on(String server) {
        long own = byServer.getOrDefault(server, 0L);
        return own + Math.max(0, totals.partBytes() - own) / LAYOUT_SHARE + totals.nameBytes();
    }

    private String namesInWords() {
        return totals.nameBytes() < 1 << 20
                ? ""
                : " and the records of " + totals.names() + " undeployed names (" + (totals.nameBytes() >> 20)
                        + " MiB, which `undeploy --forget` frees)";
    }

    /** A cell counts with its channel, since a layout does not list it. */
    private static long endsButCells(Fragment fragment) {
        return fragment.ends().stream()
                .filter(end -> end.kind() != End.Kind.CELL)
                .count();
    }

    private static boolean begins(Catalog before, Deployment next) {
        Deployment known = before.deployments().get(next.name());
        return (known == null || known.isSettled() || known.state() instanceof Undeploying.Pausing)
                && switch (next.state()) {
                    case Deploying.Installing _, Changing.Freezing _, Moving.Sending _, Undeploying.Yielding _ -> true;
                    default -> false;
                };
    }

    public static void requireRoom(String subject, long bytes, long heapBytes) {
        if (bytes > limit(heapBytes)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "%s about %d MiB of memory, and the limit is half of a server's heap, %d MiB; nothing changed"
                            .formatted(subject, Math.ceilDiv(bytes, 1 << 20), limit(heapBytes) >> 20));
        }
    }

    /** Of an undeployed name that keeps something. */
    static long ofName(Layout retired) {
        return NAME_BYTES + (long) CLOSED_PORT_BYTES * retired.closedPorts().size();
    }

    /** By shard. A layout does not say where its channels are, so they are taken to be spread like the rest. */
    static Map<Integer, Long> ofParts(Layout layout) {
        Map<Integer, Long> parts = new HashMap<>();
        // The load counts ports, cut wires and fragments.
        layout.parts().forEach(part -> parts.put(part.shard(), END_BYTES * part.load()));
        layout.fragments()
                .forEach(alike -> parts.merge(
                        alike.shard(),
                        (long) (FRAGMENT_BYTES - END_BYTES) * alike.regions().size(),
                        Long::sum));
        for (Layout.BufferPlace buffer : layout.buffers()) {
            parts.merge(buffer.writer().shard(), (long) END_BYTES, Long::sum);
            parts.merge(buffer.reader().shard(), (long) END_BYTES, Long::sum);
        }
        double rest = parts.values().stream().mapToLong(Long::longValue).sum();
        long channels = (long) CHANNEL_BYTES
                * Math.max(0, layout.size().channels() - layout.buffers().size());
        parts.replaceAll((_, bytes) -> bytes == 0
                ? 0
                : bytes + (long) (channels * (bytes / rest)) + layout.size().contentBytes());
        return parts;
    }
}
