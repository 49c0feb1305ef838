package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.link.Cargo;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Phase 2 at a fragment below the coordinator. It tries its share of a round on its real state, holds and logs the longest
 * prefix that it can do, and then votes. From there on it is in doubt, and only the coordinator can release it.
 */
final class Participant {
    /** After so many periods of asking, a decision is overdue, and the clients that its round does not use go on without it. */
    private static final int PATIENT_PERIODS = 5;

    private static final class Prepared {
        Effect.Prepare record;
        final List<Hold> holds = new ArrayList<>();

        /** Earlier rounds that hold some of the same ends. Their steps must be applied first. */
        final Set<RoundId> predecessors = new HashSet<>(2);

        /** Once it has, either this shard has saved the share or the coordinator will with its commit. */
        boolean voted;

        boolean inherited;
        boolean traced;

        /** For its vote, if it is traced or recorded. */
        List<Messages.Notice.Completed> completed = List.of();

        /** See {@link FarCompletions#toldBytes}. */
        long toldBytes;

        final Sight sight;

        /** What it saw when it was prepared, for its vote. */
        Messages.@Nullable Look look;

        /** Whether a whole period of asking has passed since it voted. */
        boolean old;

        /** The periods of asking for which it has been in doubt with no share before it. */
        int periodsAtFront;

        /** When it was prepared, and then when its steps were made, as far as this leader knows. */
        long epochMillis;

        /** Once the decision is known: the prefix, and the way back to the coordinator. */
        int prefix;

        @Nullable
        List<Integer> decisionRoute;

        /** Null if the fragment has no folds. */
        final @Nullable Binding binding;

        Prepared(Effect.Prepare record, Region region) {
            this.binding = region.own.hasFolds() ? new Binding() : null;
            this.record = record;
            this.sight = new Sight(record.round(), holds);
        }

        Messages.Look describe(Messages.Look seen) {
            return FarTakes.describe(seen, binding == null ? holds : binding.byNeed(holds));
        }
    }

    final Pledges pledges;
    final DelayedShares delayedShares;

    private final DeferredShares deferred;
    private final Ballots ballots;
    private final Region region;
    private final Context context;
    private final Topology topology;
    private final Relay relay;
    private final Map<RoundId, Prepared> inDoubt = new LinkedHashMap<>();

    /** By the coordinator's shard. */
    private final Map<Integer, PledgeRecovery> recoveries = new TreeMap<>();

    private final Chore ask;
    private final Chore askNow;
    private int waitingForPredecessors;

    Participant(Region region, Topology topology, Relay relay) {
        this.topology = topology;
        this.relay = relay;
        this.region = region;
        this.context = region.context;
        this.deferred = new DeferredShares(region);
        this.ballots = new Ballots(region, topology, relay, this::isPledged, this::release, this::recover);
        this.pledges = new Pledges(region, deferred::flowsAt, ballots::notePut);
        this.delayedShares = new DelayedShares(region);
        this.ask = new Chore(context.timers.afterMillis(100), this::ask);
        this.askNow = new Chore(context.reporting::add, () -> askAbout(share -> share.voted));
    }

    /** @param votesLast false if the round goes on to fragments below, whose votes will come through here later */
    void prepare(RoundId round, Messages.Share wanted, ByteString cargo, boolean votesLast) {
        List<Messages.Need> needs = Wire.needs(wanted);
        delayedShares.enter(
                round, wanted.getReliesOnBuffers(), needs, () -> prepare(round, wanted, needs, cargo, votesLast));
    }

