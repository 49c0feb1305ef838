package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.balance.MachineLoads.Group;
import dev.tidelock.cluster.balance.MachineLoads.Machine;
import dev.tidelock.cluster.balance.MachineLoads.Piece;
import dev.tidelock.cluster.balance.Triage.Verdict;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Mobility;
import dev.tidelock.cluster.catalog.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides what to change. The result depends on its arguments alone. */
final class Planner {
    /**
     * How much unevenness is let be. The gaps between these keep noise from causing moves.
     *
     * @param band how far above the aim a machine's strain may be, as a factor
     * @param slack and how much more, so that the band is tighter where machines are busy
     * @param leastRelief the share of a machine's work that a change must be worth
     * @param toll a change pauses what it moves, so it must also be worth this share of that
     * @param comfort up to this strain, the band is {@link #COMFORT_BAND}
     */
    record Tolerance(double band, double slack, double leastRelief, double toll, double comfort) {
        /** To begin moving. The speeds of real machines come and go, which matters only to those short of room. */
        static final Tolerance CALM = new Tolerance(1.12, 0.055, 0.04, 0.4, 0.8);
        /** To relieve a few machines. */
        static final Tolerance WIDE = new Tolerance(1.12, 0.055, 0.04, 0.4, 0);
        /** To even out the whole cluster. */
        static final Tolerance NARROW = new Tolerance(1.04, 0.02, 0.015, 0.15, 0);
    }

    static final int CHANGES_AT_ONCE = 24;
    private static final int MOVES_PER_SHARD = 3;

    private static final int MOST_EVICTED = 5;

    /** A large part moves only to where it has this share of the strain, or the second if it suffers. */
    private static final double LARGE_MARGIN = 0.7;

    private static final double SUFFERING_MARGIN = 0.8;

    /** It leaves a follower that can bear no more than this share of what others can. */
    private static final double SLOW_FOLLOWER = 0.6;

    private static final double COMFORT_BAND = 1.5;

    /** A machine with less strain than this has nothing to gain. */
    private static final double EASY = 0.3;

    /** Nor has one with less than this share of what a single part must put on some machine. */
    private static final double BESIDE_LARGEST = 0.4;

    /** A machine this far above the best that the busiest can be brought to pays the lower toll at once. */
    private static final double URGENT = 1.3;

    /** The share of a part's work that it is worth to have it near its clients. */
    private static final double NEARNESS = 0.2;

    /** A change of leader pauses a whole shard, and must leave the new leader's machine this far below the old. */
    private static final double LEAD_MARGIN = 0.8;

    /** A change of leader moves no data, so it goes first if it gives this share of the best move's relief. */
    private static final double LEAD_FIRST = 0.7;

    /** Of parts that give as much relief for their size, those of about this many cores or more go first. */
    private static final double SMALL_PART = 0.02;

    /** The share of a move's relief that counts if it takes a part away from its clients. */
    private static final double AWAY_FROM_CLIENTS = 0.5;

    /** The share that counts if it piles a connector's partitions up. Their load comes and goes together, as does an outage. */
    private static final double BESIDE_SIBLINGS = 0.5;

    private static final int TARGETS_PER_SITE = 6;
    private static final int PIECES_PER_SHARD = 48;

    /** {@code relief} is in cores, as if they were taken off the machine to be relieved and went nowhere. */
    private record Option(Piece piece, Group to, double relief) {
        double worth() {
            return relief / (piece.leading + SMALL_PART);
        }
    }

    private final LoadSnapshot loadSnapshot;
    private final Tolerance tolerance;
    private final Verdict verdict;
    private final MachineLoads machineLoads;
    private final double mean;
    /** The strain to aim for. */
    private final double level;
    /** No placement can bring the busiest machine below this. */
    private final double attainable;

    private final List<Decision> decisions = new ArrayList<>();
    private final Set<String> takenConnectors;
    private final Set<Integer> changingLeader = new HashSet<>();
    private final Map<Integer, Integer> movesByShard = new HashMap<>();
    private @Nullable List<Group> cheapest;

