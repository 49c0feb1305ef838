package dev.tidelock.replication.storage;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy's open files: {@code vote}, a {@link Seal}, {@code data/history}, {@code data/log}, {@code data/outline}, {@code data/chunks} and
 * {@code data/snapshots} in its folder. Names that it would not give are left alone. It has no thread or clock.
 *
 * <ul>
 *   <li>What a change has returned from is durable, and so is all that {@link #open} shows.
 *   <li>A change that throws may or may not be there after the next {@code open}. Until then, it does not count.
 *   <li>Only a wrong checksum or a missing part is a {@link DamagedException}. No other error discards anything.
 * </ul>
 */
public final class Storage implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
    private static final String INCOMPLETE = "incomplete";
    private static final String HOLLOW = "hollow";
    private static final String DISPUTED = "disputed";
    private static final String ASIDE = "damaged";
    private static final String CHUNKS = "chunks";

    private final Disk disk;
    private final Path directory;
    private final Path data;
    private final Path aside;
    private final Options options;
    private final SnapshotStore snapshots;
    private final ChunkStore chunks;
    private final Log log;
    private final VoteFile votes;
    private final HistoryFile history;
    private final boolean putBack;
    private final boolean hollow;
    private final boolean disputed;
    private volatile boolean incomplete;

    /**
     * How to open a copy's files.
     *
     * @param repair whether to go on without what damage has cost, rather than throw and change nothing
     * @param salts must be unpredictable to whoever writes the records
     */
    public record Options(long segmentBytes, boolean repair, RandomGenerator salts) {}

    /**
     * Opens the files, or makes them, and verifies them.
     *
     * @param reader sees each entry after the snapshot
     */
    public static Storage open(Disk disk, Path directory, Options options, Consumer<Entry> reader) throws IOException {
        return new Storage(disk, directory, options, reader);
    }

    private Storage(Disk disk, Path directory, Options options, Consumer<Entry> reader) throws IOException {
        this.disk = disk;
        this.directory = directory;
        this.options = options;
        var folder = new CopyFolder(disk, directory);
        data = folder.data();
        aside = directory.resolve(ASIDE);
        disk.ensureDirectory(directory);
        putBack = folder.checkSeal();
        Closer opened = Closer.create();
        try {
            votes = opened.register(new VoteFile(disk, folder.vote()));
            incomplete = isMarked(INCOMPLETE);
            hollow = isMarked(HOLLOW);
            disputed = isMarked(DISPUTED);
            snapshots = openSnapshots();
            chunks = new ChunkStore(disk, data.resolve(CHUNKS));
            history = opened.register(new HistoryFile(disk, data));
            // This also saves the name of the history.
            log = openLog(reader);
        } catch (IOException e) {
            opened.close();
            throw e;
        }
    }

    private SnapshotStore openSnapshots() throws IOException {
        while (true) {
            // This also saves the names of the vote and of the mark.
            disk.ensureDirectory(data);
            disk.ensureDirectory(data.resolve("log"));
            var store = new SnapshotStore(disk, data.resolve("snapshots"));
            String damage = damageTo(store);
            if (damage == null) {
                return store;
            }
            if (logReplaces(store.index())) {
                LOG.warn("{}. The log holds all that it did.", damage);
                disk.delete(aside);
                disk.move(store.folder(store.index()), aside);
            } else {
                admitLoss(damage);
                disk.delete(aside);
                disk.move(data, aside);
            }
        }
    }

    private static @Nullable String damageTo(SnapshotStore store) throws IOException {
        try (SnapshotFile latest = store.openLatest()) {
            if (latest != null) {
                latest.verify();
            }
            return null;
        } catch (DamagedException e) {
            return e.getMessage();
        }
    }

    private boolean logReplaces(long snapshotIndex) throws IOException {
        try (LogSurvey survey = survey(0, _ -> {})) {
            return survey.damage() == null && survey.nextIndex() > snapshotIndex;
        }
    }

    private Log openLog(Consumer<Entry> reader) throws IOException {
        try (LogSurvey survey = survey(snapshots.index(), reader)) {
            String damage = survey.damage();
            if (damage != null) {
                admitLoss(damage);
                disk.ensureDirectory(aside);
            }
            return survey.toLog(options.salts(), aside);
        }
    }

    private LogSurvey survey(long coveredIndex, Consumer<Entry> reader) throws IOException {
        return LogSurvey.take(disk, data.resolve("log"), options.segmentBytes(), coveredIndex, reader);
    }

    /** Saves the mark before the evidence goes. */
    private void admitLoss(String damage) throws IOException {
        if (!options.repair()) {
            throw new DamagedException(damage);
        }
        LOG.error("{}. What depends on it goes to {}, and must come from the other copies.", damage, aside);
        if (!incomplete) {
            // What is there belongs to a loss that has been made good.
            disk.delete(aside);
            disk.replace(directory.resolve(INCOMPLETE), new byte[0]);
            incomplete = true;
        }
    }

    public Log log() {
        return log;
    }

    public VoteFile votes() {
        return votes;
    }

    public HistoryFile history() {
        return history;
    }

    /** Whether its seal was broken when it was opened. */
    public boolean wasPutBack() {
        return putBack;
    }

    public SnapshotStore snapshots() {
        return snapshots;
    }

    public ChunkStore chunks() {
        return chunks;
    }

    /** Takes back the chunks that went aside with a damaged snapshot, since its replacement will list most of them. */
    public void reclaimChunks() throws IOException {
        chunks.takeOver(aside.resolve(CHUNKS));
    }

    /** Whether damage has cost it records, at this start or an earlier one, and it has not caught up since. */
    public boolean isIncomplete() {
        return incomplete;
    }

    /** Whether it was marked as lacking chunks of its snapshot when it was opened. */
    public boolean isHollow() {
        return hollow;
    }

    public void markHollow(boolean lacksChunks) throws IOException {
        mark(HOLLOW, lacksChunks);
    }

    /** Whether it was marked as a copy of a stopped group when it was opened. */
    public boolean isDisputed() {
        return disputed;
    }

    public void markDisputed(boolean stands) throws IOException {
        mark(DISPUTED, stands);
    }

    private boolean isMarked(String name) throws IOException {
        return disk.kind(directory.resolve(name)) != Disk.Kind.NOTHING;
    }

    private void mark(String name, boolean marked) throws IOException {
        if (marked) {
            disk.replace(directory.resolve(name), new byte[0]);
        } else {
            disk.delete(directory.resolve(name));
            disk.syncDirectory(directory);
        }
    }

    /** Says that it has caught up. */
    public void markComplete() throws IOException {
        disk.delete(directory.resolve(INCOMPLETE));
        incomplete = false;
        Seal.write(disk, directory);
    }

    @Override
    public void close() throws IOException {
        try (votes;
                history;
                log) {
            snapshots.close();
            chunks.close();
        }
    }
}
