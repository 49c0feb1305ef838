package dev.tidelock.engine.shard;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.PartStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Keeps neighbours' messages to a connector behind those of its requests that the host has
 * {@linkplain dev.tidelock.engine.Engine#expectRequest announced}, for {@link Parts}. Such a message may ask whether no request
 * waits, as for a {@code lossy}. Each connector's messages keep their order, and no other connector's wait for them.
 */
final class HeldMessages {
    private static final long MOST_BYTES = 64 << 20;
    private static final int OVERHEAD_BYTES = 96;

    /** The bytes are a copy, since the message itself would keep its whole frame alive. */
    private record Held(int peer, ByteString message, long afterRequests) {
        long heapBytes() {
            return (long) OVERHEAD_BYTES + message.size();
        }
    }

    private static final class Connector {
        final Deque<Held> held = new ArrayDeque<>();
        long expected;
        long arrived;
    }

    private final Map<String, Connector> connectors = new LinkedHashMap<>();
    private long bytes;

    Runnable expectRequest(String name) {
        Connector connector = connectors.computeIfAbsent(name, _ -> new Connector());
        connector.expected++;
        return () -> connector.arrived++;
    }

    /** Returns false if the message need not wait. */
    boolean hold(PartStore part, int peer, Messages.Message message) {
        Connector connector =
                connectors.isEmpty() ? null : connectors.get(part.part().connector());
        if (connector == null) {
            return false;
        }
        connector.held.add(new Held(peer, message.toByteString(), connector.expected));
        bytes += connector.held.getLast().heapBytes();
        return true;
    }

    /** Hands on each message, with its peer, whose requests have arrived. Later requests do not count, so no flood starves it. */
    void release(BiConsumer<Integer, Messages.Message> receiver) {
        if (connectors.isEmpty()) {
            return;
        }
        for (Connector connector : connectors.values()) {
            while (!connector.held.isEmpty() && connector.held.element().afterRequests() <= connector.arrived) {
                Held next = connector.held.remove();
                bytes -= next.heapBytes();
                receiver.accept(next.peer(), Links.parse(Messages.Message.parser(), next.message()));
            }
        }
        connectors.values().removeIf(connector -> connector.arrived == connector.expected);
    }

    /** The session with that peer has ended, so these are lost with it. */
    void dropFrom(int peer) {
        connectors.values().forEach(connector -> connector.held.removeIf(held -> held.peer() == peer));
        bytes = connectors.values().stream()
                .flatMap(connector -> connector.held.stream())
                .mapToLong(Held::heapBytes)
                .sum();
    }

    boolean isEmpty() {
        return bytes == 0;
    }

    boolean isFull() {
        return bytes >= MOST_BYTES;
    }
}
