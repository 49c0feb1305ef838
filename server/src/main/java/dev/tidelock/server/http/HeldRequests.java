package dev.tidelock.server.http;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The room of large HTTP requests while they wait. Those at one port count as one holder, since they wait for the same partners.
 *
 * <p>A request cannot complete before its client's earlier ones. So it gives its room up to a client's earliest, which it could otherwise keep out for good.
 */
final class HeldRequests {
    /** One request. */
    static final class Held {
        final String port;
        final String client;
        final long seq;
        final long bytes;
        final Runnable displaced;

        /** @param displaced must end the request */
        Held(String port, String client, long seq, long bytes, Runnable displaced) {
            this.port = port;
            this.client = client;
            this.seq = seq;
            this.bytes = bytes;
            this.displaced = displaced;
        }
    }

    private final class Port {
        final Set<Held> requests = new LinkedHashSet<>();
        final SharedPool.Claim room = pool.new Claim();
        long bytes;

        void remove(Held request) {
            bytes -= requests.remove(request) ? request.bytes : 0;
        }

        /** The latest of those that wait behind others, as many as the newcomer needs. None if it waits behind one itself, or they are too few. */
        List<Held> displacedBy(Held newcomer) {
            Map<String, Long> earliest = new HashMap<>();
            requests.forEach(held -> earliest.merge(held.client, held.seq, Math::min));
            Long before = earliest.put(newcomer.client, newcomer.seq);
            if (before != null && before <= newcomer.seq) {
                return List.of();
            }
            List<Held> chosen = new ArrayList<>();
            long lackingBytes = newcomer.bytes;
            var later = requests.stream()
                    .filter(held -> held.seq > earliest.getOrDefault(held.client, held.seq))
                    .sorted(Comparator.comparingLong(held -> earliest.getOrDefault(held.client, held.seq) - held.seq))
                    .iterator();
            while (lackingBytes > 0 && later.hasNext()) {
                chosen.add(later.next());
                lackingBytes -= chosen.getLast().bytes;
            }
            return lackingBytes > 0 ? List.of() : chosen;
        }
    }

    private final SharedPool pool;
    private final Map<String, Port> ports = new HashMap<>();

    HeldRequests(SharedPool pool) {
        this.pool = pool;
    }

    /** @throws dev.tidelock.server.api.ApiException if there is no room */
    void add(Held request) {
        admit(request).forEach(held -> held.displaced.run());
    }

    synchronized void remove(Held request) {
        Port port = ports.get(request.port);
        if (port != null) {
            port.remove(request);
            port.room.hold(port.bytes);
            if (port.requests.isEmpty()) {
                ports.remove(request.port);
            }
        }
    }

    private synchronized List<Held> admit(Held request) {
        Port port = ports.getOrDefault(request.port, new Port());
        List<Held> displaced = List.of();
        if (!port.room.tryHold(request.port.split("/", 2)[0], port.bytes, port.bytes + request.bytes)) {
            displaced = port.displacedBy(request);
            if (displaced.isEmpty()) {
                throw Failure.TOO_MANY.because(
                        "this server holds too many requests for the connector; send it again later");
            }
            displaced.forEach(port::remove);
            port.room.hold(port.bytes + request.bytes);
        }
        port.requests.add(request);
        port.bytes += request.bytes;
        ports.put(request.port, port);
        return displaced;
    }
}
