package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Layout.PartPlace;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.load.ServerLoad;
import dev.tidelock.cluster.load.Traffic;
import dev.tidelock.cluster.load.Usage;
import dev.tidelock.cluster.shard.query.BufferTotals;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Partitioning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded cluster of two-core machines at three sites, under Quaymark's mix, a second at a time. Its machines are
 * charged by their clients and the items that pass through them, which is not how the balancer reckons.
 */
final class World {
    static final List<String> SITES = List.of("a", "b", "c");
    private static final int ITEM_BYTES = 512;
    private static final double CORES_PER_COPY_OF_AN_ITEM = 4e-6;
    private static final double CORES_PER_CLIENT = 0.004;
    private static final double IDLE_CORES = 0.2;
    private static final double MOVE_SECONDS = 2;
    private static final double PAUSE_SECONDS = 0.3;

    /** A put's wait on an idle machine, and behind its writer's whole window. */
    private static final double LEAST_WAIT_SECONDS = 0.008;

    private static final double MOST_WAIT_SECONDS = 0.12;

    /** The work that fills a machine. Its batches grow with its load, so real ones are busy by about the cube root of that. */
    private static final double FULL_CORES = 3.9;

    /** What one part does for each of its connector's puts. */
    private record Role(double puts, double takes, int clients, int neighbours) {}

    private record Kind(String name, int copies, double share, List<Role> parts) {}

    private static final Role SPOKE = new Role(0, 1, 1, 1);
    private static final Role LANES = new Role(1 / 3.0, 0, 13, 1);
    private static final List<Kind> QUAYMARK = List.of(
            new Kind("manifest", 80, 0.44, List.of(new Role(1, 4, 5, 0))),
            new Kind("clearance", 40, 0.24, List.of(new Role(1, 2, 3, 2), SPOKE, SPOKE)),
            new Kind("dispatch", 20, 0.15, List.of(new Role(1, 1, 15, 0))),
            new Kind("gate", 6, 0.12, List.of(new Role(1 / 3.0, 1, 14, 2), LANES, LANES)),
            new Kind("berthing", 10, 0.05, List.of(new Role(1, 1, 6, 0))));

    record Made(Decision decision, double at) {}

    final Map<String, Double> shares = new LinkedHashMap<>();
    final Map<String, Double> speeds = new HashMap<>();
    /** How many times as long as others a machine's processor takes for the same work. */
    final Map<String, Double> dearness = new HashMap<>();

    /** The share of its time that a machine's host takes. Unlike a speed, its servers can read that. */
    final Map<String, Double> steal = new HashMap<>();

    /** The share of a machine's time that is lost in a way that its servers do not count, as to their compiler. */
    final Map<String, Double> unexplained = new HashMap<>();

    /** By connector, how many seconds' worth of puts its writers hold. */
    final Map<String, Double> behind = new HashMap<>();

    final Map<String, String> clientSites = new HashMap<>();
    final Map<String, Long> backlogs = new HashMap<>();
    final Set<String> hobbling = new HashSet<>();
    final Set<String> silent = new HashSet<>();
    final Set<String> demoted = new HashSet<>();
    final List<Made> made = new ArrayList<>();
    Catalog catalog = Catalog.EMPTY;
    double rate;
    double noise = 0.1;
    int machineCores = 2;
    boolean movesFail;
    double now;

    private final Random random;
    private final Map<Integer, String> standIns = new HashMap<>();
    private Balancer balancer = new Balancer();
    private final Map<List<Object>, Role> roles = new HashMap<>();
    private final List<Made> underWay = new ArrayList<>();
    private int servers;

    /** Deploys without regard to traffic. */
    World(long seed, int machines, double rate) {
        random = new Random(seed);
        this.rate = rate;
        grow(machines);
        int[] turns = new int[SITES.size() + 1];
        for (Kind kind : QUAYMARK) {
            for (int copy = 1; copy <= kind.copies(); copy++) {
                deploy(kind.name() + "-" + copy, kind, turns, null);
            }
        }
        reshuffle();
    }

    /** Adds machines, whose shards have their copies on each other. */
    void grow(int machines) {
        List<Integer> added =
                IntStream.range(servers, servers + machines).boxed().toList();
        servers += machines;
        List<List<Integer>> bySite = IntStream.range(0, 3)
                .mapToObj(site ->
                        shuffled(added.stream().filter(i -> i % 3 == site).toList()))
                .toList();
        edit(edit -> added.forEach(i -> {
            String site = SITES.get(i % 3);
            Server server = new Server("s" + i, site, "m" + i, "", "", "", 0);
            edit.put(new Enrolment(server, Enrolment.State.ACTIVE, "0.2.0"));
            List<String> copies = new ArrayList<>(List.of(server.id()));
            for (int on = 1; on < 3; on++) {
                List<Integer> there = bySite.get((i + on) % 3);
                copies.add("s" + there.get((i / 3 + on) % there.size()));
            }
            edit.put(Shard.of(i + 1, site, false, server.id(), copies));
        }));
    }

