package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.engine.commit.Coordinator;
import dev.tidelock.engine.end.Aside;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives the verdicts on requests that have timed out. The root dismisses one when no step could serve it, whoever holds the step's ends,
 * since no other fragment sees them all. Only a take behind a lossy is left to the holder of its port, whose rounds may bind it.
 * In a mesh, each fragment sees all the steps of its own requests, and is their root.
 */
final class Closings {
    /** An end that a fault or a limit may keep blocked or uncertain is waited for so long. Promise 4 then allows a refusal. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** It is about the request at that index, as of when its port was held here or not. */
    private record Answer(View view, long index, boolean holds, Prospects.Chance chance) {}

    /** A lane's first closing request. */
    private static final class Closing {
        final long position;
        final long question;

        /** When it was heard of. */
        final long ticket;

        final long heardNanos;

        // What a split buffer had at this ticket holds for the requests below this index, which were closing by then.
        long askedTicket;
        long askedLimit = Long.MIN_VALUE;

        /** Taken after that ticket, once those requests were seen to have a step. */
        @Nullable
        Census census;

        /** The count of the port's past reasons at which the rounds that it came against are over. */
        final int reasons;

        /** A rival had ruled its steps out, after another had gone first. */
        boolean isOutranked;

        /** Its question is too long for a turn. */
        boolean isCostly;

        // Another thread was last asked after this pass of the planner, about the request at this index.
        long askedPass = -1;
        long askedIndex;

        /** From another thread, and yet to be used. */
        @Nullable
        Answer answer;

        Closing(Lane lane) {
            position = lane.position();
            question = lane.question();
            ticket = lane.end.region.context.ticket();
            askedTicket = ticket;
            heardNanos = lane.end.region.context.nowNanos;
            reasons = lane.end.pastReasons + lane.end.reasons;
        }

        /** The requests before it have been settled. Those that were closing with them keep their dates. */
        void follow(Closing earlier) {
            askedTicket = earlier.askedTicket;
            askedLimit = earlier.askedLimit;
            census = earlier.census;
        }
    }

    private final Negotiation negotiation;
    private final Region region;
    private final Coordinator coordinator;
    private final Chore judge;

    /** A verdict must follow this turn's shares, which may count on its pool's room, or name its request as a partner. */
    private final Chore tellHomes;

    private final SequencedMap<Lane, Closing> closing = new LinkedHashMap<>(0);
    private final Set<Lane> untold = new LinkedHashSet<>(0);

    /** Those that are {@linkplain Lane#isDraining draining} for a verdict from here. */
    private final Set<Lane> draining = new LinkedHashSet<>(0);

    private final LostFragments lost;
    private final Chore judgeOnceSaved;
    private final Chore judgeLater;

    /** The one question that another thread is answering. */
    private @Nullable Aside<Prospects.Chance> aside;

    private @Nullable Closing askedAside;

    /** Counts the passes of the planner, each of which may outdate an answer. */
    private long passes;

    /** The latest, while verdicts are being given. */
    private @Nullable Census census;

    Closings(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.coordinator = negotiation.commit.coordinator;
        this.judge = new Chore(region.context.sweeping::add, this::judge);
        this.tellHomes = new Chore(region.context.closing::add, this::tellHomes);
        this.lost = new LostFragments(negotiation);
        this.judgeOnceSaved = new Chore(region.context::afterCommit, judge::schedule);
        this.judgeLater = new Chore(region.context.timers.afterMillis(100), judge::schedule);
    }

    /** The lane is closing. If it has had a verdict, its request may have been repeated since, and has it again. */
    void add(Lane lane) {
        if (!negotiation.answersFor(lane.end)) {
            return;
        }
        if (!lane.isPooled() && lane.dismissedLimit() > lane.position()) {
            untold.add(lane);
        }
        Closing known = closing.get(lane);
        if (known == null || known.position != lane.position() || known.question != lane.question()) {
            Closing next = new Closing(lane);
            if (known != null && known.question == lane.question() && known.askedLimit > lane.position()) {
                next.follow(known);
            }
            closing.put(lane, next);
        }
        judge.schedule();
    }

