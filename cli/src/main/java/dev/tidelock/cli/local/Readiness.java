package dev.tidelock.cli.local;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Finds what a starting cluster still waits for. It remembers what was ready, and asks only about the rest. */
final class Readiness {
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(10);

    private final Layout layout;
    private final boolean partitioned;
    private final IntPredicate removed;
    private boolean proxyReady;
    private int serversReady;
    private Optional<Long> servingSinceNanos = Optional.empty();

    /** Across a partition a server may never become ready, so then it only has to listen. */
    Readiness(Layout layout, boolean partitioned, IntPredicate removed) {
        this.removed = removed;
        this.layout = layout;
        this.partitioned = partitioned;
        proxyReady = !layout.proxied();
    }

    Optional<String> waitingFor() throws IOException {
        proxyReady = proxyReady || Probe.reloadProxy(layout);
        if (!proxyReady) {
            return Optional.of("the proxy to listen");
        }
        while (serversReady < layout.servers()
                && (removed.test(serversReady)
                        || Probe.get(layout.http(serversReady) + (partitioned ? "/healthz" : "/readyz")))) {
            serversReady++;
        }
        if (partitioned && serversReady == layout.servers()) {
            return Optional.empty();
        }
        int asked = layout.indexes().filter(removed.negate()).findFirst().orElse(0);
        Optional<Status.Reply> status = Probe.status(layout.http(asked));
        if (status.filter(this::awaitsAdoption).isPresent()) {
            throw Failure.refused("every server's folder was copied or put back. They run, and serve once you have run"
                    + " `tidelock adopt`");
        }
        if (serversReady < layout.servers()) {
            return Optional.of(Layout.id(serversReady) + " to be ready"
                    + status.map(this::causes).orElse(""));
        }
        return status.isEmpty() ? Optional.of(Layout.id(asked) + " to answer") : waitingFor(status.get());
    }

    private Optional<String> waitingFor(Status.Reply status) {
        if (status.shards().isEmpty() || status.unavailable() > 0) {
            return Optional.of("every shard to have a leader" + causes(status));
        }
        servingSinceNanos = servingSinceNanos.or(() -> Optional.of(System.nanoTime()));
        // Worth a short wait, since the cluster can then lose any server; but it serves already.
        boolean patient = System.nanoTime() - servingSinceNanos.orElseThrow() < CATCH_UP_PATIENCE.toNanos();
        return status.underReplicated() > 0 && patient
                ? Optional.of("every copy to catch up" + causes(status))
                : Optional.empty();
    }

    /** The catalog's row has each server's reason. Servers that only have new addresses adopt themselves. */
    private boolean awaitsAdoption(Status.Reply status) {
        return String.valueOf(status.catalog().waitingFor()).split("has a folder that was copied", -1).length
                > layout.servers();
    }

    private String causes(Status.Reply status) {
        return status.shards().stream()
                .filter(shard -> shard.waitingFor() != null)
                .findFirst()
                .map(shard -> " (shard %d: %s)".formatted(shard.id(), shard.waitingFor()))
                .orElse("");
    }
}
