package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.proto.Messages;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Writes and reads what one leader tells the next about the requests in its memory. */
final class Farewell {
    private Farewell() {}

    static ByteString compose(Collection<LivePart> parts, long term, boolean termIsOver) {
        Messages.Farewell.Builder farewell = Messages.Farewell.newBuilder().setTerm(term);
        for (LivePart part : parts) {
            for (PortEnd port : part.ports()) {
                List<Integer> lanes = port.lanes().stream()
                        .filter(lane -> lane.waiting.count() > 0 || part.repeats.isExpected(lane))
                        .map(lane -> lane.id)
                        .toList();
                if (!lanes.isEmpty()) {
                    farewell.addPortsWithRequests(name(port).addAllLanes(lanes));
                } else if (termIsOver && port.isIdle()) {
                    farewell.addIdlePorts(name(port));
                }
            }
        }
        return farewell.build().toByteString();
    }

    static void heed(ByteString bytes, Map<Long, LivePart> parts, long ownTerm) {
        Messages.Farewell farewell = Links.parse(Messages.Farewell.parser(), bytes);
        for (Messages.Farewell.Port named : farewell.getPortsWithRequestsList()) {
            find(named, parts)
                    .ifPresent(port -> named.getLanesList().stream()
                            .map(port::lane)
                            .filter(Objects::nonNull)
                            .forEach(port.region.part.repeats::expect));
        }
        // A leader in between could have had requests of its own.
        if (farewell.getTerm() + 1 == ownTerm) {
            for (Messages.Farewell.Port named : farewell.getIdlePortsList()) {
                find(named, parts).ifPresent(port -> port.region.part.repeats.excuse(port));
            }
        }
    }

    private static Messages.Farewell.Port.Builder name(PortEnd port) {
        return Messages.Farewell.Port.newBuilder()
                .setDeployment(port.region.part.deployment())
                .setName(port.definition.name());
    }

    private static Optional<PortEnd> find(Messages.Farewell.Port named, Map<Long, LivePart> parts) {
        return Optional.ofNullable(parts.get(named.getDeployment())).map(part -> part.port(named.getName()));
    }
}