    /** The home ignores a verdict that comes after a higher fragment has got the port. */
    void noteLoan(MirrorEnd port) {
        for (Lane lane : port.lanes()) {
            if (lane.isClosing()) {
                if (port.custody == Custody.ABOVE) {
                    lane.dismiss(lane.position());
                }
                add(lane);
            }
        }
    }

    void noteNewPath() {
        lost.noteNewPath();
    }

    void notePieces() {
        lost.notePieces();
        closing.keySet().removeIf(lane -> !lane.end.piece.isOwn());
        negotiation
                .mirrors
                .mirrorEnds()
                .flatMap(end -> end.lanes().stream())
                .filter(Lane::isClosing)
                .forEach(this::add);
    }

    /**
     * To be called before steps are planned. Rivals that come in a stream are served as they come, so only now can one be seen to rule a
     * request out. A round may hold that request, which is then dismissed if the round falls short.
     */
    void beginPass() {
        passes++;
        if (closing.isEmpty()
                || !isRoot()
                || !negotiation.view().scope.prospects().hasRivals()
                || lost.mayHaveSteps()) {
            return;
        }
        View view = negotiation.view();
        Patience limit = new WorkLimit(view);
        try {
            new LinkedHashMap<>(closing).forEach((lane, request) -> {
                if (lane.isClosing() && request.position == lane.position() && lane.end.viewIndex >= 0) {
                    request.isOutranked = request.isOutranked || isOutranked(view, lane, request, limit);
                    if (request.isOutranked
                            && isUndecided(lane)
                            && !isInRounds(lane)
                            && !awaitsRound(lane, request, negotiation.isRetrying())) {
                        dismiss(lane, lane.position() + 1);
                    }
                }
            });
        } catch (Patience.RanOut _) {
            // The others wait on, as they do while they have a step.
        }
    }

    private boolean isOutranked(View view, Lane lane, Closing request, Patience limit) {
        return !request.isCostly
                && !lane.isPooled()
                && !lane.end.definition.lossy()
                && lane.position() < lane.limit()
                && view.ends()
                        .anyMatch(end ->
                                end.kind().source() && end.servedTicket > request.ticket && !end.equals(lane.end))
                && question(view, lane, request, lane.position()).answer(view.scope.prospects(), limit)
                        instanceof Prospects.Chance.RuledOut ruling
                && stands(ruling, request);
    }

    /** A bad item is waited for like an uncertain end, since it is about to be refused or set aside. */
    private boolean stands(Prospects.Chance.RuledOut ruling, Closing request) {
        return !ruling.byBadItem() || !isPatient(request);
    }

    /** To be called after steps are planned. */
    void review() {
        if (!closing.isEmpty() || !draining.isEmpty()) {
            judge.schedule();
        }
    }

    private void judge() {
        closing.keySet().removeIf(lane -> !lane.isClosing());
        for (Lane lane : List.copyOf(draining)) {
            if (!closing.containsKey(lane) || !isUndecided(lane) || !isInRounds(lane) || lane.end.broken) {
                draining.remove(lane);
                lane.setDraining(false);
            }
        }
        if (aside != null && !closing.containsValue(askedAside)) {
            aside.cancel();
        }
        if (!closing.isEmpty() && negotiation.isPlanning()) {
            boolean isMending = lost.mayHaveSteps();
            if (!isMending) {
                judgeAll(negotiation.view());
            }
            if (isMending
                    || negotiation.view().ends().anyMatch(LiveEnd::awaitsWord)
                    || closing.entrySet().stream()
                            .anyMatch(entry -> isUndecided(entry.getKey()) && isPatient(entry.getValue()))) {
                judgeLater.schedule();
            }
        }
        census = null;
        if (draining.stream().anyMatch(Lane::awaitsAnnouncement)) {
            judgeOnceSaved.schedule();
        }
        if (!untold.isEmpty()) {
            tellHomes.schedule();
        }
    }

