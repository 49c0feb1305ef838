package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.balance.LoadSnapshot.Demand;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/**
 * Weighs each machine's work, and keeps the weights right while changes are tried out. A machine's <i>strain</i> is its
 * work over its capacity, or that of its uplink if that is more. The <i>stress</i> is the sum of all those to the fourth power, so it
 * is least when they are even, and the busiest machines count most.
 */
final class MachineLoads {
    static final class Machine {
        final String name;
        final double capacity;
        final List<Group> groups = new ArrayList<>();
        /** For each machine that it exchanges messages with, how many reasons it has to. */
        final Map<Machine, Integer> peers = new LinkedHashMap<>();

        double cores;

        /** What it sends, as the cores that would strain it as much. */
        double uplink;
        /** Whether it has a server that is there, and may be given work. */
        boolean working;

        Machine(String name, double capacity) {
            this.name = name;
            this.capacity = capacity;
        }

        double strain() {
            return Math.max(cores, uplink) / capacity;
        }

        double stress() {
            return fourth(cores / capacity) + fourth(uplink / capacity);
        }

        /** How much stress a further core of work would add. */
        double price() {
            return 4 * strain() * strain() * strain() / capacity;
        }
    }

    /** A shard. */
    static final class Group {
        final Shard shard;
        final List<Piece> pieces = new ArrayList<>();
        String leader;
        Machine head;
        List<Machine> followers = List.of();
        double leading;
        double following;
        double sentLeading;
        double sentFollowing;
        double uses;

        Group(Shard shard, String leader, Machine head) {
            this.shard = shard;
            this.leader = leader;
            this.head = head;
        }
    }

    /** A part. */
    static final class Piece {
        final Deployment deployment;
        final Layout.PartPlace place;
        final Demand demand;
        final double leading;
        final double following;
        final List<Piece> neighbours = new ArrayList<>();
        Group group;

        Piece(Deployment deployment, Layout.PartPlace place, Demand demand, Group group) {
            this.deployment = deployment;
            this.place = place;
            this.demand = demand;
            this.group = group;
            leading = Costs.leading(demand.traffic(), place.neighbours().size()) + demand.surplus();
            following = Costs.following(demand.traffic());
        }

        PartName name() {
            return new PartName(deployment.layout().id(), place.origin());
        }

        double sentLeading() {
            return Costs.sentLeading(demand.traffic(), place.neighbours().size());
        }

        double uses() {
            return demand.traffic().uses();
        }
    }

    private final LoadSnapshot loadSnapshot;
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final Map<Integer, Group> groups = new LinkedHashMap<>();
    private double stress;

    /** What a byte a second adds to an {@link Machine#uplink}. */
    private double coresPerByte;

    MachineLoads(LoadSnapshot loadSnapshot) {
        this.loadSnapshot = loadSnapshot;
        Catalog catalog = loadSnapshot.catalog();
        catalog.dataShards().forEach(this::addGroup);
        // A connector that asks for nothing costs nothing, wherever it runs.
        loadSnapshot.demands().keySet().stream()
                .map(PartName::deployment)
                .distinct()
                .flatMap(id -> Stream.ofNullable(catalog.deployments().withLayout(id)))
                .sorted(Comparator.comparing(Deployment::name))
                .forEach(this::addPieces);
        groups.values().forEach(group -> chargeGroup(group, 1));
        weighUplinks();
        loadSnapshot.underWay().forEach(this::apply);
    }

    /**
     * Charges for one shard on each machine as if it were busy. The first part on an idle shard would otherwise bear
     * the whole cost of its records, and no single move would ever seem worth that.
     */
    void openHomes() {
        Set<Machine> opened = new HashSet<>();
        for (Group group : groups()) {
            String home = group.shard.home();
            if (home != null && isWorking(home) && !group.shard.siteDurable() && opened.add(machineOf(home))) {
                chargeGroup(group, -1);
                group.uses += Costs.RECORDS;
                chargeGroup(group, 1);
            }
        }
    }

