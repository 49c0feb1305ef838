package dev.tidelock.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What is done to a copy's folder while its {@link Storage} is closed. Nothing that it sets aside is ever deleted. */
public record CopyFolder(Disk disk, Path directory) {
    /** What its records say, besides their entries. */
    public record Contents(
            String clusterId,
            long committedTerm,
            long committedIndex,
            @Nullable ByteString snapshotLabel) {}

    /**
     * Reads a copy's folder, or records that were {@linkplain #setRecordsAside set aside}.
     *
     * @param reader sees each entry after the snapshot
     */
    public Contents read(Consumer<Entry> reader) throws IOException {
        Path records = hasData() ? data() : directory;
        if (disk.kind(records.resolve("log")) == Disk.Kind.NOTHING) {
            return new Contents("", 0, 0, null);
        }
        try (var history = new HistoryFile(disk, records);
                var snapshots = new SnapshotStore(disk, records.resolve("snapshots"));
                SnapshotFile snapshot = snapshots.openLatest();
                LogSurvey log = LogSurvey.take(disk, records.resolve("log"), 0, snapshots.index(), reader)) {
            if (log.damage() != null) {
                throw new DamagedException(log.damage());
            }
            return new Contents(
                    history.clusterId(),
                    history.committedTerm(),
                    history.committedIndex(),
                    snapshot == null ? null : ByteString.copyFrom(snapshot.label()));
        }
    }

    /** Whether it holds a copy of another cluster. */
    public boolean isForeignTo(String clusterId) throws IOException {
        if (!hasData()) {
            return false;
        }
        try (var history = new HistoryFile(disk, data())) {
            return history.isForeignTo(clusterId);
        }
    }

    /** Makes it a copy of this cluster that was never put back. */
    public void adopt(String clusterId) throws IOException {
        if (hasData()) {
            try (var history = new HistoryFile(disk, data())) {
                history.saveClusterId(clusterId);
            }
            disk.syncDirectory(data());
        }
        Seal.write(disk, directory);
    }

    /** Moves the records away, and says where. The vote stays, and the copy counts as put back until it has caught up. */
    public Path setRecordsAside() throws IOException {
        Seal.invalidate(disk, directory);
        return moveAside(data());
    }

    /** Moves the whole folder away, and says where. */
    public Path setAside() throws IOException {
        return moveAside(directory);
    }

    /** Beside the folder, which is deleted when the group moves to other servers. */
    private Path moveAside(Path from) throws IOException {
        for (int number = 1; ; number++) {
            Path to = directory.resolveSibling(directory.getFileName() + ".set-aside-" + number);
            if (disk.kind(to) == Disk.Kind.NOTHING) {
                disk.move(from, to);
                return to;
            }
        }
    }

    /** Seals a folder that has no seal yet, and says whether its seal is broken. Call it before the vote is opened. */
    boolean checkSeal() throws IOException {
        if (!Seal.exists(disk, directory)) {
            if (hasVote() && !hasOwnVote()) {
                Seal.invalidate(disk, directory);
            } else {
                Seal.write(disk, directory);
            }
        }
        return Seal.isBroken(disk, directory);
    }

    /** Whether a server has voted in this very folder, and not only in one that it is a copy of. */
    public boolean hasOwnVote() throws IOException {
        return hasVote() && !Seal.wasCopied(disk, vote());
    }

    private boolean hasVote() throws IOException {
        return disk.kind(vote()) == Disk.Kind.FILE;
    }

    private boolean hasData() throws IOException {
        return disk.kind(data()) == Disk.Kind.DIRECTORY;
    }

    Path data() {
        return directory.resolve("data");
    }

    Path vote() {
        return directory.resolve("vote");
    }
}