    private void prepare(
            RoundId round, Messages.Share wanted, List<Messages.Need> needs, ByteString cargo, boolean votesLast) {
        if (!region.part.store.isAboveMark(round)) {
            // The question tells a coordinator whose shard has gone back how far it had come.
            relay.askCoordinator(
                    Wire.notice(Messages.Notice.Kind.QUESTION, requireNonNull(region.part.store.mark(round))),
                    wanted.getRouteList());
            return;
        }
        Prepared share = new Prepared(new Effect.Prepare(round, List.copyOf(wanted.getRouteList()), List.of()), region);
        boolean isBalloted = wanted.getBallotTerm() > 0;
        if (isBalloted && !(wanted.getBallotTerm() == region.part.self.term() && ballots.areOpen())) {
            // A recovery has it if it is committed.
            return;
        }
        int prefix = !ballots.admits(round, wanted) || recoveries.containsKey(round.shard())
                ? 0
                : holdLongestPrefix(share, new Needs(region, topology, round, Cargo.decode(cargo)), needs);
        if (isBalloted) {
            keepBalloted(share, prefix == Round.WHOLE);
            return;
        }
        if (share.holds.isEmpty()) {
            vote(share, prefix, 0, votesLast);
            return;
        }
        share.traced = wanted.getTraced();
        describeCompletions(share);
        share.look = share.sight.look(context.ticket());
        boolean defers = wanted.getMayDefer()
                && share.binding == null
                && deferred.suits(round, share.holds)
                && pledges.covers(round, share.holds);
        keep(share, defers);
        Runnable earlyVote = () -> {
            context.count(Counter.EARLY_VOTES);
            vote(share, prefix, region.part.self.term(), votesLast);
        };
        boolean fitsVote = share.binding == null || share.binding.fitsVote(share.holds, context);
        if (defers) {
            earlyVote.run();
        } else if (!fitsVote || !pledges.voteEarly(round, share.record.route(), share.holds, earlyVote)) {
            context.afterCommit(() -> {
                if (!share.voted) {
                    vote(share, prefix, 0, votesLast);
                }
            });
        }
    }

    /** It may be committed already, so no prefix will do. A put that has been withdrawn meanwhile gets its outcome from the copy. */
    private void keepBalloted(Prepared share, boolean isWhole) {
        if (isWhole) {
            share.voted = true;
            keep(share, false);
            return;
        }
        share.holds.forEach(hold -> hold.end().release(hold, false));
        if (share.binding != null) {
            share.binding.release(0);
        }
        ballots.recall();
    }

    private void keep(Prepared share, boolean defers) {
        context.count(Counter.PREPARES);
        share.epochMillis = region.part.timeOfDay.peek();
        save(share, defers);
        inDoubt.put(share.record.round(), share);
        ballots.notePrepared(share.record.round(), share.holds);
        ask.schedule();
    }

    private boolean isPledged(PortEnd port, Chain chain) {
        return pledges.isSaved(port, chain);
    }

    private void release(PortEnd port) {
        pledges.release(port);
    }

    void ballotsClosed(RoundId lastBalloted, Messages.Notice notice) {
        if (notice.getParticipantTerm() == region.part.self.term()) {
            ballots.closed(notice.getBallotNumber(), lastBalloted);
        }
    }

    /** The vote waits for a commit, or a deposed leader could miss a request that its successor has saved. */
    void lookAgain(RoundId round, boolean mayBind, List<Integer> routeBack) {
        deferred.logAll();
        Prepared share = inDoubt.get(round);
        Messages.Notice.Builder vote = Wire.notice(Messages.Notice.Kind.VOTE, round, routeBack, 0);
        if (share != null && !share.inherited && share.decisionRoute == null) {
            Sight.Finding finding = share.sight.lookAgain(mayBind);
            vote.setPrefix(finding.prefix()).setLook(share.describe(finding.look()));
            if (finding.look().getBound()) {
                context.count(Counter.LATE_BINDINGS);
                save(share, false);
                describeCompletions(share);
            }
            vote.addAllCompleted(share.completed);
        }
        context.afterCommit(() -> relay.send(vote.build(), false));
    }

    /** Takes up the holds of a share that an earlier leader prepared. */
    void recover(Effect.Prepare record) {
        context.count(Counter.RECOVERED_PREPARES);
        List<Effect.SavedHold> singly = record.holds();
        Prepared share = new Prepared(new Effect.Prepare(record.round(), record.route(), List.copyOf(singly)), region);
        share.voted = true;
        share.old = true;
        share.inherited = true;
        for (Effect.SavedHold held : singly) {
            Effect.Use use = held.use();
            OwnEnd end = region.storedEnd(use.end());
            Lane lane = held.reason() ? null : end.lane(use.lane());
            if (lane instanceof ClientLane client) {
                client.inherit(held.index(), use.fingerprint());
            }
            // Rounds of two chains hold a port only if the earlier had their lanes set aside.
            if (end instanceof PortEnd port
                    && port.isHeld()
                    && !Chain.of(record.round()).equals(port.owner)) {
                port.setHeldLanesAside();
            }
            if (end.fold != null
                    && end.fold.isHeld()
                    && !Chain.of(record.round()).equals(end.fold.owner)) {
                setHeldLanesAside(end.fold);
            }
            // A gap means that a round before this one was aborted, and so will this one be.
            end.broken |= lane != null && lane.cursor != held.index();
            Hold.Role role = held.reason() ? Hold.Role.REASON : Hold.Role.USE;
            acquire(
                    share,
                    new Hold(end, role, lane, held.index(), held.step(), use.step(), use.value(), use.refusal()));
            if (end.fold != null) {
                requireNonNull(share.binding)
                        .acquire(Hold.of(end.fold, role, held.step(), use.step(), null), record.round());
            }
        }
        inDoubt.put(record.round(), share);
        ask.schedule();
    }

