package dev.tidelock.cluster.shard.steward;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.warm.WarmUps;
import dev.tidelock.cluster.slow.SlowWatch;
import dev.tidelock.net.environment.Threads;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a leader here should give its shard to another copy. It needs no word from the catalog's leader. */
final class Handovers {
    private static final Logger LOG = LoggerFactory.getLogger(Handovers.class);
    private static final Duration FLAP_WINDOW = Duration.ofMinutes(1);
    private static final int MAX_DOUBLINGS = 5;
    static final Duration WARMING_PATIENCE = Duration.ofSeconds(2);
    private static final Duration PARTING_PATIENCE = Duration.ofSeconds(1);
    private static final Duration BROKEN_PAUSE = Duration.ofMillis(500);

    /** The state of one shard's way back to its preferred leader. */
    private static final class Return {
        @Nullable
        Deadline due;

        CompletableFuture<Void> transfer = CompletableFuture.completedFuture(null);

        Deadline calm = Deadline.after(Duration.ZERO);
        int doublings;

        @Nullable
        String lentTo;

        /** Whether the balancer has just chosen the leader. It has its own guards against flapping. */
        boolean ordered;
    }

    private final String self;
    private final Copies copies;
    private final WarmUps warmUps;
    private final SlowWatch slowWatch;
    private final Duration returnAfter;
    private final Map<Integer, Return> returns = new HashMap<>();

    Handovers(String self, Copies copies, WarmUps warmUps, SlowWatch slowWatch, Duration returnAfter) {
        this.slowWatch = slowWatch;
        this.self = self;
        this.copies = copies;
        this.warmUps = warmUps;
        this.returnAfter = returnAfter;
    }

    /** A member other than this server that has caught up, from among {@code wanted} and in that order. */
    static Optional<String> successor(String self, CopyReport report, List<String> wanted) {
        return wanted.stream()
                .filter(server -> !server.equals(self)
                        && report.members().contains(server)
                        && !report.lagging().contains(server))
                .findFirst();
    }

    void review(Catalog catalog) {
        for (Copy copy : copies.all()) {
            Shard shard = catalog.shards().get(copy.shard());
            if (copy.broken()) {
                abandon(copy);
            } else if (shard != null && slowWatch.isDemoted(catalog, self)) {
                returns.computeIfAbsent(copy.shard(), _ -> new Return()).due = null;
            } else if (shard != null && shard.id() != Shard.CATALOG) {
                returnHome(catalog, copy, shard);
            }
        }
    }

    /** The shard's copies, best successor first. One at the shard's site keeps its placement rules. Any thread may ask. */
    List<String> candidates(Catalog catalog, Shard shard) {
        Set<String> sound = shard.copies().stream()
                .filter(server -> slowWatch.isSound(catalog, server))
                .collect(Collectors.toSet());
        Set<String> congested = slowWatch.congestedPeers();
        return shard.copies().stream()
                .sorted(Comparator.comparing((String server) -> !congested.contains(server))
                        .thenComparing(sound::contains)
                        .thenComparing(shard.intended()::contains)
                        .thenComparing(shard.preferred()::equals)
                        .thenComparing(server ->
                                catalog.requireServer(server).server().site().equals(shard.site()))
                        .reversed())
                .toList();
    }

    private void returnHome(Catalog catalog, Copy copy, Shard shard) {
        Return state = returns.computeIfAbsent(copy.shard(), _ -> new Return());
        EngineHost host = copy.host();
        String preferred = shard.preferred();
        state.ordered = host != null && (state.ordered || !Objects.equals(state.lentTo, shard.lentTo()));
        state.lentTo = shard.lentTo();
        if (host == null || preferred.equals(self) || !state.transfer.isDone()) {
            state.due = null;
            return;
        }
        CopyReport report = copy.report();
        if (successor(self, report, List.of(preferred)).isEmpty()) {
            state.due = null;
            return;
        }
        if (state.due == null) {
            // Each return that does not last doubles the wait for the next. An unused shard has nobody to disturb.
            state.doublings = state.calm.passed() ? 0 : state.doublings;
            state.due = Deadline.after(report.used() ? returnAfter.multipliedBy(1L << state.doublings) : Duration.ZERO);
        }
        if ((state.ordered || state.due.passed()) && mayReturn(catalog, preferred, report)) {
            LOG.info("Giving shard {} {} {}", copy.shard(), shard.lentTo() == null ? "back to" : "to", preferred);
            state.ordered = false;
            state.due = null;
            if (report.used()) {
                state.doublings = Math.min(state.doublings + 1, MAX_DOUBLINGS);
                state.calm = Deadline.after(FLAP_WINDOW);
            }
            state.transfer =
                    prepare(catalog, copy, preferred).thenComposeAsync(_ -> copy.handOver(preferred), Threads.SHARED);
        }
    }

    /** A new cluster's shards do not wait for the first reports. */
    private boolean mayReturn(Catalog catalog, String server, CopyReport report) {
        return report.used() ? slowWatch.isSound(catalog, server) : !slowWatch.isDemoted(catalog, server);
    }

    /** A new engine needs a new term. If no other copy takes over, restarting this one brings that about. */
    private void abandon(Copy copy) {
        Waiting.done(handOver(copy, copy.report().members()), PARTING_PATIENCE);
        if (copy.broken()) {
            copies.restart(copy, "a restart, since the engine failed", BROKEN_PAUSE);
        }
    }

    /** Before a planned stop: spares the shards led here an election timeout, and a cold successor. */
    void handOverAll(Catalog catalog) {
        forEachLed(
                catalog,
                WARMING_PATIENCE,
                (copy, wanted) -> successor(self, copy.report(), wanted)
                        .map(next -> prepare(catalog, copy, next))
                        .orElseGet(() -> CompletableFuture.completedFuture(false)));
        forEachLed(catalog, PARTING_PATIENCE, this::handOver);
    }

    /** Has a successor warm up. The clients shake hands meanwhile, which is half of a cold server's work when it takes over. */
    private CompletableFuture<Boolean> prepare(Catalog catalog, Copy copy, String next) {
        EngineHost host = copy.host();
        if (host == null) {
            return CompletableFuture.completedFuture(false);
        }
        host.announceSuccessor(catalog.requireServer(next).server());
        return warmUps.ask(next, copy);
    }

    private void forEachLed(
            Catalog catalog, Duration patience, BiFunction<Copy, List<String>, CompletableFuture<?>> work) {
        CompletableFuture<?>[] begun = copies.all().stream()
                .filter(copy -> copy.report().leading())
                .flatMap(copy -> Stream.ofNullable(catalog.shards().get(copy.shard()))
                        .map(shard -> work.apply(copy, candidates(catalog, shard))))
                .toArray(CompletableFuture<?>[]::new);
        Waiting.done(CompletableFuture.allOf(begun), patience);
    }

    private CompletableFuture<Void> handOver(Copy copy, List<String> wanted) {
        return successor(self, copy.report(), wanted)
                .map(next -> copy.handOverWithin(next, PARTING_PATIENCE.dividedBy(2)))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }
}
