package dev.tidelock.bench;

import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.bench.Workload.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The clients of a run, with their rates and sites. Every process of the run works out the same. */
final class ClientPlan {
    /**
     * One client.
     *
     * @param number its place in the cast
     * @param putsPerSecond its mean over the run; 0 unless it is an open-loop writer
     */
    record Member(int number, int entryIndex, Entry entry, Port port, double putsPerSecond, String site) {
        boolean writes() {
            return entry.role() != Role.TAKE;
        }

        Port putPort() {
            return entry.role().answers() ? new Port(port.connector(), entry.to()) : port;
        }
    }

    /** One entry's shares, from one reshuffle to the next. */
    private record Draw(long number, Map<Port, Double> shares) {}

    /** A writer's mean rate only sizes and divides the work, so a long run's is taken from this many draws. */
    private static final int DRAWS_AVERAGED = 64;

    private final List<Member> members = new ArrayList<>();
    private final List<String> sites;
    private final double rate;
    private final long seed;
    private final Map<Integer, Draw> latestDraws = new HashMap<>();

    /** The hot connectors are drawn {@code draws} times in the run. */
    ClientPlan(Workload workload, double rate, long seed, List<String> sites, long draws) {
        this.sites = sites;
        this.rate = rate;
        this.seed = seed;
        List<String> connectors = List.copyOf(workload.deployments().keySet());
        Map<String, Integer> connectorIndex = new HashMap<>();
        connectors.forEach(name -> connectorIndex.put(name, connectorIndex.size()));
        for (int entryIndex = 0; entryIndex < workload.load().size(); entryIndex++) {
            Entry entry = workload.load().get(entryIndex);
            Map<Port, Double> shares = new HashMap<>();
            long averaged = Math.min(draws, DRAWS_AVERAGED);
            for (long draw = 0; draw < averaged; draw++) {
                shares(entry, draw).forEach((port, share) -> shares.merge(port, share / averaged, Double::sum));
            }
            for (Port port : entry.ports()) {
                double each = rateOfEach(entry, port, shares);
                for (int i = 0; i < entry.clients(); i++) {
                    // Keeping a connector's clients at one site lets one process see all of its items.
                    int turn = connectors.size() >= sites.size()
                            ? connectorIndex.getOrDefault(port.connector(), 0)
                            : members.size();
                    String site = entry.site() != null ? entry.site() : sites.get(turn % sites.size());
                    members.add(new Member(members.size(), entryIndex, entry, port, each, site));
                }
            }
        }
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
        return rateOfEach(member.entry(), member.port(), drawn.shares());
    }

    private double rateOfEach(Entry entry, Port port, Map<Port, Double> shares) {
        return rate * entry.share() * shares.getOrDefault(port, 0.0) / entry.clients();
    }

    /** The clients of one process. Processes get whole connectors, of about equal load, if there are enough. */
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
        Map<String, Double> rates = members.stream()
                .collect(Collectors.toMap(member -> member.port().connector(), Member::putsPerSecond, Double::sum));
        Function<List<Member>, Double> weight = group -> group.stream()
                .mapToDouble(member -> 1
                        + (member.writes()
                                ? member.putsPerSecond()
                                : rates.getOrDefault(member.port().connector(), 0.0) / 2))
                .sum();
        groups.sort(Comparator.comparing(weight).reversed());
        List<Double> loads = new ArrayList<>(Collections.nCopies(parts, 0.0));
        List<Member> mine = new ArrayList<>();
        for (List<Member> group : groups) {
            int lightest = loads.indexOf(Collections.min(loads));
            loads.set(lightest, loads.get(lightest) + weight.apply(group));
            if (lightest == part - 1) {
                mine.addAll(group);
            }
        }
        return mine;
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
