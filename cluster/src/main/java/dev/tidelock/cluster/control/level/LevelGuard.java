package dev.tidelock.cluster.control.level;

import com.google.common.base.Throwables;
import dev.tidelock.cluster.Hardware;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Release;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one server apart from formats that its release cannot read, and earlier releases apart from those that it may use.
 * {@link Upgrades} has every member's guard require a level before the catalog names it. A server that joins later requires it from
 * its first view on.
 */
public final class LevelGuard {
    private static final Logger LOG = LoggerFactory.getLogger(LevelGuard.class);

    /** What a server runs. */
    record Standing(String release, Levels levels) {}

    static final Method<Boolean, Standing> STANDING = new Method<>("levels", Boolean.class, Standing.class);

    /** Once this is answered, no release that lacks the level opens the server's folder, or is heard by it. */
    static final Method<Integer, Boolean> REQUIRE = new Method<>("require-level", Integer.class, Boolean.class);

    private final DataFolder folder;
    private final Transport transport;
    private final CatalogView view;
    private final CompletableFuture<String> shutOut = new CompletableFuture<>();

    public LevelGuard(DataFolder folder, Transport transport, CatalogView view) {
        this.folder = folder;
        this.transport = transport;
        this.view = view;
    }

    /**
     * The levels with which a server starts. It refuses a later release's folder, and an old one whose cluster still runs, so it
     * comes before all else that reads or writes the folder.
     */
    public static Levels atStart(DataFolder folder, int newest, MemberConfig config, Hardware hardware)
            throws IOException {
        var saved = new Levels(folder.level(), newest);
        if (saved.required() > newest) {
            throw new IOException(tooLate("the data folder " + folder.directory(), saved.required(), newest));
        }
        Levels levels = saved.requiring(Levels.leastWrittenBy(newest));
        Catalog old = levels.equals(saved) ? Catalog.EMPTY : folder.peek();
        if (old.version() > 0) {
            requireStopped(old, saved, config, hardware);
            try {
                folder.requireLevel(levels.required());
            } catch (IOException e) {
                // A full disk must not keep the server from starting. The view that names the level will save it.
                LOG.warn("Could not save the level of formats: {}", e.toString());
            }
        }
        return levels;
    }

    /** It asks from a port of its own, so that the old cluster does not take this server to be back. */
    private static void requireStopped(Catalog old, Levels saved, MemberConfig config, Hardware hardware)
            throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var options = new TransportOptions("", config.self().id(), anyPort, null, config.tls(), config.proxy(), saved);
        try (Transport asking = hardware.connect(options)) {
            OldServers.requireNone(asking, config, old).join();
        } catch (CompletionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        }
    }

    /** For a server that knows no cluster yet. It has nothing to keep as it was, so its start need not wait for the answers. */
    public void avoidOldCluster(MemberConfig config) {
        if (!transport.levels().areTooOld()) {
            var _ = OldServers.requireNone(transport, config, Catalog.EMPTY).exceptionally(refusal -> {
                shutOut.completeExceptionally(refusal);
                return null;
            });
        }
    }

    public void start(Calls calls) {
        calls.serve(STANDING, _ -> new Standing(Release.VERSION, transport.levels()));
        calls.serve(REQUIRE, this::require);
        view.onChange(() -> follow(view.get().level()));
        transport.onLaterLevel(level -> {
            // If the catalog has let this server in, the other is the odd one, and must not stop a cluster that runs.
            if (!view.wasEverConfirmed()) {
                follow(level);
            }
        });
    }

    /** Fails, with the reason, if this server must stop because its cluster is at a level that it does not write. It never completes otherwise. */
    public CompletableFuture<String> shutOut() {
        return shutOut;
    }

    private void follow(int level) {
        int newest = transport.levels().newest();
        if (level > newest) {
            shutOut.completeExceptionally(new IOException(tooLate("the cluster", level, newest)));
        } else {
            transport.requireLevel(level);
        }
    }

    private boolean require(int level) {
        if (level > transport.levels().newest()) {
            throw Waiting.unavailable("server " + transport.serverId() + " has been taken back to " + Release.VERSION);
        }
        try {
            folder.requireLevel(level);
        } catch (IOException e) {
            throw Waiting.unavailable("server " + transport.serverId() + " cannot write to its data folder: " + e);
        }
        transport.requireLevel(level);
        return true;
    }

    private static String tooLate(String what, int level, int newest) {
        return "%s is at level %d of the formats, and release %s reads only up to level %d; start this server on the later release"
                .formatted(what, level, Release.VERSION, newest);
    }
}
