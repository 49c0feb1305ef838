package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.engine.commit.Coordinator;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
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
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the verdicts on requests that have timed out. The holder of a port dismisses one when no step could serve it, whoever holds
 * the step's other ends. If its steps are only ruled out by rivals, the root does so, since no other fragment may see them all.
 * Either way no round that is planned later counts on it, so none falls short.
 */
final class Closings {
    /** Besides one for each absence, since each try may meet a request at one more port. */
    private static final int MOST_SPOILT_TRIES = 2;

    /** A lane's first closing request. */
    private static final class Closing {
        final long position;
        final long question;

        /** When it was heard of. */
        final long ticket;

        // What a split buffer had at this ticket holds for the requests below this index, which were closing by then.
        long askedTicket;
        long askedLimit = Long.MIN_VALUE;

        /** The count of the port's past reasons at which the rounds that it came against are over. */
        final int reasons;

        int spoiltTries;
        boolean isGivenUp;

        Closing(Lane lane) {
            position = lane.position();
            question = lane.question();
            ticket = lane.end.region.context.ticket();
            reasons = lane.end.pastReasons + lane.end.reasons;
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

    Closings(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.coordinator = negotiation.commit.coordinator;
        this.judge = new Chore(region.context.sweeping::add, this::judge);
        this.tellHomes = new Chore(region.context.closing::add, this::tellHomes);
    }

    /** The lane is closing. If it has had a verdict, its request may have been repeated since, and has it again. */
    void add(Lane lane) {
        if (!lane.isPooled() && lane.dismissedLimit() > lane.position()) {
            untold.add(lane);
        }
        Closing known = closing.get(lane);
        if (known == null || known.position != lane.position() || known.question != lane.question()) {
            closing.put(lane, new Closing(lane));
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

    void notePieces() {
        closing.keySet().removeIf(lane -> !lane.end.piece.isOwn());
        negotiation
                .subtree
                .mirrorEnds()
                .flatMap(end -> end.lanes().stream())
                .filter(Lane::isClosing)
                .forEach(this::add);
    }

    /**
     * A round that relied on absences has fallen short, with these holds. If the requests that spoil it are served, as high puts are,
     * that can go on for ever. So a closing request has only a few such tries.
     */
    void noteSpoilt(List<Hold> holds) {
        long absences = holds.stream()
                .filter(hold -> hold.role() == Hold.Role.REASON)
                .map(Hold::end)
                .distinct()
                .count();
        holds.stream()
                .map(Hold::lane)
                .filter(Objects::nonNull)
                .distinct()
                .filter(lane -> lane.isClosing() && lane.end.viewIndex >= 0)
                .forEach(lane -> {
                    add(lane);
                    Closing request = requireNonNull(closing.get(lane));
                    request.isGivenUp |= ++request.spoiltTries >= MOST_SPOILT_TRIES + absences;
                });
    }

    /** To be called before steps are planned. */
    void beginPass() {
        if (!closing.isEmpty()) {
            closing.entrySet().stream()
                    .filter(entry -> entry.getValue().isGivenUp && entry.getValue().position == entry.getKey().cursor)
                    .map(Map.Entry::getKey)
                    .filter(Closings::isUndecided)
                    .toList()
                    .forEach(lane -> dismiss(lane, lane.closingLimit()));
        }
    }

    /** To be called after steps are planned. */
    void review() {
        if (!closing.isEmpty()) {
            judge.schedule();
        }
    }

    private void judge() {
        closing.keySet().removeIf(lane -> !lane.isClosing());
        if (!closing.isEmpty() && negotiation.isPlanning()) {
            judgeAll(negotiation.view());
        }
        if (!untold.isEmpty()) {
            tellHomes.schedule();
        }
    }

    /** Those that must wait on go to the back, so that each has its turn if there is no time for all. */
    private void judgeAll(View view) {
        Patience limit = new WorkLimit(view);
        boolean retrying = coordinator.isRetrying();
        boolean first = true;
        boolean dismissed = false;
        for (Lane lane : List.copyOf(closing.keySet())) {
            Closing request = requireNonNull(closing.remove(lane));
            closing.put(lane, request);
            if (!isUndecided(lane) || awaitsRound(lane, request, retrying)) {
                continue;
            }
            long past = lane.cursor;
            if (request.askedLimit <= past) {
                request.askedTicket = region.context.ticket();
                request.askedLimit = lane.closingLimit();
            }
            long closingLimit = Math.min(request.askedLimit, lane.closingLimit());
            try {
                while (past < Math.min(closingLimit, lane.limit()) && hasNoStep(view, lane, past, limit)) {
                    past = lane.end.kind().source() ? past + 1 : closingLimit;
                }
            } catch (Patience.RanOut _) {
                // If one search is too long for a turn, the planner's must do.
                boolean hopeless = first && lane.end.custody == Custody.HERE && view.attempts.isAtRest();
                dismissed |= dismiss(lane, Math.max(past, lane.cursor + (hopeless ? 1 : 0)));
                if (!first) {
                    closing.putFirst(lane, request);
                }
                if (dismissed || (!first && view.attempts.isAtRest())) {
                    region.schedule();
                }
                return;
            }
            dismissed |= dismiss(lane, past);
            first = false;
        }
    }

    /**
     * A round may count on a take. And a request that has spoilt an absence stays until the step has been tried with it, or a
     * client that polls could spoil every try.
     */
    private boolean awaitsRound(Lane lane, Closing request, boolean retrying) {
        LiveEnd port = lane.end;
        return port.free <= port.reserved
                || port.isAmongFirst(port.reserved + port.unreserved, lane)
                || (port.pastReasons - request.reasons < 0 && port.owner != null && region.reaches(port.owner.shard()))
                || (retrying && port.pastReasons + port.reasons != 0);
    }

    private boolean hasNoStep(View view, Lane lane, long index, Patience limit) {
        LiveEnd port = lane.end;
        boolean holds = port.custody == Custody.HERE;
        boolean isRoot = negotiation.tree.parent() == Tree.NO_PARENT;
        boolean lossy = port.definition.lossy();
        if (lossy && (!holds || port.uses > 0 || view.attempts.isAttempted(port.viewIndex))) {
            // Its home binds the takes, so any step that is under way may serve this one.
            return false;
        }
        if (port instanceof Fold) {
            // Each of its steps crosses its wire, so none can be decided here.
            return holds;
        }
        if (!holds && !isRoot) {
            return false;
        }
        long heardTicket = requireNonNull(closing.get(lane)).ticket;
        long askedTicket = requireNonNull(closing.get(lane)).askedTicket;
        Outlook outlook = new Outlook(view) {
            // It is then supposed to have any item.
            @Override
            public boolean ready(int end) {
                return super.ready(end)
                        && (end == port.viewIndex || !view.end(end).mayHaveUnseen(askedTicket));
            }

            // A rival's next item is worth waiting for, unless its backlog has gone first once already.
            @Override
            public boolean certain(int end) {
                return awaitsItems(view.end(end)) ? view.end(end).servedTicket < heardTicket : super.certain(end);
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
        IntPredicate expected =
                end -> isAboutToOffer(view.end(end), askedTicket) || view.waits.isExpectedBack(end, heardTicket);
        Prospects prospects = view.scope.prospects().given(outlook, expected, limit);
        if (prospects.candidate(port.viewIndex, _ -> true).isEmpty()) {
            return holds;
        }
        for (LiveEnd half : view.halves) {
            // All are asked at once, or each of a merger's would take a round trip of its own.
            var _ = half.isSplit() && isAboutToOffer(half, askedTicket);
        }
        Optional<Prospects.Candidate> step = prospects.step(port.viewIndex, _ -> true);
        if (step.isEmpty()) {
            return (isRoot || lossy) && !view.attempts.isAttempted(port.viewIndex);
        }
        // The planner has seen this very step and passed it over, perhaps as too large.
        return index == lane.cursor
                && view.attempts.isAtRest()
                && coordinator.isIdle()
                && view.ends().noneMatch(end -> end.servedTicket < heardTicket && awaitsRelease(end))
                && step.get().ends().stream().allMatch(end -> view.holds(view.end(end)) && !expected.test(end));
    }

    /** The planner cannot rely on it until it hears that the last round has let go. Only rounds from before a timeout are waited for. */
    private static boolean awaitsRelease(LiveEnd end) {
        return end.knownOwner() != null && !end.isCertain() && Outlook.isInService(end);
    }

    /** What a round that fell short has held will be offered again, and so will items that are on their way. */
    private boolean isAboutToOffer(LiveEnd end, long ticket) {
        return end.broken
                || (Outlook.isInService(end)
                        && (end.mayHaveUnseen(ticket) || negotiation.farQuestions.mayHaveUnseen(end, ticket)));
    }

    private static boolean awaitsItems(LiveEnd end) {
        return end.awaitsItems() && !end.hasSupply() && Outlook.isInService(end);
    }

    /** Whether its first free request is closing, and no round holds an earlier one of the same client. */
    private static boolean isUndecided(Lane lane) {
        return lane.isFree()
                && lane.cursor < lane.closingLimit()
                && (lane.isPooled()
                        ? !lane.end.broken && lane.question() != lane.dismissedLimit()
                        : lane.cursor == Math.max(lane.position(), lane.dismissedLimit()));
    }

    private boolean dismiss(Lane lane, long limit) {
        if (limit <= lane.cursor) {
            return false;
        }
        if (!lane.end.piece.isOwn()) {
            untold.add(lane);
            negotiation.view().waits.expectBack(lane.end);
        }
        lane.dismiss(lane.isPooled() && lane.end.piece.isOwn() ? lane.question() : limit);
        lane.end.changed();
        return true;
    }

    private void tellHomes() {
        Map<Piece, Messages.Loans.Builder> byHome = new LinkedHashMap<>();
        for (Lane lane : untold) {
            region.context.count(Counter.VERDICTS);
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
