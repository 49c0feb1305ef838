package dev.tidelock.replication.raft;

import com.google.common.collect.Comparators;
import dev.tidelock.replication.raft.Message.InTerm;
import dev.tidelock.replication.raft.Message.Lodge;
import dev.tidelock.replication.raft.Message.Lodged;
import dev.tidelock.replication.raft.Message.Revoke;
import dev.tidelock.replication.raft.Message.Revoked;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes, keeps and revokes this copy's {@link Promise}. It makes one while the third copy is away, and as it stops.
 *
 * <pre>free -> keeping -> revoking -> free</pre>
 *
 * A restart needs both holders to vouch, and a revocation either to confirm. So if the partner dies and the third copy
 * returns, the witness alone frees this one. That is why the witness must not fail together with the partner.
 * The witness is the best that answers, and makes way when a better one does. The last resort is this copy's own machine.
 */
final class Pairing {
    private static final long RETRY_NANOS = Leader.HEARTBEAT_NANOS;

    /** How long the third copy is away before a promise, and how long one lasts that its leader does not renew. */
    private static final long SETTLING_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private final Raft raft;
    private final Host host;
    private final WitnessSearch search;
    private final Map<String, Long> tickets = new HashMap<>();
    private final Set<String> lodgedWith = new HashSet<>();
    private @Nullable Promise promise;

    /** The partner of the last promise, if no other copy has been heard since. The next one need not settle. */
    private @Nullable String settledWith;

    private boolean revoking;
    private long revocation;
    private boolean leaving;
    private long wantedSinceNanos;
    private long wantedNanos = -Long.MAX_VALUE / 2;
    private long retryNanos;

    Pairing(Raft raft) {
        this.raft = raft;
        this.host = raft.host;
        search = new WitnessSearch(raft, SETTLING_NANOS);
    }

    boolean dealsWith(String server) {
        return !leaving && (promise == null || promise.partner().equals(server));
    }

    /** Whether this copy may hear a message. It may hear a newcomer catch up, since that one counts for nothing yet. */
    boolean admits(String from, InTerm message) {
        return dealsWith(from)
                || (!leaving
                        && promise != null
                        && isNewcomersReply(from, message)
                        && promise.members().equals(raft.log.members()));
    }

    /** Begins to revoke the promise for a message that was not admitted, unless the pair does as well without it. */
    void turnAway(String from, InTerm message) {
        // A pre-vote would be refused anyway, and may come from a copy that only this one hears.
        boolean futile = raft.leader() != null && message instanceof Message.VoteRequest request && request.pre();
        // The pair is a majority of the old members and of the new, and a restart needs the promise until they change.
        boolean needless = isNewcomersReply(from, message) && !raft.log.areMembersCommitted();
        if (!futile && !needless) {
            wantedSinceNanos = host.nowNanos();
            if (promise != null && !revoking && !leaving) {
                beginRevoking();
                retry(promise);
            }
        }
    }

    private boolean isNewcomersReply(String from, InTerm message) {
        return (message instanceof Message.Saved || message instanceof Message.Mismatch)
                && promise != null
                && !promise.members().current().contains(from)
                && promise.appliesTo(raft.self, raft.log.members());
    }

    private void beginRevoking() {
        revoking = true;
        revocation = host.randomLong();
    }

    void heardInTerm(String from) {
        if (!from.equals(settledWith)) {
            settledWith = null;
        }
    }

    /** To be called at each heartbeat at which the leader has one follower. */
    void want(String partner) {
        long now = host.nowNanos();
        if (now - wantedNanos > SETTLING_NANOS) {
            wantedSinceNanos = now;
        }
        wantedNanos = now;
        boolean settled = partner.equals(settledWith) || now - wantedSinceNanos >= SETTLING_NANOS;
        if (leaving || revoking || !canPromiseTo(partner)) {
            return;
        }
        Promise made = promise;
        Optional<String> better = search.better(partner, made == null ? "" : made.witness());
        if (made == null && settled) {
            better.ifPresent(witness -> make(partner, witness));
        } else if (made != null && better.isPresent()) {
            beginRevoking();
            retry(made);
        }
    }

    /** Goes on keeping a promise from before this start. */
    void inherit(Promise made) {
        if (!leaving) {
            wantedNanos = host.nowNanos();
            keep(made);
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

    /** What keeps it from the third copy, if anything does, to follow "waits for". */
    Optional<String> waitingFor() {
        return Optional.ofNullable(promise)
                .filter(made -> revoking && !leaving && !made.witness().equals(raft.self))
                .map(made -> made.partner() + " or " + made.witness()
                        + " to free this copy from its promise to deal only with " + made.partner());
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
        keep(new Promise(host.randomLong(), partner, witness, raft.term(), position, raft.log.members()));
    }

    private void keep(Promise made) {
        promise = made;
        settledWith = made.partner();
        revoking = false;
        tickets.clear();
        lodgedWith.clear();
        retryNanos = Long.MAX_VALUE;
        search.heard(made.witness());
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
        // It lasts through an election between the two, when there is nobody to renew it.
        wantedNanos = raft.leader() == null ? now : wantedNanos;
        boolean useless = now - wantedNanos > SETTLING_NANOS || now >= host.suspectedFromNanos(promise.partner());
        if (!revoking && !leaving && (useless || !search.answers(promise.witness()))) {
            beginRevoking();
        }
        retry(promise);
    }

    /** It goes on lodging the promise, since a holder that restarts forgets it. */
    private void retry(Promise made) {
        retryNanos = host.nowNanos() + RETRY_NANOS;
        made.holders().forEach(holder -> tell(holder, made));
    }

    private void tell(String holder, Promise made) {
        host.send(holder, revoking ? new Revoke(revocation) : new Lodge(tickets.getOrDefault(holder, 0L), made));
    }

    void hear(String from, Message message) {
        if (message instanceof Revoked || message instanceof Lodged) {
            search.heard(from);
        }
        Promise made = promise;
        if (made == null || !made.holders().contains(from)) {
            return;
        }
        if (message instanceof Revoked revoked && revoking && revoked.nonce() == revocation) {
            promise = null;
            revoking = false;
        } else if (message instanceof Lodged lodged && !revoking && lodged.promiseId() == made.id()) {
            tickets.put(from, lodged.ticket());
            if (lodged.taken()) {
                lodgedWith.add(from);
            } else {
                tell(from, made);
            }
        }
    }
}