    /** Takes up a pledge that an earlier leader made. */
    void recover(Effect.Pledge pledge) {
        recoveries
                .computeIfAbsent(
                        pledge.round().shard(), _ -> new PledgeRecovery(region, relay, pledge.round(), pledge.route()))
                .add(pledge);
        ask.schedule();
    }

    private void recover(PledgeRecovery ofBallots) {
        recoveries.put(ofBallots.coordinator(), ofBallots);
        ofBallots.askIfReady();
        ask.schedule();
    }

    /** A way to the coordinator may have opened. What is in doubt serves nobody, so it is not left until the next period. */
    void noteNewWay() {
        ballots.noteNewWay();
        if (isInDoubt()) {
            askNow.schedule();
        }
    }

    void copiesReturned(int coordinator, Messages.Notice answer) {
        PledgeRecovery recovery = recoveries.get(coordinator);
        if (recovery != null && recovery.isAnsweredBy(answer)) {
            recovery.keep(answer.getCopies());
            proceed(recovery);
        }
    }

    private void proceed(PledgeRecovery recovery) {
        if (recovery.canFinish()) {
            recoveries.remove(recovery.coordinator());
            recovery.finish();
        } else {
            recovery.askIfReady();
        }
    }

    /** See {@link Decisions#announceTakeover}. */
    void takenOver(RoundId termsFirst, List<Messages.Notice.Commit> commits, List<Integer> routeBack) {
        RoundId lastCommit = null;
        for (Messages.Notice.Commit commit : commits) {
            RoundId round = Wire.roundId(region.id, commit.getRound());
            lastCommit = lastCommit == null || round.isAfter(lastCommit) ? round : lastCommit;
            Messages.Notice decision =
                    Messages.Notice.newBuilder().setPrefix(commit.getPrefix()).build();
            decided(round, decision, routeBack);
        }
        // A share that has its commit stays so, even if it still waits for one before it.
        inDoubt.keySet().stream()
                .filter(round -> round.shard() == termsFirst.shard() && round.term() < termsFirst.term())
                .toList()
                .forEach(round -> decided(round, Messages.Notice.getDefaultInstance(), routeBack));
        ballots.noteTakeover(Chain.of(termsFirst));
        PledgeRecovery recovery = recoveries.get(termsFirst.shard());
        if (recovery != null && recovery.lacksNothing(termsFirst.term(), lastCommit)) {
            recovery.keep(ByteString.EMPTY);
            proceed(recovery);
        }
    }

    void decided(RoundId round, Messages.Notice decision, List<Integer> routeBack) {
        int prefix = decision.getPrefix();
        // See EarlyVotes.fenceOf.
        long fence = decision.getParticipantTerm();
        if (fence > region.part.self.term()) {
            region.part.noteOtherLeader(fence);
        }
        region.expectsRetry = prefix == 0;
        Prepared share = inDoubt.get(round);
        if (share == null && deferred.has(round)) {
            // It is acknowledged when the log has it.
            return;
        }
        delayedShares.decided(round);
        if (share == null) {
            if (prefix > 0 && region.part.store.isAboveMark(round)) {
                ballots.recall();
            }
            // The coordinator forgets its copy of a share once that is acknowledged.
            if (prefix == 0 || !recoveries.containsKey(round.shard())) {
                acknowledge(round, prefix, routeBack);
            }
        } else if (share.decisionRoute == null) {
            share.prefix = prefix;
            share.epochMillis = decision.getEpochMillis() > 0 ? decision.getEpochMillis() : share.epochMillis;
            share.decisionRoute = routeBack;
            if (!tryToResolve(share)) {
                context.count(Counter.COMMITS_OUT_OF_ORDER);
                waitingForPredecessors++;
            } else if (waitingForPredecessors > 0) {
                for (Prepared later : List.copyOf(inDoubt.values())) {
                    waitingForPredecessors -= tryToResolve(later) ? 1 : 0;
                }
            }
        } else {
            share.decisionRoute = routeBack;
        }
    }

