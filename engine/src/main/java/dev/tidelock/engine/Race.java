package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Obstacle;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The textbook phase 1, for comparison only: it does not recover from a lost link. A fragment with a new request sends
 * a probe through just those neighbours that a step for it could need. The probe locks each fragment that it visits,
 * and the first to see a whole step commits that one step by the usual phase 2.
 *
 * <p>Races are settled by rank, which is age and then shard. A probe waits for a younger one, or for one that is already
 * committing; otherwise it gives up its locks and starts again with the rank that it had.
 */
final class Race {
    private static final Comparator<Messages.Probe> BY_RANK = Comparator.comparingLong(Messages.Probe::getAge)
            .thenComparingInt(probe -> probe.getVisits(0).getPath(0));

    private final Region region;
    private final int shard;
    private final PriorityQueue<Messages.Probe> waiting = new PriorityQueue<>(BY_RANK);

    /** Ends that need no search: one has failed since they became ready, or they are sinks that stayed ready. */
    private final BitSet searched = new BitSet();

    private boolean started;
    private Messages.@Nullable Probe holder;
    private @Nullable Round deciding;
    private @Nullable RoundId voting;
    private boolean searching;
    private long clock;
    private long ownAge;

    Race(Region region) {
        this.region = region;
        this.shard = region.own.shard();
        // A probe that is sent before its link is up would be lost.
        region.context.timers.afterMillis(500).accept(() -> {
            started = true;
            region.schedule();
        });
    }

    static boolean isChosen() {
        return Boolean.getBoolean("tidelock.textbook");
    }

    void run() {
        if (!started) {
            return;
        }
        if (deciding != null && deciding.decided) {
            deciding = null;
            unlock();
        }
        initiate();
        while (holder == null && !waiting.isEmpty() && region.decider.hasRoom()) {
            visit(waiting.remove());
            initiate();
        }
        Messages.Probe winner = holder;
        if (winner != null && deciding == null && voting == null) {
            List<Messages.Probe> losers = waiting.stream()
                    .filter(probe -> probe.getVisitsCount() > 1 && BY_RANK.compare(winner, probe) < 0)
                    .toList();
            waiting.removeAll(losers);
            losers.forEach(loser -> release(loser, Messages.Probe.Kind.LOST, null));
        }
    }

    void receive(Messages.Probe probe) {
        clock = Math.max(clock, probe.getAge());
        if (probe.getRouteList().getLast() != shard) {
            int next = probe.getRoute(probe.getRouteList().indexOf(shard) + 1);
            region.send(next, Messages.Message.newBuilder().setProbe(probe));
        } else if (probe.getKind() == Messages.Probe.Kind.SEARCH) {
            waiting.add(probe);
        } else {
            if (isOwn(requireNonNull(holder)) && probe.getKind() == Messages.Probe.Kind.FAILED) {
                searched.set(probe.getEnd());
            }
            boolean keepsRank = isOwn(requireNonNull(holder)) && probe.getKind() == Messages.Probe.Kind.LOST;
            long age = ownAge;
            unlock();
            ownAge = keepsRank ? age : ownAge;
        }
        region.schedule();
    }

    void prepared(RoundId round) {
        voting = round;
    }

    void decided(RoundId round) {
        if (round.equals(voting)) {
            voting = null;
            unlock();
            region.schedule();
        }
    }

    private void unlock() {
        if (isOwn(requireNonNull(holder))) {
            searching = false;
            ownAge = 0;
        }
        holder = null;
    }

    private boolean isOwn(Messages.Probe probe) {
        return probe.getVisits(0).getPath(0) == shard;
    }

    private void initiate() {
        LiveEnd oldest = null;
        long since = Long.MAX_VALUE;
        for (LiveEnd end : region.own.ends) {
            Lane first = end.first();
            if (first == null) {
                searched.clear(end.index);
            } else if (!searched.get(end.index) && first.since < since) {
                oldest = end;
                since = first.since;
            }
        }
        if (oldest != null && !searching) {
            searching = true;
            ownAge = ownAge == 0 ? ++clock : ownAge;
            waiting.add(Messages.Probe.newBuilder()
                    .setKind(Messages.Probe.Kind.SEARCH)
                    .setAge(ownAge)
                    .setEnd(oldest.index)
                    .addVisits(Messages.Visit.newBuilder().addPath(shard))
                    .build());
        }
    }

