package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.End;
import dev.tidelock.model.Stamped;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's operations on one port. Those that are settled are in the ledger. Those that wait live only here, in the
 * leader's memory, unless the port {@linkplain DurableWaiting saves} them.
 */
public final class ClientLane extends Lane {
    static final String BEING_CHANGED = "the connector is being changed";

    public final Ledger ledger;
    public final Waiting waiting;
    final Timeouts timeouts;
    final Place place = new Place(this);
    final Set<PortSession> sessions = new LinkedHashSet<>();
    final PortEnd port;
    final LivePart part;
    final KeptOutcomes kept;
    public final Chore sweep;

    private @Nullable DurableWaiting durable;
    private @Nullable ByteString stampHead;
    private List<Runnable> onceReleased = new ArrayList<>(0);

    /** Holds below this seq are from an earlier term, whose leader may have answered them already. */
    private long inherited;

    /** Whether requests wait only for the client to say done, or for room in the history. */
    private boolean heldBack;

    /** Whether requests wait only for a cancelled one before them to be refused. */
    private boolean behindCancelled;

    /** Whether the port ended a stream as it closed, which its successor should wait for. */
    boolean redirected;

    /** How many of its operations rounds hold. */
    int holds;

    /** Whether it is {@linkplain PortEnd#setHeldLanesAside set aside}, and so offers nothing until those rounds end. */
    boolean aside;

    /** How many open ballots have its puts, and whether those are recalled. It then offers nothing. */
    private int ballots;

    private boolean recalled;

    /** The puts below these seqs have been on a ballot, and on one that has been closed. */
    private long castLimit;

    private long closedLimit;

    ClientLane(PortEnd port, Ledger ledger) {
        super(port, ledger.lane());
        this.port = port;
        this.part = port.region.part;
        this.ledger = ledger;
        // A redeploy may have left saved requests at a port that no longer needs them saved.
        boolean saves = port.savesRequests() || !ledger.savedRequests().isEmpty();
        this.waiting = new Waiting(port, ledger.nextSeq(), saves);
        this.timeouts = new Timeouts(this, part.context);
        this.kept = new KeptOutcomes(this);
        this.sweep = new Chore(part.context.sweeping::add, this::sweep);
        this.cursor = ledger.nextSeq();
        this.durable = saves ? new DurableWaiting(this) : null;
        kept.weigh();
    }

    void start() {
        if (durable != null) {
            durable.restore();
        }
        port.awaited.restore(this);
        place.restore();
        if (ledger.heapBytes() > 0) {
            // The host, which says when outcomes are many, is attached only after this.
            part.context.sweeping.add(kept::watch);
        }
        port.ephemeral.review(this);
        forgetIfBlank();
    }

    /** The part runs on after a pause, so what has waited to be settled can be. */
    public void endPause() {
        sweep.schedule();
    }

    /** The part has closed its ports. Saved requests stay in its log. */
    public void stop() {
        redirected = hasStream() && (port.savesRequests() || waiting.count() > 0);
        endSessions(Problem.NO_SUCH_PORT, BEING_CHANGED);
        withdrawDetached();
        timeouts.forgetRuns();
        port.awaited.remove(this);
    }

    boolean hasStream() {
        return sessions.stream().anyMatch(PortSession::hasCheckedIn);
    }

    boolean isConnected() {
        return sessions.stream().anyMatch(PortSession::isSignOfClient);
    }

    /** See {@link Effect.Awaited}. */
    long awaitedSeq() {
        return port.store.generations().notes().awaited(id);
    }

    void setAwaitedSeq(long lastSeq) {
        if (awaitedSeq() != lastSeq) {
            part.write(new Effect.Awaited(port.store.index(), id, lastSeq, part.context.spelling()));
            part.context.hurryRecord();
        }
    }

    public void saveChanges() {
        if (durable != null) {
            durable.save();
        } else {
            place.save();
        }
    }

    /** Returns whether the turn had room for all that is to be saved. */
    boolean saveForSuccessor() {
        if (durable == null) {
            durable = new DurableWaiting(this);
            waiting.countAsSaved(true);
        }
        return port.savesRequests() ? durable.saveAll() : durable.saveFirst();
    }

