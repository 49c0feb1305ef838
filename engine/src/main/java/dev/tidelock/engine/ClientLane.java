package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.Ring;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's operations on one port. Those that wait live only here, in the leader's memory; those that are settled
 * are in the ledger.
 */
final class ClientLane extends Lane {
    /** How long past its timeout an operation that is held, or behind another, may wait for a definite answer. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    final Ledger ledger;
    final Set<PortSession> sessions = new LinkedHashSet<>();
    private final PortEnd port;
    private final LivePart part;
    private final Ring<Request> waiting;
    private final Chore sweep;
    private List<Runnable> onceReleased = new ArrayList<>(0);

    /** The first seq that has not arrived. */
    private long gap;

    /** Holds below this seq are from an earlier term, whose leader may have answered them already. */
    private long inherited;

    /** Unsettled operations that are known here, and whether some of them wait behind one that is not. */
    private int requests;

    private boolean interrupted;
    private long keptBytes;
    private boolean overLimit;

    ClientLane(PortEnd port, Ledger ledger) {
        super(port, ledger.lane());
        this.port = port;
        this.part = port.region.part;
        this.ledger = ledger;
        this.waiting = new Ring<>(ledger.nextSeq());
        this.sweep = new Chore(part.context.sweeping::add, this::sweep);
        this.cursor = ledger.nextSeq();
        this.gap = cursor;
        weigh();
    }

    @Override
    long position() {
        return ledger.nextSeq();
    }

    @Override
    long limit() {
        return overLimit ? position() : Math.max(gap, position());
    }

    @Override
    Value item(long index) {
        return requireNonNull(waiting.at(index).value);
    }

    @Override
    void refresh() {
        super.refresh();
        if (interrupted != (requests > waiting())) {
            interrupted = !interrupted;
            port.lanesInterrupted += interrupted ? 1 : -1;
            port.changed();
        }
    }

    int waiting() {
        return (int) Math.max(0, gap - position());
    }

    /** Admits a put, or a take if {@code value} is null, or answers it from the ledger. */
    void request(PortSession session, long seq, @Nullable Value value, long timeoutNanos) {
        long fingerprint = LiveEnd.fingerprint(value);
        Request known = waiting.get(seq);
        if (seq <= ledger.done()) {
            rejectAsGone(session, seq);
        } else if (seq < position()
                ? ledger.outcome(seq).fingerprint() != fingerprint
                : known != null && known.fingerprint != fingerprint) {
            session.reject(seq, Problem.CONFLICT, "seq " + seq + " was used with another value");
        } else if (seq < position()) {
            session.answer(seq, ledger.outcome(seq), false);
        } else if (seq - ledger.done() > Limits.OPERATIONS_PER_CLIENT) {
            session.reject(
                    seq,
                    Problem.TOO_MANY,
                    "seq " + seq + " is more than " + Limits.OPERATIONS_PER_CLIENT + " past the client's done, "
                            + ledger.done());
        } else if (known == null && value != null && !part.hasRoomToWait(value, seq == position())) {
            session.reject(seq, Problem.TOO_MANY, "over " + Limits.WAITING_BYTES + " bytes of puts are waiting");
        } else {
            requests += known == null ? 1 : 0;
            admit(session, known == null ? new Request(seq, fingerprint) : known, value, timeoutNanos);
        }
    }

    void recall(PortSession session, long seq) {
        if (seq <= ledger.done()) {
            rejectAsGone(session, seq);
        } else if (seq < position()) {
            session.answer(seq, ledger.outcome(seq), false);
        } else {
            session.reject(seq, Problem.CONFLICT, "seq " + seq + " is not settled, so it has no outcome yet");
        }
    }

    /** Notes an operation that a prepared round in the log holds. */
    void inherit(long seq, long fingerprint) {
        waiting.set(seq, new Request(seq, fingerprint));
        requests++;
        inherited = seq + 1;
    }

    void done(PortSession session, long seq) {
        if (seq >= position() && seq < Math.min(inherited, cursor)) {
            onceReleased.add(() -> session.done(seq));
        } else if (seq >= position()) {
            session.fail(Problem.CONFLICT, "done " + seq + " passes seq " + position() + ", which is not settled");
        } else {
            if (seq > ledger.done()) {
                part.write(new Effect.Done(port.store.index(), id, seq));
                weigh();
                refresh();
                part.noteActivity();
            }
            session.tell(false, caller -> caller.doneSaved(seq));
        }
    }

