package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one deployment of a connector runs: enough to route clients and to report, and small enough for every server.
 *
 * @param id the deployment's number: the version of the catalog that recorded it
 * @param digest of the connector and its placement rules
 * @param ports by name, in the connector's order
 * @param closedPorts those that run no more, and whose clients' outcomes a part keeps, by {@link ClosedPort#key}
 * @param lineage null only in an old format
 * @param keptAt the server to which an operator has moved the connector; the balancer leaves it there
 * @param format 0 for one of an earlier release, until {@code upgrade.Conversion} has filled in what it lacks
 * @param partitioning null unless the connector is a partition
 */
public record Layout(
        long id,
        String digest,
        Size size,
        List<PartPlace> parts,
        Map<String, PortPlace> ports,
        Map<String, ClosedPort> closedPorts,
        List<FragmentPlace> fragments,
        List<BufferPlace> buffers,
        @Nullable Lineage lineage,
        @Nullable String keptAt,
        int format,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Partitioning partitioning) {
    public static final int FORMAT = 3;

    public Layout {
        // Releases before 0.3 did not record them.
        closedPorts = closedPorts == null || closedPorts.isEmpty() ? Map.of() : closedPorts;
        // Every server keeps the rows of undeployed connectors for good, so they share what is empty.
        lineage = Lineage.NONE.equals(lineage) ? Lineage.NONE : lineage;
    }

    /**
     * As {@code check} counts.
     *
     * @param contentBytes the most {@link Contents} of a part; 0 if a release before 0.3 deployed it
     */
    public record Size(int channels, int regions, int fragments, long contentBytes) {}

    /**
     * A part, on the shard that runs it now.
     *
     * @param neighbours the shards with which it shares a cut wire or a buffer
     * @param ties null in an old format, or if the connector is stopped
     * @param travels null until it first moves
     */
    public record PartPlace(
            int shard,
            long load,
            List<Integer> neighbours,
            @Nullable Ties ties,
            @Nullable Travels travels) {
        /** The shard on which it was deployed. That stays its name in its plan, and among the other parts. */
        public int origin() {
            return travels == null ? shard : travels.origin();
        }

        public int moves() {
            return travels == null ? 0 : travels.moves();
        }
    }

    /**
     * What the placement rules ask of a part.
     *
     * @param site whether it must stay at its site
     * @param spread whether it must keep off the machines of the other parts that are spread
     * @param loose whether it has a region that no rule touches
     */
    public record Ties(boolean site, boolean spread, boolean loose) {
        static final Ties UNKNOWN = new Ties(true, true, true);
    }

    /** Where a part was deployed, and how often it has moved since. */
    public record Travels(int origin, int moves) {}

    /** A fragment. */
    public record Place(int shard, int region) {}

    /** A port, and the fragment that has it. */
    public record PortPlace(Operation operation, Place place) {}

    /**
     * A port that runs no more, and the shard that keeps its outcomes.
     *
     * @param handedOn whether another connector has gone on from a copy of it, so that it only answers repeats. It needs level 4.
     */
    public record ClosedPort(
            Operation operation,
            int shard,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean handedOn) {
        public ClosedPort(Operation operation, int shard) {
            this(operation, shard, false);
        }
        /** A name may have been a port of each direction. */
        public static String key(String name, Operation operation) {
            return operation + " " + name;
        }
    }

    /**
     * The fragments on one shard that have the same {@code nodes} of the main component. Most have none, and so take a
     * few bytes each.
     */
    public record FragmentPlace(int shard, List<String> nodes, List<Integer> regions) {}

    /**
     * A buffer, and the fragments that have its ends.
     *
     * @param tokensOnly no put's item can reach it: unless it is stranded, it holds only what the connector makes
     */
    public record BufferPlace(String name, int capacity, Place writer, Place reader, boolean tokensOnly) {
        public boolean holdsDeadLetters() {
            return isForDeadLetters(name);
        }

        public static boolean isForDeadLetters(String buffer) {
            return buffer.contains("->" + Connector.DEAD_LETTER);
        }
    }

    public List<Integer> shards() {
        return parts.stream().map(PartPlace::shard).toList();
    }

    public List<Integer> portShards() {
        return ports.values().stream()
                .map(port -> port.place().shard())
                .distinct()
                .toList();
    }

    public @Nullable PartPlace part(int shard) {
        return parts.stream().filter(part -> part.shard() == shard).findAny().orElse(null);
    }

    /** Where the port runs, and where it keeps outcomes in a direction that is closed. */
    public Stream<Integer> shardsOf(String port) {
        return Stream.concat(
                Stream.ofNullable(ports.get(port)).map(open -> open.place().shard()),
                Stream.of(Operation.values())
                        .flatMap(operation -> Stream.ofNullable(closedPort(port, operation)))
                        .map(ClosedPort::shard));
    }

    /** Without an operation, a port of either direction counts. */
    public boolean hasPort(String name, @Nullable Operation operation) {
        PortPlace port = ports.get(name);
        return port != null && (operation == null || port.operation() == operation);
    }

    /** Without an operation, a port of either direction counts. */
    public @Nullable ClosedPort closedPort(String name, @Nullable Operation operation) {
        return (operation == null ? Stream.of(Operation.values()) : Stream.of(operation))
                .map(each -> closedPorts.get(ClosedPort.key(name, each)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** See {@link ClosedPort#handedOn}. */
    public boolean hasHandedOn(String takePort) {
        ClosedPort port = closedPort(takePort, Operation.TAKE);
        return port != null && port.handedOn();
    }

    /** The buffers that no put's item can reach. */
    public Set<String> tokenBuffers() {
        return buffers.stream()
                .filter(BufferPlace::tokensOnly)
                .map(BufferPlace::name)
                .collect(Collectors.toSet());
    }

    /** See {@link Partitioning#epochOf}. */
    public long epoch() {
        return Partitioning.epochOf(partitioning);
    }

    public boolean needsConversion() {
        return format < FORMAT;
    }

    public Layout converted() {
        return new Layout(
                id, digest, size, parts, ports, closedPorts, fragments, buffers, lineage, keptAt, FORMAT, partitioning);
    }

    public Layout withKeptAt(@Nullable String server) {
        return new Layout(
                id, digest, size, parts, ports, closedPorts, fragments, buffers, lineage, server, format, partitioning);
    }

    public Layout withDigest(String next) {
        return new Layout(
                id, next, size, parts, ports, closedPorts, fragments, buffers, lineage, keptAt, format, partitioning);
    }

    public Layout withLineage(Lineage inherited) {
        return new Layout(
                id,
                digest,
                size,
                parts,
                ports,
                closedPorts,
                fragments,
                buffers,
                inherited,
                keptAt,
                format,
                partitioning);
    }

    public Layout withClosedPorts(Map<String, ClosedPort> closed) {
        return new Layout(
                id, digest, size, parts, ports, closed, fragments, buffers, lineage, keptAt, format, partitioning);
    }

    boolean hasShapeOf(Layout other) {
        return Iterables.elementsEqual(ports.entrySet(), other.ports.entrySet())
                && fragments.equals(other.fragments)
                && buffers.equals(other.buffers);
    }

    Layout withShape(Map<String, PortPlace> open, List<FragmentPlace> placed, List<BufferPlace> between) {
        return new Layout(
                id, digest, size, parts, open, closedPorts, placed, between, lineage, keptAt, format, partitioning);
    }

    /** Gives each part the ties that are listed under its origin. */
    public Layout withTies(Map<Integer, Ties> ties) {
        List<PartPlace> tied = parts.stream()
                .map(part -> new PartPlace(
                        part.shard(), part.load(), part.neighbours(), ties.get(part.origin()), part.travels()))
                .toList();
        return new Layout(
                id, digest, size, tied, ports, closedPorts, fragments, buffers, lineage, keptAt, format, partitioning);
    }

    /** This layout after the part on shard {@code from} has moved. */
    public Layout moved(int from, int to) {
        IntUnaryOperator shard = old -> old == from ? to : old;
        UnaryOperator<Place> place = old -> new Place(shard.applyAsInt(old.shard()), old.region());
        return new Layout(
                id,
                digest,
                size,
                parts.stream()
                        .map(part -> new PartPlace(
                                shard.applyAsInt(part.shard()),
                                part.load(),
                                part.neighbours().stream()
                                        .map(shard::applyAsInt)
                                        .toList(),
                                part.ties(),
                                part.shard() == from ? new Travels(part.origin(), part.moves() + 1) : part.travels()))
                        .toList(),
                new LinkedHashMap<>(Maps.transformValues(
                        ports, port -> new PortPlace(port.operation(), place.apply(port.place())))),
                new LinkedHashMap<>(Maps.transformValues(
                        closedPorts,
                        port -> new ClosedPort(port.operation(), shard.applyAsInt(port.shard()), port.handedOn()))),
                fragments.stream()
                        .map(alike ->
                                new FragmentPlace(shard.applyAsInt(alike.shard()), alike.nodes(), alike.regions()))
                        .toList(),
                buffers.stream()
                        .map(buffer -> new BufferPlace(
                                buffer.name(),
                                buffer.capacity(),
                                place.apply(buffer.writer()),
                                place.apply(buffer.reader()),
                                buffer.tokensOnly()))
                        .toList(),
                lineage,
                keptAt,
                format,
                partitioning);
    }

    /** Whether it is what an undeploy has left. */
    public boolean hasRetired() {
        return fragments.isEmpty();
    }

    /** This layout once no shard has anything of it. */
    public Layout erased() {
        return erasedAs(id);
    }

    Layout erasedAs(long newId) {
        return new Layout(
                newId,
                digest,
                size,
                List.of(),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                Lineage.NONE,
                null,
                FORMAT,
                null);
    }

    /** All that must be remembered of a layout that no longer runs. */
    Layout retired() {
        List<PartPlace> idle = parts.stream()
                .map(part -> new PartPlace(part.shard(), 0, List.of(), null, null))
                .toList();
        return new Layout(
                id,
                digest,
                size,
                idle,
                Map.of(),
                closedPorts,
                List.of(),
                List.of(),
                Lineage.NONE,
                null,
                format,
                partitioning);
    }
}