    /** Those that have had their question go to the back, so that each has its turn if there is no time for all. */
    private void judgeAll(View view) {
        WorkLimit limit = new WorkLimit(view);
        boolean retrying = negotiation.isRetrying();
        long nowTicket = region.context.ticket();
        for (Lane lane : List.copyOf(closing.keySet())) {
            Closing request = requireNonNull(closing.get(lane));
            request.askedLimit = Math.min(request.askedLimit, lane.closingLimit());
            if (!isUndecided(lane) || draining.contains(lane) || awaitsRound(lane, request, retrying)) {
                continue;
            }
            if (!request.isCostly || request.answer != null) {
                closing.putLast(lane, request);
            }
            long past = lane.cursor;
            if (request.askedLimit <= past) {
                request.askedTicket = nowTicket;
                request.askedLimit = lane.closingLimit();
                request.census = null;
            }
            long closingLimit = request.askedLimit;
            boolean hadWholeTurn = limit.isUntouched();
            try {
                if (isInRounds(lane)) {
                    if (mayDrain(lane.end) && hasNoStep(view, lane, request, past, limit)) {
                        var _ = takeCensus(view, request);
                        draining.add(lane);
                        lane.setDraining(true);
                    }
                    continue;
                }
                while (past < Math.min(closingLimit, lane.limit()) && hasNoStep(view, lane, request, past, limit)) {
                    past = lane.end.kind().source() ? past + 1 : closingLimit;
                    hadWholeTurn = limit.isUntouched();
                }
            } catch (Patience.RanOut _) {
                request.isCostly = hadWholeTurn;
                closing.putFirst(lane, request);
                dismiss(lane, past);
                region.schedule();
                return;
            }
            dismiss(lane, past);
        }
    }

    /** Whether rounds hold an earlier request of the lane or count on a take, or its home has yet to hear that they are over. */
    private static boolean isInRounds(Lane lane) {
        LiveEnd port = lane.end;
        return (!lane.isPooled()
                        && (lane.cursor > Math.max(lane.position(), lane.dismissedLimit())
                                || lane.awaitsAnnouncement()))
                // Its home binds the takes, so any step that is under way may serve this one.
                || (port.definition.lossy() && port.uses > 0)
                || port.free <= port.reserved
                || port.isAmongFirst(port.reserved + port.unreserved, lane);
    }

    /** Takes that the steps under way count on need no verdict. */
    private static boolean mayDrain(LiveEnd port) {
        return !port.broken && port.free > port.reserved + port.unreserved + (port.definition.lossy() ? port.uses : 0);
    }

    /** A request that has spoilt an absence stays until the step has been tried with it, or a client that polls could spoil every try. */
    private boolean awaitsRound(Lane lane, Closing request, boolean retrying) {
        LiveEnd port = lane.end;
        return (port.pastReasons - request.reasons < 0 && port.owner != null && region.reaches(port.owner.shard()))
                || (retrying && port.pastReasons + port.reasons != 0);
    }

    /** The one test by which a request is dismissed for lack of a step. It holds only on the word of a search that has finished. */
    private boolean hasNoStep(View view, Lane lane, Closing request, long index, Patience limit) {
        LiveEnd port = lane.end;
        boolean holds = port.custody == Custody.HERE || region.isMesh();
        boolean lossy = port.definition.lossy();
        if (lossy && !holds) {
            return false;
        }
        if (port instanceof Fold) {
            // Each of its steps crosses its wire, so none can be decided here.
            return holds;
        }
        if (!lossy && !isRoot()) {
            return false;
        }
        Question question = question(view, lane, request, index);
        Prospects.Chance chance = request.isCostly
                ? answerAside(view, request, index, question)
                : question.answer(view.scope.prospects(), limit);
        if (chance instanceof Prospects.Chance.Undecided && !view.attempts.isAttempted(port.viewIndex)) {
            negotiation.undecidedTakes.refuse(lane, index);
        }
        if (!(chance instanceof Prospects.Chance.NoCandidate)) {
            for (LiveEnd end : view.bufferEnds) {
                // All are asked at once, or each of a merger's would take a round trip of its own.
                var _ = isAboutToOffer(end, request.askedTicket);
            }
        }
        boolean hasNone = switch (chance) {
            case Prospects.Chance.NoCandidate _ -> true;
            case Prospects.Chance.RuledOut ruling ->
                stands(ruling, request) && !view.attempts.isAttempted(port.viewIndex);
            case Prospects.Chance.Found(Prospects.Candidate step) ->
                (index == lane.cursor && isPassedOver(view, request, step, question))
                        || hasOnlyLatePartners(view, request, question, limit);
            case Prospects.Chance.Undecided _ -> false;
            case null -> false;
        };
        if (!hasNone && chance != null) {
            view.waits.giveWay(
                    chance instanceof Prospects.Chance.Found(Prospects.Candidate step)
                            ? step.ends()
                            : List.of(port.viewIndex));
        }
        return hasNone;
    }

