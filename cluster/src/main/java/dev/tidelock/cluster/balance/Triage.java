package dev.tidelock.cluster.balance;

import com.google.common.collect.Sets;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says which overloaded machines are to be relieved now. A move makes its connector wait, and most overloads pass by themselves, so
 * only one that does harm is relieved at once. See journal/relief-by-need.md.
 */
final class Triage {
    /** After the load or the servers have changed, an overload will last. This only waits out the noise. */
    private static final double AFTER_A_SHIFT_SECONDS = 2;

    /**
     * @param due the machines to relieve
     * @param harmful those of them at which a connector has suffered in this overload
     * @param lasting the machines that have been slow for longer than most spells last
     * @param suffering the connectors whose puts stay late
     * @param movedLately the parts that have moved in the last minutes
     */
    record Verdict(
            Set<String> due,
            Set<String> harmful,
            Set<String> lasting,
            Set<String> suffering,
            Set<PartName> movedLately) {
        static final Verdict NONE = new Verdict(Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

        Verdict and(Set<String> alsoDue) {
            return new Verdict(Sets.union(due, alsoDue), harmful, lasting, suffering, movedLately);
        }
    }

    private final Map<String, Double> overloadedSince = new HashMap<>();
    private final Set<String> harmful = new HashSet<>();
    private final Cooldowns<PartName> moves = new Cooldowns<>(600);
    private Set<String> lagging = Set.of();
    private Set<String> suffering = Set.of();

    /** Takes in the connectors whose puts are late, and that are not catching up. One such survey may be a hiccup. */
    void noteLagging(Set<String> connectors) {
        suffering = Set.copyOf(Sets.intersection(lagging, connectors));
        lagging = connectors;
    }

    void noteMove(PartName part, double now) {
        moves.begin(part, now);
    }

    /** The machines that hold a copy of a part of a connector that suffers. */
    private Set<String> suspects(Catalog catalog) {
        return machinesOf(
                catalog,
                suffering.stream()
                        .flatMap(name -> Stream.ofNullable(catalog.deployed(name)))
                        .flatMap(deployment -> deployment.layout().shards().stream())
                        .map(catalog.shards()::get)
                        .filter(Objects::nonNull)
                        .flatMap(shard -> shard.intended().stream()));
    }

    Verdict judge(LoadSnapshot seen, Set<String> overloaded, Set<String> lasting, boolean shifted, double now) {
        overloadedSince.keySet().retainAll(overloaded);
        overloaded.forEach(machine -> overloadedSince.putIfAbsent(machine, now));
        Set<String> due = new HashSet<>(overloadedFor(shifted ? AFTER_A_SHIFT_SECONDS : Speeds.SPELL_SECONDS, now));
        Set<String> standIns = standIns(seen);
        due.removeAll(standIns);
        // Relief that has begun goes on. A stand-in's share is twice the usual, so it sheds no more than it must.
        harmful.retainAll(overloaded);
        harmful.removeAll(standIns);
        harmful.addAll(Sets.intersection(overloaded, suspects(seen.catalog())));
        due.addAll(harmful);
        return new Verdict(due, Set.copyOf(harmful), lasting, suffering, moves.resting(now));
    }

    private Set<String> overloadedFor(double seconds, double now) {
        return overloadedSince.entrySet().stream()
                .filter(since -> now - since.getValue() >= seconds)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** The machines that lead a shard in place of a server that is out. That one takes it back, or repairs give the shard a new home. */
    static Set<String> standIns(LoadSnapshot seen) {
        return machinesOf(
                seen.catalog(),
                seen.catalog().dataShards().stream()
                        .filter(shard -> !seen.catalog().isDemoted(shard.preferred()))
                        .filter(shard -> seen.catalog()
                                .deployments()
                                .on(shard.id())
                                .findAny()
                                .isPresent())
                        .filter(shard -> seen.underWay().stream()
                                .noneMatch(decision ->
                                        decision instanceof Decision.Lead && decision.shard() == shard.id()))
                        .flatMap(shard -> standIn(seen, shard)));
    }

    private static Stream<String> standIn(LoadSnapshot seen, Shard shard) {
        return Stream.ofNullable(seen.leaders().get(shard.id())).filter(leader -> !leader.equals(shard.preferred()));
    }

    private static Set<String> machinesOf(Catalog catalog, Stream<String> servers) {
        return servers.flatMap(id -> Stream.ofNullable(catalog.server(id)))
                .map(Server::machine)
                .collect(Collectors.toSet());
    }
}
