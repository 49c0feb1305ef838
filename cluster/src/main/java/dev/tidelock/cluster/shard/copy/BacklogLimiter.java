package dev.tidelock.cluster.shard.copy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployments;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.BacklogUse;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.GroupStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells one leader's engine how far its backlogs may grow, on a virtual thread, throughout a term.
 *
 * <ul>
 *   <li>A buffer may keep what the fullest of the shard's disks {@linkplain DiskSpace#mostBufferBytes allows}. As the room shrinks, the
 *       largest buffer meets that first, and leaves the rest to smaller ones. No shard need know what another holds.
 *   <li>The shard keeps in memory what fits the smallest of its servers' heaps, since followers hold what their leader does.
 *   <li>The parts of a connector with {@code --max-bytes} may each add an equal share of what is left of it.
 * </ul>
 */
public final class BacklogLimiter {
    private static final Duration SHARE_EVERY = Duration.ofMillis(200);

    /** A part with no limit of its own may lie on the way of a backlog that has filled another's disk. */
    private static final Duration ASK_ALL_EVERY = Duration.ofSeconds(5);

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Asks a server that runs a copy of this shard how many more bytes of backlogs its disk can take. */
    public static final Method<Integer, Long> ROOM = new Method<>("disk-room", Integer.class, Long.class);

    /** What one buffer may keep on a server's disk, and the size of its heap. */
    private record Allowance(long bufferDiskBytes, long heapBytes) {}

    private static final Method<Integer, Allowance> ALLOWANCE =
            new Method<>("allowance", Integer.class, Allowance.class);

    private record Uses(List<BacklogUse> all) {}

    private static final Method<Integer, Uses> USES = new Method<>("backlog-uses", Integer.class, Uses.class);

    private final Copy copy;
    private final EngineHost host;
    private final CopyContext context;
    private final Stopwatch sinceAskedAll = Stopwatch.createStarted(Time.TICKER);

    // The latest answers, by server and by shard. No round waits for one, so a silent server delays nothing.
    private final Map<String, Allowance> allowances = new ConcurrentHashMap<>();
    private final Map<Integer, Map<Long, BacklogUse>> elsewhere = new ConcurrentHashMap<>();

    // The shards that run other parts of the connectors here, as of that version of the catalog.
    private Set<Integer> companions = Set.of();
    private long companionsVersion;

    BacklogLimiter(Copy copy, EngineHost host, CopyContext context) {
        this.copy = copy;
        this.host = host;
        this.context = context;
    }

    public static void serve(Calls calls, Copies copies) {
        calls.serve(
                ROOM,
                shard -> isStopped(copies.get(shard))
                        ? Long.MAX_VALUE
                        : copies.space().roomBytes());
        calls.serve(
                ALLOWANCE,
                shard -> isStopped(copies.get(shard))
                        ? new Allowance(Long.MAX_VALUE, Long.MAX_VALUE)
                        : new Allowance(
                                copies.space().mostBufferBytes(),
                                MemoryPlan.ofServer().heapBytes()));
        calls.serve(
                USES,
                shard -> new Uses(usesAt(copies.requireHost(shard)).all().stream()
                        .filter(BacklogUse::matters)
                        .toList()));
    }

    /** The shard goes on without a copy whose disk has failed or filled up altogether. */
    private static boolean isStopped(@Nullable Copy copy) {
        return copy == null || copy.group().status().role() == GroupStatus.Role.STOPPED;
    }

    private static Uses usesAt(EngineHost host) {
        return Waiting.result(
                host.ask((engine, done) -> done.complete(new Uses(engine.admin().limitedBacklogUses()))));
    }

    void run() {
        try {
            while (!host.ended()) {
                Waiting.sleep(isUsed() ? round() : SHARE_EVERY);
            }
        } catch (ClusterException _) {
            // The term has ended, or the server is stopping.
        }
    }

    private boolean isUsed() {
        return copy.machine() instanceof ShardMachine data && data.used();
    }

