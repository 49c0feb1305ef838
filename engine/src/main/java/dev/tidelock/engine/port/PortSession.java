package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a client to its lane. Everything that it tells its caller waits for a commit, unless durable. Where
 * requests are saved, a session that is detached goes on waiting for them in its client's place.
 */
public final class PortSession implements Session {
    /** Longer timeouts are cut to this, which keeps deadlines clear of overflow. */
    private static final long LONGEST_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    private static final String RESUMED_ELSEWHERE = "the client has resumed on another connection";

    private static final long UNDATED = Long.MIN_VALUE;

    /** This session and no other, which is who waits for nearly every request. */
    final List<PortSession> alone = List.of(this);

    /** Stands for each take since the last cancel that only this session waits for, without a timeout. */
    Request plainTake = Request.shared(alone);

    /** Null unless it has yet to open, and waits for that {@link Seeking}. */
    @Nullable
    Opening seeks;

    private final Context context;

    /** Null once it is to hear nothing more. */
    private @Nullable Caller caller;

    /** Null before the session has opened, and after it has ended. */
    private @Nullable ClientLane lane;

    /** The latest answers, unless the caller has been told something else since. */
    private @Nullable Answers gathering;

    /** In place of the lane, if the session may only repeat. */
    private @Nullable StaleRequest stale;

    /** Null until it has repeated an outcome that is on disk. From then on it is the {@link #caller}. */
    private @Nullable Repeats repeats;

    private long ticket;
    private long owner;

    /** When its latest request came from the client, or else was restored. */
    private long sentNanos = UNDATED;

    private boolean sentAgain;
    private boolean restored;
    private boolean confirms;
    private boolean throwaway;
    private @Nullable Bearer bearer;
    private boolean stream;

    /** Whether it only reads, and so may be anyone's. */
    private boolean onlooker;

    private boolean pinned;

    private boolean stays;
    private boolean awaitedAfterClose;

    /** Whether its client has said that the session's end is its last word. */
    private boolean leaving;

    private boolean announced;
    private boolean checkedIn;
    private boolean catchingUp;
    private boolean detached;
    private long lowestSeq = Long.MAX_VALUE;
    private long highestSeq;

    /** Its requests up to this one have had their receipt. */
    private long receipted;

    private long pendingDone;
    private long firstConflict = Long.MAX_VALUE;

    /** The first put of a single request that was rejected for its route. Nothing in that request can fill the gap. */
    private long firstMisrouted = Long.MAX_VALUE;

    public PortSession(Context context, @Nullable Caller caller) {
        this.context = context;
        this.caller = caller;
    }

    /** Stands for a session that asked for saved requests under an earlier leader or deployment. */
    static PortSession restored(Context context, Effect.Terms terms, @Nullable Bearer bearer) {
        PortSession session = new PortSession(context, null);
        session.ticket = terms.ticket();
        session.owner = terms.ticket();
        session.detached = true;
        session.restored = true;
        session.bearer = bearer;
        session.stays = terms.stays();
        session.confirms = terms.confirms();
        session.sentNanos = context.nowNanos;
        return session;
    }

    public void open(PortEnd port, String client, Opening opening) {
        if (!port.revive(client)) {
            fail(Problem.TOO_MANY, requireNonNull(port.whyClosedToNewClients()));
            return;
        }
        long current = port.generations.atOpening(client);
        ClientLane existing = port.existingLane(client);
        if (existing != null && !port.generations.admitsTenant(existing, opening)) {
            fail(Problem.FORBIDDEN, Effect.Tenancy.REFUSAL);
            return;
        }
        if (existing != null && opening.kind() == Opening.Kind.OPERATION && !Generations.continues(opening, current)) {
            stale = new StaleRequest(this, existing);
            return;
        }
        if (!port.generations.admit(this, client, current, opening)) {
            return;
        }
        ClientLane opened = port.laneOf(client);
        if (opened == null) {
            fail(Problem.TOO_MANY, requireNonNull(port.whyClosedToNewClients()));
            return;
        }
        port.generations.noteTenant(opened, opening);
        if (opening.renumber() && port.definition.stamps() && opening.generation() != current) {
            renumber(opened, opening);
        } else if (opening.seek() == null) {
            enter(opened, current, opening);
        } else {
            lane = opened;
            onlooker = true;
            opened.join(this);
            Seeking.begin(this, opened, opening);
        }
    }