    Collection<Machine> machines() {
        return machines.values();
    }

    Collection<Group> groups() {
        return groups.values();
    }

    double stress() {
        return stress;
    }

    /** The strain that every working machine would have if the work could be shared evenly. */
    double meanStrain() {
        double capacity = machines().stream()
                .filter(machine -> machine.working)
                .mapToDouble(machine -> machine.capacity)
                .sum();
        return machines().stream().mapToDouble(machine -> machine.cores).sum() / Math.max(capacity, Double.MIN_NORMAL);
    }

    double largestCapacity() {
        return machines().stream()
                .mapToDouble(machine -> machine.capacity)
                .max()
                .orElse(1);
    }

    Machine machineOf(String id) {
        Server server = loadSnapshot.catalog().server(id);
        return machines.computeIfAbsent(
                server == null ? id : server.machine(),
                name -> new Machine(
                        name,
                        loadSnapshot.capacities().getOrDefault(name, 1.0)
                                / loadSnapshot.corrections().getOrDefault(name, 1.0)));
    }

    boolean isWorking(String server) {
        Enrolment enrolment = loadSnapshot.catalog().servers().get(server);
        return enrolment != null
                && enrolment.state() == Enrolment.State.ACTIVE
                && loadSnapshot.present().contains(server);
    }

    void move(Piece piece, Group to) {
        chargeLinks(piece, -1);
        resize(piece.group, piece, -1);
        piece.group = to;
        resize(to, piece, 1);
        chargeLinks(piece, 1);
    }

    void lead(Group group, String leader) {
        chargeGroup(group, -1);
        group.pieces.forEach(piece -> chargeLinks(piece, -1));
        seat(group, leader);
        group.pieces.forEach(piece -> chargeLinks(piece, 1));
        chargeGroup(group, 1);
    }

    /** A figure as it would be if those pieces ran nowhere. */
    double without(List<Piece> pieces, DoubleSupplier figure) {
        pieces.forEach(piece -> resize(piece.group, piece, -1));
        double result = figure.getAsDouble();
        pieces.forEach(piece -> resize(piece.group, piece, 1));
        return result;
    }

    /** As {@link #move}, and for good. */
    void settle(Piece piece, Group to) {
        piece.group.pieces.remove(piece);
        to.pieces.add(piece);
        move(piece, to);
    }

    private void apply(Decision decision) {
        Group group = Objects.requireNonNull(groups.get(decision.shard()));
        switch (decision) {
            case Decision.Lead lead -> {
                if (group.shard.intended().contains(lead.to())) {
                    lead(group, lead.to());
                }
            }
            case Decision.Move move ->
                group.pieces.stream()
                        .filter(piece -> piece.deployment.name().equals(move.connector()))
                        .findAny()
                        .ifPresent(piece -> settle(piece, Objects.requireNonNull(groups.get(move.toShard()))));
        }
    }

    /**
     * No machine says what its uplink can carry. So the least that the busiest must send, which is the mean or what one part
     * sends, counts as much as the mean machine's work. If one part sends over twice the mean, its uplink gives out long before any that a move could spare.
     */
    private void weighUplinks() {
        double sent = groups().stream()
                .mapToDouble(group -> group.sentLeading + group.sentFollowing * group.followers.size())
                .sum();
        double cores = machines().stream().mapToDouble(machine -> machine.cores).sum();
        double byOnePart = groups().stream()
                .flatMap(group -> group.pieces.stream())
                .mapToDouble(Piece::sentLeading)
                .max()
                .orElse(0);
        double least = Math.max(sent, byOnePart * machines.size());
        coresPerByte = sent <= 0 || least > 2 * sent ? 0 : Math.min(cores / least, Costs.MOST_PER_SENT_BYTE);
        groups().forEach(group -> chargeUplinks(group, 1));
    }

