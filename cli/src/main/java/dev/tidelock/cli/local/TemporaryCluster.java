package dev.tidelock.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidelock.cli.local.ClusterFolder.Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A local cluster in a folder of its own. Closing it, or the end of this process, kills it and deletes its data. */
public final class TemporaryCluster implements AutoCloseable {
    private final ClusterFolder folder;
    private final Layout layout;
    private boolean closed;

    /** Starts nothing yet. */
    public TemporaryCluster(Layout layout) throws IOException {
        this.layout = layout;
        folder = ClusterFolder.create(Files.createTempDirectory("tidelock-"));
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "clean-up"));
    }

    /** Starts whichever servers are not running, and returns when the cluster serves. */
    public void up(Consumer<String> progress) throws IOException, InterruptedException {
        LocalCluster cluster;
        // Under the lock, so that no process starts after the clean-up has looked for them.
        synchronized (this) {
            if (closed) {
                throw new InterruptedException("the cluster is closed");
            }
            cluster = LocalCluster.start(folder, layout, progress);
        }
        cluster.awaitService(progress);
    }

    public ClusterFolder folder() {
        return folder;
    }

    public List<Server> servers() {
        return folder.processes().servers();
    }

    /** Every server, as {@code --cluster} takes them. */
    public String addresses() {
        return servers().stream().map(Server::address).collect(Collectors.joining(","));
    }

    public synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            if (folder.savedLayout().isPresent()) {
                LocalCluster.killAll(folder);
            }
            MoreFiles.deleteRecursively(folder.path(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