    /** The generation and the numbers begin in one record, so a repeat of the opening finds both or neither. */
    private void renumber(ClientLane old, Opening opening) {
        old.endSessions(Problem.SUPERSEDED, RESUMED_ELSEWHERE);
        old.withdrawDetached();
        if (old.isInDoubt()) {
            fail(Problem.HALTED, "the name's last requests are not decided yet");
        } else {
            enter(old.port.generations.renumber(old, opening.generation()), opening.generation(), opening);
        }
    }

    /** The opening has been admitted, and the name is in that generation. */
    void enter(ClientLane opened, long current, Opening opening) {
        PortEnd port = opened.port;
        port.awaited.noteOpening(opened);
        if (port.generations.enter(opened, current, opening)) {
            opened.endSessions(Problem.SUPERSEDED, RESUMED_ELSEWHERE);
            opened.withdrawDetached();
            port.awaited.end(opened);
            opened.place.giveUp();
        }
        lane = opened;
        pinned = port.generations.pins(opening, port.generations.of(opened));
        onlooker = opening.kind() == Opening.Kind.CALL && !opening.resume();
        opened.join(this);
        if (context.handovers > 0 && opening.kind().isStream()) {
            beginStream();
        }
        if (opening.kind() == Opening.Kind.WITHDRAWAL) {
            withdrawOwnedBy(opening.owner(), opened);
        } else {
            owner = opening.owner();
        }
        if (opening.resume()) {
            opened.whenNotHeld(() -> announce(port));
        } else if (opening.generation() == Opening.ANY_GENERATION) {
            // A new session numbers its operations from what it is told.
            catchingUp = true;
            opened.whenCaughtUp(this::endCatchingUp);
        } else if (opening.kind().isStream()
                && !port.canBeReason()
                && port.cursors() == null
                && opened.part.isSaved()) {
            // It goes on from an earlier stream, and hears nothing that could be taken back. So its repeats need not
            // wait for a commit.
            announce(port, message -> context.closing.add(() -> tellNow(message)));
        } else {
            announce(port);
        }
    }

    private static void withdrawOwnedBy(long leaver, ClientLane at) {
        at.sessions.stream()
                .filter(session -> session.owner == leaver)
                .toList()
                .forEach(session -> session.fail(Problem.SUPERSEDED, "its session has been closed"));
        at.withdrawDetached((session, _) -> session.owner == leaver);
    }

    @Override
    public long steppedThrough() {
        return lane == null ? 0 : Math.max(lane.cursor, lane.position()) - 1;
    }

    @Override
    public void identify(long asker) {
        ticket = asker;
    }

    @Override
    public void sentAt(long nanos, boolean again) {
        sentNanos = nanos;
        sentAgain = again;
    }

    @Override
    public void withdraw(long seq) {
        ClientLane open = lane;
        if (open != null && hasTicket() && open.waiting.get(seq) != null) {
            Request request = open.waiting.own(seq);
            if (open.port.savesRequests() && (stays || request.stays())) {
                return;
            }
            request.sessions().stream()
                    .filter(session -> session.ticket == ticket)
                    .toList()
                    .forEach(session -> open.withdraw(session, request));
        }
        if (open != null && seq == open.position()) {
            open.place.giveUp();
        }
    }

    @Override
    public void doneBefore(Operation operation, long seq) {
        if (lane == null || lane.port.operation() != operation) {
            return;
        }
        if (hasTicket() && lane.mayBeSettled(seq)) {
            pendingDone = seq;
        } else {
            done(seq);
        }
    }

    /** What the client's done will be if its next operation is accepted. */
    long doneIfAccepted(Ledger ledger) {
        return Math.clamp(pendingDone, ledger.done(), ledger.nextSeq() - 1);
    }

    /** An operation waits, or has its outcome. One that an earlier leader has settled may yet turn out to be a conflict. */
    void noteAccepted(ClientLane at, long seq) {
        if (pendingDone > 0) {
            at.whenCaughtUp(() -> {
                if (pendingDone > 0 && seq < firstConflict && at.part.isOpen() && at.port.store.holds(at.ledger)) {
                    at.done(this, pendingDone);
                    pendingDone = 0;
                }
            });
        }
    }