    private void vote(Prepared share, int prefix, long earlyTerm, boolean votesLast) {
        share.voted = true;
        Messages.Notice.Builder vote = Wire.notice(
                        Messages.Notice.Kind.VOTE,
                        share.record.round(),
                        share.record.route().reversed(),
                        prefix)
                .setParticipantTerm(earlyTerm)
                .addAllCompleted(share.completed);
        if (share.look != null) {
            vote.setLook(share.describe(share.look));
        }
        if (earlyTerm > 0 && share.binding != null) {
            vote.setBinding(share.binding.encode(share.record.round(), share.holds));
        }
        if (share.traced && share.binding != null) {
            vote.addAllUsed(share.binding.names(share.holds));
        }
        relay.send(vote.build(), !votesLast);
    }

    private void describeCompletions(Prepared share) {
        if (share.traced || region.part.witness.records()) {
            share.completed = FarCompletions.describe(share.holds, region.part.witness.records());
        }
    }

    private int holdLongestPrefix(Prepared share, Needs needs, List<Messages.Need> wanted) {
        int prefix = Round.WHOLE;
        for (int first = 0, past = 0; first < wanted.size() && prefix == Round.WHOLE; first = past) {
            Messages.Need need = wanted.get(first);
            while (past < wanted.size() && wanted.get(past).getStep() == need.getStep()) {
                past++;
            }
            if (need.getRun() > 0) {
                prefix = holdRun(share, needs, wanted.subList(first, past));
            } else if (!holdStep(share, needs, wanted.subList(first, past))) {
                prefix = need.getStep();
            }
        }
        return prefix;
    }

    /** Returns the prefix that it can do. */
    private int holdRun(Prepared share, Needs needs, List<Messages.Need> run) {
        List<Hold> whole = share.binding == null ? needs.meetWhole(run) : null;
        context.count(whole == null ? Counter.SPLIT_PREPARES : Counter.PREPARED_RUNS);
        if (whole == null) {
            return holdLongestPrefix(share, needs, Needs.singles(run));
        }
        whole.forEach(hold -> acquire(share, hold));
        return Round.WHOLE;
    }

    /** A step is judged whole, on the state before it. Returns whether it can be done. */
    private boolean holdStep(Prepared share, Needs needs, List<Messages.Need> wanted) {
        List<Hold> step = new ArrayList<>(wanted.size());
        List<Hold> onFolds = new ArrayList<>(0);
        for (Messages.Need need : wanted) {
            Hold hold = needs.meet(need, step);
            if (hold == null) {
                return false;
            }
            if (share.binding != null) {
                share.binding.noteNeedMet(share.holds.size() + step.size());
            }
            if (hold.end() instanceof Fold) {
                onFolds.add(hold);
            }
        }
        if (share.binding != null && region.part.witness.records()) {
            if (!FarCompletions.fits(step, share.toldBytes)) {
                return false;
            }
            share.toldBytes += FarCompletions.toldBytes(step);
        }
        step.forEach(met -> acquire(share, met));
        onFolds.forEach(hold -> requireNonNull(share.binding).acquire(hold, share.record.round()));
        return true;
    }

    private void save(Prepared share, boolean defers) {
        share.record = new Effect.Prepare(share.record.round(), share.record.route(), Runs.saved(share.holds));
        if (defers) {
            deferred.add(share.record, share.holds);
        } else {
            region.part.write(share.record);
        }
    }

    private static void acquire(Prepared share, Hold hold) {
        RoundId round = share.record.round();
        LiveEnd end = hold.end();
        if (end.isHeld() && end.lastRound != round.number()) {
            share.predecessors.add(round.sibling(end.lastRound));
        }
        share.holds.add(hold);
        end.acquire(hold, Chain.of(round), round.number());
    }