    /** The probe's last visit is this one, and has only its path so far. */
    private void visit(Messages.Probe probe) {
        holder = probe;
        List<Messages.Visit> earlier = probe.getVisitsList().subList(0, probe.getVisitsCount() - 1);
        Messages.Offer.Builder seen = Messages.Offer.newBuilder().setComplete(true);
        for (Messages.Visit visit : earlier) {
            List<Integer> route = route(probe, visit);
            seen.addAllEnds(visit.getEndsList())
                    .addSketches(Messages.Sketch.newBuilder()
                            .addAllRoute(route.subList(1, route.size()))
                            .setFragment(visit.getFragment()));
        }
        region.subtree.receive(shard, seen.build());
        View view = region.view();
        deciding = region.planner.planUpToOneRound(view);
        if (deciding != null) {
            release(probe, Messages.Probe.Kind.FOUND, deciding);
            return;
        }
        LiveEnd wanted = requireNonNull(region.subtree.piece(probe.getVisits(0).getPath(0)))
                .ends
                .get(probe.getEnd());
        List<Obstacle> obstacles = wanted.first() == null ? List.of() : view.automaton.explain(wanted.viewIndex);
        for (Obstacle obstacle : obstacles) {
            if (obstacle.kind() == Obstacle.Kind.UNSEEN) {
                passOn(probe, obstacle.shard());
                return;
            }
        }
        release(probe, Messages.Probe.Kind.FAILED, null);
        if (isOwn(probe)) {
            searched.set(probe.getEnd());
        }
        unlock();
    }

    private void passOn(Messages.Probe probe, int next) {
        Messages.Probe.Builder onward = probe.toBuilder().clearRoute();
        Messages.Visit.Builder here = onward.getVisitsBuilder(probe.getVisitsCount() - 1);
        here.setFragment(region.own.sketch());
        region.own.ends.stream()
                .sorted(Comparator.comparingLong(end -> region.view().since(end.viewIndex)))
                .forEach(end -> here.addEnds(describe(end)));
        Messages.Visit gateway = probe.getVisitsList().reversed().stream()
                .filter(visit ->
                        requireNonNull(region.subtree.piece(visit.getPathList().getLast())).fragment.cuts().stream()
                                .anyMatch(cut -> cut.neighbour() == next))
                .findFirst()
                .orElseThrow();
        receive(onward.addAllRoute(route(probe, gateway))
                .addRoute(next)
                .addVisits(Messages.Visit.newBuilder()
                        .addAllPath(gateway.getPathList())
                        .addPath(next))
                .build());
    }

    /** Unlocks the fragments visited before this one, but for those that the round's decision will unlock. */
    private void release(Messages.Probe probe, Messages.Probe.Kind kind, @Nullable Round round) {
        for (Messages.Visit visit : probe.getVisitsList().subList(0, probe.getVisitsCount() - 1)) {
            if (round == null
                    || !round.shares.containsKey(
                            region.subtree.piece(visit.getPathList().getLast()))) {
                receive(Messages.Probe.newBuilder()
                        .setKind(kind)
                        .setEnd(probe.getEnd())
                        .addAllRoute(route(probe, visit))
                        .build());
            }
        }
    }

    /** From the probe's last visit to another, along the tree that it has travelled. */
    private static List<Integer> route(Messages.Probe probe, Messages.Visit to) {
        List<Integer> from = probe.getVisitsList().getLast().getPathList();
        int common = 0;
        while (common < Math.min(from.size(), to.getPathCount()) && from.get(common) == to.getPath(common)) {
            common++;
        }
        List<Integer> route =
                new ArrayList<>(from.subList(common - 1, from.size()).reversed());
        route.addAll(to.getPathList().subList(common, to.getPathCount()));
        return route;
    }

    private Messages.EndOffer.Builder describe(LiveEnd end) {
        Messages.EndOffer.Builder offer = Messages.EndOffer.newBuilder()
                .setShard(shard)
                .setEnd(end.index)
                .setBlocked(end.isBlocked())
                .setCertain(end.isCertain());
        Lane lane = end.first();
        if (lane != null) {
            Messages.LaneOffer.Builder head = offer.addLanesBuilder()
                    .setLane(lane.id)
                    .setPosition(lane.cursor)
                    .setLimit(lane.cursor + 1);
            if (end.kind().source()) {
                head.addItems(Wire.item(lane.item(lane.cursor)));
            }
        }
        return offer;
    }
}
