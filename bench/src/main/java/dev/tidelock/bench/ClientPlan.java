package dev.tidelock.bench;

import dev.tidelock.bench.Workload.Division;
import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.bench.Workload.Role;
import dev.tidelock.keys.KeyHash;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.verify.Yields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of a run, with their rates and sites. Every process of the run works out the same. */
final class ClientPlan {
    /**
     * One client, or all that it does at one partition.
     *
     * @param number its place in the cast
     * @param port a partition's, if the connector has any
     * @param client its place among the entry's clients of the port
     * @param putsPerSecond its mean over the run; 0 unless it is an open-loop writer
     */
    record Member(
            int number,
            int entryIndex,
            Entry entry,
            Port port,
            int client,
            Slice slice,
            double putsPerSecond,
            String site) {
        boolean writes() {
            return entry.role().originates() || entry.role().answers();
        }

        Port putPort() {
            return entry.role().answers() ? new Port(port.connector(), entry.to()) : port;
        }
    }

    /** One entry's shares, from one reshuffle to the next. */
    private record Draw(long number, Map<Port, Double> shares) {}

    /** A writer's mean rate only sizes and divides the work, so a long run's is taken from this many draws. */
    private static final int DRAWS_AVERAGED = 64;

    // Roughly what a put and a message cost, and the rate from which a client's operations share messages.
    private static final double TAKES_PER_PUT = 2;
    private static final double TAKES_PER_MESSAGE = 10;
    private static final double MOST_MESSAGES_PER_SECOND = 200;

    private final List<Member> members = new ArrayList<>();
    private final Workload workload;
    private final List<String> sites;
    private final double rate;
    private final long seed;
    private final Map<Integer, Draw> latestDraws = new HashMap<>();
    private final IdentityHashMap<Entry, Double> meanWeights = new IdentityHashMap<>();
    private final Map<String, Integer> partitionCounts = new HashMap<>();

    /** Each partition, and each connector without any, with its place among them. */
    private final Map<String, Integer> connectors = new LinkedHashMap<>();

    /** The hot connectors are drawn {@code draws} times in the run. */
    ClientPlan(Workload workload, double rate, long seed, List<String> sites, long draws) {
        this.workload = workload;
        this.sites = sites;
        this.rate = rate;
        this.seed = seed;
        List<Map<Port, Double>> meanShares = Stream.<Map<Port, Double>>generate(HashMap::new)
                .limit(workload.load().size())
                .toList();
        Map<String, Double> peaks = new HashMap<>();
        long averaged = Math.min(draws, DRAWS_AVERAGED);
        for (long draw = 0; draw < averaged; draw++) {
            Map<String, Double> offered = new HashMap<>();
            for (int entryIndex = 0; entryIndex < meanShares.size(); entryIndex++) {
                Entry entry = workload.load().get(entryIndex);
                Map<Port, Double> means = meanShares.get(entryIndex);
                shares(entry, draw).forEach((port, share) -> {
                    means.merge(port, share / averaged, Double::sum);
                    offered.merge(port.connector(), rate * entry.share() * share, Double::sum);
                });
            }
            offered.forEach((name, puts) -> peaks.merge(name, puts, Math::max));
        }
        workload.deployments().forEach((name, deployment) -> {
            if (deployment.division() != null) {
                partitionCounts.put(name, deployment.division().countAt(peaks.getOrDefault(name, 0.0)));
            }
            connectorsOf(name).forEach(connector -> connectors.put(connector, connectors.size()));
        });
        for (int entryIndex = 0; entryIndex < meanShares.size(); entryIndex++) {
            Entry entry = workload.load().get(entryIndex);
            for (Port port : entry.ports()) {
                cast(entryIndex, port, rateOfEach(entry, port, meanShares.get(entryIndex)));
            }
        }
    }

    /** Adds an entry's clients of one port. */
    private void cast(int entryIndex, Port port, double putsPerSecond) {
        Entry entry = workload.load().get(entryIndex);
        Division division = workload.deployment(port.connector()).division();
        int count = partitionCount(port.connector());
        boolean puts = entry.role().originates();
        String key = division == null ? null : division.key();
        for (int partition = 0; partition < Math.max(1, count); partition++) {
            Port own = count == 0 ? port : port.in(partition);
            Slice slice =
                    puts && key != null ? Slice.of(entry.shape(), key, partition, count) : Slice.whole(entry.shape());
            for (int client = 0; client < entry.clients() && slice.share() > 0; client++) {
                if (count == 0
                        || !puts
                        || key != null
                        || partition == partitionOfName(entryIndex, port, client, count)) {
                    // Keeping a connector's clients at one site lets one process see all of its items.
                    int turn = connectors.size() >= sites.size()
                            ? connectors.getOrDefault(own.connector(), 0)
                            : members.size();
                    String site = entry.site() != null ? entry.site() : sites.get(turn % sites.size());
                    members.add(new Member(
                            members.size(),
                            entryIndex,
                            entry,
                            own,
                            client,
                            slice,
                            putsPerSecond * slice.share() * weight(entry, client),
                            site));
                }
            }
        }
        BenchOptions.require(
                members.size() <= WorkloadFile.MAX_CLIENTS,
                entry.place() + ": a workload may have at most " + WorkloadFile.MAX_CLIENTS
                        + " clients, counting one for each partition");
    }

    /** As uneven as real names would be. The client then gets a name that belongs there, since each run needs new ones. */
    private int partitionOfName(int entryIndex, Port port, int client, int count) {
        return KeyHash.partition(KeyHash.of(seed + " " + entryIndex + " " + port + " " + client), count);
    }

    /** 0 if the connector has none. */
    int partitionCount(String deployment) {
        return partitionCounts.getOrDefault(deployment, 0);
    }