    /** A partner that has come since the timeout may still be met. But a stream of them must not keep a backlog from its verdicts. */
    private boolean hasOnlyLatePartners(View view, Closing request, Question question, Patience limit) {
        Question timely = request.isCostly ? null : takeCensus(view, request).withoutLatecomers(question);
        return timely != null && timely.answer(view.scope.prospects(), limit) instanceof Prospects.Chance.NoCandidate;
    }

    private Census takeCensus(View view, Closing request) {
        if (request.census == null || !request.census.isOf(view)) {
            census = census == null ? new Census(view, region.context.ticket()) : census;
            request.census = census;
        }
        request.census.complete(passes, this::isAboutToOffer);
        return request.census;
    }

    /** Whether the planner has seen all that the question did, and still found no step, as when this one is too large. */
    private boolean isPassedOver(View view, Closing request, Prospects.Candidate step, Question question) {
        boolean hasRivals = view.scope.prospects().hasRivals();
        return view.attempts.isAtRest(step.ends())
                && coordinator.isIdle()
                && step.ends().stream()
                        .allMatch(end -> view.isSearched(view.end(end))
                                && !question.expected().test(end)
                                && !mayGetRoom(view.end(end), request))
                && view.ends().noneMatch(end -> awaitsRelease(end) || (hasRivals && mayBecomeAReason(end, request)));
    }

    /** The question counts on room that the planner does not have yet: another share, or a join's last places once its rounds are over. */
    private boolean mayGetRoom(LiveEnd end, Closing request) {
        return end.awaitsWord() || (end instanceof OwnEnd own && own.isJoinInput() && isWorthWaitingFor(end, request));
    }

    private boolean mayBecomeAReason(LiveEnd end, Closing request) {
        return awaitsItems(end) || isWorthWaitingFor(end, request);
    }

    /** Null until another thread has answered. What it saw was there after the timeout, so its word stands however late it comes. */
    private Prospects.@Nullable Chance answerAside(View view, Closing request, long index, Question question) {
        Answer answer = request.answer;
        request.answer = null;
        LiveEnd port = view.end(question.port());
        boolean holds = port.custody == Custody.HERE;
        if (answer != null && answer.view().equals(view) && answer.index() == index && answer.holds() == holds) {
            if (request.askedPass != passes) {
                judge.schedule();
            }
            return answer.chance();
        }
        if (aside == null && (answer != null || request.askedPass != passes || request.askedIndex != index)) {
            request.askedPass = passes;
            request.askedIndex = index;
            Question copy = question.copy(view);
            askedAside = request;
            aside = new Aside<>(patience -> copy.answer(new Prospects(view.scope.fragments), patience), chance -> {
                aside = null;
                askedAside = null;
                request.answer = chance == null ? null : new Answer(view, index, holds, chance);
                judge.schedule();
            });
            aside.start(region);
        }
        return null;
    }

    private boolean isRoot() {
        return negotiation.path().size() == 1;
    }