    private Planner(LoadSnapshot loadSnapshot, Tolerance tolerance, Verdict verdict) {
        this.verdict = verdict;
        this.loadSnapshot = loadSnapshot;
        this.tolerance = tolerance;
        machineLoads = new MachineLoads(loadSnapshot);
        machineLoads.openHomes();
        mean = machineLoads.meanStrain();
        double largestPart = machineLoads.groups().stream()
                .flatMap(group -> group.pieces.stream())
                .mapToDouble(piece -> piece.leading)
                .max()
                .orElse(0);
        level = Math.max(EASY, Math.max(mean, BESIDE_LARGEST * largestPart / machineLoads.largestCapacity()));
        attainable = Math.max(level, largestPart / machineLoads.largestCapacity());
        takenConnectors = new HashSet<>(loadSnapshot.disturbed());
        loadSnapshot.underWay().forEach(this::reserve);
    }

    /** The machines that have clearly more than their share. */
    static Set<String> overloaded(LoadSnapshot loadSnapshot) {
        Planner planner = new Planner(EngineLimit.applyTo(loadSnapshot), Tolerance.CALM, Verdict.NONE);
        return planner.machineLoads.machines().stream()
                .filter(machine -> machine.working && machine.strain() > planner.limit(Tolerance.CALM))
                .map(machine -> machine.name)
                .collect(Collectors.toSet());
    }

    /** Changes that may all be made at once. */
    static List<Decision> plan(LoadSnapshot loadSnapshot, Tolerance tolerance, Verdict verdict) {
        Planner planner = new Planner(EngineLimit.applyTo(loadSnapshot), tolerance, verdict);
        planner.returnLeads();
        planner.relieveMachines();
        planner.tidy();
        return planner.decisions;
    }

    private void returnLeads() {
        for (Group group : machineLoads.groups()) {
            String home = group.shard.intended().getFirst();
            if (group.shard.lentTo() == null
                    || changingLeader.contains(group.shard.id())
                    || !machineLoads.isWorking(home)) {
                continue;
            }
            if (!Leads.allowed(loadSnapshot.catalog(), group, group.shard.preferred())) {
                lead(group, home, "placement rules need it there");
            } else if (mayChangeLeader(group)
                    && Leads.allowed(loadSnapshot.catalog(), group, home)
                    && withLeader(group, home, machineLoads.machineOf(home)::strain) <= limit(Tolerance.NARROW)) {
                lead(group, home, home + " has room for it again");
            }
        }
    }

    private void relieveMachines() {
        Set<Machine> open = new LinkedHashSet<>(machineLoads.machines());
        open.removeIf(machine -> !machine.working || !verdict.due().contains(machine.name));
        while (hasRoom()) {
            Machine busiest = open.stream()
                    .max(Comparator.comparingDouble(Machine::strain))
                    .orElse(null);
            if (busiest == null || busiest.strain() <= limit(tolerance)) {
                return;
            }
            if (!relieve(busiest)) {
                open.remove(busiest);
            }
        }
    }

    private boolean relieve(Machine machine) {
        String reason = String.format(
                Locale.ROOT,
                "machine %s is at %.0f%% of its %.2f cores, and the mean is %.0f%%",
                machine.name,
                100 * machine.strain(),
                machine.capacity,
                100 * mean);
        if (moveLargest(machine, this::needsAMachine, reason)) {
            return true;
        }
        Option best = null;
        double mostRelief = 0;
        // Where all parts are small, no one move could be worth its share of the machine's work.
        double leastRelief = Math.min(tolerance.leastRelief() * machine.cores, tolerance.toll() * largestPart(machine));
        for (Group group : machine.groups) {
            for (Piece piece : movable(group)) {
                boolean stays = needsAMachine(piece) && !tolerance.equals(Tolerance.NARROW);
                Option option = stays ? null : bestMove(piece, machine, leastRelief);
                if (option != null) {
                    mostRelief = Math.max(mostRelief, option.relief());
                    best = best == null || option.worth() > best.worth() ? option : best;
                }
            }
        }
        if (lendLead(machine, LEAD_FIRST * mostRelief, reason)) {
            return true;
        }
        if (best != null) {
            move(best.piece(), best.to(), reason);
        }
        return best != null
                || moveLargest(machine, piece -> isMainLoad(piece, machine), reason)
                || leaveFollower(machine, reason);
    }