    /** The names under which {@code status} shows it. */
    List<String> connectorsOf(String deployment) {
        int count = partitionCount(deployment);
        return count == 0
                ? List.of(deployment)
                : IntStream.range(0, count)
                        .mapToObj(index -> PartitionNames.of(deployment, index))
                        .toList();
    }

    List<Member> members() {
        return members;
    }

    /** An open-loop writer's rate after that many reshuffles. Any thread. */
    synchronized double putsPerSecond(Member member, long draw) {
        Draw drawn = latestDraws.compute(
                member.entryIndex(),
                (_, last) ->
                        last != null && last.number() == draw ? last : new Draw(draw, shares(member.entry(), draw)));
        return rateOfEach(member.entry(), member.port().whole(), drawn.shares())
                * member.slice().share()
                * weight(member.entry(), member.client());
    }

    /** A client's rate, over the mean of its port's. */
    private double weight(Entry entry, int client) {
        double zipf = entry.callers() == null ? 0 : entry.callers().zipf();
        return zipf == 0
                ? 1
                : Math.pow(client + 1, -zipf)
                        / meanWeights.computeIfAbsent(
                                entry,
                                _ -> IntStream.rangeClosed(1, entry.clients())
                                        .mapToDouble(rank -> Math.pow(rank, -zipf))
                                        .average()
                                        .orElseThrow());
    }

    private double rateOfEach(Entry entry, Port port, Map<Port, Double> shares) {
        return rate * entry.share() * shares.getOrDefault(port, 0.0) / entry.clients();
    }

    /** The clients of one process. Processes get whole connectors or partitions, of about equal load, if there are enough. */
    List<Member> part(@Nullable String site, int part, int parts) {
        if (site != null) {
            requireSite(site, "--site");
            members.forEach(member -> requireSite(member.site(), member.entry().place()));
        }
        List<Member> here = members.stream()
                .filter(member -> site == null || member.site().equals(site))
                .toList();
        List<List<Member>> groups = group(here, member -> member.port().connector());
        if (groups.size() < parts) {
            groups = group(here, Member::number);
        }
        return deal(groups, parts).get(part - 1);
    }

    /** Shares one process's clients among its threads. */
    List<List<Member>> threads(List<Member> own, int threads) {
        return deal(group(own, Member::number), threads);
    }

    /** The heaviest group that is left goes to the lightest hand. */
    private List<List<Member>> deal(List<List<Member>> groups, int hands) {
        double[] work = work();
        ToDoubleFunction<List<Member>> weight = group ->
                group.stream().mapToDouble(member -> work[member.number()]).sum();
        groups.sort(Comparator.comparingDouble(weight).reversed());
        List<Double> loads = new ArrayList<>(Collections.nCopies(hands, 0.0));
        List<List<Member>> dealt =
                Stream.<List<Member>>generate(ArrayList::new).limit(hands).toList();
        for (List<Member> group : groups) {
            int lightest = loads.indexOf(Collections.min(loads));
            loads.set(lightest, loads.get(lightest) + weight.applyAsDouble(group));
            dealt.get(lightest).addAll(group);
        }
        return dealt;
    }

    /** What each client is expected to cost its process, by number, in takes a second. */
    private double[] work() {
        double[] work = new double[members.size()];
        for (List<Member> clients : group(members, member -> member.port().connector())) {
            Yields yields = new Yields(
                    workload.deployment(clients.getFirst().port().connector()).connector());
            Map<String, Double> puts = clients.stream()
                    .filter(member -> member.putsPerSecond() > 0)
                    .collect(Collectors.toMap(member -> member.port().name(), Member::putsPerSecond, Double::sum));
            for (Member member : clients) {
                double takes = member.entry().role() == Role.PUT
                        ? 0
                        : puts.entrySet().stream()
                                        .mapToDouble(put -> put.getValue()
                                                * yields.takesForEachPut(
                                                        put.getKey(),
                                                        member.port().name()))
                                        .sum()
                                / member.entry().clients();
                double written = member.entry().role().answers() ? takes : member.putsPerSecond();
                double messages = Math.min(takes + written, MOST_MESSAGES_PER_SECOND);
                work[member.number()] = 1 + takes + TAKES_PER_PUT * written + TAKES_PER_MESSAGE * messages;
            }
        }
        return work;
    }

    private void requireSite(String site, String place) {
        BenchOptions.require(
                sites.contains(site),
                place + ": the cluster has no site '" + site + "'; its sites are " + String.join(", ", sites));
    }

    private static List<List<Member>> group(List<Member> members, Function<Member, Object> key) {
        return new ArrayList<>(members.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    /** Entries that match the same connectors find the same ones hot. */
    private Map<Port, Double> shares(Entry entry, long draw) {
        Map<String, List<Port>> byConnector = entry.ports().stream()
                .collect(Collectors.groupingBy(Port::connector, LinkedHashMap::new, Collectors.toList()));
        List<List<Port>> ranked = new ArrayList<>(
                byConnector.size() > 1 && entry.zipf() > 0
                        ? byConnector.values()
                        : entry.ports().stream().map(List::of).toList());
        Collections.shuffle(ranked, new SplittableRandom(seed + (draw << Integer.SIZE)));
        Map<Port, Double> shares = new HashMap<>();
        double total = 0;
        for (int rank = 1; rank <= ranked.size(); rank++) {
            double weight = Math.pow(rank, -entry.zipf());
            List<Port> ports = ranked.get(rank - 1);
            ports.forEach(port -> shares.put(port, weight / ports.size()));
            total += weight;
        }
        double sum = total;
        shares.replaceAll((port, weight) -> weight / sum);
        return shares;
    }
}
