package dev.tidelock.replication.storage;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a log's folder holds after a start. It changes nothing until it is {@linkplain #toLog made a log}. */
final class LogSurvey implements Closeable {
    private final Disk disk;
    private final Path directory;
    private final long segmentBytes;
    private final long coveredIndex;
    private final TreeMap<Path, Disk.File> files = new TreeMap<>();
    private final List<Segment> kept = new ArrayList<>();
    private @Nullable String damage;

    private LogSurvey(Disk disk, Path directory, long segmentBytes, long coveredIndex) {
        this.disk = disk;
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.coveredIndex = coveredIndex;
    }

    /**
     * @param coveredIndex the last entry that the snapshot covers, or 0
     * @param reader sees the later entries, up to any damage
     */
    static LogSurvey take(Disk disk, Path directory, long segmentBytes, long coveredIndex, Consumer<Entry> reader)
            throws IOException {
        var survey = new LogSurvey(disk, directory, segmentBytes, coveredIndex);
        try {
            survey.read(reader);
            return survey;
        } catch (IOException e) {
            survey.close();
            throw e;
        }
    }

    private void read(Consumer<Entry> reader) throws IOException {
        TreeMap<Long, Segment> segments = new TreeMap<>();
        Path headless = null;
        Outline.Found outline = Outline.read(disk, Log.outlineOf(directory));
        for (Path path : disk.list(directory)) {
            if (Log.isSegment(path) && disk.kind(path) == Disk.Kind.FILE) {
                Disk.File file = disk.openToWrite(path);
                files.put(path, file);
                Segment segment = Segment.open(path, file, outline.heads());
                Segment twin = segment == null ? null : segments.put(segment.firstIndex(), segment);
                if (twin != null) {
                    throw new IOException(twin.path + " and " + path + " hold the same records; remove the copy");
                } else if (segment == null && !Segment.holdsNoEntry(file.size())) {
                    headless = path;
                }
            }
        }
        for (Segment segment : segments.values()) {
            if (!follows(segment) && Math.max(segment.firstIndex(), nextIndex()) > coveredIndex + 1) {
                damage = lossOfNextEntry();
                return;
            }
            segment.scan(coveredIndex, reader);
            if (!follows(segment)) {
                kept.clear();
            }
            kept.add(segment);
        }
        if (!kept.isEmpty() && kept.getLast().endsInDamage()) {
            damage = lossOfNextEntry();
        } else if (headless != null && mayHaveSuccessor()) {
            damage = "the head of " + headless + " is damaged";
        } else if (nextIndex() <= outline.savedIndex()) {
            damage = mayHaveSuccessor()
                    ? "the file in " + directory + " that holds entry " + nextIndex() + " is damaged or missing"
                    : lossOfNextEntry();
        }
    }

    private boolean follows(Segment segment) {
        return !kept.isEmpty() && segment.firstIndex() == kept.getLast().nextIndex();
    }

    /** A segment is begun only when the one before it is full. */
    private boolean mayHaveSuccessor() {
        return isCovered() || kept.getLast().end() >= segmentBytes;
    }

    /** Whether the log ends before the snapshot does. */
    private boolean isCovered() {
        return kept.isEmpty() || kept.getLast().nextIndex() <= coveredIndex;
    }

    private String lossOfNextEntry() {
        return "entry " + nextIndex() + " in " + (isCovered() ? directory : kept.getLast().path)
                + " is damaged or missing";
    }

    long nextIndex() {
        return isCovered() ? coveredIndex + 1 : kept.getLast().nextIndex();
    }

    /** Null unless entries that were fsynced, and that the snapshot does not cover, may be lost. */
    @Nullable
    String damage() {
        return damage;
    }

    /**
     * Drops a torn tail and whatever lies beyond damage, and saves the rest.
     *
     * @param aside takes the files that damage has cut off
     */
    Log toLog(RandomGenerator salts, Path aside) throws IOException {
        if (isCovered()) {
            kept.clear();
        }
        List<Path> keptPaths = kept.stream().map(segment -> segment.path).toList();
        for (Path path : files.keySet()) {
            if (keptPaths.contains(path)) {
                continue;
            }
            if (damage == null) {
                disk.delete(path);
            } else {
                disk.move(path, aside.resolve(path.getFileName()));
            }
        }
        if (!kept.isEmpty()) {
            kept.getLast().rewriteLastBatch();
            kept.getLast().keepBefore(nextIndex());
        }
        disk.syncDirectory(directory);
        var log = new Log(disk, directory, segmentBytes, salts, kept, nextIndex());
        keptPaths.forEach(files::remove);
        return log;
    }

    /** Closes the files that no log has taken over. */
    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            files.values().forEach(closer::register);
        }
    }
}
