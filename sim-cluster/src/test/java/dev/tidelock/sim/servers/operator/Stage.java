package dev.tidelock.sim.servers.operator;

import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.model.Release;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a run's operators, clients and faults share. */
final class Stage {
    final World world;
    final Cluster cluster;
    final Desk desk;
    final List<Tenant> tenants = new ArrayList<>();

    /** None, or the one connector that has partitions. */
    final List<Family> families = new ArrayList<>();

    final List<Resident> residents = new ArrayList<>();

    final List<SavedBackup> backups = new ArrayList<>();

    /** By token, the call that revoked it. */
    final Map<String, Span> revoked = new TreeMap<>();

    /** Servers that seem gone for good, but return once `recover` has given them up. */
    final List<Machine> givenUp = new ArrayList<>();

    /** Null unless more has been lost than the promises cover. */
    @Nullable
    Disaster disaster;

    /** How many operators and faults are at work. */
    int busy;

    /** When `upgrade --finish` first said that the cluster has the newest level. */
    long raisedNanos = Span.NEVER;

    boolean mayLoseDisk;
    boolean hasLostDisk;

    private long firstUpheavalNanos = Span.NEVER;
    private long numbers;

    Stage(World world) {
        this.world = world;
        cluster = new Cluster(world, Release.newestLevel() - (world.mix.beginsAtEarlierLevel ? 1 : 0));
        desk = new Desk(world, cluster);
        Stream.of("alpha", Shape.FILTERED)
                .limit(world.mix.connectors)
                .forEach(name -> tenants.add(new Tenant(this, name)));
        if (world.chance(0.35)) {
            families.add(new Family(this, world.chance(0.4)));
        }
    }

    /** Healing waits for its end. */
    void inBackground(Runnable work) {
        busy++;
        world.outside.start("operator", () -> {
            work.run();
            busy--;
        });
    }

    /** For items and clients' names. */
    long nextNumber() {
        return ++numbers;
    }

    Tenant anyTenant() {
        return world.pick(tenants);
    }

    /** Mostly one that runs a port. */
    int anyShard() {
        Machine asked = cluster.any();
        Member member = asked.member();
        String name = anyTenant().name;
        String port = world.pick(List.of(Ledger.IN, Ledger.OUT));
        int any = 1 + world.random.nextInt(world.mix.servers);
        return member == null || world.chance(0.2)
                ? any
                : asked.program()
                        .look(() -> Optional.ofNullable(member.directory().port(name, port)))
                        .map(Route::shard)
                        .orElse(any);
    }

    String anyServer() {
        return world.pick(cluster.machines()).id;
    }

    Answer<Status.Reply> status() {
        return desk.ask("status", admin -> admin.status(new Status(null)));
    }

    /** An operator is about to do what may get a sound deploy refused, such as to take a server out of use. */
    void noteUpheaval() {
        firstUpheavalNanos = Math.min(firstUpheavalNanos, world.clock.nanos());
    }

    boolean mayRefuse(Span call) {
        return world.mix.faulty || firstUpheavalNanos <= call.answeredNanos();
    }
}