    @Override
    public void put(long seq, Value value, long timeoutNanos) {
        if (value.size() > Limits.VALUE_BYTES) {
            reject(
                    seq,
                    Problem.TOO_LARGE,
                    "the value has " + value.size() + " bytes; the limit is " + Limits.VALUE_BYTES);
        } else if (seq > firstMisrouted && isNewPut(seq)) {
            reject(seq, Problem.TOO_MANY, "it follows seq " + firstMisrouted + ", which was rejected");
        } else {
            request(End.Kind.PUT, seq, value, timeoutNanos);
        }
    }

    @Override
    public void putMisrouted(long seq, Value value, long timeoutNanos, Problem problem, String message) {
        endCatchingUp();
        if (isNewPut(seq)) {
            firstMisrouted = hasTicket() ? Math.min(firstMisrouted, seq) : firstMisrouted;
            reject(seq, problem, message);
        } else {
            put(seq, value, timeoutNanos);
        }
    }

    private boolean isNewPut(long seq) {
        return lane != null
                && lane.end.kind() == End.Kind.PUT
                && seq >= lane.ledger.nextSeq()
                && lane.waiting.get(seq) == null;
    }

    @Override
    public void take(long seq, long timeoutNanos) {
        request(End.Kind.TAKE, seq, null, timeoutNanos);
    }

    @Override
    public void putAll(long firstSeq, List<Value> values, long timeoutNanos) {
        int known = knownAmong(firstSeq, values.size());
        if (known > 0) {
            Session.super.putAll(firstSeq, values.subList(0, known), timeoutNanos);
        }
        long seq = firstSeq + known;
        List<Value> rest = known == 0 ? values : values.subList(known, values.size());
        if (lane != null && timeoutNanos == NO_TIMEOUT && Admission.admitsPuts(lane, seq, rest)) {
            lane.admitAll(this, seq, rest.size(), rest);
        } else {
            Session.super.putAll(seq, rest, timeoutNanos);
        }
    }

    @Override
    public void takeAll(long firstSeq, int count, long timeoutNanos) {
        int known = knownAmong(firstSeq, count);
        Session.super.takeAll(firstSeq, known, timeoutNanos);
        long seq = firstSeq + known;
        int rest = count - known;
        if (lane != null && timeoutNanos == NO_TIMEOUT && Admission.admitsTakes(lane, seq, rest)) {
            lane.admitAll(this, seq, rest, null);
        } else {
            Session.super.takeAll(seq, rest, timeoutNanos);
        }
    }

    /** How many of these go one by one. A client's repeats begin with a few that the lane knows, and thousands of new ones may follow. */
    private int knownAmong(long firstSeq, int count) {
        return lane == null ? 0 : Math.clamp(lane.waiting.gap() - firstSeq, catchingUp ? Math.min(1, count) : 0, count);
    }

    @Override
    public void waited(long seq, long waitedNanos) {
        if (lane != null) {
            lane.restorePlace(seq, Math.min(waitedNanos, LONGEST_TIMEOUT_NANOS));
        }
    }

    @Override
    public void recall(long seq) {
        endCatchingUp();
        if (lane != null) {
            Admission.recall(lane.ledger, this, seq);
        }
    }

    @Override
    public void done(long seq) {
        if (lane != null) {
            onlooker = false;
            lane.done(this, seq);
        }
    }

    @Override
    public void requireSettled(long seq) {
        if (lane != null) {
            lane.requireSettled(this, seq);
        }
    }

    @Override
    public void cancel() {
        if (lane != null) {
            lane.timeouts.cancel(this, plainTake, lowestSeq, highestSeq);
            plainTake = Request.shared(alone);
        }
    }

    @Override
    public void forget() {
        ClientLane open = lane;
        if (open != null) {
            withdrawAll(open);
            open.whenErasable(() -> {
                if (lane != null) {
                    open.port.generations.end(open);
                    open.forget();
                }
            });
        }
    }

    @Override
    public void leave() {
        leaving = true;
        if (lane != null && pinned) {
            pinned = false;
            lane.port.generations.unpin(lane);
        }
    }

    @Override
    public void stay() {
        stays = true;
    }

