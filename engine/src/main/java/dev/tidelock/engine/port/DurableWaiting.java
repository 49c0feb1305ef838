package dev.tidelock.engine.port;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one client's waiting requests in the log, at a port where their absence would be a reason, and keeps them waiting
 * while the client is away.
 *
 * <p>Changes are written when the turn has fired, so a request that is served at once costs nothing. That is before the
 * record is cut, so no step that relies on a withdrawal is ever saved without it.
 */
final class DurableWaiting {
    /** From this level of formats on, the log says which requests stay, and which confirm. */
    private static final int OPTIONS_LEVEL = 3;

    final Receipts receipts;

    private final ClientLane lane;
    private final Ledger ledger;
    private final Context context;
    private final Chore save;

    /** The requests from the first to before the last may differ from what the ledger has. */
    private long firstChanged;

    private long pastChanged;

    private @Nullable Absence lease;

    /** Whether a request without a timeout may be waiting. */
    private boolean needsLease;

    DurableWaiting(ClientLane lane) {
        this.lane = lane;
        this.ledger = lane.ledger;
        this.receipts = new Receipts(lane);
        this.context = lane.part.context;
        this.save = new Chore(context.sweeping::add, () -> {
            save();
            if (!lane.port.savesRequests() && ledger.savedRequests().isEmpty()) {
                lane.stopSaving();
            }
        });
    }

    /** Lets the saved requests wait again. Their timeouts start afresh. */
    void restore() {
        Bearer latest = LatestToken.read(lane);
        for (Effect.Await run : ledger.savedRequests()) {
            Bearer bearer = run.terms().bearer() == null ? latest : run.terms().bearer();
            PortSession asker = PortSession.restored(context, run.terms(), bearer);
            lane.port.bearers.watch(lane, asker);
            if (run.terms().value() == null) {
                restoreTakes(asker, run);
            } else {
                for (long seq = run.firstSeq(); seq <= run.lastSeq(); seq++) {
                    context.count(Counter.RESTORED_REQUESTS);
                    lane.admit(asker, seq, run.terms().value(), run.terms().timeoutNanos());
                }
            }
        }
        if (latest != null) {
            // Its note holds only until one of them ends, so each gets the token for itself.
            reviewSaved();
        }
        noteSign();
    }

    void reviewSaved() {
        for (Effect.Await run : ledger.savedRequests()) {
            LongStream.rangeClosed(run.firstSeq(), run.lastSeq()).forEach(this::changed);
        }
        save.schedule();
    }

    /** A repeat takes the place of those who asked before and are gone, and so do its timeout and ticket. */
    void beforeAsking(PortSession asker, long seq) {
        Request request = lane.waiting.get(seq);
        if (request != null && request.sessions().stream().anyMatch(PortSession::isDetached)) {
            lane.waiting.own(seq).removeIf(other -> other.isDetached() && !asker.precedes(other));
        }
    }

    void asked(long seq, long timeoutNanos) {
        needsLease |= timeoutNanos == Session.NO_TIMEOUT;
        changed(seq);
    }

    /** A part that closes its ports lets go of the requests in its memory, and keeps those in its log as they are. */
    void changed(long seq) {
        boolean matters = lane.port.savesRequests() || ledger.savedTerms(seq) != null;
        if (!matters || !lane.part.isOpen() || (seq >= firstChanged && seq < pastChanged)) {
            return;
        }
        if (seq != pastChanged) {
            saveChanges();
            firstChanged = seq;
        }
        pastChanged = seq + 1;
        save.schedule();
    }

    /** For requests that came while the port saved none. Returns false if it stopped at a full record. */
    boolean saveAll() {
        needsLease = true;
        for (long seq = lane.position(); seq < lane.waiting.end(); seq++) {
            Request request = lane.waiting.get(seq);
            if (request != null && request.value != null) {
                saveChanges();
                if (context.journal.isFull()) {
                    return false;
                }
            }
            changed(seq);
        }
        save();
        return true;
    }

    /**
     * At a port that saves none, lets the first request hold the client's place in a successor, for the time that it has left.
     * It needs a ticket, by which its forwarder can withdraw it there. A stream ends at the redirect, so no server would see its client go.
     */
    boolean saveFirst() {
        long seq = lane.position();
        Request first = lane.waiting.get(seq);
        if (first == null || !lane.isFree() || first.expired || ledger.savedTerms(seq) != null) {
            return true;
        }
        PortSession last = first.sessions().getLast();
        if (!last.hasTicket()) {
            return true;
        }
        if (context.journal.isFull()) {
            return false;
        }
        long timeoutNanos = first.sessions().size() == 1
                ? first.nanosLeft(context.nowNanos)
                : lane.timeouts.timeoutNanos(last, first);
        write(seq, seq, terms(first, last, timeoutNanos));
        return true;
    }