    /** Drains all but the first servers, whose copies go to those that stay at the same site. */
    void drainTo(int staying) {
        edit(edit -> {
            IntStream.range(staying, servers)
                    .forEach(i -> edit.put(catalog.requireServer("s" + i).in(Enrolment.State.DRAINING)));
            catalog.dataShards()
                    .forEach(shard -> edit.put(shard.restingOn(shard.copies().stream()
                            .map(id -> "s" + Integer.parseInt(id.substring(1)) % staying)
                            .toList())));
        });
    }

    void reshuffle() {
        for (Kind kind : QUAYMARK) {
            List<Integer> ranked =
                    shuffled(IntStream.rangeClosed(1, kind.copies()).boxed().toList());
            double sum =
                    ranked.stream().mapToDouble(rank -> Math.pow(rank, -0.99)).sum();
            for (int copy = 1; copy <= kind.copies(); copy++) {
                shares.put(kind.name() + "-" + copy, kind.share() * Math.pow(ranked.get(copy - 1), -0.99) / sum);
            }
        }
    }

    /** Its shards go to their next copies, and their connectors stand still for a second. */
    void kill(String server) {
        silent.add(server);
        catalog.dataShards().stream()
                .filter(shard -> shard.preferred().equals(server))
                .forEach(shard -> {
                    standIns.put(
                            shard.id(),
                            shard.copies().stream()
                                    .filter(copy -> !copy.equals(server))
                                    .findFirst()
                                    .orElseThrow());
                    catalog.deployments().on(shard.id()).forEach(row -> behind.merge(row.name(), 1.0, Double::sum));
                });
    }

    /** As when the catalog gets a new leader. */
    void replaceBalancer() {
        balancer = new Balancer();
    }

    String leader(Shard shard) {
        return standIns.getOrDefault(shard.id(), shard.preferred());
    }