    private void chargeUplinks(Group group, int sign) {
        charge(group.head, 0, sign * group.sentLeading * coresPerByte);
        group.followers.forEach(follower -> charge(follower, 0, sign * group.sentFollowing * coresPerByte));
    }

    private void addGroup(Shard shard) {
        String known = loadSnapshot.leaders().get(shard.id());
        String leader = known != null && shard.intended().contains(known) ? known : shard.preferred();
        Group group = new Group(shard, leader, machineOf(leader));
        seat(group, leader);
        groups.put(shard.id(), group);
        for (String server : shard.intended()) {
            Machine machine = machineOf(server);
            machine.groups.add(group);
            machine.working |= isWorking(server);
        }
    }

    private void seat(Group group, String leader) {
        group.leader = leader;
        group.head = machineOf(leader);
        group.followers = group.shard.intended().stream()
                .filter(server -> !server.equals(leader))
                .map(this::machineOf)
                .toList();
    }

    private void addPieces(Deployment deployment) {
        Layout layout = deployment.layout();
        Map<Integer, Piece> byShard = new HashMap<>();
        for (Layout.PartPlace place : layout.parts()) {
            Group group = groups.get(place.shard());
            if (group != null) {
                Demand demand =
                        loadSnapshot.demands().getOrDefault(new PartName(layout.id(), place.origin()), Demand.NONE);
                Piece piece = new Piece(deployment, place, demand, group);
                byShard.put(place.shard(), piece);
                group.pieces.add(piece);
                add(group, piece, 1);
            }
        }
        byShard.forEach((shard, piece) -> piece.place.neighbours().forEach(other -> {
            Piece neighbour = byShard.get(other);
            if (neighbour != null && shard < other && Costs.talks(Math.min(piece.uses(), neighbour.uses()))) {
                piece.neighbours.add(neighbour);
                neighbour.neighbours.add(piece);
                link(piece.group.head, neighbour.group.head, 1);
            }
        }));
    }

    private void resize(Group group, Piece piece, int sign) {
        chargeGroup(group, -1);
        add(group, piece, sign);
        chargeGroup(group, 1);
    }

    private static void add(Group group, Piece piece, int sign) {
        group.leading += sign * piece.leading;
        group.following += sign * piece.following;
        group.sentLeading += sign * piece.sentLeading();
        group.sentFollowing += sign * Costs.sentFollowing(piece.demand.traffic());
        group.uses += sign * piece.uses();
    }

    private void chargeGroup(Group group, int sign) {
        chargeUplinks(group, sign);
        charge(group.head, sign * (group.leading + Costs.leadingRecords(group.uses)));
        for (Machine follower : group.followers) {
            charge(follower, sign * (group.following + Costs.followingRecords(group.uses)));
            if (Costs.talks(group.uses)) {
                link(group.head, follower, sign);
            }
        }
    }

    private void chargeLinks(Piece piece, int sign) {
        piece.neighbours.forEach(neighbour -> link(piece.group.head, neighbour.group.head, sign));
    }

    private void link(Machine one, Machine other, int sign) {
        if (!one.equals(other)) {
            countPeer(one, other, sign);
            countPeer(other, one, sign);
        }
    }

    private void countPeer(Machine machine, Machine peer, int sign) {
        int before = machine.peers.size();
        machine.peers.merge(peer, sign, (reasons, change) -> reasons + change == 0 ? null : reasons + change);
        charge(machine, (machine.peers.size() - before) * Costs.PEER);
    }

    private void charge(Machine machine, double cores) {
        charge(machine, cores, 0);
    }

    private void charge(Machine machine, double cores, double uplink) {
        stress -= machine.stress();
        machine.cores += cores;
        machine.uplink += uplink;
        stress += machine.stress();
    }

    private static double fourth(double strain) {
        return strain * strain * strain * strain;
    }
}
