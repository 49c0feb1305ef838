package dev.tidelock.sim.raft;

import dev.tidelock.replication.storage.FakeDisk.Fault;
import dev.tidelock.replication.storage.FakeDisk.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Causes a run's faults: at random times, and at the moments that the seed has chosen. Each ends by itself. */
final class Nemesis {
    private record Trouble(String name, Consumer<Server> strike) {}

    private final World world;
    private final List<Trouble> troubles = new ArrayList<>();
    private final Map<String, Double> oddsByMoment = new HashMap<>();

    private @Nullable Server rebuilding;

    Nemesis(World world) {
        this.world = world;
        add("process is killed", server -> crash(server, false));
        add("power is lost", server -> crash(server, true));
        add("all lose power", _ -> world.servers.values().forEach(server -> crash(server, true)));
        add("crash is set for a disk call", this::crashInDiskCall);
        add("disk is set to fail", this::failDisk);
        add("disk stalls", server -> server.threads().stallDisk(duration()));
        add("process is paused", server -> server.threads().pause(duration()));
        add("copy is stopped", server -> world.groups.values().forEach(group -> stop(group, server)));
        add("server is isolated", server -> cut(server, true, true));
        add("server cannot send", server -> cut(server, true, false));
        add("server cannot hear", server -> cut(server, false, true));
        add("network splits", _ -> split());
        add("link is cut", server -> linkFrom(server).cutUntilNanos = end());
        add("link is mute", server -> linkFrom(server).muteUntilNanos = end());
        add("link is held up", server -> linkFrom(server).heldUntilNanos = end());
        add("server is wrongly suspected", this::suspect);
        if (world.mix.badDisks) {
            add("disk is damaged in use", this::damage);
            troubles.add(new Trouble("disk is replaced", this::replaceDisk));
            if (world.mix.backlogs) {
                troubles.add(new Trouble("disk is rebuilt, and another server fails", this::failDuringRebuild));
            }
            world.every(1500, () -> world.pick(world.groups.values()).disks.backUp(anyServer()));
        }
        world.every(world.mix.faultEveryMillis, () -> strike(anyServer()));
        world.onMoment = this::consider;
    }

    private void add(String name, Consumer<Server> strike) {
        if (troubles.isEmpty() || world.chance(0.4)) {
            troubles.add(new Trouble(name, strike));
        }
    }

    private void consider(String moment, Server server) {
        if (server.equals(rebuilding) && moment.equals("chunks are gathered") && world.stormy) {
            rebuilding = null;
            world.clock.after(0, () -> cutOffAllButLeaders(server));
        }
        double odds = oddsByMoment.computeIfAbsent(moment, _ -> world.pick(List.of(0.0, 0.0, 0.0, 0.02, 0.1, 0.5)));
        if (world.stormy && odds > 0 && world.chance(odds)) {
            Server victim = world.chance(0.7) ? server : anyServer();
            world.clock.after(world.chance(0.5) ? 0 : world.span(100), () -> strike(victim));
        }
    }

    private void strike(Server server) {
        if (world.stormy && server.isUp()) {
            Trouble trouble = world.pick(troubles);
            world.note(trouble.name(), server);
            trouble.strike().accept(server);
        }
    }

    private Server anyServer() {
        return world.pick(world.servers.values());
    }

    private long duration() {
        long longestNanos = world.mix.longestFaultMillis * 1_000_000;
        return world.chance(0.5) ? world.span(world.mix.longestFaultMillis) : world.random.nextLong(longestNanos);
    }

    private long end() {
        return world.clock.nanos() + duration();
    }

    private void crash(Server server, boolean losesPower) {
        if (server.isUp()) {
            server.kill();
            aftermath(server, losesPower);
        }
    }

    private void aftermath(Server server, boolean losesPower) {
        if (losesPower) {
            server.drive.disk.losePower();
            server.drive.memory.losePower();
        } else {
            server.drive.disk.evictPages();
        }
        if (!losesPower || world.chance(0.5)) {
            world.servers.values().forEach(peer -> peer.endpoint().lose(server.id));
        }
        world.clock.after(duration(), server::start);
    }

    private void crashInDiskCall(Server server) {
        int fatal = world.random.nextInt(world.chance(0.5) ? 6 : 100);
        server.drive.inject(call -> {
            if (!server.isUp()) {
                return Fault.DEAD;
            } else if (call.number() != fatal) {
                return Fault.NONE;
            }
            world.note("crash in a disk call", call);
            server.kill();
            world.clock.after(0, () -> aftermath(server, world.chance(0.7)));
            return Fault.ERROR;
        });
    }

    private void failDisk(Server server) {
        long endNanos = end();
        boolean onlySyncs = world.chance(0.5);
        double odds = world.pick(List.of(0.05, 0.3, 1.0));
        server.drive.inject(call -> {
            boolean exposed = world.clock.nanos() < endNanos && (!onlySyncs || call.operation() == Operation.SYNC);
            if (!exposed || !world.chance(odds)) {
                return Fault.NONE;
            }
            world.note(call.operation() == Operation.SYNC ? "fsync fails" : "disk call fails", call);
            return Fault.ERROR;
        });
    }

    private void replaceDisk(Server server) {
        crash(server, true);
        world.groups.values().forEach(group -> group.disks.replace(server));
    }

    private void failDuringRebuild(Server server) {
        replaceDisk(server);
        rebuilding = server;
    }

    private void cutOffAllButLeaders(Server spared) {
        world.servers.values().stream()
                .filter(server -> !server.equals(spared)
                        && server.copies.values().stream().noneMatch(Copy::leads))
                .filter(_ -> world.chance(0.8))
                .forEach(server -> cut(server, true, true));
    }

    private void damage(Server server) {
        Operator group = world.pick(world.groups.values());
        // Before that, damage to the only copy that has an entry rightly leaves the group to an operator.
        if (group.referee.hasRecords()) {
            group.disks.flipBit(server);
        }
    }

    private void stop(Operator group, Server server) {
        Copy copy = server.copies.get(group.group);
        if (copy != null) {
            group.stop(copy);
        }
    }

    private Network.Link linkFrom(Server server) {
        return world.network.link(server, anyServer());
    }

    private void cut(Server server, boolean outwards, boolean inwards) {
        long endNanos = end();
        for (Server peer : world.servers.values()) {
            if (outwards) {
                world.network.link(server, peer).cutUntilNanos = endNanos;
            }
            if (inwards) {
                world.network.link(peer, server).cutUntilNanos = endNanos;
            }
        }
    }

    private void split() {
        List<Server> side =
                world.servers.values().stream().filter(_ -> world.chance(0.5)).toList();
        world.network.split(side, end());
    }

    private void suspect(Server server) {
        for (Server peer : world.servers.values()) {
            if (world.chance(0.7)) {
                peer.endpoint().lose(server.id);
            }
        }
    }
}