    @Override
    public void awaitAfterClose() {
        awaitedAfterClose = true;
    }

    boolean stays() {
        return stays;
    }

    @Override
    public void authorize(Bearer shown) {
        bearer = shown;
    }

    @Nullable
    Bearer bearer() {
        return bearer;
    }

    @Override
    public void confirmRetries() {
        confirms = true;
        if (lane != null) {
            lane.port.takeWatchers.noteConfirmingClient();
        }
    }

    boolean confirms() {
        return confirms;
    }

    @Override
    public void markThrowaway() {
        throwaway = true;
    }

    @Override
    public void subscribe(List<Integer> partitions) {
        ClientLane open = lane;
        Cursors cursors = open == null ? null : open.port.cursors();
        if (open == null || cursors == null) {
            return;
        }
        open.whenErasable(() -> {
            String refusal = lane == null ? null : cursors.subscribe(open.ledger.client(), !throwaway, partitions);
            if (refusal != null) {
                fail(Problem.TOO_MANY, refusal);
            } else if (lane != null) {
                tell(Caller::subscribed);
            }
        });
    }

    boolean isThrowaway() {
        return throwaway;
    }

    @Override
    public void beginStream() {
        stream = true;
        heedHandover();
    }

    boolean isStream() {
        return stream;
    }

    boolean isSignOfClient() {
        return !onlooker;
    }

    @Override
    public void expectRedirect() {
        if (stream && lane != null && lane.port.savesRequests()) {
            lane.port.awaited.expect(lane);
        }
    }

    @Override
    public void checkIn() {
        checkedIn = true;
        noteWord();
        heedHandover();
    }

    void noteWord() {
        if (lane != null && lane.port.awaited.contains(lane)) {
            lane.port.awaited.noteWord(lane);
            heedHandover();
        }
    }

    private void heedHandover() {
        if (context.handovers > 0) {
            expectRedirect();
        }
    }

    boolean hasCheckedIn() {
        return checkedIn;
    }

    @Override
    public void close() {
        ClientLane left = lane;
        boolean maySpare = left != null && left.port.savesRequests() && !leaving;
        if (maySpare && stays) {
            detach();
            return;
        }
        boolean hadPlace = left != null && !left.place.awaitsRepeat();
        boolean mayReturn = false;
        if (left != null && maySpare) {
            mayReturn = awaitedAfterClose && highestSeq >= left.position() && left.waiting.count() > 0;
            if (mayReturn) {
                left.port.awaited.await(left, highestSeq);
            }
            // It may have repeated requests that were to stay.
            withdrawAll(left, request -> !request.stays());
            detached = true;
        }
        disconnect(mayReturn);
        if (left != null && mayReturn && left.hasStream()) {
            // That one may have repeated them already.
            left.port.awaited.noteWord(left);
        }
        if (left != null && hadPlace) {
            left.place.giveUp();
        }
    }

    private void disconnect(boolean mayReturn) {
        // The handover has not redirected a stream that ends in this term.
        if (stream
                && lane != null
                && lane.sessions.size() == 1
                && checkedIn
                && !(mayReturn && lane.port.awaited.contains(lane))) {
            lane.port.awaited.end(lane);
        }
        caller = null;
        if (repeats != null) {
            repeats.close();
        }
        end();
    }

    @Override
    public void detach() {
        if (lane != null) {
            // A forwarder gives up soon after the timeout. If that ended a long search, no repeat would get an outcome.
            detached = lane.port.savesRequests() || (hasTicket() && lane.timeouts.isClosing(this));
            detached &= bearer == null || !context.host.door().isRevoked(bearer.id());
        }
        ClientLane left = lane;
        disconnect(true);
        if (left != null && detached && stream && context.host.door().openNanos() == 0) {
            left.port.awaited.await(left, 1);
        }
    }

    boolean isDetached() {
        return detached;
    }

    boolean isRestored() {
        return restored;
    }

    /** Whether this is a forwarder's copy, and the other session asked after its client did. A stream's request is the latest as it arrives. */
    boolean precedes(PortSession other) {
        return ticket != other.ticket
                && (other.restored
                        ? sentAgain && wasForwardedBefore(context.savedBy(other.sentNanos))
                        : wasForwardedBefore(other.sentNanos));
    }