    /** Runs the work now, or as soon as no round holds any of the client's operations. */
    void whenNotHeld(Runnable work) {
        if (isHeld()) {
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
        part.write(new Effect.Done(port.store.index(), id, position() - 1));
        weigh();
        port.forget(this);
    }

    /** The requests from {@code firstSeq} to {@code lastSeq} for which the session waits. */
    List<Request> requestsOf(PortSession session, long firstSeq, long lastSeq) {
        List<Request> requests = new ArrayList<>();
        for (long seq = Math.max(firstSeq, waiting.start()); seq <= Math.min(lastSeq, waiting.end()); seq++) {
            Request request = waiting.get(seq);
            if (request != null && request.sessions().contains(session)) {
                requests.add(request);
            }
        }
        return requests;
    }

    void expire(PortSession session, Request request) {
        if (request.seq >= gap && request.seq >= cursor) {
            giveUp(session, request, "an earlier seq has not arrived");
        } else if (request.sessions().contains(session)) {
            request.expired = true;
            sweep.schedule();
            part.context.timers.after(
                    GRACE_NANOS,
                    () -> giveUp(
                            session,
                            request,
                            request.seq < cursor ? "its step is in doubt" : "an earlier seq is still waiting"));
        }
    }

    /** The session no longer waits. Unless another does, or a round holds it, the operation is gone. */
    void withdraw(PortSession session, Request request) {
        request.remove(session);
        if (request.sessions().isEmpty() && request.seq >= cursor) {
            drop(request);
            refresh();
        }
    }

    /** Answers an operation that the ledger has just settled. */
    void settled(long seq, Effect.Use outcome, boolean durable) {
        Request request = waiting.get(seq);
        if (request != null) {
            for (PortSession session : request.sessions()) {
                session.answer(seq, outcome, durable);
            }
            clear(request);
        }
        waiting.dropBefore(seq + 1);
        closeGap();
        weigh();
        Request following = waiting.get(seq + 1);
        if (!onceReleased.isEmpty() || (following != null && following.expired)) {
            sweep.schedule();
        }
    }

    @Override
    void rewind() {
        for (long seq = position(); seq < cursor; seq++) {
            Request request = waiting.get(seq);
            if (request != null && request.sessions().isEmpty()) {
                drop(request);
            }
        }
        inherited = 0;
        super.rewind();
        sweep.schedule();
    }

    private void rejectAsGone(PortSession session, long seq) {
        session.reject(seq, Problem.GONE, "seq " + seq + " is at or below the client's done, " + ledger.done());
    }

    private void admit(PortSession session, Request request, @Nullable Value value, long timeoutNanos) {
        if (request.value == null && value != null) {
            request.value = value;
            part.waitingBytes += value.size();
        }
        request.add(session);
        session.noteWaiting(request.seq);
        waiting.set(request.seq, request);
        closeGap();
        refresh();
        part.noteActivity();
        if (timeoutNanos != Session.NO_TIMEOUT) {
            part.context.timers.after(timeoutNanos, () -> expire(session, request));
        }
    }

    /** An inherited put counts as arrived only once it is repeated, since its value is not known until then. */
    private void closeGap() {
        gap = Math.max(gap, waiting.start());
        for (Request next = waiting.get(gap); next != null && !next.sessions().isEmpty(); next = waiting.get(gap)) {
            gap++;
        }
    }

    private void giveUp(PortSession session, Request request, String reason) {
        if (request.sessions().contains(session)) {
            session.tell(caller -> caller.unknown(request.seq, reason));
            withdraw(session, request);
        }
    }

    private void drop(Request request) {
        waiting.set(request.seq, null);
        gap = Math.min(gap, request.seq);
        offered = Math.min(offered, request.seq);
        clear(request);
    }

    private void clear(Request request) {
        part.waitingBytes -= request.value == null ? 0 : request.value.size();
        requests--;
        request.clear();
    }

    private void sweep() {
        for (Request head = waiting.get(position());
                head != null && head.expired && !isHeld();
                head = waiting.get(position())) {
            Effect.Use refusal = new Effect.Use(port.store.index(), id, 0, head.fingerprint, null, "timeout");
            part.write(refusal);
            part.context.count(Counter.REFUSALS);
            settled(head.seq, refusal, false);
            refresh();
            port.changed();
        }
        List<Runnable> due = onceReleased;
        onceReleased = new ArrayList<>(0);
        due.forEach(Runnable::run);
        // After a failover or a freeze, a blank lane is the only sign that a first take is about to be repeated.
        if (isBlank() && part.isRunning() && !part.isAwaitingRepeats() && port.lane(id) == this) {
            port.forget(this);
        }
    }

    private boolean isBlank() {
        return position() == 1 && sessions.isEmpty() && !isHeld();
    }

    /** Holds the client's takes back while it keeps too much. */
    private void weigh() {
        part.keptBytes += ledger.keptBytes() - keptBytes;
        part.noteStored(ledger.keptBytes() - keptBytes);
        keptBytes = ledger.keptBytes();
        boolean over = keptBytes
                > part.allowance(
                        part.keptBytes > Limits.CONNECTOR_KEPT_BYTES ? Limits.MODEST_BYTES : Limits.KEPT_BYTES);
        if (over != overLimit) {
            overLimit = over;
            port.lanesOverLimit += over ? 1 : -1;
            port.changed();
        }
    }
}