    private boolean tryToResolve(Prepared share) {
        List<Integer> routeBack = share.decisionRoute;
        if (routeBack == null || (share.prefix > 0 && followsDoubt(share))) {
            return false;
        }
        RoundId round = share.record.round();
        inDoubt.remove(round);
        var end = new Effect.Resolve(round, share.prefix);
        Runnable acknowledge = () -> acknowledge(round, end.prefix(), routeBack);
        boolean isDeferred = deferred.resolve(end, acknowledge);
        if (!isDeferred) {
            region.part.write(end, share.epochMillis);
        }
        int index = 0;
        for (Effect.Held held : share.record.held()) {
            if (held instanceof Effect.SavedRun saved) {
                int first = index;
                index += saved.indexes().length();
                resolveRun(share, share.holds.subList(first, index), saved.run());
            } else {
                Hold hold = share.holds.get(index);
                resolve(share, hold, ((Effect.SavedHold) held).use());
                if (isUsed(share, hold) && share.binding != null && share.binding.isTakenAlong(hold, index)) {
                    region.stepHappened(List.of(hold));
                }
                index++;
            }
        }
        if (share.binding != null) {
            share.binding.release(share.prefix);
        }
        share.holds.forEach(hold -> pledges.release(hold.end()));
        region.part.noteActivity();
        if (!isDeferred) {
            acknowledge.run();
        }
        if (share.inherited || (inDoubt.isEmpty() && !recoveries.isEmpty())) {
            List.copyOf(recoveries.values()).forEach(this::proceed);
        }
        return true;
    }

    private boolean followsDoubt(Prepared share) {
        for (RoundId earlier : share.predecessors) {
            if (inDoubt.containsKey(earlier)) {
                return true;
            }
        }
        return false;
    }

    private void resolveRun(Prepared share, List<Hold> holds, Effect.Run run) {
        Hold first = holds.getFirst();
        if (first.step() >= share.prefix) {
            holds.forEach(hold -> hold.end().release(hold, false));
        } else if (first.step() + run.count() > share.prefix) {
            context.count(Counter.PREFIXES_INSIDE_RUNS);
            Runs.singles(holds).forEach(hold -> resolve(share, hold, ((OwnEnd) hold.end()).effect(hold)));
        } else {
            long itemBytes = first.valueBytes();
            for (Hold hold : holds) {
                ((OwnEnd) hold.end()).applied(hold, run, itemBytes, share.voted);
                hold.end().release(hold, true);
            }
        }
    }

    private static void resolve(Prepared share, Hold hold, Effect.Use effect) {
        if (isUsed(share, hold)) {
            // The decision and the share are both saved, so the answer can go at once.
            ((OwnEnd) hold.end()).applied(hold, effect, share.voted);
        }
        hold.end().release(hold, hold.step() < share.prefix);
    }

    private static boolean isUsed(Prepared share, Hold hold) {
        return hold.step() < share.prefix && hold.role() == Hold.Role.USE;
    }

    private void acknowledge(RoundId round, int prefix, List<Integer> routeBack) {
        context.afterCommit(
                prefix != Round.WHOLE,
                () -> relay.forward(Wire.notice(Messages.Notice.Kind.ACKNOWLEDGEMENT, round, routeBack, prefix)
                        .build()));
    }

    private void ask() {
        askAbout(share -> share.old);
        narrowOverdueHolds();
        inDoubt.values().forEach(share -> share.old = share.voted);
        if (isInDoubt() && region.part.isAlive()) {
            ask.schedule();
        }
    }

    private void narrowOverdueHolds() {
        Set<Chain> overdue = new HashSet<>();
        inDoubt.forEach((round, share) -> {
            boolean atFront = share.voted && !followsDoubt(share);
            if (atFront && ++share.periodsAtFront >= PATIENT_PERIODS) {
                overdue.add(Chain.of(round));
            }
        });
        if (overdue.isEmpty()) {
            return;
        }
        for (LiveEnd end : region.own.offeredEnds()) {
            if (end instanceof PortEnd port && overdue.contains(port.owner) && port.hasBystander()) {
                port.setHeldLanesAside();
            } else if (end instanceof Fold fold
                    && overdue.contains(fold.owner)
                    && fold.ports.stream().anyMatch(port -> ((PortEnd) port).hasBystander())) {
                setHeldLanesAside(fold);
            }
        }
    }

    private void setHeldLanesAside(Fold fold) {
        if (fold.reasons == 0) {
            fold.ports.stream().filter(LiveEnd::isHeld).forEach(port -> ((PortEnd) port).setHeldLanesAside());
            inDoubt.values().forEach(share -> requireNonNull(share.binding).letGo(fold));
        }
    }

    private void askAbout(Predicate<Prepared> due) {
        recoveries.values().forEach(PledgeRecovery::askIfReady);
        inDoubt.forEach((round, share) -> {
            if (due.test(share) && share.decisionRoute == null) {
                context.count(Counter.QUESTIONS);
                relay.askCoordinator(Wire.notice(Messages.Notice.Kind.QUESTION, round), share.record.route());
            }
        });
    }

    private boolean isInDoubt() {
        return !(inDoubt.isEmpty() && recoveries.isEmpty());
    }
}
