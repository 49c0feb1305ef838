package dev.tidelock.cluster.control.level;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Release;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Transport;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps one server apart from formats that its release cannot read, and earlier releases apart from those that it may use.
 * {@link Upgrades} has every member's guard require a level before the catalog names it. A server that joins later requires it from
 * its first view on.
 */
public final class LevelGuard {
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

    /** The levels with which a server starts. It refuses a later release's folder, so it comes before all else that reads that. */
    public static Levels atStart(DataFolder folder, int newest) throws IOException {
        int required = folder.level();
        if (required > newest) {
            throw new IOException(tooLate("the data folder " + folder.directory(), required, newest));
        }
        return new Levels(required, newest);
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

    /** Fails, with the reason, if this server must stop because its cluster is at a later level. It never completes otherwise. */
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