    boolean wasForwardedBefore(long nanos) {
        return hasTicket() && sentNanos != UNDATED && sentNanos < nanos;
    }

    boolean hasTicket() {
        return ticket != 0;
    }

    /** Tells it from the client's other sessions in the log. */
    long savedTicket() {
        return hasTicket() ? ticket : owner;
    }

    void noteWaiting(long seq) {
        lowestSeq = Math.min(lowestSeq, seq);
        highestSeq = Math.max(highestSeq, seq);
        receipted = Math.min(receipted, seq - 1);
    }

    /** An outcome needs no receipt, and a forwarder has no way to pass one on. */
    boolean lacksReceipt() {
        return lane != null && !hasTicket() && highestSeq > receipted && highestSeq >= lane.position();
    }

    /** The client's operations are saved or settled up to that one. */
    void giveReceipt(long savedThrough) {
        long seq = Math.min(savedThrough, highestSeq);
        if (lacksReceipt() && seq > receipted && seq >= requireNonNull(lane).position()) {
            receipted = seq;
            tell(listener -> listener.savedThrough(seq));
        }
    }

    void answer(long seq, Effect.Use outcome, boolean durable) {
        if (caller == null) {
            return;
        }
        if (durable && announced) {
            context.closing.add(new Answers(seq, outcome));
        } else if (gathering == null || !gathering.extend(seq, outcome)) {
            endGathering();
            gathering = new Answers(seq, outcome);
            context.afterCommit(gathering);
        }
    }

    /** Answers the steps from {@code from} up to {@code to} of a run whose first step has settled {@code firstSeq}. */
    void answer(long firstSeq, Effect.Run run, int from, int to, boolean withItems, boolean durable) {
        Runnable answers = () -> {
            for (int place = from; place < to && caller != null; place++) {
                long step = run.step(place);
                caller.completed(
                        firstSeq + place,
                        step,
                        Journal.isNegotiated(step),
                        withItems ? run.items().get(place) : null);
            }
        };
        if (durable && announced) {
            context.closing.add(answers);
        } else {
            endGathering();
            context.afterCommit(answers);
        }
    }

    /** Answers with a kept outcome, if it is of an operation with that fingerprint. */
    void repeat(Ledger ledger, long seq, long fingerprint, Repeats.Conflict conflict) {
        ClientLane at = lane;
        Runnable accepted = at == null || pendingDone == 0 ? null : () -> noteAccepted(at, seq);
        if (ledger.find(seq) instanceof Effect.Use outcome) {
            if (Repeats.matches(outcome, fingerprint)) {
                if (accepted != null) {
                    accepted.run();
                }
                answer(seq, outcome, false);
            } else {
                tellCounted(listener -> conflict.answer(listener, seq));
            }
        } else if (caller != null) {
            if (repeats == null) {
                repeats = new Repeats(context, this, caller);
                caller = repeats;
            }
            gathering = null;
            repeats.add(
                    ledger,
                    seq,
                    fingerprint,
                    accepted == null ? conflict : conflict.orElse(() -> context.timers.after(0, accepted)));
        }
    }

    void noteUnlogged() {
        if (caller != null) {
            caller.unlogged();
        }
    }

    boolean isCongested() {
        return caller != null && caller.isCongested();
    }

    /** The operation had been accepted. */
    void rejectLate(long seq) {
        firstConflict = Math.min(firstConflict, seq);
        Admission.rejectAsConflict(this, seq);
    }

    void reject(long seq, Problem problem, String message) {
        tellCounted(listener -> listener.rejected(seq, problem, message));
    }

    void giveUp(Request request, String reason) {
        if (request.listeners().contains(this)) {
            long seq = request.seq;
            receipted = Math.min(receipted, seq - 1);
            tellCounted(listener -> listener.unknown(seq, reason));
        }
    }

    /** Ends the session for its client's mistake, which is no withdrawal: saved requests wait on. */
    void failAndDetach(Problem problem, String message) {
        detached |= lane != null && lane.port.savesRequests();
        fail(problem, message);
    }

    public void fail(Problem problem, String message) {
        end();
        tell(listener -> {
            caller = null;
            listener.failed(problem, message);
        });
    }

    void tell(Consumer<Caller> message) {
        tell(true, message);
    }

