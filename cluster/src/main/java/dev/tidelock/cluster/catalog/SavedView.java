package dev.tidelock.cluster.catalog;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.net.Levels;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a server's view of the catalog: a whole one, and a chain of deltas, each named after the version that it goes on from.
 * A save replaces one file, and takes in the latest ones that are no larger than itself. So among n rows there are about log n files,
 * and a row is written that often. A file that a crash leaves behind is off the chain, since no two histories share a later version.
 */
final class SavedView {
    private static final Logger LOG = LoggerFactory.getLogger(SavedView.class);
    private static final String DELTA = "catalog-since-";

    /** A catalog this small is always written whole. */
    static final int FEW_ROWS = 1000;

    private record Stored(String server, Catalog catalog) {}

    /** One file of the chain. The whole one goes on from version 0. */
    private record Link(long since, int rows) {}

    private final Disk disk;
    private final Path directory;
    private final String server;
    private final List<Link> chain = new ArrayList<>();

    // Of the chain's end.
    private String clusterId = "";
    private long version;

    SavedView(Disk disk, Path directory, String server) {
        this.disk = disk;
        this.directory = directory;
        this.server = server;
    }

    Path wholeFile() {
        return fileSince(0);
    }

    /** Null if there is none. A damaged delta leaves the view that came before it. */
    synchronized @Nullable Catalog load() throws IOException {
        chain.clear();
        Catalog view = read(0);
        if (view == null) {
            return null;
        }
        extend(0, view);
        for (Catalog delta = read(version); delta != null && goesOn(delta); delta = read(version)) {
            view = view.merge(delta);
            extend(version, delta);
        }
        return view;
    }

    synchronized void saveWhole(Catalog view) throws IOException {
        chain.clear();
        write(0, view);
    }

    /** Release 0.5.0 reads only the whole file, so that is what is written while it may come back. */
    synchronized void save(Catalog view) throws IOException {
        if (view.level() < Levels.TYPED || chain.isEmpty() || chain.getFirst().rows() < FEW_ROWS || !goesOn(view)) {
            saveWhole(view);
            return;
        }
        long since = version;
        Catalog delta = view.since(since);
        while (!chain.isEmpty() && chain.getLast().rows() <= delta.rowCount()) {
            since = chain.removeLast().since();
            delta = view.since(since);
        }
        write(since, delta);
    }

    private boolean goesOn(Catalog later) {
        return later.version() > version
                && later.clusterId().equals(clusterId)
                && later.history().contains(version);
    }

    private void write(long since, Catalog content) throws IOException {
        // After a failure nobody knows which content the file has, so the next save is whole.
        List<Link> before = List.copyOf(chain);
        chain.clear();
        disk.replace(fileSince(since), Codec.pack(new Stored(server, content)).toByteArray());
        chain.addAll(before);
        extend(since, content);
        List<Path> linked = chain.stream().map(link -> fileSince(link.since())).toList();
        for (Path file : disk.list(directory)) {
            if (file.getFileName().toString().startsWith(DELTA) && !linked.contains(file)) {
                disk.remove(file);
            }
        }
    }

    private void extend(long since, Catalog content) {
        chain.add(new Link(since, content.rowCount()));
        clusterId = content.clusterId();
        version = content.version();
    }

    private @Nullable Catalog read(long since) throws IOException {
        Path file = fileSince(since);
        if (disk.kind(file) == Disk.Kind.NOTHING) {
            return null;
        }
        // The last save may have got no further than its rename.
        disk.syncDirectory(directory);
        Stored stored;
        try {
            stored = Codec.unpack(ByteString.copyFrom(disk.readAll(file)), Stored.class);
        } catch (UncheckedIOException e) {
            if (Throwables.getRootCause(e) instanceof UnknownFormatException format) {
                throw new IOException(file + ": " + format.getMessage(), e);
            }
            LOG.warn("{} is damaged, and will be learned again: {}", file, e.getMessage());
            return null;
        }
        if (!stored.server().equals(server)) {
            throw new IOException(
                    "the data folder " + directory + " belongs to server " + stored.server() + ", not " + server);
        }
        return stored.catalog();
    }

    private Path fileSince(long since) {
        return directory.resolve((since == 0 ? "catalog" : DELTA + since) + ".json.gz");
    }
}
