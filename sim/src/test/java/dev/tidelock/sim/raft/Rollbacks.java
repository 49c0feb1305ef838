package dev.tidelock.sim.raft;

import static dev.tidelock.sim.raft.Invariant.NO_NEEDLESS_STOP;
import static dev.tidelock.sim.raft.Invariant.NO_SILENT_LOSS;
import static java.util.Objects.requireNonNull;

import dev.tidelock.replication.GroupStatus.Role;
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
import java.util.concurrent.CompletableFuture;

/**
 * Goes past the one bad disk that a group must survive. Round after round, any of its copies get empty, earlier or foreign
 * disks, so that later rounds draw on histories that were given up. A group that stops is recovered.
 */
final class Rollbacks {
    static final String ACKNOWLEDGES = "entries are acknowledged after a rollback";

    private static final int ROUNDS = 5;
    private static final long LASTING_NANOS = 3_000_000_000L;

    private record Backup(Server server, State state, Map<Path, byte[]> files) {}

    /** What a round's disks allow the group to do. */
    private enum Expectation {
        GOES_ON,
        STOPS_OR_KEEPS_ALL,
        STOPS,
        /** The same as {@link #STOPS_OR_KEEPS_ALL}, but it may first serve, since it has started without the only good copy. */
        STOPS_LATE_OR_KEEPS_ALL,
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
        boolean wide = members.size() > 3;
        int count = world.chance(0.4) ? members.size() : 1 + world.random.nextInt(members.size());
        boolean aimed = wide && world.chance(0.3);
        count = aimed ? members.size() - 1 : count;
        boolean maySpareTheGood = wide && count == members.size() - 1;
        List<Server> restarted = world.chance(0.5) ? members : members.subList(0, count);
        restarted.forEach(this::crash);
        List<Replacement> kinds = List.of(Replacement.values());
        List<Replacement> choices = aimed || world.chance(0.4) ? List.of(Replacement.OLD_BLOCKS) : kinds;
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
        boolean late = false;
        if (maySpareTheGood) {
            late = startWithout(members.getLast());
        } else {
            restarted.forEach(this::startSoon);
        }
        if (2 * evident > members.size()) {
            return Expectation.STOPS;
        } else if (late) {
            return Expectation.STOPS_LATE_OR_KEEPS_ALL;
        } else if (count == members.size()) {
            return Expectation.ANYTHING;
        }
        return count == 1 && !hiddenFork ? Expectation.GOES_ON : Expectation.STOPS_OR_KEEPS_ALL;
    }

    /** Starts all others, and lets this one join them at any time. Returns whether any had passed its gate without it. */
    private boolean startWithout(Server good) {
        List<Server> others =
                members.stream().filter(server -> !server.equals(good)).toList();
        boolean cutOff = good.isUp() && world.chance(0.7);
        if (cutOff) {
            world.network.split(List.of(good), Long.MAX_VALUE);
        }
        boolean away = cutOff || !good.isUp();
        others.forEach(this::startSoon);
        group.setLoading(away && world.chance(0.5));
        world.clock.runFor(world.span(5000));
        group.setLoading(false);
        boolean spared = away
                && others.stream()
                        .map(server -> copyOn(server).replica.status().role())
                        .anyMatch(role -> role != Role.ASKING && role != Role.STRANDED);
        if (spared) {
            world.note(cutOff ? "good copy is cut off" : "good copy is late", good);
        }
        world.network.split(List.of(good), 0);
        if (!good.isUp()) {
            good.start();
        }
        return spared;
    }

    /** Only an operator ends a stop, even if the copy that knew better is gone and all the others restart. */
    private void loseWitness() {
        Server good = members.getLast();
        members.forEach(this::crash);
        members.stream().filter(server -> !server.equals(good)).forEach(Server::start);
        world.clock.runFor(LASTING_NANOS);
        NO_SILENT_LOSS.require(group.copies().stream().noneMatch(Copy::leads), "it forgets its stop: %s", group);
        var reports =
                group.copies().stream().map(copy -> copy.replica.reportLog()).toList();
        group.await("gives no report", () -> reports.stream().allMatch(CompletableFuture::isDone));
        NO_SILENT_LOSS.require(
                reports.stream().noneMatch(report -> report.join().intact()),
                "`recover` would say that nothing is lost: %s",
                group);
        world.note("stop outlasts its witness", good);
        good.start();
        group.await("does not stop again", () -> stop().isPresent());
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
        boolean hasStoppedLate =
                !keepsAll && expected == Expectation.STOPS_LATE_OR_KEEPS_ALL && stop.isPresent() && !serves;
        NO_SILENT_LOSS.require(
                keepsAll || hasStoppedLate || expected == Expectation.ANYTHING,
                "it goes on without %s: %s",
                before,
                group);
        if (stop.isPresent()) {
            if (hasStoppedLate && world.chance(0.5)) {
                loseWitness();
            }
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
        return members.stream().map(this::copyOn).toList();
    }

    private Copy copyOn(Server server) {
        return requireNonNull(server.copies.get(group.group));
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