    void save() {
        saveChanges();
        lane.place.save();
        receipts.issue();
    }

    void noteSettled() {
        if (receipts.areOwed()) {
            save.schedule();
        }
    }

    private void saveChanges() {
        long seq = Math.max(firstChanged, ledger.nextSeq());
        while (seq < pastChanged) {
            long first = seq;
            Effect.Terms terms = terms(first);
            while (seq < pastChanged
                    && Objects.equals(terms(seq), terms)
                    && !Objects.equals(ledger.savedTerms(seq), terms)) {
                seq++;
            }
            if (seq == first) {
                seq++;
            } else {
                write(first, seq - 1, terms);
            }
        }
        firstChanged = pastChanged;
    }

    /** The lane may have another place in its port's queue. */
    void notePlace() {
        if (lane.isFree() && !lane.isHeld()) {
            save.schedule();
        }
    }

    /** A session has come or gone. The lease runs while the client has none. */
    void noteSign() {
        if (lease != null) {
            lease.cancel();
        }
        boolean runs = needsLease && !lane.isConnected() && lane.waiting.count() > 0;
        lease = runs ? new Absence(context, this::endLease) : null;
    }

    /** The log has any number of takes as one run, so they must take hardly more memory here. */
    private void restoreTakes(PortSession asker, Effect.Await run) {
        for (long seq = run.firstSeq(); seq <= run.lastSeq(); seq++) {
            context.count(Counter.RESTORED_REQUESTS);
            lane.waiting.add(asker, seq, null);
            asker.noteWaiting(seq);
        }
        if (run.terms().timeoutNanos() == Session.NO_TIMEOUT) {
            needsLease = true;
        } else {
            lane.timeouts.startRun(
                    asker, run.firstSeq(), run.lastSeq(), run.terms().timeoutNanos());
        }
        lane.refresh();
        lane.part.noteActivity();
    }

    /** A request with a timeout needs no lease, so those before it wait for as long as it does. */
    private void endLease() {
        long lastTimedSeq = lastTimedSeq();
        needsLease = false;
        lane.withdrawDetached((session, request) -> {
            boolean leased = lane.timeouts.timeoutNanos(session, request) == Session.NO_TIMEOUT;
            needsLease |= leased && request.seq < lastTimedSeq;
            boolean lapses = leased && request.seq > lastTimedSeq;
            if (lapses) {
                context.count(Counter.LAPSED_REQUESTS);
            }
            return lapses;
        });
        noteSign();
    }

    /** Of those that have their receipt and time left, or else 0. */
    private long lastTimedSeq() {
        for (long seq = lane.savedThrough(); seq >= lane.position(); seq--) {
            Effect.Terms terms = terms(seq);
            if (terms != null && terms.timeoutNanos() > 0 && terms.timeoutNanos() != Session.NO_TIMEOUT) {
                return seq;
            }
        }
        return 0;
    }

    /** What the log should have of the request. Null if it is cancelled or nobody asks for it, though a round may hold it. */
    private Effect.@Nullable Terms terms(long seq) {
        Request request = lane.waiting.get(seq);
        if (request == null || request.sessions().isEmpty() || request.isCancelled()) {
            return null;
        }
        PortSession last = request.sessions().getLast();
        if (!lane.port.savesRequests() && !last.isDetached()) {
            // It was inherited, and its client is back. It must not outlive that client at a failover.
            return null;
        }
        return terms(request, last, lane.timeouts.timeoutNanos(last, request));
    }

    private Effect.Terms terms(Request request, PortSession asker, long timeoutNanos) {
        boolean withOptions = context.host.level() >= OPTIONS_LEVEL;
        return new Effect.Terms(
                timeoutNanos,
                asker.savedTicket(),
                request.value,
                asker.bearer(),
                withOptions && request.stays(),
                withOptions && asker.confirms());
    }

    private void write(long firstSeq, long lastSeq, Effect.@Nullable Terms terms) {
        int end = lane.port.store.index();
        if (terms == null) {
            receipts.noteWithdrawn(firstSeq);
        }
        lane.part.write(
                terms == null
                        ? new Effect.Withdraw(end, lane.id, firstSeq, lastSeq)
                        : new Effect.Await(end, lane.id, firstSeq, lastSeq, terms));
        context.hurryRecord();
    }
}