    void tell(boolean urgent, Consumer<Caller> message) {
        endGathering();
        context.afterCommit(urgent, () -> tellNow(message));
    }

    private void tellNow(Consumer<Caller> message) {
        if (caller != null) {
            message.accept(caller);
        }
    }

    private void endGathering() {
        gathering = null;
        if (repeats != null) {
            repeats.endRun();
        }
    }

    private void tellCounted(Consumer<Caller> answer) {
        endGathering();
        context.untoldAnswers++;
        context.afterCommit(() -> {
            context.untoldAnswers--;
            if (caller != null) {
                answer.accept(caller);
            }
        });
    }

    /** A session that asks before it has opened has numbers of its own, and waits no longer. */
    private void endCatchingUp() {
        if (catchingUp && lane != null) {
            catchingUp = false;
            announce(lane.port);
        }
    }

    private void announce(PortEnd port) {
        announce(port, this::tell);
    }

    private void announce(PortEnd port, Consumer<Consumer<Caller>> teller) {
        if (lane != null) {
            long nextSeq = lane.ledger.nextSeq();
            long done = lane.ledger.done();
            long generation = port.generations.of(lane);
            boolean saves = port.canBeReason();
            long savedThrough = lane.savedThrough();
            boolean earlier = port.store.generations().hasEarlierNumbers(lane.id);
            Cursors cursors = port.cursors();
            List<Integer> subscribedAt = cursors == null ? null : cursors.partitionsOf(lane.ledger.client());
            boolean subscriber =
                    cursors != null && cursors.offsetOf(lane.ledger.client()).isPresent();
            teller.accept(listener -> {
                announced = true;
                listener.joined(generation);
                if (saves) {
                    listener.savesRequests();
                }
                if (earlier) {
                    listener.hasEarlierNumbers();
                }
                if (subscribedAt != null) {
                    listener.subscribes(subscriber, subscribedAt);
                }
                listener.savedThrough(savedThrough);
                listener.opened(port.operation(), nextSeq, done);
            });
        }
    }

    private void request(End.Kind kind, long seq, @Nullable Value value, long timeoutNanos) {
        endCatchingUp();
        if (lane == null) {
            if (stale != null) {
                stale.answer(kind, seq, LiveEnd.fingerprint(value));
            }
            return;
        }
        if (lane.end.kind() != kind) {
            String expected = kind == End.Kind.PUT ? "an output: take from it" : "an input: put to it";
            reject(seq, Problem.WRONG_DIRECTION, "the port " + lane.end.definition.name() + " is " + expected);
        } else {
            Admission.request(
                    lane,
                    this,
                    seq,
                    value,
                    timeoutNanos == NO_TIMEOUT ? NO_TIMEOUT : Math.min(timeoutNanos, LONGEST_TIMEOUT_NANOS));
        }
    }

    /** Whether it has failed, and its caller will hear that only after outcomes that are being read from disk. */
    public boolean hasEndedUntold() {
        return lane == null && repeats != null;
    }

    private void end() {
        if (lane != null) {
            if (!detached) {
                withdrawAll(lane);
            }
            lane.leave(this);
            lane = null;
        }
    }

    private void withdrawAll(ClientLane open) {
        withdrawAll(open, _ -> true);
    }

    private void withdrawAll(ClientLane open, Predicate<Request> due) {
        open.waiting.of(this::equals, lowestSeq, highestSeq).stream()
                .filter(due)
                .forEach(request -> open.withdraw(this, request));
    }

    /** Answers to consecutive operations, which wait for the same record. */
    private final class Answers implements Runnable {
        private final long record = context.openRecord();
        private final long firstSeq;
        private final List<Effect.Use> outcomes = new ArrayList<>();

        Answers(long firstSeq, Effect.Use first) {
            this.firstSeq = firstSeq;
            outcomes.add(first);
        }

        boolean extend(long seq, Effect.Use outcome) {
            return record == context.openRecord() && seq == firstSeq + outcomes.size() && outcomes.add(outcome);
        }

        @Override
        public void run() {
            for (int index = 0; index < outcomes.size() && caller != null; index++) {
                Repeats.tell(caller, firstSeq + index, outcomes.get(index));
            }
            // The session still refers to these answers, and must not keep their values alive.
            outcomes.clear();
        }
    }
}