    /** The port saves no requests after all, so they wait only while their client is there. */
    void forgetSuccessor() {
        if (durable != null) {
            withdrawDetached();
            durable.reviewSaved();
        }
    }

    /** The last seq up to which each operation is settled, or is in the log and counts for steps. */
    long savedThrough() {
        return durable == null || !port.savesRequests() ? position() - 1 : durable.receipts.savedThrough();
    }

    /** Whether a later request that has its receipt would be left behind a gap without this one. */
    boolean holdsUpReceipt(Request request) {
        for (long seq = savedThrough(); seq > request.seq; seq--) {
            if (!requireNonNull(waiting.get(seq)).expired) {
                return true;
            }
        }
        return false;
    }

    /** The port saves no requests, and those that it inherited are gone. */
    void stopSaving() {
        durable = null;
        waiting.countAsSaved(false);
    }

    void join(PortSession session) {
        sessions.add(session);
        noteSign(session);
    }

    void leave(PortSession session) {
        sessions.remove(session);
        noteSign(session);
        forgetIfBlank();
    }

    @Override
    public long position() {
        return ledger.nextSeq();
    }

    @Override
    public long limit() {
        return aside || recalled || isAtLimit() ? position() : Math.max(waiting.limit(), position());
    }

    /** A recall ends within a round trip and a commit. Whoever sees this lane is in reach, and must refuse no partner meanwhile. */
    @Override
    public boolean hasMore() {
        return recalled && waiting.limit() > position();
    }

    @Override
    public Value item(long index) {
        Request put = waiting.own(index);
        if (!port.definition.stamps()) {
            return requireNonNull(put.value);
        }
        if (put.stamped == null) {
            stampHead = stampHead == null ? Stamped.head(ledger.client()) : stampHead;
            put.stamped = Stamped.of(stampHead, index, part.timeOfDay.peek(), requireNonNull(put.value));
        }
        return put.stamped;
    }

    @Override
    protected void replace(long index, Value dated) {
        waiting.own(index).stamped = dated;
    }

    @Override
    public long closingLimit() {
        return timeouts.closingLimit();
    }

    @Override
    public void dismiss(long limit) {
        timeouts.dismiss(limit);
    }

    @Override
    public boolean isDraining() {
        return super.isDraining() || timeouts.awaitsRounds();
    }

    @Override
    public void refuse(long index, String cause) {
        if (index == position() && isFree() && !isInDoubt() && kept.hasRoomForTimeout()) {
            timeouts.refuseFirst(0, cause);
        }
    }

    @Override
    public void refresh() {
        super.refresh();
        reviewHeldBack();
        notePlace();
    }

    @Override
    public void backdateTo(long earlier) {
        if (earlier < since) {
            super.backdateTo(earlier);
            notePlace();
        }
    }

    /** Whether all who ask for its next operation have said that nobody will come back under its name. */
    public boolean isThrowaway() {
        List<PortSession> askers = waiting.sessions(position());
        return EphemeralNames.isEphemeral(this)
                || (!askers.isEmpty() && askers.stream().allMatch(PortSession::isThrowaway));
    }

    /** How much more its kept outcomes may take of the heap. */
    public long roomBytes() {
        return kept.roomBytes();
    }

    /** The unsettled operations before the first that has not arrived. */
    public int arrived() {
        return (int) Math.max(0, waiting.gap() - position());
    }

    /** Lets a request wait that {@link Admission} has let through. */
    void admit(PortSession session, long seq, @Nullable Value value, long timeoutNanos) {
        session.noteAccepted(this, seq);
        timeouts.beforeAsking(seq);
        if (durable != null) {
            durable.beforeAsking(session, seq);
        }
        waiting.add(session, seq, value);
        if (timeoutNanos == Session.CANCELLED) {
            waiting.cancel(session, seq);
        }
        session.noteWaiting(seq);
        noteArrival(value != null);
        if (timeoutNanos != Session.NO_TIMEOUT) {
            timeouts.start(session, waiting.own(seq), Math.max(0, timeoutNanos));
        }
        if (durable != null) {
            durable.asked(seq, timeoutNanos);
            port.bearers.watch(this, session);
            session.noteWord();
        }
    }

