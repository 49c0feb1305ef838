package dev.tidelock.replication.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log in a folder of segment files. One thread changes it, and each change is durable on return; any thread may read.
 *
 * <p>The order of the segments is in their heads, not their names, so an obsolete file is reused in place. Writing over
 * old blocks spares fdatasync the file system's journal.
 */
public final class Log implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Log.class);
    private static final String SUFFIX = ".log";
    private static final int MAX_SPARE_SEGMENTS = 16;
    private static final long RECENT_BYTES = 2 << 20;
    private static final int RECENT_ENTRIES = 256;

    private final Path directory;
    private final long segmentBytes;
    private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final ByteBuffer staging = ByteBuffer.allocateDirect(Disk.TRANSFER_BYTES);

    /** Raft reads the latest entries again and again, if only for their terms. */
    private final ConcurrentNavigableMap<Long, Entry> recent = new ConcurrentSkipListMap<>();

    private long recentBytes;
    private long firstNeededIndex;
    private volatile long nextIndex = 1;

    private Log(Path directory, long segmentBytes) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
    }

    /**
     * Opens a log and drops a torn tail.
     *
     * @param repair on damage to fsynced entries, keep those before it, rather than throw {@link DamagedException}
     * @param reader sees each entry that is kept
     */
    public static Log open(Path directory, long segmentBytes, boolean repair, Consumer<Entry> reader)
            throws IOException {
        Disk.createDirectory(directory);
        var log = new Log(directory, segmentBytes);
        try {
            log.recover(repair, reader);
            return log;
        } catch (IOException e) {
            log.close();
            throw e;
        }
    }

    private void recover(boolean repair, Consumer<Entry> reader) throws IOException {
        String damage = null;
        List<Path> headless = new ArrayList<>();
        for (Path path : MoreFiles.listFiles(directory)) {
            if (!path.toString().endsWith(SUFFIX) || !Files.isRegularFile(path)) {
                continue;
            }
            Segment segment = Segment.open(path);
            if (segment != null && segments.putIfAbsent(segment.firstIndex, segment) == null) {
                continue;
            }
            if (segment != null) {
                segment.close();
            }
            headless.add(path);
            damage = Segment.holdsNoEntry(Files.size(path)) ? damage : "the head of " + path + " is damaged";
        }
        for (Segment segment : segments.values()) {
            segment.scan(reader);
            nextIndex = segment.nextIndex();
            Long following = segments.higherKey(segment.firstIndex);
            if (following == null ? segment.endsInDamage() : following != nextIndex) {
                damage = "entry " + nextIndex + " in " + segment.path + " is damaged or missing";
                break;
            }
        }
        if (damage != null) {
            if (!repair) {
                throw new DamagedException(damage);
            }
            LOG.error("{}. The log is cut back, and the rest will come from the other copies.", damage);
        }
        for (Path path : headless) {
            Disk.delete(path);
        }
        // Also fsyncs what a killed process left in the page cache, before anyone is told of it.
        keepBefore(nextIndex);
        Disk.syncDirectory(directory);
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
            if (segment.firstIndex <= index) {
                break;
            }
        }
        return bytes;
    }

    /** Null if the log does not reach the index, or no longer holds it. */
    public @Nullable Entry read(long index) throws IOException {
        Entry cached = recent.get(index);
        if (cached != null) {
            return cached;
        }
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

    /** Appends consecutive entries, with one fsync. After a failure, the log must be opened again. */
    public void append(List<Entry> entries) throws IOException {
        checkArgument(entries.getFirst().index() == nextIndex, "the next entry must be %s", nextIndex);
        Map.Entry<Long, Segment> last = segments.lastEntry();
        Segment segment = last == null || last.getValue().end() >= segmentBytes ? startSegment() : last.getValue();
        segment.append(entries, staging);
        entries.forEach(this::remember);
        nextIndex = segment.nextIndex();
    }

    private void remember(Entry entry) {
        recent.put(entry.index(), entry);
        recentBytes += entry.payload().remaining();
        while (recent.firstKey() < entry.index()
                && (recentBytes > RECENT_BYTES || entry.index() - recent.firstKey() >= RECENT_ENTRIES)) {
            recentBytes -= recent.pollFirstEntry().getValue().payload().remaining();
        }
    }

    private Segment startSegment() throws IOException {
        boolean reuse = obsoleteSegments() > 0;
        Path path = reuse ? detach(segments.firstEntry().getValue()) : unusedPath();
        Segment segment = Segment.create(path, nextIndex);
        segments.put(nextIndex, segment);
        if (!reuse) {
            Disk.syncDirectory(directory);
        }
        return segment;
    }

    private Path unusedPath() {
        for (int number = 1; ; number++) {
            Path path = directory.resolve("segment-" + number + SUFFIX);
            if (!Files.isRegularFile(path)) {
                return path;
            }
        }
    }

    private int obsoleteSegments() {
        return Math.max(0, segments.headMap(firstNeededIndex, true).size() - 1);
    }

    private Path detach(Segment segment) throws IOException {
        segments.remove(segment.firstIndex);
        segment.close();
        return segment.path;
    }

    /** Says that earlier entries are no longer needed. They stay readable until their files are reused. */
    public void releaseBefore(long index) throws IOException {
        if (index > nextIndex) {
            restartAt(index);
            return;
        }
        firstNeededIndex = index;
        while (obsoleteSegments() > MAX_SPARE_SEGMENTS) {
            Disk.delete(detach(segments.firstEntry().getValue()));
        }
    }

    /** Drops the entries from an index on: the newest first, so that a crash leaves no gap. */
    public void keepBefore(long index) throws IOException {
        nextIndex = Math.min(nextIndex, index);
        recent.clear();
        recentBytes = 0;
        for (Segment segment : segments.descendingMap().values()) {
            if (segment.firstIndex <= index) {
                segment.keepBefore(index);
                return;
            }
            Disk.delete(detach(segment));
        }
    }

    /** Drops every entry. The next one will have this index. */
    public void restartAt(long index) throws IOException {
        keepBefore(0);
        nextIndex = index;
        firstNeededIndex = 0;
    }

    @Override
    public void close() throws IOException {
        for (Segment segment : segments.values()) {
            segment.close();
        }
    }
}
