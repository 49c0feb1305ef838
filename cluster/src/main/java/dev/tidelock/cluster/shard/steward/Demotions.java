package dev.tidelock.cluster.shard.steward;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.warm.WarmUps;
import dev.tidelock.cluster.slow.SlowWatch;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that has this server judged, and hands over its leads while it is slow or demoted. The {@link Reconciler}
 * starts it. It never touches the disk, which may be what hangs.
 */
final class Demotions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Demotions.class);
    private static final Duration HASTE = Duration.ofMillis(250);
    private static final Duration REVIEW_EVERY = Duration.ofMillis(250);

    private final String self;
    private final CatalogView view;
    private final Copies copies;
    private final WarmUps warmUps;
    private final SlowWatch slowWatch;
    private final Handovers handovers;
    private final BooleanSupplier ready;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread = Threads.platform("demotions").newThread(this::run);
    private final Map<Integer, CompletableFuture<Void>> transfers = new HashMap<>();

    Demotions(
            String self,
            CatalogView view,
            Copies copies,
            WarmUps warmUps,
            SlowWatch slowWatch,
            Handovers handovers,
            BooleanSupplier ready) {
        this.self = self;
        this.view = view;
        this.copies = copies;
        this.warmUps = warmUps;
        this.slowWatch = slowWatch;
        this.handovers = handovers;
        this.ready = ready;
    }

    void start() {
        thread.start();
    }

    private void run() {
        do {
            try {
                review(view.get());
            } catch (RuntimeException e) {
                Bugs.report("Could not judge whether this server is slow", e);
            }
        } while (!Time.awaitUninterruptibly(closed, REVIEW_EVERY));
    }

    private void review(Catalog catalog) {
        Set<Integer> led = copies.all().stream()
                .filter(copy -> self.equals(copy.leader()))
                .map(Copy::shard)
                .collect(Collectors.toSet());
        slowWatch.review(catalog, led, ready);
        transfers.values().removeIf(CompletableFuture::isDone);
        if (slowWatch.isDemoted(catalog, self)) {
            copies.all().forEach(copy -> standDown(catalog, copy));
        }
    }

    /** A slow server's clients gain more from haste than from a warm successor. */
    private void standDown(Catalog catalog, Copy copy) {
        Shard shard = catalog.shards().get(copy.shard());
        CopyReport report = copy.report();
        if (shard == null || !report.leading() || transfers.containsKey(shard.id())) {
            return;
        }
        List<String> wanted = handovers.candidates(catalog, shard).stream()
                .filter(server -> !slowWatch.isDemoted(catalog, server))
                .toList();
        Handovers.successor(self, report, wanted).ifPresent(next -> {
            LOG.info("Giving {} to {}, since this server should lead nothing", Shard.label(shard.id()), next);
            EngineHost host = copy.host();
            CompletableFuture<Boolean> warm = CompletableFuture.completedFuture(false);
            if (host != null) {
                host.announceSuccessor(catalog.requireServer(next).server());
                warm = slowWatch.verdict() == null ? warmUps.ask(next, copy) : warm;
            }
            transfers.put(
                    shard.id(),
                    Time.completeOnTimeout(warm, false, Handovers.WARMING_PATIENCE)
                            .thenComposeAsync(
                                    _ -> slowWatch.verdict() == null
                                            ? copy.handOver(next)
                                            : copy.handOverWithin(next, HASTE),
                                    Threads.SHARED));
        });
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
