package dev.tidelock.replication.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A log in a folder of segment files. One thread changes it, and each change is durable on return; any thread may read.
 * After a change has failed, all fail until the log is opened again.
 *
 * <p>The order of the segments is in their heads, not their names, so an obsolete file is reused in place. Writing over
 * old blocks spares fdatasync the file system's journal.
 */
public final class Log implements Closeable {
    private static final int USUAL_SPARE_SEGMENTS = 16;

    /** A disk may stall while it discards the blocks of many files, and the log's own writes wait meanwhile. */
    private static final int SHARE_TRIMMED = 8;

    private final Disk disk;
    private final Path directory;
    private final long segmentBytes;
    private final RandomGenerator salts;
    private final Outline outline;
    private final FailStop failStop = new FailStop();
    private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final ByteBuffer staging = ByteBuffer.allocateDirect(Blocks.TRANSFER_BYTES);

    private long firstNeededIndex;
    private int fewestSparesSinceTrim;
    private volatile long nextIndex;

    /** Takes over segments that follow one another, and are saved. */
    Log(Disk disk, Path directory, long segmentBytes, RandomGenerator salts, List<Segment> found, long nextIndex)
            throws IOException {
        this.disk = disk;
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.salts = salts;
        this.nextIndex = nextIndex;
        found.forEach(segment -> segments.put(segment.firstIndex(), segment));
        outline = new Outline(disk, outlineOf(directory));
        try {
            saveOutline();
            disk.syncDirectory(requireNonNull(directory.getParent()));
        } catch (IOException e) {
            outline.close();
            throw e;
        }
    }

    /** Beside the log's folder, so that it outlives that. */
    static Path outlineOf(Path directory) {
        return directory.resolveSibling("outline");
    }

    private void saveOutline() throws IOException {
        outline.save(Math.max(0, lastIndex()), segments.values());
    }

    static boolean isSegment(Path path) {
        return path.getFileName().toString().matches("segment-[1-9][0-9]*\\.log");
    }

    public long firstIndex() {
        Map.Entry<Long, Segment> first = segments.firstEntry();
        return first == null ? nextIndex : first.getKey();
    }

    /** The index of the last fsynced entry. */
    public long lastIndex() {
        return nextIndex - 1;
    }

    /** The size of the entries after an index. */
    public long bytesAfter(long index) {
        long bytes = 0;
        for (Segment segment : segments.descendingMap().values()) {
            bytes += segment.bytesFrom(index + 1);
            if (segment.firstIndex() <= index) {
                break;
            }
        }
        return bytes;
    }

    /** Null if the log does not reach the index, or no longer holds it. */
    public @Nullable Entry read(long index) throws IOException {
        Map.Entry<Long, Segment> holder = segments.floorEntry(index);
        if (holder == null || index >= holder.getValue().nextIndex()) {
            return null;
        }
        try {
            return holder.getValue().read(index);
        } catch (IOException e) {
            if (holder.getValue().equals(segments.get(holder.getKey())) && index < nextIndex) {
                throw e;
            }
            return null;
        }
    }

    /** Appends consecutive entries, with one fsync. */
    public void append(List<Entry> entries) throws IOException {
        failStop.guard(() -> {
            checkArgument(entries.getFirst().index() == nextIndex, "the next entry must be %s", nextIndex);
            Map.Entry<Long, Segment> last = segments.lastEntry();
            Segment segment = last == null || last.getValue().end() >= segmentBytes ? startSegment() : last.getValue();
            boolean begins = segment.nextIndex() == segment.firstIndex();
            segment.append(entries, staging);
            if (begins) {
                outline.save(segment.nextIndex() - 1, segments.values());
            } else {
                outline.noteEnd(segment.nextIndex() - 1);
            }
            nextIndex = segment.nextIndex();
        });
    }

    /** With a second fsync, makes sure that damage to the last entries cannot pass for a torn write after a power cut. */
    public void seal() throws IOException {
        failStop.guard(outline::sync);
    }

    private Segment startSegment() throws IOException {
        boolean reuse = obsoleteSegments() > 0;
        Path path = reuse ? detach(segments.firstEntry().getValue()) : unusedPath();
        Segment segment = Segment.create(disk, path, nextIndex, salts.nextLong());
        segments.put(nextIndex, segment);
        fewestSparesSinceTrim = Math.min(fewestSparesSinceTrim, obsoleteSegments());
        if (!reuse) {
            disk.syncDirectory(directory);
        }
        return segment;
    }

    private Path unusedPath() throws IOException {
        for (int number = 1; ; number++) {
            Path path = directory.resolve("segment-" + number + ".log");
            if (disk.kind(path) != Disk.Kind.FILE) {
                return path;
            }
        }
    }

    private int obsoleteSegments() {
        return Math.max(0, segments.headMap(firstNeededIndex, true).size() - 1);
    }

    private Path detach(Segment segment) throws IOException {
        segments.remove(segment.firstIndex());
        segment.close();
        return segment.path;
    }

    /** Says that a saved snapshot covers the earlier entries. They stay readable until their files are reused. */
    public void releaseBefore(long index) throws IOException {
        if (index > nextIndex) {
            restartAt(index);
            return;
        }
        firstNeededIndex = index;
    }

    /** Deletes some of the released files, if more than usual have gone unneeded ever since the last call. */
    public void trimSpares() throws IOException {
        int surplus = Math.min(fewestSparesSinceTrim, obsoleteSegments()) - USUAL_SPARE_SEGMENTS;
        if (surplus > 0) {
            deleteSpares(obsoleteSegments() - Math.ceilDiv(surplus, SHARE_TRIMMED));
        }
        fewestSparesSinceTrim = obsoleteSegments();
    }

    /** Deletes the files that hold only released entries. */
    public void shrink() throws IOException {
        deleteSpares(0);
    }

    private void deleteSpares(int kept) throws IOException {
        failStop.guard(() -> {
            while (obsoleteSegments() > kept) {
                disk.delete(detach(segments.firstEntry().getValue()));
            }
        });
    }

    /** Drops the entries from an index on: the newest first, so that a crash leaves no gap. */
    public void keepBefore(long index) throws IOException {
        failStop.guard(() -> cut(index));
    }

    private void cut(long index) throws IOException {
        nextIndex = Math.min(nextIndex, index);
        saveOutline();
        for (Segment segment : segments.descendingMap().values()) {
            if (segment.firstIndex() <= index) {
                segment.keepBefore(index);
                return;
            }
            disk.delete(detach(segment));
        }
    }

    /** Drops every entry. The next one will have this index, and a saved snapshot covers those before it. */
    public void restartAt(long index) throws IOException {
        keepBefore(0);
        nextIndex = index;
        firstNeededIndex = 0;
    }

    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            closer.register(outline);
            segments.values().forEach(closer::register);
            if (!failStop.isBlown()) {
                failStop.guard(this::saveOutline);
            }
        }
    }
}
