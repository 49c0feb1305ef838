package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.proto.Messages;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes and reads what one leader tells the next about the requests in its memory. */
final class Farewell {
    private Farewell() {}

    static ByteString compose(Collection<LivePart> parts, long term, boolean termIsOver) {
        Messages.Farewell.Builder farewell = Messages.Farewell.newBuilder().setTerm(term);
        for (LivePart part : parts) {
            for (PortEnd port : part.ports()) {
                List<Messages.Farewell.Client> clients = port.lanes().stream()
                        .map(Farewell::describe)
                        .filter(Objects::nonNull)
                        .toList();
                if (!clients.isEmpty()) {
                    farewell.addPortsWithRequests(name(port).addAllClients(clients));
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
            find(named, parts).ifPresent(port -> named.getClientsList().forEach(client -> expect(port, client)));
        }
        // A leader in between could have had requests of its own.
        if (farewell.getTerm() + 1 == ownTerm) {
            for (Messages.Farewell.Port named : farewell.getIdlePortsList()) {
                find(named, parts).ifPresent(port -> port.region.part.repeats.excuse(port));
            }
        }
    }

    /** Null unless the client may be waiting for an answer. */
    private static Messages.Farewell.@Nullable Client describe(ClientLane lane) {
        Long sinceNanos = lane.part.repeats.expectedSinceNanos(lane);
        boolean answerIsUnsaved = !lane.sessions.isEmpty() && !lane.part.context.isSaved(lane.port.changedInRecord);
        if (lane.waiting.count() == 0 && !answerIsUnsaved && sinceNanos == null) {
            return null;
        }
        Messages.Farewell.Client.Builder client =
                Messages.Farewell.Client.newBuilder().setLane(lane.id);
        if (sinceNanos != null && lane.waiting.count() == 0) {
            client.setExpectedNanos(lane.part.context.nowNanos - sinceNanos);
        } else if (lane.waiting.count() == lane.arrived()) {
            client.setNextSeq(lane.position() + lane.arrived());
        }
        return client.build();
    }

    /** A client that has settled more than was named was still busy, so only an exact match shows that it is served. */
    private static void expect(PortEnd port, Messages.Farewell.Client client) {
        ClientLane lane = port.lane(client.getLane());
        if (lane != null && lane.position() != client.getNextSeq()) {
            lane.part.repeats.expect(lane, client.getExpectedNanos());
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
