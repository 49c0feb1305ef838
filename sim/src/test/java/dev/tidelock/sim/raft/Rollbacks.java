package dev.tidelock.sim.raft;

import static dev.tidelock.sim.raft.Invariant.NO_NEEDLESS_STOP;
import static dev.tidelock.sim.raft.Invariant.NO_SILENT_LOSS;
import static java.util.Objects.requireNonNull;

import dev.tidelock.replication.GroupStatus.Stop;
import dev.tidelock.sim.raft.Drive.Replacement;
import dev.tidelock.sim.raft.Referee.State;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Goes past the one bad disk that a group must survive. Round after round, any of its copies get empty, earlier or foreign
 * disks, so that later rounds draw on histories that were given up. A group that stops is recovered.
 */
final class Rollbacks {
    static final String ACKNOWLEDGES = "entries are acknowledged after a rollback";

    /** Bound only to show the known issue of a good copy that returns after the others have chosen a leader. */
    static final ScopedValue<Boolean> GOOD_COPY_MAY_BE_LATE = ScopedValue.newInstance();

    private static final int ROUNDS = 5;
    private static final long LASTING_NANOS = 3_000_000_000L;

    private record Backup(Server server, State state, Map<Path, byte[]> files) {}

    /** What a round's disks allow the group to do. */
    private enum Expectation {
        GOES_ON,
        STOPS_OR_KEEPS_ALL,
        STOPS,
        /** No copy can tell. */
        ANYTHING
    }

    private final World world;
    private final Operator group;
    private final List<Server> members;
    private final List<Backup> backups = new ArrayList<>();

    Rollbacks(World world, Operator group) {
        this.world = world;
        this.group = group;
        members = new ArrayList<>(world.servers.values());
        members.removeIf(server -> !group.members().contains(server.id));
    }

    void run() {
        group.demandProgress();
        group.referee.allowForks();
        for (int round = 0; round < ROUNDS; round++) {
            backUp();
            if (world.chance(0.5)) {
                members.forEach(this::crash);
                members.forEach(Server::start);
            }
            group.demandProgress();
            backUp();
            State before = group.referee.latest();
            Collections.shuffle(members, world.random);
            judge(world.chance(0.2) ? emptyAllInHaste() : replaceSome(before), before);
        }
    }

    private void backUp() {
        group.await("does not catch up", () -> copies().stream().allMatch(copy -> copy.replica.hasCaughtUp()));
        // Until the last writes are saved.
        world.clock.runFor(LASTING_NANOS / 3);
        members.forEach(
                server -> backups.add(new Backup(server, group.referee.latest(), server.drive.backUp(group.group))));
    }

    private Expectation replaceSome(State before) {
        int count = world.chance(0.4) ? members.size() : 1 + world.random.nextInt(members.size());
        List<Server> restarted = world.chance(0.5) ? members : members.subList(0, count);
        restarted.forEach(this::crash);
        List<Replacement> kinds = List.of(Replacement.values());
        List<Replacement> choices = world.chance(0.4) ? List.of(Replacement.OLD_BLOCKS) : kinds;
        int evident = 0;
        boolean hiddenFork = false;
        for (Server server : members.subList(0, count)) {
            Replacement how = world.pick(choices);
            Backup backup = world.pick(backups.stream()
                    .filter(taken -> taken.server().equals(server))
                    .toList());
            world.note(how.event, server + " " + backup.state());
            server.drive.replace(group.group, how, backup.files());
            evident += how == Replacement.OLD_FILES || how == Replacement.FOREIGN ? 1 : 0;
            hiddenFork |= how == Replacement.OLD_BLOCKS && !group.referee.includes(before, backup.state());
        }
        if (count > 1
                && count == members.size() - 1
                && members.size() > 3
                && !GOOD_COPY_MAY_BE_LATE.isBound()
                && !members.getLast().isUp()) {
            // Otherwise it would be the one that is spared, and no other has a sign of the loss.
            members.getLast().start();
            world.clock.runFor(LASTING_NANOS / 3);
        }
        restarted.stream().filter(server -> !server.isUp()).forEach(this::startSoon);
        if (2 * evident > members.size()) {
            return Expectation.STOPS;
        } else if (count == members.size()) {
            return Expectation.ANYTHING;
        }
        return count == 1 && !hiddenFork ? Expectation.GOES_ON : Expectation.STOPS_OR_KEEPS_ALL;
    }

    /** Empties one disk, and all the others as soon as that copy has begun to catch up. */
    private Expectation emptyAllInHaste() {
        Server first = members.getFirst();
        List<Server> rest = new ArrayList<>(members.subList(1, members.size()));
        empty(first);
        world.onMoment = (moment, server) -> {
            if (moment.equals(ACKNOWLEDGES) && server.equals(first)) {
                world.onMoment = (_, _) -> {};
                world.clock.after(world.span(300), () -> {
                    rest.forEach(this::empty);
                    rest.clear();
                    if (world.chance(0.5)) {
                        crash(first);
                        first.start();
                    }
                });
            }
        };
        group.await("does not begin to catch up", rest::isEmpty);
        return Expectation.STOPS_OR_KEEPS_ALL;
    }

    private void judge(Expectation expected, State before) {
        group.await("neither serves nor stops", this::hasSettled);
        Optional<Stop> stop = stop();
        boolean serves = copies().stream().anyMatch(Copy::leads);
        boolean keepsAll = group.referee.includes(group.referee.latest(), before);
        NO_NEEDLESS_STOP.require(stop.isEmpty() || expected != Expectation.GOES_ON, "%s", group);
        NO_SILENT_LOSS.require(!serves || expected != Expectation.STOPS, "it goes on from copied folders: %s", group);
        NO_SILENT_LOSS.require(
                keepsAll || expected == Expectation.ANYTHING, "it goes on without %s: %s", before, group);
        if (stop.isPresent()) {
            world.note("group stops: " + stop.get(), group);
            Collections.shuffle(members, world.random);
            group.recover(copies());
        }
        group.demandProgress();
        if (!group.referee.includes(group.referee.latest(), before)) {
            world.note("history forks", group);
        }
    }

    private boolean hasSettled() {
        if (stop().isPresent()) {
            world.clock.runFor(LASTING_NANOS);
        }
        return stop().isPresent() || group.isAtRest();
    }

    private Optional<Stop> stop() {
        return copies().stream()
                .map(copy -> copy.replica.status().stop())
                .filter(Objects::nonNull)
                .findFirst();
    }

    private List<Copy> copies() {
        return members.stream()
                .map(server -> requireNonNull(server.copies.get(group.group)))
                .toList();
    }

    private void empty(Server server) {
        crash(server);
        server.drive.replace(group.group, Replacement.EMPTY, Map.of());
        server.start();
    }

    private void startSoon(Server server) {
        world.clock.runFor(world.span(2000));
        server.start();
    }

    private void crash(Server server) {
        server.kill();
        server.drive.disk.losePower();
        server.drive.memory.losePower();
        world.servers.values().forEach(peer -> peer.endpoint().lose(server.id));
    }
}