    private Question question(View view, Lane lane, Closing request, long index) {
        LiveEnd port = lane.end;
        long heardTicket = request.ticket;
        long askedTicket = request.askedTicket;
        Outlook outlook = new Outlook(view) {
            // Another end is then supposed to have any item. The request's own is known, and any other could give it a
            // rival.
            @Override
            public boolean ready(int end) {
                return end == port.viewIndex
                        ? super.ready(end) || (port.hasSupply() && isWorthWaitingFor(port, request))
                        : super.ready(end) && !mayHaveUnseen(view.end(end), askedTicket) && !hidesItems(view.end(end));
            }

            // A rival's next item is worth waiting for, unless its backlog has gone first once already.
            @Override
            public boolean certain(int end) {
                return awaitsItems(view.end(end))
                        ? view.end(end).servedTicket < heardTicket
                        : super.certain(end) || isWorthWaitingFor(view.end(end), request);
            }

            @Override
            public @Nullable Value item(int end, int choice) {
                if (end != port.viewIndex) {
                    Value head = super.item(end, choice);
                    return head == null || !head.isWithheld()
                            ? head
                            : Objects.requireNonNullElse(
                                    Drops.firstKept(requireNonNull(view.end(end).choice(choice))), head);
                }
                return choice == 0 ? lane.item(index) : null;
            }
        };
        return new Question(
                port.viewIndex,
                outlook,
                end -> isAboutToOffer(view.end(end), askedTicket)
                        || view.waits.isExpectedBack(end, heardTicket)
                        || (isWorthWaitingFor(view.end(end), request)
                                && view.end(end).isOutOfService()
                                && view.end(end).hasSupply()));
    }

    private boolean isWorthWaitingFor(LiveEnd end, Closing request) {
        return (isPatient(request) || end.awaitsWord() || end.isSettling()) && isInFlux(end);
    }

    private boolean isPatient(Closing request) {
        return region.context.nowNanos - request.heardNanos < PATIENCE_NANOS;
    }

    /** Whether it is blocked or uncertain, and no coordinator that is out of reach is known to be the cause. */
    private static boolean isInFlux(LiveEnd end) {
        return (end.isOutOfService() || !end.isCertain()) && !end.ownerIsLost();
    }

    /** The planner cannot rely on it until it hears that the last round has let go. */
    private static boolean awaitsRelease(LiveEnd end) {
        return end.knownOwner() != null && !end.isCertain() && Outlook.isInService(end);
    }

    /** What a round that fell short has held will be offered again, and so will items that are on their way. */
    private boolean isAboutToOffer(LiveEnd end, long ticket) {
        return end.broken || (Outlook.isInService(end) && mayHaveUnseen(end, ticket));
    }

    /** The items that it shows are behind those that a round which fell short has yet to let go. */
    private static boolean hidesItems(LiveEnd end) {
        return end.broken && end.kind().source();
    }

    private boolean mayHaveUnseen(LiveEnd end, long ticket) {
        return end.mayHaveUnseen(ticket) || negotiation.farQuestions.mayHaveUnseen(end, ticket);
    }

    private static boolean awaitsItems(LiveEnd end) {
        return end.awaitsItems() && !end.hasSupply() && Outlook.isInService(end);
    }

    /** Whether its first free request is closing, and has had no verdict. */
    private static boolean isUndecided(Lane lane) {
        return lane.isFree()
                && lane.cursor < lane.closingLimit()
                && (!lane.isPooled() || (!lane.end.broken && lane.question() != lane.dismissedLimit()));
    }

    private void dismiss(Lane lane, long limit) {
        if (limit <= lane.cursor) {
            return;
        }
        if (!lane.end.piece.isOwn()) {
            untold.add(lane);
            negotiation.view().waits.expectBack(lane.end);
            // A share for a later request must not go before the verdict.
            lane.setDraining(!lane.isPooled());
        }
        lane.dismiss(lane.isPooled() && lane.end.piece.isOwn() ? lane.question() : limit);
        lane.end.changed();
    }

    private void tellHomes() {
        Map<Piece, Messages.Loans.Builder> byHome = new LinkedHashMap<>();
        for (Lane lane : untold) {
            region.context.count(Counter.VERDICTS);
            lane.setDraining(draining.contains(lane));
            byHome.computeIfAbsent(
                            lane.end.piece, home -> Messages.Loans.newBuilder().addAllRoute(home.route))
                    .addVerdicts(Messages.Loans.Verdict.newBuilder()
                            .setEnd(lane.end.index)
                            .setLane(lane.id)
                            .setLimit(lane.dismissedLimit()));
        }
        untold.clear();
        byHome.values().forEach(loans -> negotiation.forward(loans.build()));
    }
}
