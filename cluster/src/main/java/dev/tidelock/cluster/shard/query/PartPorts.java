package dev.tidelock.cluster.shard.query;

import dev.tidelock.engine.Move;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * All that a change must know of a new part in order to pass its clients on.
 *
 * @param saving see {@link Part#savingPorts}
 */
public record PartPorts(int shard, List<Port> ports, List<String> saving) {
    /** The end is numbered as in {@link Move#end}. */
    public record Port(End.Kind kind, String name, int end) {}

    public static PartPorts of(Part part) {
        List<End> ends = part.fragments().stream()
                .flatMap(fragment -> fragment.ends().stream())
                .toList();
        List<Port> ports = IntStream.range(0, ends.size())
                .mapToObj(end -> new Port(ends.get(end).kind(), ends.get(end).name(), end))
                .filter(port -> port.kind().port())
                .toList();
        return new PartPorts(part.shard(), ports, Objects.requireNonNullElse(part.savingPorts(), List.of()));
    }

    static PartPorts ofLostPart(int shard) {
        return new PartPorts(shard, List.of(), List.of());
    }
}