    void edit(Consumer<Edit> change) {
        catalog = Catalogs.edited(catalog, change);
    }

    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            now++;
            underWay.removeIf(this::ends);
            for (Decision decision : balancer.review(catalog, measure(), now)) {
                made.add(new Made(decision, now));
                underWay.add(made.getLast());
            }
        }
    }

    long decisionsSince(double time) {
        return made.stream().filter(one -> one.at() > time).count();
    }

    /** The busiest machine's share of its speed, over the least that any placement could give it. */
    double excess() {
        Map<String, Double> cores = cores();
        double hottestPart = 0;
        for (Deployment deployment : catalog.deployments().stream().toList()) {
            for (PartPlace part : deployment.layout().parts()) {
                hottestPart = Math.max(hottestPart, IDLE_CORES + leading(deployment, part));
            }
        }
        double mean = cores.values().stream().mapToDouble(x -> x).sum()
                / cores.keySet().stream().mapToDouble(this::speed).sum();
        return cores.keySet().stream()
                        .mapToDouble(server -> Objects.requireNonNull(cores.get(server)) / speed(server))
                        .max()
                        .orElseThrow()
                / Math.max(mean, hottestPart);
    }

    /** By active server. */
    Map<String, Double> cores() {
        Map<String, Double> cores = new HashMap<>();
        catalog.members().stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .forEach(enrolment -> cores.put(enrolment.server().id(), IDLE_CORES));
        catalog.deployments().stream()
                .forEach(deployment -> deployment.layout().parts().forEach(part -> {
                    Shard shard = shard(part.shard());
                    double following = 1.5 * carried(deployment, part) * CORES_PER_COPY_OF_AN_ITEM;
                    shard.copies()
                            .forEach(server -> cores.merge(
                                    server,
                                    server.equals(leader(shard)) ? leading(deployment, part) : following,
                                    Double::sum));
                }));
        cores.replaceAll((server, usual) -> usual * dearness.getOrDefault(server, 1.0));
        return cores;
    }

    String hottest() {
        return hottest("");
    }

    String hottest(String kind) {
        return shares.entrySet().stream()
                .filter(share -> share.getKey().startsWith(kind))
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    String busiest() {
        return Collections.max(cores().entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    Layout layout(String connector) {
        return catalog.requireDeployed(connector).layout();
    }

    Shard shard(int id) {
        return Objects.requireNonNull(catalog.shards().get(id));
    }

    /** Where the part is led. */
    Server serverOf(PartPlace part) {
        return catalog.requireServer(leader(shard(part.shard()))).server();
    }

    /** Divides each connector that is offered over so many puts a second, or half as many if it is cut, as an operator would. */
    void partitionEvery(double puts) {
        int[] turns = new int[SITES.size() + 1];
        for (Kind kind : QUAYMARK) {
            for (int copy = 1; copy <= kind.copies(); copy++) {
                String name = kind.name() + "-" + copy;
                double share = Objects.requireNonNull(shares.get(name));
                int count = (int) Math.ceil(rate * share / (kind.parts().size() > 1 ? puts / 2 : puts));
                if (count > 1) {
                    shares.put(name, 0.0);
                    var partitioning = new Partitioning(count, null, catalog.version(), Map.of());
                    for (int index = 0; index < count; index++) {
                        shares.put(PartitionNames.of(name, index), share / count);
                        deploy(PartitionNames.of(name, index), kind, turns, partitioning);
                    }
                }
            }
        }
    }

    /** The most items that a server sends, over the mean. A leader sends each to its followers, its readers and across its cuts. */
    double unevennessOfUplinks() {
        Map<String, Double> sent = new HashMap<>();
        catalog.deployments().stream()
                .forEach(deployment -> deployment.layout().parts().forEach(part -> {
                    Role role = role(deployment, part);
                    double acrossCuts = role.puts() == 0 || role.takes() == 0
                            ? 1 - role.takes()
                            : role.puts() == 1 ? role.neighbours() : 0;
                    double fed = traffic(deployment, part, 1).heavyBytes() / ITEM_BYTES;
                    sent.merge(
                            serverOf(part).id(),
                            carried(deployment, part) * (2 + acrossCuts) + rate(deployment) * role.takes() - fed,
                            Double::sum);
                    shard(part.shard()).copies().stream()
                            .filter(server -> !server.equals(serverOf(part).id()))
                            .forEach(follower -> sent.merge(follower, fed / 2, Double::sum));
                }));
        return Collections.max(sent.values())
                / (sent.values().stream().mapToDouble(items -> items).sum() / servers);
    }

    private static Layout layout(long id, List<PartPlace> parts, @Nullable Partitioning partitioning) {
        return new Layout(
                id,
                "",
                new Layout.Size(1, 1, 1, 0),
                parts,
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                Lineage.NONE,
                null,
                Layout.FORMAT,
                partitioning);
    }

    void put(String connector, Layout layout) {
        edit(edit -> edit.put(new Deployment(connector, new State.Running(layout))));
    }

    private void deploy(String name, Kind kind, int[] turns, @Nullable Partitioning partitioning) {
        boolean cut = kind.parts().size() > 1;
        int hub = random.nextInt(2);
        List<Integer> shards = IntStream.range(0, kind.parts().size())
                .mapToObj(part -> cut
                        ? 1 + (hub + part) % 3 + 3 * (turns[(hub + part) % 3]++ % (servers / 3))
                        : servers - turns[3]++ % servers)
                .toList();
        List<PartPlace> parts = shards.stream()
                .map(shard -> new PartPlace(
                        shard,
                        1,
                        shard.equals(shards.getFirst()) ? shards.subList(1, shards.size()) : shards.subList(0, 1),
                        new Layout.Ties(cut, false, !cut),
                        null))
                .toList();
        put(name, layout(catalog.version(), parts, partitioning));
        parts.forEach(
                part -> roles.put(List.of(name, part.origin()), kind.parts().get(shards.indexOf(part.shard()))));
    }

    private boolean ends(Made one) {
        if (now < one.at() + MOVE_SECONDS) {
            return false;
        }
        switch (one.decision()) {
            case Decision.Lead lead -> edit(edit -> edit.put(shard(lead.shard()).ledBy(lead.to())));
            case Decision.Move move -> {
                if (!movesFail) {
                    behind.merge(move.connector(), PAUSE_SECONDS, Double::sum);
                    put(move.connector(), layout(move.connector()).moved(move.shard(), move.toShard()));
                }
            }
        }
        balancer.ended(one.decision(), !movesFail || one.decision() instanceof Decision.Lead, now);
        return true;
    }

    private Map<String, ServerLoad> measure() {
        Map<String, List<ServerLoad.PartLoad>> parts = new HashMap<>();
        Map<String, Double> cores = cores();
        catalog.deployments().stream().forEach(deployment -> {
            double fullness = deployment.layout().parts().stream()
                    .mapToDouble(part -> fullness(part, cores))
                    .max()
                    .orElseThrow();
            double wanted = 1 + behind.getOrDefault(deployment.name(), 0.0);
            double completed = Math.min(wanted, 1 / fullness);
            behind.put(deployment.name(), wanted - completed);
            double wait = wanted > completed
                    ? MOST_WAIT_SECONDS
                    : Math.min(MOST_WAIT_SECONDS, LEAST_WAIT_SECONDS / (1 - fullness));
            double swing = completed * Math.max(0, 1 + noise * random.nextGaussian());
            for (PartPlace part : deployment.layout().parts()) {
                parts.computeIfAbsent(serverOf(part).id(), _ -> new ArrayList<>())
                        .add(new ServerLoad.PartLoad(
                                deployment.name(),
                                deployment.layout().id(),
                                part.shard(),
                                traffic(deployment, part, swing),
                                clientSites.get(deployment.name()),
                                new BufferTotals(0, backlogs.getOrDefault(deployment.name(), 0L), 0, 0, 0, List.of()),
                                role(deployment, part).puts() > 0 ? wait : null));
            }
        });
        Map<String, Set<Integer>> led = catalog.dataShards().stream()
                .collect(Collectors.groupingBy(this::leader, Collectors.mapping(Shard::id, Collectors.toSet())));
        Map<String, ServerLoad> loads = new HashMap<>();
        cores.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .filter(server -> !silent.contains(server.getKey()))
                .forEach(server -> loads.put(
                        server.getKey(),
                        new ServerLoad(
                                usage(
                                        server.getValue(),
                                        speed(server.getKey()),
                                        steal.getOrDefault(server.getKey(), 0.0),
                                        fullness(server.getKey(), cores)),
                                led.getOrDefault(server.getKey(), Set.of()),
                                parts.getOrDefault(server.getKey(), List.of()).stream()
                                        .filter(part -> !Traffic.NONE.equals(part.traffic()))
                                        .toList(),
                                demoted.contains(server.getKey()),
                                led.getOrDefault(server.getKey(), Set.of()))));
        return loads;
    }

    private double fullness(String server, Map<String, Double> cores) {
        return Math.cbrt(cores.getOrDefault(server, 0.0) / FULL_CORES)
                / speed(server)
                / (1 - unexplained.getOrDefault(server, 0.0));
    }

    /** Threads wait for their own machine's work, and for whatever else has taken its time. */
    private Usage usage(double cores, double speed, double stolen, double fullness) {
        double busy = Math.min(cores, speed);
        double waiting = busy * (0.1 + 0.7 * busy * busy + 1 / speed - 1) * Math.exp(0.3 * random.nextGaussian());
        return new Usage(
                machineCores,
                busy * Math.exp(0.1 * random.nextGaussian()),
                0,
                busy / 4,
                waiting,
                stolen + 0.05 * random.nextDouble(),
                random.nextInt(200) == 0 ? 0.5 : 0,
                Math.min(1, fullness));
    }

    private Traffic traffic(Deployment deployment, PartPlace part, double swing) {
        Role role = role(deployment, part);
        double all = swing * rate(deployment);
        double operations = all * (role.puts() + role.takes());
        return new Traffic(
                all * role.puts(),
                all * role.takes(),
                role.neighbours() == 1 ? 0 : all * (1 + role.takes()),
                operations + 2 * all * role.takes(),
                Math.min(operations, 70.0 * role.clients()),
                operations * ITEM_BYTES,
                all * role.takes() * ITEM_BYTES > role.clients() * 3e6 ? all * role.takes() * ITEM_BYTES : 0,
                swing * carried(deployment, part) * ITEM_BYTES);
    }

    /** That of its leader, which does half as much again beside a follower that is no help. */
    private double fullness(PartPlace part, Map<String, Double> cores) {
        boolean hobbled = shard(part.shard()).copies().stream().anyMatch(hobbling::contains);
        return fullness(serverOf(part).id(), cores) * (hobbled ? 1.5 : 1);
    }

    private double leading(Deployment deployment, PartPlace part) {
        Role role = role(deployment, part);
        return CORES_PER_CLIENT * role.clients() * Math.min(1, rate(deployment) / 200)
                + CORES_PER_COPY_OF_AN_ITEM
                        * (rate(deployment) * (role.puts() + role.takes())
                                + carried(deployment, part) * (2 + role.neighbours()));
    }

    private double carried(Deployment deployment, PartPlace part) {
        Role role = role(deployment, part);
        return rate(deployment) * (role.takes() > 0 ? 1 : role.puts());
    }

    private Role role(Deployment deployment, PartPlace part) {
        return Objects.requireNonNull(roles.get(List.of(deployment.name(), part.origin())));
    }

    private double rate(Deployment deployment) {
        return rate * shares.getOrDefault(deployment.name(), 0.0);
    }

    private double speed(String server) {
        return speeds.getOrDefault(server, 1.0) * (1 - steal.getOrDefault(server, 0.0));
    }

    private <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
