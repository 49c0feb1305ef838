package dev.tidelock.sim.servers.world;

import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.Server;
import dev.tidelock.server.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The machines of one cluster, at three sites. A server's site is the first letter of its id. */
public final class Cluster {
    public static final List<String> SITES = List.of("a", "b", "c");

    public final Network network;
    final Metrics metrics = new Metrics(_ -> List.of(), () -> true);
    private final World world;
    private final List<Machine> machines = new ArrayList<>();
    private int made;

    /** That of the release which new machines get. */
    public int newestLevel;

    public Cluster(World world, int newestLevel) {
        this.world = world;
        this.newestLevel = newestLevel;
        network = new Network(world);
        replaceAll();
    }

    /** Scraps all machines, and starts as many as at first, with the same names and empty disks. */
    public void replaceAll() {
        machines().forEach(this::retire);
        made = 0;
        for (int count = 0; count < world.mix.servers; count++) {
            var _ = add();
        }
    }

    public Machine add() {
        String id = SITES.get(made % SITES.size()) + (1 + made / SITES.size());
        made++;
        return add(id);
    }

    /** With an empty disk. */
    public Machine add(String id) {
        var machine = new Machine(world, this, id, newestLevel);
        machines.add(machine);
        machine.start();
        return machine;
    }

    public void bringBack(Machine retired) {
        machines.add(retired);
        retired.start();
    }

    /** It starts no more. */
    public void retire(Machine machine) {
        machine.kill();
        machines.remove(machine);
    }

    /** Those that have not been retired, up or not. */
    public List<Machine> machines() {
        return List.copyOf(machines);
    }

    public Optional<Machine> named(String id) {
        return machines.stream().filter(machine -> machine.id.equals(id)).findFirst();
    }

    /** Mostly one that is up. */
    public Machine any() {
        Machine first = world.pick(machines);
        return first.isUp() ? first : world.pick(machines);
    }

    /** As some server believes. */
    public Optional<Machine> leader(int shard) {
        Machine asked = any();
        Member member = asked.member();
        return member == null
                ? Optional.empty()
                : asked.program()
                        .look(() -> Optional.ofNullable(member.directory().leader(shard)))
                        .map(Server::id)
                        .flatMap(this::named);
    }

    List<String> seeds() {
        return machines.stream().limit(SITES.size()).map(Machine::address).toList();
    }
}
