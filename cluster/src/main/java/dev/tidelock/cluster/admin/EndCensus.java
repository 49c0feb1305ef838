package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.PartReport.EndReport;
import dev.tidelock.model.End;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ends of one deployment, as the shards that own them report them. */
final class EndCensus {
    private record EndName(End.Kind kind, String name) {}

    private final Layout layout;
    private final Map<EndName, EndReport> ends = new LinkedHashMap<>();
    private final Map<String, Layout.BufferPlace> buffers = new LinkedHashMap<>();
    private final List<Layout.BufferPlace> filledCells = new ArrayList<>();
    private final Map<String, Integer> holders = new HashMap<>();
    private final List<PartReport.Blockage> blockages = new ArrayList<>();
    private final Fills fills = new Fills();
    private final Set<Integer> silent;
    private final List<Long> historyBytes = new ArrayList<>();
    private final Map<Integer, String> asleep = new HashMap<>();

    EndCensus(Layout layout, Collection<Integer> shards, Calls calls, LeaderCalls leaders, Duration patience) {
        this.layout = layout;
        layout.buffers().forEach(buffer -> buffers.put(buffer.name(), buffer));
        silent = new TreeSet<>(shards);
        calls.answers(
                        shards,
                        shard -> leaders.call(shard, Queries.ENDS, new Queries.PartOf(shard, layout.id()), patience))
                .forEach((shard, part) -> {
                    silent.remove(shard);
                    if (part.whyAsleep() != null) {
                        asleep.put(shard, part.whyAsleep());
                    }
                    part.all().forEach(end -> ends.put(new EndName(end.kind(), end.name()), end));
                    blockages.addAll(part.blockages());
                    if (part.historyBytes() != null) {
                        historyBytes.add(part.historyBytes());
                    }
                    part.all().stream()
                            .filter(end -> end.kind() == End.Kind.POP || end.kind() == End.Kind.CELL)
                            .forEach(end -> holders.put(end.name(), shard));
                    part.all().stream()
                            .filter(end -> end.kind() == End.Kind.CELL && end.waiting() > 0)
                            .forEach(cell -> filledCells.add(asBuffer(cell, shard)));
                    Queries.Fill.of(layout.id(), part.all()).forEach(fills::add);
                });
        // A shard that has yet to install its part answers with no ends.
        Stream.concat(
                        layout.ports().entrySet().stream()
                                .filter(port -> port(port.getKey()) == null)
                                .map(port -> port.getValue().place().shard()),
                        layout.buffers().stream()
                                .filter(buffer -> get(End.Kind.POP, buffer.name()) == null)
                                .map(buffer -> buffer.reader().shard()))
                .filter(shards::contains)
                .forEach(silent::add);
    }

    private static Layout.BufferPlace asBuffer(EndReport cell, int shard) {
        var place = new Layout.Place(shard, cell.region());
        return new Layout.BufferPlace(cell.name(), 1, place, place, false);
    }

    /** The cells that hold something other than their initial content, each as a buffer of one place. */
    List<Layout.BufferPlace> filledCells() {
        return filledCells;
    }

    /** The shard of each cell, and of each end by which a buffer's items leave. */
    Map<String, Integer> holders() {
        return holders;
    }

    boolean isCell(String name) {
        return get(End.Kind.CELL, name) != null;
    }

    List<PartReport.Blockage> blockages() {
        return blockages;
    }

    /** What a keyed buffer holds, in words, if anything. */
    Optional<String> contents(String buffer) {
        return Optional.ofNullable(get(End.Kind.POP, buffer))
                .map(EndReport::contents)
                .filter(held -> !held.isEmpty());
    }

    /** Null unless it has a history. */
    @Nullable
    Long historyBytes() {
        return historyBytes.stream().reduce(Long::sum).orElse(null);
    }

    Collection<EndReport> all() {
        return ends.values();
    }

    @Nullable
    EndReport get(End.Kind kind, String name) {
        return ends.get(new EndName(kind, name));
    }

    @Nullable
    EndReport port(String name) {
        EndReport put = get(End.Kind.PUT, name);
        return put != null ? put : get(End.Kind.TAKE, name);
    }

    /** Null if it is not known. */
    @Nullable
    Long fill(String buffer) {
        Layout.BufferPlace place = buffers.get(buffer);
        return place == null ? null : fills.of(layout, place);
    }

    /** Null unless it is a join that has answered. */
    @Nullable
    Long itemsInGroups(Layout.BufferPlace buffer) {
        return fills.countsGroups(layout, buffer) ? fills.items(layout, buffer) : null;
    }

    /** Release 0.5.0 does not say, so only its joins are known to. */
    boolean hasKeys(String buffer) {
        EndReport end = get(End.Kind.POP, buffer);
        return end != null
                && (end.keyed() == null
                        ? end.groups()
                        : end.keyed().hasKeys() || end.keyed().log() != null);
    }

    /** Null if it is not known, or the end is no buffer's. */
    @Nullable
    Double fullness(String buffer) {
        Layout.BufferPlace place = buffers.get(buffer);
        return place == null ? null : fills.fullness(layout, place);
    }

    Optional<String> whyAsleep(int shard) {
        return Optional.ofNullable(asleep.get(shard));
    }

    /** Of either half of that buffer. */
    Optional<String> whyAsleep(String buffer) {
        return Optional.ofNullable(buffers.get(buffer))
                .flatMap(place -> whyAsleep(place.writer().shard())
                        .or(() -> whyAsleep(place.reader().shard())));
    }

    /** The shards that were asked and did not report their ends. */
    List<Integer> silent() {
        return List.copyOf(silent);
    }
}
