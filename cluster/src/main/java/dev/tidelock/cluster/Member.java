package dev.tidelock.cluster;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One server's part in the cluster: its copies of shards and of the catalog, and the engines that it leads. */
public interface Member extends AutoCloseable {
    /**
     * Starts listening and returns, without waiting for any other server.
     *
     * @throws IOException if the address or the data folder is in use, or the folder belongs to another server
     */
    static Member start(MemberConfig config) throws IOException {
        return RunningMember.start(config);
    }

    Server self();

    Directory directory();

    /** Null unless this server leads the shard now. */
    @Nullable
    Leadership leadership(int shard);

    /** Answers other servers' requests under {@code name}, and returns the means to ask them the same. */
    Service service(String name, Service.Handler handler);

    ClusterAdmin admin();

    /** Never blocks. */
    Health health();

    /** The figures of this server alone, at most a second old. Never blocks. */
    List<Reading> readings();

    /** Completes, with the reason, if this server should stop because it was removed from the cluster. */
    CompletableFuture<String> stopped();

    /** Hands over the shards that it leads, if their other copies answer promptly, and stops. */
    @Override
    void close();
}
