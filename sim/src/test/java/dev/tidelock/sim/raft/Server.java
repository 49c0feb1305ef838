package dev.tidelock.sim.raft;

import static java.util.Objects.requireNonNull;

import dev.tidelock.replication.host.ReplicaEnvironment;
import dev.tidelock.replication.host.Replicas;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine, and the process that runs the real {@link Replicas} on it. */
final class Server {
    final String id;
    final Drive drive;

    /** Of the present process, by group. */
    final Map<String, Copy> copies = new TreeMap<>();

    private final World world;
    private Threads threads;
    private Network.Endpoint endpoint;
    private @Nullable Replicas replicas;

    Server(World world, String id) {
        this.world = world;
        this.id = id;
        drive = new Drive(world);
        threads = new Threads(world, () -> {});
        threads.kill();
        endpoint = world.network.new Endpoint(this, threads);
    }

    Threads threads() {
        return threads;
    }

    Network.Endpoint endpoint() {
        return endpoint;
    }

    Replicas replicas() {
        return requireNonNull(replicas);
    }

    boolean isUp() {
        return !threads.isDead();
    }

    void start() {
        world.note("start", this);
        threads = new Threads(world, () -> world.groups.values().forEach(group -> group.disks.noteIdle(this)));
        endpoint = world.network.new Endpoint(this, threads);
        var environment = new ReplicaEnvironment(
                endpoint,
                drive.disk,
                threads::worker,
                world.random.split(),
                (_, _) -> List.copyOf(world.servers.keySet()));
        drive.heal();
        drive.withoutFaults(() -> replicas = new Replicas(environment, Drive.GROUPS, world.mix.options, drive.memory));
        replicas().setClusterId("production");
        replicas().ruleOutEarlierReleases();
        world.groups.values().forEach(group -> group.tend(this));
    }

    /** The page cache stays. */
    void kill() {
        copies.values().forEach(Copy::checkForBug);
        copies.clear();
        threads.kill();
    }

    @Override
    public String toString() {
        return id;
    }
}
