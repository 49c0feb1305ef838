package dev.tidelock.cluster;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.load.ClientLocator;
import dev.tidelock.engine.Door;
import dev.tidelock.model.Release;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One server's part in the cluster: its copies of shards and of the catalog, and the engines that it leads. */
public interface Member extends Venue, AutoCloseable {
    /**
     * Starts listening and returns, without waiting for any other server. The caller closes the loop, after this.
     *
     * @throws IOException if the address or the data folder is in use, or the folder belongs to another server or needs a later release
     */
    static Member start(MemberConfig config, ServerLoop loop) throws IOException {
        return start(config, Hardware.real(loop, Disk.LOCAL), Release.newestLevel());
    }

    /** The same on any hardware, as a release that reads the levels of formats up to {@code newestLevel}. */
    static Member start(MemberConfig config, Hardware hardware, int newestLevel) throws IOException {
        return RunningMember.start(config, hardware, newestLevel);
    }

    /** Answers other servers' requests under {@code name}, and returns the means to ask them the same. */
    Service service(String name, Service.Handler handler);

    ClusterAdmin admin();

    /** The clients that are served here, so that their connectors can be run near them. */
    ClientLocator audience();

    /** Runs {@code drill}, as often as it pays, before this server takes over a busy shard while still cold. It is told when to stop. */
    void onWarmUp(Consumer<BooleanSupplier> drill);

    /** Runs that drill now, until the code is compiled, real load comes, or {@code mustStop}. */
    void drillWhileIdle(BooleanSupplier mustStop);

    /** Has {@code status} show why this server turns all clients away, while {@code source} says so in words that follow "which". */
    void reportFaults(Supplier<Optional<String>> source);

    /** Tells the engines here whom this server lets in. */
    void heed(Doorkeeper door);

    /** The one that is {@linkplain #heed heeded}. */
    Door door();

    /** The ids of those that the catalog revokes. It is the same object until there is news. Never blocks. */
    Set<String> revokedTokens();

    /** Has {@code status} show this server's certificate. */
    void reportCertificate(Supplier<Status.Certificate> source);

    /** Never blocks. */
    Health health();

    /** Whether it has a copy of any shard or of the catalog. Never blocks. */
    boolean holdsCopies();

    /** The figures of this server alone, at most a second old. Never blocks. */
    List<Reading> readings(Predicate<String> connectors);

    /**
     * Completes, with the reason, if this server should stop because it was removed from the cluster. Fails with an {@link
     * IOException} if it should stop because the cluster needs a later release.
     */
    CompletableFuture<String> stopped();

    /** Hands over the shards that it leads, if their other copies answer promptly, and stops. */
    @Override
    void close();
}
