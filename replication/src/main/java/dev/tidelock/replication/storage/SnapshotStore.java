package dev.tidelock.replication.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.replication.StateMachine;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy's latest snapshot, in a folder named after the last entry that it covers. A new one gets that name only when
 * all of it is saved. After a failure the one before stays the latest, and another may be tried.
 *
 * <p>Any thread may read. One snapshot is written at a time, over the files of the one before the latest if nobody has that open.
 */
public final class SnapshotStore implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
    private static final String PREFIX = "snapshot_";
    private static final Pattern NAME = Pattern.compile(PREFIX + "([1-9][0-9]{0,17})");
    private static final String STATE = "state";

    private final Disk disk;
    private final Path directory;
    private final Path drafts;

    /** The open files, with their snapshots' indexes. */
    private final Map<SnapshotFile, Long> readers = new ConcurrentHashMap<>();

    /** An earlier store's reader may still have this snapshot open. */
    private final long foundIndex;

    // Guarded by this.
    private long index;
    private boolean hasSpare;
    private boolean draftedSinceTrim;
    private boolean drafting;
    private boolean closed;

    /** Does not look into the snapshot. */
    SnapshotStore(Disk disk, Path directory) throws IOException {
        this.disk = disk;
        this.directory = directory;
        drafts = directory.resolve("temp");
        disk.ensureDirectory(directory);
        disk.delete(drafts);
        disk.syncDirectory(directory);
        NavigableSet<Long> stored = stored();
        index = stored.isEmpty() ? 0 : stored.last();
        foundIndex = index;
    }

    private NavigableSet<Long> stored() throws IOException {
        NavigableSet<Long> indexes = new TreeSet<>();
        for (Path path : disk.list(directory)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches() && disk.kind(path) == Disk.Kind.DIRECTORY) {
                indexes.add(Long.parseLong(name.group(1)));
            }
        }
        return indexes;
    }

    Path folder(long index) {
        return directory.resolve(PREFIX + index);
    }

    /** The last entry that the latest snapshot covers, or 0. */
    public synchronized long index() {
        return index;
    }

    /** Null if there is none. */
    public synchronized @Nullable SnapshotFile openLatest() throws IOException {
        if (index == 0) {
            return null;
        }
        byte[] label = SnapshotLabel.read(disk, folder(index));
        Path path = folder(index).resolve(STATE);
        if (disk.kind(path) == Disk.Kind.NOTHING) {
            throw new DamagedException("the snapshot " + path + " is missing");
        }
        var file = new SnapshotFile(path, disk.openToRead(path), label, readers::remove);
        readers.put(file, index);
        return file;
    }

    /** Makes this state the latest snapshot, durably, and returns its size. */
    public long save(long index, byte[] label, StateMachine.Snapshot state) throws IOException {
        try (Draft draft = receive(index, label)) {
            draft.append(ByteBuffer.allocate(SnapshotFile.START));
            Checksum checksum = SnapshotFile.startChecksum(label);
            var output = new BufferedOutputStream(
                    new CheckedOutputStream(new Appending(draft), checksum), SnapshotFile.BUFFER_BYTES);
            state.writeTo(output);
            output.flush();
            draft.cutOldBytes();
            SnapshotFile.writeHead(draft.file, checksum);
            draft.publish();
            return draft.size;
        }
    }

    /** Begins to take over another copy's snapshot, which must be later than the latest. */
    public synchronized Draft receive(long index, byte[] label) throws IOException {
        requireOpen();
        checkArgument(index > this.index, "there is a snapshot at %s already", this.index);
        checkState(!drafting, "a snapshot is being written");
        boolean reuses = hasSpare;
        hasSpare = false;
        draftedSinceTrim = true;
        if (!reuses) {
            disk.delete(drafts);
        }
        disk.makeDirectory(drafts);
        var draft = new Draft(index, label.clone(), disk.openToWrite(drafts.resolve(STATE)));
        drafting = true;
        return draft;
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the copy's files are closed");
        }
    }

    private synchronized void adopt(long next, byte[] label) throws IOException {
        requireOpen();
        SnapshotLabel.write(disk, drafts, label);
        disk.syncDirectory(drafts);
        // Left by an attempt that failed at its last step.
        disk.delete(folder(next));
        disk.move(drafts, folder(next));
        index = next;
    }

    /** What stays behind goes with the next snapshot. */
    private synchronized void tidyUp() {
        drafting = false;
        try {
            if (!closed) {
                disk.delete(drafts);
                for (long earlier : stored().headSet(index)) {
                    if (hasSpare || earlier <= foundIndex || readers.containsValue(earlier)) {
                        disk.delete(folder(earlier));
                    } else {
                        disk.move(folder(earlier), drafts);
                        hasSpare = true;
                    }
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete an old snapshot in {}: {}", directory, e.toString());
        }
    }

    /** Deletes the files that wait to be written over, unless they may be kept and a snapshot was begun since the last call. */
    public synchronized void trimSpare(boolean mayKeep) throws IOException {
        boolean keeps = mayKeep && draftedSinceTrim;
        draftedSinceTrim = false;
        if (hasSpare && !keeps && !closed) {
            hasSpare = false;
            disk.delete(drafts);
        }
    }

    /** A draft that is still being written can no longer touch the folder. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    /** A snapshot that does not count yet. Close it once, in any case. */
    public final class Draft implements Closeable {
        private final long index;
        private final byte[] label;
        private final Disk.File file;
        private final FailStop failStop = new FailStop();
        private long size;
        private long verifiedSize = -1;

        private Draft(long index, byte[] label, Disk.File file) {
            this.index = index;
            this.label = label;
            this.file = file;
        }

        /** Adds the next piece from {@link SnapshotFile#read}. */
        public void append(ByteBuffer piece) throws IOException {
            long position = size;
            size += piece.remaining();
            failStop.guard(() -> file.write(position, piece));
        }

        /** The state, once all of it has arrived, unless it is {@linkplain DamagedException damaged}. */
        public InputStream state() throws IOException {
            return verified().state();
        }

        /** Makes it the latest snapshot, durably, unless it has arrived {@linkplain DamagedException damaged}. */
        public void commit() throws IOException {
            var _ = verified();
            publish();
        }

        private SnapshotFile verified() throws IOException {
            var whole = new SnapshotFile(drafts.resolve(STATE), file, label, _ -> {});
            if (verifiedSize != size) {
                cutOldBytes();
                whole.verify();
                verifiedSize = size;
            }
            return whole;
        }

        private void cutOldBytes() throws IOException {
            failStop.guard(() -> file.truncate(size));
        }

        private void publish() throws IOException {
            failStop.guard(() -> {
                file.sync();
                adopt(index, label);
            });
        }

        @Override
        public void close() throws IOException {
            try (file) {
                tidyUp();
            }
        }
    }

    private static final class Appending extends OutputStream {
        private final Draft draft;

        Appending(Draft draft) {
            this.draft = draft;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            draft.append(ByteBuffer.wrap(bytes, offset, length));
        }
    }
}