    /** Returns the time until the next. */
    private Duration round() {
        askAllowances();
        copy.fitHeap(least(Allowance::heapBytes));
        long bufferDiskBytes = least(Allowance::bufferDiskBytes);
        boolean asksAll = sinceAskedAll.elapsed().compareTo(ASK_ALL_EVERY) > 0;
        if (asksAll) {
            sinceAskedAll.reset().start();
        }
        Map<Long, List<BacklogUse>> heard = new HashMap<>();
        Set<Integer> neighbours = new HashSet<>(asksAll ? companions() : Set.of());
        Map<Long, BacklogUse> limited = new TreeMap<>();
        elsewhere.values().forEach(uses -> uses.forEach((deployment, use) -> limited.put(deployment, unheard(use))));
        usesAt(host).all().forEach(use -> limited.put(use.deployment(), use));
        for (BacklogUse use : limited.values()) {
            Set<Integer> others = otherShards(use);
            List<BacklogUse> uses =
                    others.stream().map(shard -> useAt(shard, use)).toList();
            if (use.matters() || uses.stream().anyMatch(BacklogUse::matters)) {
                neighbours.addAll(others);
            }
            if (!others.isEmpty() && elsewhere.keySet().containsAll(others)) {
                heard.put(use.deployment(), uses);
            }
        }
        neighbours.forEach(this::askUses);
        host.submit(0, engine -> engine.admin().limitBacklogs(bufferDiskBytes, heard));
        Duration life = DiskSpace.lifeOf(allowances.isEmpty() ? 0 : bufferDiskBytes);
        return neighbours.isEmpty() ? life : Comparators.min(life, SHARE_EVERY);
    }

    private void askAllowances() {
        GroupStatus status = copy.group().status();
        allowances.keySet().retainAll(status.members());
        for (GroupStatus.Copy member : status.copies()) {
            var _ = context.calls()
                    .start(member.serverId(), ALLOWANCE, copy.shard(), PATIENCE)
                    .whenComplete((room, _) -> {
                        if (room != null) {
                            allowances.put(member.serverId(), room);
                        } else if (!member.caughtUp()) {
                            allowances.remove(member.serverId());
                        }
                    });
        }
    }

    private long least(ToLongFunction<Allowance> figure) {
        return allowances.values().stream().mapToLong(figure).min().orElse(Long.MAX_VALUE);
    }

    private Set<Integer> otherShards(BacklogUse use) {
        return Stream.ofNullable(context.view().get().deployments().get(use.connector()))
                .flatMap(deployment -> deployment.layouts().stream())
                .filter(layout -> layout.id() == use.deployment() && layout.part(copy.shard()) != null)
                .flatMap(layout -> layout.shards().stream())
                .filter(shard -> shard != copy.shard())
                .collect(Collectors.toSet());
    }

    /** What that shard last said of its part of the same deployment. */
    private BacklogUse useAt(int shard, BacklogUse own) {
        return elsewhere.getOrDefault(shard, Map.of()).getOrDefault(own.deployment(), unheard(own));
    }

    /** For another part of that deployment, which has had nothing to say. */
    private static BacklogUse unheard(BacklogUse use) {
        return new BacklogUse(use.connector(), use.deployment(), 0, use.maxBytes(), false, List.of(), 0, false);
    }

    private Set<Integer> companions() {
        Catalog catalog = context.view().get();
        if (catalog.version() != companionsVersion) {
            companionsVersion = catalog.version();
            Deployments all = catalog.deployments();
            Stream<Deployment> spread =
                    all.neighbours(copy.shard()).isEmpty() ? all.unfinished() : all.on(copy.shard());
            companions = spread.flatMap(row -> row.layouts().stream())
                    .filter(layout -> !layout.hasRetired() && layout.part(copy.shard()) != null)
                    .flatMap(layout -> layout.shards().stream())
                    .filter(shard -> shard != copy.shard())
                    .collect(Collectors.toSet());
        }
        return companions;
    }

    private void askUses(int shard) {
        String leader = context.leaders().leader(shard);
        CompletableFuture<Uses> reply = leader == null
                ? CompletableFuture.failedFuture(Waiting.unavailable("it has no leader"))
                : context.calls().start(leader, USES, shard, PATIENCE);
        var _ = reply.thenApply(
                        uses -> uses.all().stream().collect(Collectors.toMap(BacklogUse::deployment, use -> use)))
                .exceptionally(_ -> elsewhere.getOrDefault(shard, Map.of()))
                .thenAccept(uses -> elsewhere.put(shard, uses));
    }
}