    /** The same for a range without a timeout, which are takes if {@code values} is null. */
    void admitAll(PortSession session, long firstSeq, int count, @Nullable List<Value> values) {
        session.noteAccepted(this, firstSeq);
        timeouts.beforeAsking(firstSeq);
        waiting.append(session, count, values);
        session.noteWaiting(firstSeq);
        session.noteWaiting(firstSeq + count - 1);
        noteArrival(values != null);
    }

    private void noteArrival(boolean ofPut) {
        refresh();
        part.noteActivity();
        if (ofPut && port.onPut != null && part.isRunning()) {
            port.onPut.accept(this);
        }
    }

    /** It waits for the turn, in which the time is known. */
    void restorePlace(long seq, long waitedNanos) {
        if (seq == position()) {
            part.context.timers.after(0, () -> {
                if (cursor == seq) {
                    place.noteWait(waitedNanos);
                }
            });
        }
    }

    public long nextPutCameNanos() {
        return waiting.own(cursor).cameNanos;
    }

    public long firstForBallot() {
        return Math.max(cursor, castLimit);
    }

    /**
     * Lets a coordinator use the next puts without asking, and gives their fingerprints. The lane is in doubt until it {@linkplain
     * #leaveBallot leaves} that ballot. So it stops at a put with a timeout, and gives none while an earlier ballot's puts wait unused.
     *
     * @return the seq after the last
     */
    public long enterBallot(Chain chain, int mostPuts, LongConsumer fingerprints) {
        long first = firstForBallot();
        long limit = cursor < closedLimit ? first : Math.min(limit(), first + mostPuts);
        long seq = first;
        for (; seq < limit && waiting.own(seq).isPatient(); seq++) {
            fingerprints.accept(waiting.own(seq).fingerprint);
        }
        if (seq > first) {
            castLimit = seq;
            if (ballots++ == 0) {
                port.lanesOnBallots++;
                port.countLiveBallots(1, chain);
            }
        }
        return seq;
    }

    /** Lets the port's other clients go on, while it is found out what became of this one's ballots. */
    public void recallBallots() {
        recalled = true;
        refresh();
        port.countLiveBallots(-1, null);
    }

    /** The ballot is over for which {@link #enterBallot} returned that limit. */
    public void leaveBallot(long limit) {
        closedLimit = limit;
        if (--ballots > 0) {
            return;
        }
        port.lanesOnBallots--;
        if (recalled) {
            recalled = false;
            refresh();
        } else {
            port.countLiveBallots(-1, null);
        }
        if (!isHeld()) {
            sweep.schedule();
        }
    }

    /** Whether a round that may yet be heard of has, or may take, its first unsettled operation. */
    boolean awaitsDecision() {
        return (isHeld() || ballots > 0) && !aside && !recalled;
    }

    /** Whether a round may yet settle that unsettled operation. */
    boolean mayBeInRound(long seq) {
        return port.recovering || seq < cursor || (ballots > 0 && seq < castLimit);
    }

    /** Notes an operation that a prepared round in the log holds. */
    public void inherit(long seq, long fingerprint) {
        waiting.inherit(seq, fingerprint);
        inherited = seq + 1;
    }

    /** Whether it is, or an earlier leader may have answered it. */
    boolean mayBeSettled(long seq) {
        return seq < position() || port.recovering || seq < Math.min(inherited, cursor);
    }

    void done(PortSession session, long seq) {
        if (seq >= position() && mayBeSettled(seq)) {
            onceReleased.add(() -> session.done(seq));
        } else if (seq >= position()) {
            session.failAndDetach(
                    Problem.CONFLICT, "done " + seq + " passes seq " + position() + ", which is not settled");
        } else {
            acknowledge(seq);
            session.tell(false, caller -> caller.doneSaved(seq));
        }
    }

    void requireSettled(PortSession session, long seq) {
        if (seq >= position() && mayBeSettled(seq)) {
            onceReleased.add(() -> session.requireSettled(seq));
        } else if (seq >= position()) {
            session.failAndDetach(
                    Problem.CONFLICT,
                    "the client has heard the outcome of seq " + seq + ", but the port has lost all from seq "
                            + position() + " on, as after `recover`. Open the name again");
        }
    }

    /** Drops the kept outcomes up to that one, which is settled. */
    void acknowledge(long seq) {
        if (seq > ledger.done()) {
            part.write(new Effect.Done(port.store.index(), id, seq));
            kept.weigh();
            refresh();
            part.noteActivity();
            forgetIfBlank();
        }
    }

