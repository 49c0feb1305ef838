package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What may befall a cluster within its promises. A server that goes down starts again by itself. */
enum Fault implements Kind {
    KILL(4),
    KILL_CATALOG_LEADER_AFTER_A_WRITE(8),
    KILL_SHARD_LEADER_AFTER_A_WRITE(3),
    POWER_CUT_IN_A_DISK_CALL(3),
    POWER_CUT_FOR_ALL(1),
    RESTART(2),
    PAUSE(3),
    STALL_DISK(1),
    SPLIT(3),
    ONE_WAY_CUT(1),
    RESET_CONNECTION(3),
    EMPTY_OR_OLD_DISK(2),
    DAMAGED_FILE(1);

    private final int weight;

    Fault(int weight) {
        this.weight = weight;
    }

    @Override
    public int weight() {
        return weight;
    }

    void strike(Stage stage) {
        World world = stage.world;
        Cluster cluster = stage.cluster;
        Machine any = cluster.any();
        Machine victim = world.chance(0.4) ? cluster.leader(Shard.CATALOG).orElse(any) : any;
        long nanos = world.random.nextLong(world.mix.longestFaultMillis * MILLISECOND);
        List<Machine> side = world.chance(0.3) ? List.of(victim, cluster.any()) : List.of(victim);
        List<Machine> others = cluster.machines().stream()
                .filter(machine -> !side.contains(machine))
                .toList();
        world.trace(this + " at " + side + " for " + nanos / MILLISECOND + " ms");
        switch (this) {
            case KILL -> down(world, victim, victim::kill, nanos);
            case KILL_CATALOG_LEADER_AFTER_A_WRITE -> killAfterWrite(stage, Shard.CATALOG, nanos);
            case KILL_SHARD_LEADER_AFTER_A_WRITE -> killAfterWrite(stage, stage.anyShard(), nanos);
            case POWER_CUT_IN_A_DISK_CALL -> cutPowerInDiskCall(world, victim, nanos);
            case POWER_CUT_FOR_ALL ->
                cluster.machines().forEach(machine -> down(world, machine, machine::losePower, world.span(3000)));
            case RESTART -> down(world, victim, victim::stop, nanos);
            case PAUSE -> victim.program().pause(nanos);
            case STALL_DISK -> victim.program().stallDisk(nanos);
            case SPLIT -> {
                cluster.network.cut(side, others, nanos);
                cluster.network.cut(others, side, nanos);
            }
            case ONE_WAY_CUT -> cluster.network.cut(side, others, nanos);
            case RESET_CONNECTION ->
                others.stream().filter(_ -> world.chance(0.6)).forEach(victim::resetConnection);
            case DAMAGED_FILE -> damageFile(stage, victim, nanos);
            case EMPTY_OR_OLD_DISK -> replaceDisk(stage, victim, nanos);
        }
    }

    private static void down(World world, Machine machine, Runnable how, long nanos) {
        how.run();
        world.clock.after(nanos, machine::start);
    }

    /** Admin calls go on in steps that each end in a write, so this finds the moments between two of them. */
    private static void killAfterWrite(Stage stage, int shard, long nanos) {
        World world = stage.world;
        stage.cluster.leader(shard).ifPresent(leader -> {
            Path folder = Machine.folderOf(shard);
            int[] syncs = {1 + world.random.nextInt(6)};
            leader.disk.inject(call -> {
                if (call.operation() == FakeDisk.Operation.SYNC && call.path().startsWith(folder) && --syncs[0] == 0) {
                    world.clock.after(world.span(40), () -> {
                        if (world.stormy) {
                            world.note("leader is killed after a write", leader);
                            down(world, leader, leader::kill, nanos);
                        }
                    });
                }
                return FakeDisk.Fault.NONE;
            });
        });
    }

    /** The thread in the call runs on to its next wait, but nothing that it does is seen. */
    private static void cutPowerInDiskCall(World world, Machine machine, long nanos) {
        int[] calls = {1 + world.random.nextInt(40)};
        machine.disk.inject(call -> {
            if (call.operation() != FakeDisk.Operation.LOOK && world.stormy && machine.isUp() && --calls[0] == 0) {
                world.note("power fails in a disk call", machine + " " + call);
                machine.halt();
                world.clock.after(0, () -> down(world, machine, machine::losePower, nanos));
            }
            return calls[0] > 0 ? FakeDisk.Fault.NONE : FakeDisk.Fault.DEAD;
        });
    }

    /** It counts as the run's one bad disk. */
    private static void damageFile(Stage stage, Machine machine, long nanos) {
        World world = stage.world;
        Map<Path, byte[]> files = machine.files(Machine.folderOf(world.random.nextInt(world.mix.servers + 1)));
        files.values().removeIf(content -> content.length == 0);
        if (stage.mayLoseDisk && !files.isEmpty()) {
            stage.mayLoseDisk = false;
            Map.Entry<Path, byte[]> file = world.pick(files.entrySet());
            stage.hasLostDisk = true;
            world.note("file is damaged", machine + " " + file.getKey());
            down(world, machine, machine::kill, nanos);
            try {
                machine.disk.flipBit(file.getKey(), world.random.nextInt(file.getValue().length));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The promises cover one such disk at a time, so a run has one at most. */
    private static void replaceDisk(Stage stage, Machine machine, long nanos) {
        World world = stage.world;
        if (stage.mayLoseDisk) {
            stage.mayLoseDisk = false;
            Map<Path, byte[]> files = world.chance(0.5) ? Map.of() : machine.files(Machine.DATA);
            world.clock.after(world.span(4000), () -> {
                if (world.stormy) {
                    stage.hasLostDisk = true;
                    world.note("disk is replaced", machine + " by " + files.size() + " files");
                    down(world, machine, machine::losePower, nanos);
                    machine.putBack(Machine.DATA, files);
                }
            });
        }
    }
}