    /** In haste it must be more than the machine's whole share, since a swap pauses several parts. */
    private boolean isMainLoad(Piece piece, Machine machine) {
        return verdict.harmful().contains(machine.name)
                ? piece.leading > level * machine.capacity
                : 2 * piece.leading > piece.group.leading;
    }

    private boolean needsAMachine(Piece piece) {
        return piece.leading > level * machineLoads.largestCapacity();
    }

    /**
     * A large part gains nothing by joining another machine's parts. So it goes where it would be best off
     * alone, and those leave at the same time.
     */
    private boolean moveLargest(Machine machine, Predicate<Piece> wanted, String reason) {
        Piece piece = machine.groups.stream()
                .filter(group -> group.head.equals(machine))
                .flatMap(group -> movable(group).stream())
                .max(Comparator.comparingDouble(candidate -> candidate.leading))
                .filter(wanted)
                // A part that is dearer than it is reckoned makes each machine seem slow.
                .filter(largest -> verdict.harmful().contains(machine.name)
                        || !verdict.movedLately().contains(largest.name()))
                .orElse(null);
        if (piece == null) {
            return false;
        }
        double margin = verdict.suffering().contains(piece.deployment.name()) ? SUFFERING_MARGIN : LARGE_MARGIN;
        double alone = strainAlone(piece);
        return swap(
                piece,
                (to, there) -> Math.min(there / alone, machine.capacity / to.head.capacity) <= margin
                        && (alone - there) * machine.capacity > copying(piece, to),
                reason);
    }

    /** A large part's other follower must save and feed for two, so one that stays slow does harm after all. */
    private boolean leaveFollower(Machine machine, String reason) {
        return verdict.lasting().contains(machine.name)
                && machine.groups.stream()
                        .filter(group -> !group.head.equals(machine))
                        .flatMap(group -> movable(group).stream())
                        .filter(piece ->
                                needsAMachine(piece) && verdict.suffering().contains(piece.deployment.name()))
                        .findFirst()
                        .filter(piece -> swap(
                                piece,
                                (to, there) -> there <= Tolerance.WIDE.band() * strainAlone(piece)
                                        && to.followers.stream()
                                                .allMatch(other -> machine.capacity <= SLOW_FOLLOWER * other.capacity)
                                        && copying(piece, to) < piece.following,
                                reason))
                        .isPresent();
    }

    /** That of its machine, once the smaller parts have left. */
    private double strainAlone(Piece piece) {
        return machineLoads.without(evictable(piece.group, piece), piece.group.head::strain);
    }

    /** Moves a piece to the best of the shards that are {@code better} with the strain that it would cause there, and clears that. */
    private boolean swap(Piece piece, BiPredicate<Group, Double> better, String reason) {
        Group best = null;
        double least = Double.MAX_VALUE;
        for (Group to : machineLoads.groups()) {
            if (!isOpen(to) || !mayGo(piece, to) || pilesUp(piece, to)) {
                continue;
            }
            List<Piece> evicted = evictable(to, piece);
            if (better.test(to, machineLoads.without(evicted, () -> withMove(piece, to, to.head::strain)))) {
                double work =
                        evicted.stream().mapToDouble(other -> other.leading).sum();
                double stress = machineLoads.without(evicted, () -> withMove(piece, to, machineLoads::stress))
                        + usualPrice() * work;
                if (stress < least) {
                    best = to;
                    least = stress;
                }
            }
        }
        if (best == null) {
            return false;
        }
        List<Piece> evicted = evictable(best, piece);
        move(piece, best, reason);
        for (Piece other : evicted) {
            if (best.head.strain() > limit(Tolerance.NARROW)) {
                moveToBest(other, targets(other), "it makes room for " + piece.deployment.name());
            }
        }
        return true;
    }

    private List<Piece> evictable(Group group, Piece newcomer) {
        return movable(group).stream()
                .filter(piece -> !piece.deployment.equals(newcomer.deployment) && piece.leading < newcomer.leading / 2)
                .limit(Math.min(
                        MOST_EVICTED, CHANGES_AT_ONCE - loadSnapshot.underWay().size() - decisions.size() - 1))
                .toList();
    }

