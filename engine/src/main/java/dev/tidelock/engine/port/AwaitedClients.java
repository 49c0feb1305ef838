package dev.tidelock.engine.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tidelock.engine.store.Effect;
import java.util.HashMap;
import java.util.Map;

/**
 * A port's clients that a healthy cluster has sent away, and that may have a request of which the log knows nothing. Until each is back
 * or its lease is over, no step relies on the absence of a request here. The log names them, so their next leader or deployment waits too.
 */
final class AwaitedClients {
    private final PortEnd port;

    /** Of each client that the log names. */
    private final Map<ClientLane, Absence> leases = new HashMap<>(0);

    /** With the last seq that each is known to have asked for, or 1. */
    private final Map<ClientLane, Long> absent = new HashMap<>(0);

    /** The clients whose {@linkplain ParkedSessions parked} requests were lost, and that have opened no session since, by {@link #hash}. */
    private final Map<Integer, Absence> parked = new HashMap<>(0);

    AwaitedClients(PortEnd port) {
        this.port = port;
    }

    boolean isEmpty() {
        return absent.isEmpty() && parked.isEmpty();
    }

    boolean contains(ClientLane lane) {
        return absent.containsKey(lane);
    }

    /** The client is about to be sent away. */
    void expect(ClientLane lane) {
        expect(lane, 1);
    }

    private void expect(ClientLane lane, long lastSeq) {
        lane.setAwaitedSeq(Math.max(lastSeq, lane.awaitedSeq()));
        Absence earlier = leases.put(lane, new Absence(port.region.context, () -> end(lane)));
        if (earlier != null) {
            earlier.cancel();
        }
    }

    /** The client has been sent away, with any requests up to that one. */
    void await(ClientLane lane, long lastSeq) {
        if (port.canBeReason()) {
            expect(lane, lastSeq);
            absent.merge(lane, lane.awaitedSeq(), Math::max);
            port.noteAwaited();
        } else {
            lane.setAwaitedSeq(0);
        }
    }

    void restore(ClientLane lane) {
        if (lane.awaitedSeq() != 0) {
            await(lane, 1);
        }
    }

    /** It is above the number of any lane, as release 0.5.0 needs. */
    static int hash(String client) {
        return Hashing.farmHashFingerprint64().hashString(client, UTF_8).asInt() >>> 2 | 1 << 30;
    }

    void restoreParked() {
        for (int hash : port.store.generations().notes().parkedClients()) {
            parked.put(hash, new Absence(port.region.context, () -> endParked(hash)));
            port.noteAwaited();
        }
        port.lanes().forEach(this::noteOpening);
    }

    /** A client that was parked has its lane now, and is awaited there unless that has its requests. */
    void noteOpening(ClientLane lane) {
        if (!parked.isEmpty()) {
            int hash = hash(lane.ledger.client());
            long lastSeq = port.store.generations().notes().parked(hash);
            if (!hasAll(lane, lastSeq)) {
                await(lane, lastSeq);
            }
            if (lastSeq != 0) {
                endParked(hash);
            }
        }
    }

    private void endParked(int hash) {
        Absence lease = parked.remove(hash);
        if (lease != null) {
            lease.cancel();
        }
        if (port.region.part.isOpen()) {
            port.region.part.write(new Effect.Parked(port.store.index(), hash, 0, port.region.context.spelling()));
            port.region.part.noteActivity();
            port.noteAwaited();
        }
    }

    /** The client has sent a request, or a stream's first message. Its repeats may take several, and it is back only with the last. */
    void noteWord(ClientLane lane) {
        Long lastSeq = absent.get(lane);
        if (lastSeq != null && (hasAll(lane, lastSeq) || isBack(lane, lastSeq))) {
            end(lane);
        }
    }

    static boolean isBack(ClientLane lane, long lastSeq) {
        return (lastSeq == 1 || hasAll(lane, lastSeq)) && lane.hasStream();
    }

    private static boolean hasAll(ClientLane lane, long lastSeq) {
        return Math.max(lane.waiting.gap(), lane.position()) > lastSeq;
    }

    /** The client is back, or is not coming. */
    void end(ClientLane lane) {
        if (!leases.isEmpty() && leases.containsKey(lane) && lane.part.isOpen()) {
            remove(lane);
            lane.setAwaitedSeq(0);
            lane.part.noteActivity();
            lane.forgetIfBlank();
        }
    }

    /** Leaves the log as it is. */
    void remove(ClientLane lane) {
        Absence lease = leases.remove(lane);
        if (lease != null) {
            lease.cancel();
        }
        if (absent.remove(lane) != null) {
            port.noteAwaited();
        }
    }
}
