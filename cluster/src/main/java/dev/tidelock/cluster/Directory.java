package dev.tidelock.cluster;

import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Release;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where things are, as far as this server knows. Lookups never block, and any thread may make them. */
public interface Directory {
    /** Null if no such port is deployed. Call {@link #confirm} and look again before telling a client so. */
    @Nullable
    Route port(String connector, String port);

    /**
     * Where the outcomes of a port that is no longer deployed are kept; null if there are none.
     *
     * @param operation null for either
     * @throws ClusterException {@code UNAVAILABLE} if they are on their way between shards
     */
    default @Nullable Route closedPort(String connector, String port, @Nullable Operation operation) {
        return null;
    }

    /** Where one of the connector's partitions runs the port. Null if it has no partitions, or none has that port. */
    default @Nullable Route portInPartitions(String connector, String port) {
        return null;
    }

    /** If the name has been divided in several ways: the connectors under it that run or keep outcomes. Otherwise none. */
    default List<String> divisions(String name) {
        return List.of();
    }

    /** Completes, on any thread, once the port is not between two shards. This server may never hear that. */
    default CompletableFuture<Void> arrival(String connector, String port) {
        return CompletableFuture.completedFuture(null);
    }

    /** Tells this cluster from every other, and from itself before its latest restore. */
    default String clusterId() {
        return "";
    }

    /** The {@linkplain Release#newestLevel level of formats} that every server reads. */
    default int level() {
        return Release.newestLevel();
    }

    /** The names of the deployed connectors. */
    List<String> connectors();

    /** Those of them among which to look for what a mistyped name meant: a few hundred that sort next to it. */
    default List<String> connectorsNear(String name) {
        return connectors();
    }

    /** The names of a connector's ports; empty if it is not deployed. */
    List<String> ports(String connector);

    /** The server believed to lead the shard; null if none is known just now. */
    @Nullable
    Server leader(int shard);

    /**
     * Completes, on any thread, when {@link #leader} is worth another look: it may have changed, or is due a check. Where
     * leaders never change, that is never.
     */
    default CompletableFuture<?> news(int shard) {
        return new CompletableFuture<>();
    }

    /** The servers that hold the shard's copies, the preferred leader first. */
    List<Server> copies(int shard);

    /** The site of the server that clients reach at this address; null if there is none. */
    default @Nullable String siteOf(String address) {
        return null;
    }

    /** Says that {@link #leader} was wrong or silent, so that the shard's copies are asked who leads. */
    void doubt(int shard);

    /**
     * Catches up with the catalog. Completes within a second even if the catalog is down, and never fails. The result
     * is whether the catalog's leader answered: if not, a port that is missing here may well exist.
     */
    CompletableFuture<Boolean> refresh();

    /**
     * As {@link #refresh}, but slower and sure: a leader that has just been replaced may answer that, and not this. Only
     * after true may a client be told that a port does not exist.
     */
    default CompletableFuture<Boolean> confirm() {
        return refresh();
    }

    /**
     * Where a port runs. While its connector is being changed, the shard answers {@code NO_SUCH_PORT}: a client
     * should then try again, for as long as the route exists.
     *
     * @param keeper for a closed port, the deployment that keeps its outcomes; otherwise null
     * @param partitioning null unless the port runs in a partition
     */
    record Route(
            int shard,
            Operation operation,
            @Nullable Long keeper,
            @Nullable Partitioning partitioning) {
        public Route(int shard, Operation operation, @Nullable Long keeper) {
            this(shard, operation, keeper, null);
        }

        public Route(int shard, Operation operation) {
            this(shard, operation, null);
        }

        public boolean isClosed() {
            return keeper != null;
        }
    }
}