    private static double largestPart(Machine machine) {
        return machine.groups.stream()
                .flatMap(group -> group.pieces.stream())
                .mapToDouble(piece -> piece.leading)
                .max()
                .orElse(0);
    }

    /** Changes a leader, if that gives more relief than {@code toBeat}. */
    private boolean lendLead(Machine machine, double toBeat, String reason) {
        Group chosen = null;
        String successor = "";
        double most = Math.max(toBeat, tolerance.leastRelief() * machine.cores);
        for (Group group : machine.groups) {
            if (!group.head.equals(machine) || group.pieces.isEmpty() || !mayChangeLeader(group)) {
                continue;
            }
            // If even following it would overload the machine, its parts must leave anyway, and would be paused twice.
            if (toBeat > 0 && group.following / machine.capacity > EASY / 2) {
                continue;
            }
            // A successor that several parts overload would only have to pass them on.
            double bearable = group.pieces.stream()
                                    .filter(piece -> Costs.talks(piece.uses()))
                                    .count()
                            > 1
                    ? limit(Tolerance.WIDE)
                    : Double.MAX_VALUE;
            for (String server : group.shard.copies()) {
                if (server.equals(group.leader) || !Leads.allowed(loadSnapshot.catalog(), group, server)) {
                    continue;
                }
                double relief =
                        (machineLoads.stress() - withLeader(group, server, machineLoads::stress)) / machine.price();
                double strain = withLeader(group, server, machineLoads.machineOf(server)::strain);
                if (relief > Math.max(most, toll(machine) * group.leading)
                        && strain <= Math.min(LEAD_MARGIN * machine.strain(), bearable)) {
                    chosen = group;
                    successor = server;
                    most = relief;
                }
            }
        }
        if (chosen != null) {
            lead(chosen, successor, reason);
        }
        return chosen != null;
    }

    private @Nullable Option bestMove(Piece piece, Machine machine, double leastRelief) {
        double least = Math.max(leastRelief, toll(machine, piece));
        double windfall = tolerance.equals(Tolerance.NARROW) ? 0 : windfall(piece, machine);
        double strain = machine.strain();
        Option best = null;
        for (Group to : targets(piece)) {
            double relief =
                    (machineLoads.stress() - withMove(piece, to, machineLoads::stress) - windfall) / machine.price();
            String clients = piece.demand.clientSite();
            if (site(piece.group).equals(clients) && !site(to).equals(clients)) {
                relief *= AWAY_FROM_CLIENTS;
            }
            if (pilesUp(piece, to)) {
                relief *= BESIDE_SIBLINGS;
            }
            relief -= copying(piece, to);
            if (relief > (best == null ? least : best.relief()) && withMove(piece, to, machine::strain) < strain) {
                best = new Option(piece, to, relief);
            }
        }
        return best;
    }

    /** What the piece's leaving would gain its other followers, beyond what it would gain usual ones. A slow follower delays no commit. */
    private double windfall(Piece piece, Machine relieved) {
        return piece.group.followers.stream()
                .filter(follower -> !follower.equals(relieved))
                .mapToDouble(follower -> follower.stress() - machineLoads.without(List.of(piece), follower::stress))
                .map(gain -> Math.max(0, gain - usualPrice() * piece.following))
                .sum();
    }

    /** The stress that a further core of work adds to a machine that has its share. */
    private double usualPrice() {
        return 4 * Math.pow(level, 3) / machineLoads.largestCapacity();
    }

    private static double copying(Piece piece, Group to) {
        return Costs.copying(piece.demand.backlogBytes(), to.shard.copies().size());
    }

    /** Moves that even out nothing, and so must leave every machine at ease. */
    private void tidy() {
        for (Group group : machineLoads.groups()) {
            for (Piece piece : movable(group)) {
                if (!hasRoom() || !isFree(piece) || !Costs.talks(piece.uses())) {
                    continue;
                }
                String clients = piece.demand.clientSite();
                if (isHomeless(group.shard)) {
                    moveToBest(piece, targets(piece), "the server of shard " + group.shard.id() + " has left");
                } else if (clients != null
                        && !clients.equals(site(group))
                        && NEARNESS * piece.leading > copying(piece, group)
                        && !loadSnapshot.broughtNear().contains(piece.name())) {
                    List<Group> near = targets(piece).stream()
                            .filter(to -> clients.equals(site(to)) && !pilesUp(piece, to) && hasRoomFor(piece, to))
                            .toList();
                    moveToBest(piece, near, "its clients are at site " + clients);
                }
            }
        }
    }

