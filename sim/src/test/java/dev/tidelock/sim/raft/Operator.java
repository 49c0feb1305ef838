package dev.tidelock.sim.raft;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Looks after one group as the control plane would: starts, moves and destroys its copies. It also brings the load. */
final class Operator {
    /** {@code members} is null for a handover. */
    private record Request(
            Threads process,
            CompletableFuture<Void> result,
            @Nullable List<String> members) {}

    /** The last faults take up to 4 s to end. Then a lost resignation may cost 10 s, or a lost piece of a snapshot 16. */
    private static final long RECOVERY_NANOS = 30_000 * MILLISECOND;

    private static final long STEP_NANOS = 100 * MILLISECOND;

    final String group;
    final Referee referee;
    final BadDisks disks;
    private final World world;

    /** As of the last change that is known to have ended. */
    private List<String> members;

    /** Those that are to run a copy: the members, and whoever a change with an unknown outcome may have added. */
    private final Set<String> hosts = new TreeSet<>();

    private @Nullable Request request;
    private boolean inDoubt;
    private boolean loading = true;

    Operator(World world, String group) {
        this.world = world;
        this.group = group;
        referee = new Referee(world);
        disks = new BadDisks(world, group);
        members = draw(world.pick(world.servers.keySet()));
        hosts.addAll(members);
        world.every(world.mix.appendEveryMillis, this::load);
        world.every(400, this::manage);
    }

    List<String> members() {
        return members;
    }

    void setLoading(boolean loading) {
        this.loading = loading;
    }

    List<Copy> copies() {
        return world.servers.values().stream()
                .map(server -> server.copies.get(group))
                .filter(Objects::nonNull)
                .toList();
    }

    private List<String> draw(String included) {
        List<String> others = new ArrayList<>(world.servers.keySet());
        others.remove(included);
        Collections.shuffle(others, world.random);
        others.addFirst(included);
        int count = world.chance(0.5) ? world.mix.usualCopies : world.random.nextInt(1, 6);
        return List.copyOf(others.subList(0, Math.clamp(count, world.mix.fewestCopies, others.size())));
    }

    private void load() {
        for (Copy copy : copies()) {
            if (loading && copy.server.threads().isRunning() && (copy.leads() || world.chance(0.02))) {
                for (int left = world.random.nextInt(1, 4); left > 0; left--) {
                    copy.append();
                }
            }
        }
    }

    /** Starts the server's copy if it should have one. */
    void tend(Server server) {
        if (server.isUp() && hosts.contains(server.id) && !server.copies.containsKey(group)) {
            server.copies.put(group, new Copy(world, server, this));
        }
    }

    /** Stops the copy in good order. It is started again if it is still wanted, and otherwise destroyed. */
    void stop(Copy copy) {
        Server server = copy.server;
        copy.stop(() -> {
            server.copies.remove(group);
            if (!hosts.contains(server.id)) {
                world.note("copy is destroyed", server + " " + group);
                server.drive.withoutFaults(() -> server.replicas().destroyGroup(group));
                disks.noteDestroyed(server);
                referee.noteSafeWithout(server);
            }
            tend(server);
        });
    }

    private void manage() {
        copies().forEach(Copy::checkForBug);
        if (request != null && (request.result().isDone() || request.process().isDead())) {
            conclude(request);
            request = null;
        }
        for (Copy copy : copies()) {
            if (!hosts.contains(copy.server.id) && world.chance(0.3)) {
                stop(copy);
            }
        }
        List<Copy> leaders =
                copies().stream().filter(c -> c.leads() && !c.isStopping()).toList();
        if (request == null && !leaders.isEmpty()) {
            ask(world.pick(leaders));
        }
    }

    private void ask(Copy leader) {
        Threads process = leader.server.threads();
        if (world.stormy && world.mix.handsOver && world.chance(0.3)) {
            String successor = world.pick(hosts);
            world.trace(() -> leader.server + " is to hand " + group + " to " + successor);
            request = new Request(process, leader.replica.transferLeadership(successor), null);
        } else if (inDoubt || (world.stormy && world.mix.regroups && world.chance(0.4))) {
            boolean goesBack = inDoubt && members.contains(leader.server.id) && world.chance(0.3);
            List<String> wanted = goesBack ? members : draw(leader.server.id);
            world.trace(() -> leader.server + " is to move " + group + " to " + wanted);
            inDoubt = true;
            hosts.addAll(wanted);
            world.servers.values().forEach(this::tend);
            request = new Request(process, leader.replica.changeMembers(wanted), wanted);
        }
    }

    private void conclude(Request ended) {
        boolean succeeded = ended.result().state() == CompletableFuture.State.SUCCESS;
        List<String> wanted = ended.members();
        world.note(
                (wanted == null ? "handover" : "change of members") + (succeeded ? " ends" : " is cut short"), group);
        if (succeeded && wanted != null) {
            settleOn(wanted);
            if (wanted.size() == 1) {
                // A lone copy waits for all that it was started with, since its disk may be from before it grew.
                copies().forEach(this::stop);
            }
        }
    }

    void settleOn(List<String> settled) {
        inDoubt = false;
        members = settled;
        hosts.retainAll(settled);
    }

    void demandProgress() {
        long endNanos = world.clock.nanos() + RECOVERY_NANOS;
        long before = referee.confirmations();
        setLoading(true);
        await(endNanos, "confirms no record", () -> referee.confirmations() > before);
        setLoading(false);
        await(endNanos, "does not come to rest", this::isAtRest);
    }

    void await(String complaint, BooleanSupplier condition) {
        await(world.clock.nanos() + RECOVERY_NANOS, complaint, condition);
    }

    private void await(long endNanos, String complaint, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Invariant.PROGRESS.require(world.clock.nanos() < endNanos, "it %s: %s", complaint, this);
            world.clock.runFor(STEP_NANOS);
        }
    }

    /** Names the survivors to one after another, and waits until the group serves again. */
    void recover(List<Copy> survivors) {
        List<String> names = survivors.stream().map(copy -> copy.server.id).toList();
        settleOn(names);
        List<CompletableFuture<Void>> forced = survivors.stream()
                .map(copy -> {
                    world.clock.runFor(world.span(500));
                    return copy.replica.forceMembers(names);
                })
                .toList();
        await(
                "does not accept its survivors",
                () -> forced.stream().allMatch(result -> result.state() == CompletableFuture.State.SUCCESS));
        demandProgress();
    }

    /** Whether no request is open, and all members know each other and have applied every record. */
    boolean isAtRest() {
        List<Copy> held =
                copies().stream().filter(c -> members.contains(c.server.id)).toList();
        return request == null
                && !inDoubt
                && held.size() == members.size()
                && copies().stream().noneMatch(Copy::awaitsCompletions)
                && held.stream()
                        .allMatch(copy -> copy.state().equals(referee.latest())
                                && copy.replica.leader().isPresent()
                                && Set.copyOf(copy.replica.status().members()).equals(Set.copyOf(members)));
    }

    @Override
    public String toString() {
        var text = new StringBuilder(group + " of " + members + (inDoubt ? ", changing" : ""));
        copies().forEach(copy -> text.append("\n  " + copy.server + " " + copy.replica.status()));
        return text.toString();
    }
}
