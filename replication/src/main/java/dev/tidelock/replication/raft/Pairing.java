package dev.tidelock.replication.raft;

import com.google.common.collect.Comparators;
import dev.tidelock.replication.raft.Message.Lodge;
import dev.tidelock.replication.raft.Message.Lodged;
import dev.tidelock.replication.raft.Message.Revoke;
import dev.tidelock.replication.raft.Message.Revoked;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes, keeps and revokes this copy's {@link Promise}. It makes one while the third copy is away, and as it stops.
 *
 * <pre>free -> keeping -> revoking -> free</pre>
 *
 * A restart needs both holders to vouch, and a revocation either to confirm. So if the partner dies and the third copy
 * returns, the witness alone frees this one.
 */
final class Pairing {
    private static final long RETRY_NANOS = Leader.HEARTBEAT_NANOS;

    /** How long the third copy is away before a promise, and how long one lasts that its leader does not renew. */
    private static final long SETTLING_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private final Raft raft;
    private final Host host;
    private final Map<String, Long> tickets = new HashMap<>();
    private final Set<String> lodgedWith = new HashSet<>();
    private @Nullable Promise promise;
    private boolean revoking;
    private boolean leaving;
    private long wantedSinceNanos;
    private long wantedNanos = -Long.MAX_VALUE / 2;
    private long witnessHeardNanos;
    private long retryNanos;
    private int witnessesTried;

    Pairing(Raft raft) {
        this.raft = raft;
        this.host = raft.host;
    }

    /** Whether this copy may hear a message that bears on terms or entries. */
    boolean admits(String from) {
        return !leaving && (promise == null || promise.partner().equals(from));
    }

    /** To be called at each heartbeat at which the leader has one follower. */
    void want(String partner) {
        long now = host.nowNanos();
        if (now - wantedNanos > SETTLING_NANOS) {
            wantedSinceNanos = now;
        }
        wantedNanos = now;
        List<String> witnesses = promise == null && now - wantedSinceNanos >= SETTLING_NANOS && canPromiseTo(partner)
                ? host.witnesses().stream()
                        .filter(server -> !raft.log.members().all().contains(server))
                        .toList()
                : List.of();
        if (!witnesses.isEmpty()) {
            make(partner, witnesses.get(witnessesTried % witnesses.size()));
        }
    }

    /** Begins to revoke the promise, if there is one. */
    void end() {
        wantedSinceNanos = host.nowNanos();
        if (promise != null && !revoking && !leaving) {
            revoking = true;
            retry(promise);
        }
    }

    /** From now on it deals with nobody, and says so to one copy: a start that only one hears of voids no other's. */
    void leave() {
        if (leaving) {
            return;
        }
        leaving = true;
        String partner = promise != null
                ? promise.partner()
                : raft.others().stream()
                        .max(Comparator.comparingLong(host::suspectedFromNanos))
                        .orElse(raft.self);
        promise = null;
        if (canPromiseTo(partner) && host.nowNanos() < host.suspectedFromNanos(partner)) {
            make(partner, "");
        }
    }

    boolean hasLeft() {
        return leaving && (promise == null || !lodgedWith.isEmpty());
    }

    boolean isLeaving() {
        return leaving;
    }

    private boolean canPromiseTo(String partner) {
        Members members = raft.log.members();
        return raft.gate.isOpen()
                && !members.isJoint()
                && members.current().size() == 3
                && members.current().contains(raft.self)
                && raft.others().contains(partner);
    }

    private void make(String partner, String witness) {
        Position position = Comparators.max(raft.log.last(), raft.gate.floor());
        var made = new Promise(host.randomLong(), partner, witness, raft.term(), position, raft.log.members());
        promise = made;
        revoking = false;
        tickets.clear();
        lodgedWith.clear();
        retryNanos = Long.MAX_VALUE;
        witnessHeardNanos = host.nowNanos();
        // Or a power cut could leave an intact disk below its own floor.
        raft.writes.afterSaved(() -> {
            if (made.equals(promise)) {
                retry(made);
            }
        });
    }

    long dueNanos() {
        return promise == null ? Long.MAX_VALUE : retryNanos;
    }

    void tick() {
        long now = host.nowNanos();
        if (promise == null || now < retryNanos) {
            return;
        }
        boolean witnessIsSilent = now - witnessHeardNanos > SETTLING_NANOS;
        if (!revoking && !leaving && (witnessIsSilent || now - wantedNanos > SETTLING_NANOS)) {
            witnessesTried += witnessIsSilent ? 1 : 0;
            revoking = true;
        }
        retry(promise);
    }

    /** It goes on lodging the promise, since a holder that restarts forgets it. */
    private void retry(Promise made) {
        retryNanos = host.nowNanos() + RETRY_NANOS;
        made.holders().forEach(holder -> tell(holder, made));
    }

    private void tell(String holder, Promise made) {
        host.send(holder, revoking ? new Revoke(made.id()) : new Lodge(tickets.getOrDefault(holder, 0L), made));
    }

    void hear(String from, Message message) {
        Promise made = promise;
        if (made == null || !made.holders().contains(from)) {
            return;
        }
        if (message instanceof Revoked revoked && revoking && revoked.promiseId() == made.id()) {
            promise = null;
        } else if (message instanceof Lodged lodged && !revoking && lodged.promiseId() == made.id()) {
            witnessHeardNanos = from.equals(made.witness()) ? host.nowNanos() : witnessHeardNanos;
            tickets.put(from, lodged.ticket());
            if (lodged.taken()) {
                lodgedWith.add(from);
            } else {
                tell(from, made);
            }
        }
    }
}
