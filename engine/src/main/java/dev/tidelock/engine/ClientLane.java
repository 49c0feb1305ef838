package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One client's operations on one port. Those that wait live only here, in the leader's memory; those that are settled
 * are in the ledger.
 */
final class ClientLane extends Lane {
    final Ledger ledger;
    final Waiting waiting;
    final Timeouts timeouts;
    final Set<PortSession> sessions = new LinkedHashSet<>();
    final PortEnd port;
    final LivePart part;
    final Chore sweep;

    private final KeptOutcomes kept;
    private List<Runnable> onceReleased = new ArrayList<>(0);

    /** Holds below this seq are from an earlier term, whose leader may have answered them already. */
    private long inherited;

    /** Whether some requests wait behind one that has not arrived. */
    private boolean interrupted;

    ClientLane(PortEnd port, Ledger ledger) {
        super(port, ledger.lane());
        this.port = port;
        this.part = port.region.part;
        this.ledger = ledger;
        this.waiting = new Waiting(part, ledger.nextSeq());
        this.timeouts = new Timeouts(this, part.context);
        this.kept = new KeptOutcomes(this);
        this.sweep = new Chore(part.context.sweeping::add, this::sweep);
        this.cursor = ledger.nextSeq();
        kept.weigh();
    }

    @Override
    long position() {
        return ledger.nextSeq();
    }

    @Override
    long limit() {
        return kept.isOverLimit() ? position() : Math.max(waiting.gap(), position());
    }

    @Override
    Value item(long index) {
        return requireNonNull(waiting.own(index).value);
    }

    @Override
    void refresh() {
        super.refresh();
        if (interrupted != (waiting.count() > arrived())) {
            interrupted = !interrupted;
            port.lanesInterrupted += interrupted ? 1 : -1;
            port.changed();
        }
    }

    /** The unsettled operations before the first that has not arrived. */
    int arrived() {
        return (int) Math.max(0, waiting.gap() - position());
    }

    /** Lets a request wait that {@link Admission} has let through. */
    void admit(PortSession session, long seq, @Nullable Value value, long timeoutNanos) {
        waiting.add(session, seq, value);
        session.noteWaiting(seq);
        part.repeats.noteHeard(this);
        refresh();
        part.noteActivity();
        if (timeoutNanos != Session.NO_TIMEOUT) {
            timeouts.start(session, waiting.own(seq), timeoutNanos);
        }
    }

    /** Notes an operation that a prepared round in the log holds. */
    void inherit(long seq, long fingerprint) {
        waiting.inherit(seq, fingerprint);
        inherited = seq + 1;
    }

    void done(PortSession session, long seq) {
        if (seq >= position() && (port.recalling || seq < Math.min(inherited, cursor))) {
            onceReleased.add(() -> session.done(seq));
        } else if (seq >= position()) {
            session.fail(Problem.CONFLICT, "done " + seq + " passes seq " + position() + ", which is not settled");
        } else {
            if (seq > ledger.done()) {
                part.write(new Effect.Done(port.store.index(), id, seq));
                kept.weigh();
                refresh();
                part.noteActivity();
            }
            session.tell(false, caller -> caller.doneSaved(seq));
        }
    }

    /** Whether a round may yet settle the first unsettled operation. */
    boolean isInDoubt() {
        return isHeld() || port.recalling;
    }

    /** The operation was settled under an earlier leader, so a repeat with another value is a conflict. */
    void rejectOtherValue(long seq, long fingerprint) {
        Request request = waiting.get(seq);
        if (request != null && request.fingerprint != fingerprint) {
            request.sessions().forEach(session -> Admission.rejectAsConflict(session, seq));
            drop(seq);
        }
    }

    /** Runs the work now, or as soon as no round holds any of the client's operations. */
    void whenNotHeld(Runnable work) {
        if (isInDoubt()) {
            onceReleased.add(() -> whenNotHeld(work));
        } else {
            work.run();
        }
    }

    void endSessions(Problem problem, String message) {
        List.copyOf(sessions).forEach(session -> session.fail(problem, message));
    }

    /** Has the lane erased at the end of the turn if its client has come and gone without settling anything. */
    void forgetIfBlank() {
        if (isBlank()) {
            sweep.schedule();
        }
    }

    void forget() {
        endSessions(Problem.FORGOTTEN, "the client has been erased");
        part.repeats.noteHeard(this);
        part.write(new Effect.Done(port.store.index(), id, position() - 1));
        erase();
    }

    /** The session no longer waits. Unless another does, or a round holds it, the operation is gone. */
    void withdraw(PortSession session, Request request) {
        request.remove(session);
        if (request.sessions().isEmpty() && request.seq >= cursor) {
            drop(request.seq);
            refresh();
        }
    }

    /** Answers an operation that the ledger has just settled. */
    void settled(long seq, Effect.Use outcome, boolean durable) {
        Request request = waiting.get(seq);
        List<PortSession> listeners = request == null ? List.of() : request.sessions();
        for (int index = 0; index < listeners.size(); index++) {
            listeners.get(index).answer(seq, outcome, durable);
        }
        waiting.settled(seq);
        port.noteRequestEnded();
        kept.weigh();
        if (!onceReleased.isEmpty() || timeouts.isFirstExpired()) {
            sweep.schedule();
        }
    }

    @Override
    void rewind() {
        for (long seq = position(); seq < cursor; seq++) {
            Request request = waiting.get(seq);
            if (request != null && request.sessions().isEmpty()) {
                drop(seq);
            }
        }
        inherited = 0;
        super.rewind();
        sweep.schedule();
    }

    private void drop(long seq) {
        waiting.drop(seq);
        port.noteRequestEnded();
        offered = Math.min(offered, seq);
    }

    private void sweep() {
        timeouts.refuseExpired();
        List<Runnable> due = onceReleased;
        onceReleased = new ArrayList<>(0);
        due.forEach(Runnable::run);
        // After a failover or a freeze, a blank lane is the only sign that a first take is about to be repeated.
        if (isBlank() && part.isRunning() && !part.repeats.areAwaitedAt(port) && port.lane(id) == this) {
            erase();
        }
    }

    private void erase() {
        kept.close();
        port.forget(this);
    }

    private boolean isBlank() {
        return position() == 1 && sessions.isEmpty() && !isInDoubt();
    }
}