    /** Whether the move would spread the partitions of the piece's connector less evenly over the machines. */
    private static boolean pilesUp(Piece piece, Group to) {
        long epoch = piece.deployment.layout().epoch();
        return epoch != 0
                && !to.head.equals(piece.group.head)
                && partitionsLed(to.head, epoch) >= partitionsLed(piece.group.head, epoch);
    }

    /** An epoch is a version of the catalog, so no two connectors share one. */
    private static long partitionsLed(Machine machine, long epoch) {
        return machine.groups.stream()
                .filter(group -> group.head.equals(machine))
                .flatMap(group -> group.pieces.stream())
                .filter(piece -> piece.deployment.layout().epoch() == epoch)
                .count();
    }

    private boolean hasRoomFor(Piece piece, Group to) {
        double allowed = Math.max(limit(Tolerance.NARROW), piece.group.head.strain());
        return withMove(piece, to, to.head::strain) <= allowed
                && withMove(piece, to, machineLoads::stress) - machineLoads.stress()
                        <= Tolerance.NARROW.leastRelief() * Math.pow(allowed, 4) + worthOfNearness(piece, to);
    }

    /** In stress, on a machine that is just within the band. */
    private double worthOfNearness(Piece piece, Group to) {
        return Math.pow(limit(Tolerance.NARROW), 3) * 4 * NEARNESS * piece.leading / to.head.capacity;
    }

    private void moveToBest(Piece piece, List<Group> targets, String reason) {
        targets.stream()
                .min(Comparator.comparingDouble(to -> withMove(piece, to, machineLoads::stress)))
                .ifPresent(to -> move(piece, to, reason));
    }

    private List<Piece> movable(Group group) {
        return group.pieces.stream()
                .filter(piece -> piece.leading > 0 && isFree(piece))
                .sorted(Comparator.<Piece>comparingDouble(piece -> piece.leading)
                        .reversed())
                .limit(PIECES_PER_SHARD)
                .toList();
    }

    private boolean isFree(Piece piece) {
        return !takenConnectors.contains(piece.deployment.name())
                && !loadSnapshot.restingParts().contains(piece.name())
                && !Mobility.movable(piece.deployment).isEmpty()
                && canMoveAt(piece.group);
    }

    /** The cheapest shards of each site, and those that already talk with the part's neighbours. */
    private List<Group> targets(Piece piece) {
        Set<Group> targets = new LinkedHashSet<>(cheapest());
        // A hub with many neighbours has no one place beside them.
        if (piece.neighbours.size() <= Shard.COPIES) {
            piece.neighbours.forEach(neighbour -> neighbour
                    .group
                    .head
                    .peers
                    .keySet()
                    .forEach(peer -> peer.groups.stream()
                            .filter(group -> group.head.equals(peer) && isOpen(group))
                            .limit(1)
                            .forEach(targets::add)));
        }
        return targets.stream().filter(to -> mayGo(piece, to)).toList();
    }

    private boolean mayGo(Piece piece, Group to) {
        return Mobility.allows(loadSnapshot.catalog(), piece.deployment.layout(), piece.place, to.shard)
                && (to.shard.lentTo() == null || !Leads.isTied(piece.place))
                && (!Leads.isHub(piece.place) || to.shard.site().equals(piece.group.shard.site()));
    }

    private List<Group> cheapest() {
        if (cheapest == null) {
            Map<List<Object>, Integer> taken = new HashMap<>();
            cheapest = new ArrayList<>();
            List<Group> open = machineLoads.groups().stream()
                    .filter(this::isOpen)
                    .sorted(Comparator.comparingDouble(Planner::price))
                    .toList();
            for (Group group : open) {
                if (taken.merge(List.of(group.shard.site(), group.shard.siteDurable()), 1, Integer::sum)
                        <= TARGETS_PER_SITE) {
                    cheapest.add(group);
                }
            }
        }
        return cheapest;
    }

    /** A follower does about a quarter of a leader's work. */
    private static double price(Group group) {
        return group.head.price()
                + group.followers.stream().mapToDouble(Machine::price).sum() / 4;
    }

