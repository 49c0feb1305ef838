package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.end.Allowance;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Votes for a stream's puts as they are offered, which takes a round trip off their way. A <i>ballot</i> is an early vote for whichever
 * shares will use its puts. So their clients are in doubt, and their ports pledged, until the coordinator's {@link BallotBox} has closed it.
 *
 * <p>The coordinator may commit such a share before it arrives here. If one does not arrive, or cannot be held, the ballots are
 * <i>recalled</i>: this leader fetches the coordinator's copies, as its successor would. See docs/internals/ballots.md.
 */
final class Ballots {
    private static final long PERIOD_MILLIS = 100;

    /** What a put counts for in {@link dev.tidelock.engine.Host#streamBytes}, since a ballot saves as much for a small one. */
    private static final int PUT_BYTES = 1 << 10;

    private static final int MOST_PUTS_OF_A_CLIENT = 4096;

    /** A client's puts below that seq. */
    private record Entry(ClientLane lane, long limit) {}

    private record Ballot(long number, long period, List<Entry> entries) {}

    private final Region region;
    private final Context context;
    private final Topology topology;
    private final Relay relay;
    private final BiPredicate<PortEnd, Chain> isPledged;
    private final Consumer<PledgeRecovery> recover;
    private final Consumer<PortEnd> release;
    private final boolean onlyGives;
    private final Allowance allowance;
    private final Set<ClientLane> arrivals = new LinkedHashSet<>(0);
    private final Deque<Ballot> open = new ArrayDeque<>(0);
    private final Chore cast;
    private final Chore endPeriod;

    /** The last round that was prepared here. Open ballots are for its chain. */
    private @Nullable RoundId latest;

    private @Nullable WaysOut waysOut;
    private long ballots;
    private long period;
    private long bytesInPeriod;

    /** Whether the last whole period had a stream. */
    private boolean flowing;

    private boolean recalled;

    /**
     * @param isPledged whether the log has the port's pledge to that chain, and all its own changes
     * @param release hears of each port of a ballot that is over
     */
    Ballots(
            Region region,
            Topology topology,
            Relay relay,
            BiPredicate<PortEnd, Chain> isPledged,
            Consumer<PortEnd> release,
            Consumer<PledgeRecovery> recover) {
        this.region = region;
        this.context = region.context;
        this.topology = topology;
        this.relay = relay;
        this.isPledged = isPledged;
        this.release = release;
        this.recover = recover;
        this.allowance = new Allowance(context);
        this.onlyGives = onlyGives(region.own.fragment);
        this.cast = new Chore(context.closing::add, this::cast);
        this.endPeriod = new Chore(context.timers.afterMillis(PERIOD_MILLIS), this::endPeriod);
    }

    /** Whether it passes puts on to one neighbour or drops them, and does nothing else. */
    private static boolean onlyGives(Fragment fragment) {
        return fragment.cuts().stream().map(Cut::neighbour).distinct().count() == 1
                && fragment.ends().stream().allMatch(end -> end.kind() == End.Kind.PUT && !end.stamps())
                && fragment.atoms().stream().allMatch(atom -> Pipeline.admits(atom.primitive()));
    }

    /** A share has been held. */
    void notePrepared(RoundId round, List<Hold> holds) {
        if (onlyGives && !region.part.witness.records()) {
            latest = round;
            for (Hold hold : holds) {
                bytesInPeriod += (long) PUT_BYTES * hold.steps();
            }
            endPeriod.schedule();
        }
    }

    void notePut(ClientLane lane) {
        if (flowing) {
            arrivals.add(lane);
            cast.schedule();
        }
    }

    /** Whether the coordinator may have committed a share that has not been prepared here. */
    boolean areOpen() {
        return !open.isEmpty();
    }

    /**
     * Whether that round may be prepared. It raises the mark, above which a recovery asks for copies, so no share on an open ballot may
     * be missing before it.
     */
    boolean admits(RoundId round, Messages.Share share) {
        if (areOpen() && !hasAllThrough(round.sibling(share.getAfterBalloted()))) {
            // A later leader of the coordinator will never close them, but another coordinator is only passing.
            if (round.shard() == coordinator()) {
                recall();
            }
            return false;
        }
        return true;
    }

    /** The coordinator will use those ballots no more, and that was the last round which it began on any. */
    void closed(long throughNumber, RoundId lastBalloted) {
        if (areOpen() && open.element().number <= throughNumber && !hasAllThrough(lastBalloted)) {
            recall();
        }
        while (areOpen() && open.element().number <= throughNumber) {
            end(open.remove());
        }
    }

    /** A share on a ballot is missing, or its coordinator is out of reach. The ballots' clients offer nothing until the copies are here. */
    void recall() {
        if (!areOpen()) {
            return;
        }
        context.count(Counter.RECALLED_BALLOTS, open.size());
        List<Ballot> doubtful = List.copyOf(open);
        open.clear();
        recalled = true;
        List<ClientLane> lanes = doubtful.stream()
                .flatMap(ballot -> ballot.entries.stream().map(Entry::lane))
                .distinct()
                .toList();
        lanes.forEach(ClientLane::recallBallots);
        recover.accept(new PledgeRecovery(
                        region, relay, requireNonNull(latest), routeBack().reversed())
                .forBallots(ballots, lanes, () -> {
                    recalled = false;
                    doubtful.forEach(this::end);
                }));
    }