    /** Whether the first unsettled operation may not be refused now. A paused part cannot tell whether it has partners. */
    boolean isInDoubt() {
        return awaitsRound() || part.isPaused();
    }

    private boolean awaitsRound() {
        return isHeld() || port.recovering || ballots > 0;
    }

    /** The operation was settled under an earlier leader, so a repeat with another value is a conflict. */
    public void rejectOtherValue(long seq, long fingerprint) {
        Request request = waiting.get(seq);
        if (request != null && request.fingerprint != fingerprint) {
            request.sessions().forEach(session -> session.rejectLate(seq));
            drop(seq);
        }
    }

    /** Runs the work now, or as soon as no round holds any of the client's operations. */
    void whenNotHeld(Runnable work) {
        if (awaitsRound()) {
            onceReleased.add(() -> whenNotHeld(work));
        } else {
            work.run();
        }
    }

    /** Runs the work now, or as soon as the client may be erased. A paused part's outcomes may be on their way to its successor. */
    void whenErasable(Runnable work) {
        if (isInDoubt()) {
            onceReleased.add(() -> whenErasable(work));
        } else {
            work.run();
        }
    }

    /** Runs the work now, or as soon as the ledger has every outcome that an earlier leader may have answered. */
    void whenCaughtUp(Runnable work) {
        if (port.recovering || position() < Math.min(inherited, cursor)) {
            onceReleased.add(() -> whenCaughtUp(work));
        } else {
            work.run();
        }
    }

    /** Runs the work now, or as soon as no round may yet settle this operation. */
    void whenDecided(long seq, Runnable work) {
        if (seq >= position() && mayBeInRound(seq)) {
            onceReleased.add(() -> whenDecided(seq, work));
        } else {
            work.run();
        }
    }

    void endSessions(Problem problem, String message) {
        List.copyOf(sessions).forEach(session -> session.fail(problem, message));
    }

    /** Has the lane erased at the end of the turn if its client has come and gone without settling anything, and has not pinned it. An idle one may retire. */
    void forgetIfBlank() {
        if (isBlank()) {
            sweep.schedule();
        } else if (isIdle() && port.lane(id) == this) {
            port.retirement().noteIdle(this);
        }
        if (!isBlank() && isUnused() && port.lane(id) == this) {
            port.unused.add(this);
        }
    }

    void forget() {
        if (EphemeralNames.isEphemeral(this)) {
            long nextSeq = position();
            sessions.forEach(session -> session.tell(caller -> caller.erased(nextSeq)));
        }
        endSessions(Problem.FORGOTTEN, "the client has been erased");
        withdrawDetached();
        part.write(new Effect.Done(port.store.index(), id, position() - 1));
        if (port.dispenser != null) {
            port.dispenser.forget(ledger.client());
        }
        erase();
    }

    /** The session no longer waits. Unless another does, or a round holds it, the operation is gone. */
    void withdraw(PortSession session, Request request) {
        request.remove(session);
        boolean revived = timeouts.afterLeaving(request);
        if (request.sessions().isEmpty() && request.seq >= cursor) {
            drop(request.seq);
            refresh();
            forgetIfBlank();
        } else if (waiting.reviewLimit(request) || revived) {
            refresh();
        }
        if (durable != null) {
            durable.changed(request.seq);
        }
    }

    /** Ends the wait of every session that is detached. */
    void withdrawDetached() {
        withdrawDetached((_, _) -> true);
    }

    void withdrawDetached(BiPredicate<PortSession, Request> due) {
        for (Request request : waiting.of(PortSession::isDetached, 0, Long.MAX_VALUE)) {
            for (PortSession session : List.copyOf(request.sessions())) {
                if (session.isDetached() && due.test(session, request)) {
                    withdraw(session, request);
                }
            }
        }
    }

    /** See {@link dev.tidelock.engine.Caller#unlogged}. */
    public void noteUnlogged() {
        sessions.forEach(PortSession::noteUnlogged);
    }

    /** Answers an operation that the ledger has just settled. */
    void settled(long seq, Effect.Use outcome, boolean durable) {
        List<PortSession> listeners = waiting.listeners(seq);
        for (int index = 0; index < listeners.size(); index++) {
            listeners.get(index).answer(seq, outcome, durable);
        }
        settledThrough(seq);
    }

