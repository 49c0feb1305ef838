package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a fragment vote before its share is saved, which takes its commit off a round's path. A port that a coordinator is
 * using is pledged to that coordinator's term, in the log. The coordinator then saves a copy of each share that it commits on an
 * early vote, and a later leader of this shard must get those back, by {@link PledgeRecovery}, before it uses the port.
 *
 * <p>So a pledge lasts only while a step is under way: while a round or one of the {@link Ballots} holds the port, which makes a
 * later leader wait for that coordinator anyway, or while a put is on its way to the coordinator that took the one before. It also lasts
 * while a stream of {@link DeferredShares} flows.
 */
final class Pledges {
    /** A stalled log must not leave the coordinator with more copies than one message can bring back. */
    private static final long UNSAVED_BYTES = 4L << 20;

    static final int BYTES_PER_HOLD = 64;

    /** A put that no round has asked for after one to two such periods is not in a step. */
    private static final long PUT_PERIOD_MILLIS = 25;

    /** One port's pledge to one coordinator's term, which may end and be made again. */
    private final class Pledge {
        final PortEnd port;
        final Chain chain;
        Effect.Pledge effect;

        /** The record since which the log has had it without a break. */
        long sinceRecord;

        long endedInRecord;

        /** Whether it began to wait for a put's round in this period. */
        boolean fresh;

        Pledge(PortEnd port, Effect.Pledge effect) {
            this.port = port;
            this.chain = Chain.of(effect.round());
            this.effect = effect;
        }

        /** Whether a later leader could apply a copy of a share to the port, as the log has it now. */
        boolean isSaved() {
            return standing.contains(this) && context.isSaved(sinceRecord) && region.part.isSaved(port.store.index());
        }

        void make() {
            if (standing.add(this)) {
                region.part.write(effect);
                if (endedInRecord != context.openRecord()) {
                    sinceRecord = context.openRecord();
                    context.afterCommit(recheck::schedule);
                }
                review.schedule();
            }
        }

        void expectRound(ClientLane lane) {
            fresh |= !standing.contains(this);
            make();
            onPut.accept(lane);
        }

        boolean hasRound() {
            return port.isHeld() && chain.equals(port.owner);
        }

        /** Its end follows its shares in the log, so it needs nobody's consent. But a ballot's shares may be yet to come. */
        void end() {
            if (!port.hasBallots() && standing.remove(this)) {
                endedInRecord = context.openRecord();
                region.part.write(new Effect.Unpledge(port.store.index()));
            }
        }
    }

    /** A vote that waits for its pledges, which may be saved sooner than its share. */
    private record PendingVote(List<Pledge> pledges, long record, Runnable vote) {}

    private final Region region;
    private final Context context;
    private final Predicate<LiveEnd> flowsAt;
    private final Consumer<ClientLane> onPut;
    private final Map<LiveEnd, Pledge> latest = new HashMap<>(0);
    private final Set<Pledge> standing = new LinkedHashSet<>(0);
    private final List<PendingVote> pending = new ArrayList<>(0);
    private final Chore review;
    private final Chore recheck;
    private long unsavedBytes;

    /**
     * @param flowsAt whether a port has a stream of {@link DeferredShares}
     * @param onPut hears of each put at a port that is pledged
     */
    Pledges(Region region, Predicate<LiveEnd> flowsAt, Consumer<ClientLane> onPut) {
        this.onPut = onPut;
        this.flowsAt = flowsAt;
        this.region = region;
        this.context = region.context;
        this.review = new Chore(context.timers.afterMillis(PUT_PERIOD_MILLIS), this::review);
        this.recheck = new Chore(context.reporting::add, () -> pending.removeIf(this::tryToVote));
    }

    /**
     * Pledges the ports of a share that has just been written, and runs the vote if it may go before the share is saved.
     * Returns whether it has gone at once.
     */
    boolean voteEarly(RoundId round, List<Integer> route, List<Hold> holds, Runnable vote) {
        if (unsavedBytes >= UNSAVED_BYTES || !areKnownToCoordinator(holds)) {
            return false;
        }
        List<Pledge> pledges = new ArrayList<>();
        long bytes = 0;
        for (Hold hold : holds) {
            bytes += (long) BYTES_PER_HOLD * hold.steps() + hold.valueBytes();
            if (pledges.isEmpty() || pledges.getLast().port != hold.end()) {
                pledges.add(pledge((PortEnd) hold.end(), round, route));
            }
        }
        long added = bytes;
        unsavedBytes += added;
        context.afterCommit(false, () -> unsavedBytes -= added);
        PendingVote early = new PendingVote(pledges, context.openRecord(), vote);
        if (tryToVote(early)) {
            return true;
        }
        pending.add(early);
        return false;
    }

    /** Whether a share at one port could be voted for now, with nothing more in the log. */
    boolean covers(RoundId round, List<Hold> holds) {
        return isSaved(holds.getFirst().end(), Chain.of(round)) && areKnownToCoordinator(holds);
    }

    /** Whether the log has the port's pledge to that chain, and all the port's own changes. */
    boolean isSaved(LiveEnd port, Chain chain) {
        Pledge pledge = latest.get(port);
        return pledge != null && pledge.chain.equals(chain) && pledge.isSaved();
    }

    /** A share or a ballot at that end is over. Its pledge ends in the same record, unless something else needs it. */
    void release(LiveEnd end) {
        Pledge pledge = end.isHeld() ? null : latest.get(end);
        if (pledge != null) {
            pledge.fresh = pledge.port.kind() == End.Kind.PUT && pledge.port.first() != null;
            if (!pledge.fresh && !flowsAt.test(pledge.port)) {
                pledge.end();
            }
        }
    }

    void endAll() {
        List.copyOf(standing).forEach(Pledge::end);
    }

    /** Whether the coordinator can write down the holds' effects. What a lossy sink does is settled only here. */
    private static boolean areKnownToCoordinator(List<Hold> holds) {
        for (Hold hold : holds) {
            if (hold.role() != Hold.Role.USE || !(hold.end() instanceof PortEnd) || hold.optional()) {
                return false;
            }
        }
        return true;
    }

    /** No other coordinator's round holds the port, so a pledge to another can end. */
    private Pledge pledge(PortEnd port, RoundId round, List<Integer> route) {
        Effect.Pledge effect = new Effect.Pledge(port.store.index(), round, route);
        Pledge pledge = latest.get(port);
        if (pledge == null || !pledge.chain.equals(Chain.of(round))) {
            if (pledge != null) {
                pledge.end();
            }
            pledge = new Pledge(port, effect);
            latest.put(port, pledge);
        }
        pledge.effect = effect;
        pledge.make();
        port.onPut = pledge::expectRound;
        return pledge;
    }

    /** Returns whether it is done with the vote. */
    private boolean tryToVote(PendingVote early) {
        if (context.isSaved(early.record)) {
            return true;
        }
        boolean ready = early.pledges.stream().allMatch(Pledge::isSaved);
        if (ready) {
            early.vote.run();
        }
        return ready;
    }

    private void review() {
        if (!region.part.isAlive()) {
            return;
        }
        pending.removeIf(this::tryToVote);
        for (Pledge pledge : List.copyOf(standing)) {
            if (!pledge.fresh && !pledge.hasRound() && !pledge.port.hasBallots() && !flowsAt.test(pledge.port)) {
                pledge.end();
                pledge.port.onPut = null;
            }
            pledge.fresh = false;
        }
        if (!standing.isEmpty()) {
            review.schedule();
        }
    }
}