    private boolean isOpen(Group group) {
        return canMoveAt(group)
                && isHealthy(group)
                && !isHomeless(group.shard)
                && !loadSnapshot.shunned().contains(group.shard.id());
    }

    private boolean canMoveAt(Group group) {
        int shard = group.shard.id();
        return !group.shard.moving()
                && !changingLeader.contains(shard)
                && loadSnapshot.leaders().containsKey(shard)
                && movesByShard.getOrDefault(shard, 0) < MOVES_PER_SHARD;
    }

    private boolean isHealthy(Group group) {
        return group.leader.equals(group.shard.preferred())
                && group.shard.copies().stream().allMatch(machineLoads::isWorking);
    }

    /** Such a shard shares a machine with another, which makes the batches of both smaller. */
    private boolean isHomeless(Shard shard) {
        Enrolment home =
                shard.home() == null ? null : loadSnapshot.catalog().servers().get(shard.home());
        return home == null || home.state() == Enrolment.State.DRAINING;
    }

    private boolean mayChangeLeader(Group group) {
        return canMoveAt(group)
                && isHealthy(group)
                && !movesByShard.containsKey(group.shard.id())
                && !loadSnapshot.restingShards().contains(group.shard.id());
    }

    private String site(Group group) {
        Server leader = loadSnapshot.catalog().server(group.leader);
        return Objects.requireNonNull(leader).site();
    }

    /** The relief, in cores, that a move of the piece must bring the machine. */
    private double toll(Machine machine, Piece piece) {
        boolean led = piece.group.head.equals(machine);
        if (tolerance.equals(Tolerance.NARROW)) {
            return tolerance.toll() * (led ? piece.leading : piece.following);
        }
        return (isBystander(piece, machine) ? tolerance.toll() : toll(machine)) * piece.leading;
    }

    /** It keeps up, and would be paused for another connector's sake, or for a follower, for which its commits need not wait. */
    private boolean isBystander(Piece piece, Machine machine) {
        return !verdict.suffering().contains(piece.deployment.name())
                && (!piece.group.head.equals(machine) || verdict.harmful().contains(machine.name));
    }

    private double toll(Machine machine) {
        // However much a single part must put on some other machine, one that is over its capacity falls behind.
        double urgent = Math.min(URGENT * attainable, Math.max(1, URGENT * level));
        return (machine.strain() > urgent ? Tolerance.NARROW : tolerance).toll();
    }

    private double limit(Tolerance allowed) {
        return Math.max(level * allowed.band() + allowed.slack(), Math.min(level * COMFORT_BAND, allowed.comfort()));
    }

    private boolean hasRoom() {
        return loadSnapshot.underWay().size() + decisions.size() < CHANGES_AT_ONCE;
    }

    private double withMove(Piece piece, Group to, DoubleSupplier figure) {
        Group from = piece.group;
        machineLoads.move(piece, to);
        double result = figure.getAsDouble();
        machineLoads.move(piece, from);
        return result;
    }

    private double withLeader(Group group, String server, DoubleSupplier figure) {
        String leader = group.leader;
        machineLoads.lead(group, server);
        double result = figure.getAsDouble();
        machineLoads.lead(group, leader);
        return result;
    }

    private void move(Piece piece, Group to, String reason) {
        Group from = piece.group;
        decide(new Decision.Move(
                piece.deployment.name(), piece.name(), from.shard.id(), to.shard.id(), from.leader, to.leader, reason));
        machineLoads.settle(piece, to);
    }

    private void lead(Group group, String server, String reason) {
        decide(new Decision.Lead(group.shard.id(), group.leader, server, reason));
        machineLoads.lead(group, server);
    }

    private void decide(Decision decision) {
        decisions.add(decision);
        reserve(decision);
        cheapest = null;
    }

    private void reserve(Decision decision) {
        switch (decision) {
            case Decision.Lead lead -> changingLeader.add(lead.shard());
            case Decision.Move move -> {
                takenConnectors.add(move.connector());
                movesByShard.merge(move.shard(), 1, Integer::sum);
                movesByShard.merge(move.toShard(), 1, Integer::sum);
            }
        }
    }
}