    /** That chain has begun, so an earlier one of its shard will close no ballots. */
    void noteTakeover(Chain next) {
        if (areOpen() && coordinator() == next.shard() && requireNonNull(latest).term() < next.term()) {
            recall();
        }
    }

    /** Messages may have been lost, and the coordinator may be another. */
    void noteNewWay() {
        flowing = false;
        askToClose();
    }

    private boolean hasAllThrough(RoundId round) {
        return Chain.of(round).equals(Chain.of(requireNonNull(latest))) && !round.isAfter(latest);
    }

    private void cast() {
        if (flowing && !recalled && !isOverdue() && isBelowRoot() && region.part.isRunning()) {
            Messages.Ballot.Builder ballot = Messages.Ballot.newBuilder().setFolded(region.own.hasFolds());
            List<Entry> entries = new ArrayList<>(arrivals.size());
            var _ = allowance.renew(0);
            arrivals.forEach(lane -> add(lane, ballot, entries));
            if (!entries.isEmpty()) {
                context.count(Counter.BALLOTS);
                open.add(new Ballot(++ballots, period, entries));
                relay.send(notice().setBallot(ballot).build(), Urgency.NOW);
            }
        }
        arrivals.clear();
    }

    private void add(ClientLane lane, Messages.Ballot.Builder ballot, List<Entry> entries) {
        PortEnd port = (PortEnd) lane.end;
        Chain chain = Chain.of(requireNonNull(latest));
        Lane offered = port.fold == null ? lane : port.fold.standInFor(lane);
        if (offered == null
                || offered.end.holder != chain.shard()
                || port.lane(lane.id) != lane
                || port.savesRequests()
                || !port.admits(chain)
                || !isPledged.test(port, chain)
                || !needsCoordinator(lane)) {
            return;
        }
        long firstSeq = lane.firstForBallot();
        Messages.Ballot.Puts.Builder puts = Messages.Ballot.Puts.newBuilder();
        long limit = lane.enterBallot(chain, MOST_PUTS_OF_A_CLIENT, puts::addFingerprints);
        if (limit > firstSeq) {
            long shift = offered.limit() - lane.limit();
            entries.add(new Entry(lane, limit));
            puts.setEnd(offered.end.offeredIndex)
                    .setLane(offered.id)
                    .setPosition(lane.position() + shift)
                    .setFirst(firstSeq + shift);
            if (ballot.getFolded()) {
                puts.setPort(port.index).setClient(lane.id).setShift(shift);
            }
            ballot.addPuts(puts);
        }
    }

    /**
     * Whether the client's next put could do nothing without the coordinator, so that its doubt costs nothing if that is out of reach.
     * The puts behind it would wait for it anyway.
     */
    private boolean needsCoordinator(ClientLane lane) {
        if (waysOut == null) {
            waysOut = new WaysOut(region.own.fragment);
        }
        long seq = lane.firstForBallot();
        return seq < lane.limit() && waysOut.mustCross(lane.end.definition.node(), lane.item(seq), allowance);
    }

    private void end(Ballot ballot) {
        for (Entry entry : ballot.entries) {
            entry.lane.leaveBallot(entry.limit);
            release.accept((PortEnd) entry.lane.end);
        }
    }

    private void endPeriod() {
        if (!region.part.isAlive()) {
            return;
        }
        period++;
        flowing = isBelowRoot()
                && bytesInPeriod >= context.host.streamBytes()
                && context.host.level() >= Decisions.COPYING_LEVEL;
        bytesInPeriod = 0;
        if (areOpen() && !topology.path().contains(coordinator())) {
            recall();
        } else if (isOverdue()) {
            askToClose();
        }
        if (flowing || areOpen()) {
            endPeriod.schedule();
        }
    }

    private boolean isOverdue() {
        return areOpen() && period - open.element().period > 1;
    }

    /** The last ballot's number with no puts has the coordinator close them all, or say that it is another. */
    private void askToClose() {
        if (areOpen()) {
            relay.send(notice().build(), Urgency.NOW);
        }
    }

    /** No other fragment can then want its ports. */
    private boolean isBelowRoot() {
        return topology.path().equals(routeBack().reversed());
    }

    private Messages.Notice.Builder notice() {
        return Wire.notice(Messages.Notice.Kind.BALLOT, requireNonNull(latest), routeBack(), Round.WHOLE)
                .setParticipantTerm(region.part.self.term())
                .setBallotNumber(ballots);
    }

    private int coordinator() {
        return requireNonNull(latest).shard();
    }

    private List<Integer> routeBack() {
        return List.of(region.part.self.shard(), coordinator());
    }
}