    /** Answers the operations that the ledger has just settled. Those for which the same sessions wait are answered together. */
    void settled(long firstSeq, Effect.Run run, boolean durable) {
        for (int from = 0, to = 1; from < run.count(); from = to++) {
            List<PortSession> listeners = waiting.listeners(firstSeq + from);
            while (to < run.count() && waiting.listeners(firstSeq + to).equals(listeners)) {
                to++;
            }
            for (PortSession listener : listeners) {
                listener.answer(firstSeq, run, from, to, port.kind() == End.Kind.TAKE, durable);
            }
        }
        settledThrough(firstSeq + run.count() - 1);
    }

    private void settledThrough(long seq) {
        waiting.settledThrough(seq);
        if (durable != null) {
            durable.noteSettled();
        }
        kept.weigh();
        if (!onceReleased.isEmpty() || timeouts.isFirstExpired()) {
            sweep.schedule();
        }
    }

    @Override
    public void rewind() {
        if (aside) {
            return;
        }
        for (long seq = position(); seq < cursor; seq++) {
            Request request = waiting.get(seq);
            if (request != null && request.sessions().isEmpty()) {
                drop(seq);
            }
        }
        inherited = 0;
        timeouts.noteFailedRound();
        super.rewind();
        place.notePresence();
        sweep.schedule();
    }

    private void notePlace() {
        place.notePresence();
        if (durable != null) {
            durable.notePlace();
        } else {
            place.noteChange();
        }
    }

    private void noteSign(PortSession session) {
        if (!session.isSignOfClient()) {
            return;
        }
        port.ephemeral.review(this);
        if (durable != null) {
            durable.noteSign();
        }
    }

    private boolean isAtLimit() {
        return kept.isOverLimit() || port.storageLimit() != null;
    }

    /** Tells the port whether it looks as if no request waited here, though one does. */
    private void reviewHeldBack() {
        if (behindCancelled != (waiting.limit() <= position() && arrived() > 1)) {
            behindCancelled = !behindCancelled;
            port.lanesBehindCancelled += behindCancelled ? 1 : -1;
            port.noteAwaited();
        }
        if (heldBack != (isAtLimit() && arrived() > 0)) {
            heldBack = !heldBack;
            port.lanesOverLimit += heldBack ? 1 : -1;
            port.changed();
        }
    }

    private void drop(long seq) {
        waiting.drop(seq);
        offered = Math.min(offered, seq);
    }

    private void sweep() {
        timeouts.settleExpired();
        List<Runnable> due = onceReleased;
        onceReleased = new ArrayList<>(0);
        due.forEach(Runnable::run);
        if (isBlank() && part.isOpen() && port.lane(id) == this) {
            erase();
        } else if (!isBlank()) {
            forgetIfBlank();
        }
    }

    /** The name begins anew, but for a generation that keeps its late requests out. */
    void erase() {
        port.generations.keep(this);
        if (port.dispenser != null) {
            port.dispenser.noteUnused(ledger.client());
        }
        remove();
    }

    /** The name gives up its lane and its outcomes, and is about to get another. */
    void discard() {
        acknowledge(position() - 1);
        remove();
    }

    /** The name gives up its lane, and loses nothing. */
    void retire() {
        port.generations.retire(this);
        remove();
    }

    private void remove() {
        kept.close();
        port.awaited.remove(this);
        timeouts.forgetRuns();
        port.forget(this);
        place.giveUp();
    }

    private boolean isBlank() {
        return isUnused() && !port.generations.isPinned(this);
    }

    boolean isUnused() {
        return position() == 1 && isAtRest();
    }

    /** Whether the port holds nothing for it but its next seq and its generation. */
    boolean isIdle() {
        return isAtRest()
                && ledger.done() + 1 == position()
                && onceReleased.isEmpty()
                && awaitedSeq() == 0
                && !EphemeralNames.isEphemeral(this);
    }

    private boolean isAtRest() {
        return sessions.isEmpty()
                && waiting.count() == 0
                && !awaitsRound()
                && !place.awaitsRepeat()
                && !port.awaited.contains(this);
    }
}
