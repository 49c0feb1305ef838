package dev.tidelock.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.cluster.api.Backup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Takes one backup: has the cluster capture its state, fetches the chunks that the folder lacks, and then writes the manifest. */
public final class Download {
    /** A capture is lost with its server. The next try fetches only what has changed since. */
    private static final int TRIES = 3;

    /** Fetching its backlog does not count as reading a capture. */
    private static final double REMINDERS_PER_SECOND = 5.0 / Backup.UNREAD_AFTER.toSeconds();

    /** {@code sentBytes} is how much of it the folder lacked. */
    public record Result(long number, Manifest manifest, long sentBytes) {}

    private final Transfers.Admin admin;
    private final BackupFolder folder;
    private final Progress progress;
    private final Transfers transfers = new Transfers();
    private final AtomicLong sentBytes = new AtomicLong();

    public Download(Transfers.Admin admin, BackupFolder folder, Progress progress) {
        this.admin = admin;
        this.folder = folder;
        this.progress = progress;
    }

    public Result run() throws IOException, InterruptedException {
        for (int tries = 1; ; tries++) {
            long number = folder.prepare();
            progress.begin("Capturing the cluster's state", 0);
            Backup.Reply cut = admin.call("backup", new Backup(), Backup.Reply.class);
            String takenAt = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
            Stopwatch sinceCut = Stopwatch.createStarted();
            progress.begin("Saving", 0);
            try {
                List<Manifest.State> states = transfers.forEach(cut.captures(), capture -> save(cut.id(), capture));
                var manifest = new Manifest(Manifest.FORMAT, takenAt, cut.formats(), cut.connectors(), states);
                folder.publish(number, manifest);
                announce(sinceCut.elapsed());
                return new Result(number, manifest, sentBytes.get());
            } catch (TidelockException e) {
                if (e.code() != Code.NOT_FOUND && e.code() != Code.UNREACHABLE) {
                    throw e;
                }
                if (tries == TRIES) {
                    throw Failure.refused("no backup was taken, since servers kept failing: " + e.getMessage());
                }
            }
        }
    }

    private void announce(Duration age) {
        try {
            var _ = admin.call("backup-done", new Backup.Done(age.toMillis()), Backup.Done.class);
        } catch (TidelockException _) {
            // The backup stands, and the metric errs towards an alert. Servers before 0.6.0 lack the method.
        }
    }

    private Manifest.State save(String id, Backup.Capture capture) throws IOException, InterruptedException {
        List<String> chunks = new ArrayList<>();
        List<String> backlog = new ArrayList<>();
        long bytes = 0;
        long backlogBytes = 0;
        RateLimiter reminders = RateLimiter.create(REMINDERS_PER_SECOND);
        for (long next = 0; ; next++) {
            long number = next;
            Function<Set<String>, Backup.Batch> read = wanted -> admin.call(
                    "backup-read",
                    new Backup.Read(id, capture.shard(), capture.server(), number, wanted),
                    Backup.Batch.class);
            Backup.Batch batch = transfers.inTurn(() -> read.apply(Set.of()));
            if (batch.endsCapture()) {
                return new Manifest.State(capture, bytes, chunks, backlogBytes, backlog);
            }
            chunks.addAll(batch.chunks());
            backlog.addAll(batch.backlog());
            bytes += transfers.inTurn(() -> saveBatch(read, batch.chunks()));
            Runnable remind = () -> {
                if (reminders.tryAcquire()) {
                    var _ = read.apply(Set.of());
                }
            };
            backlogBytes += transfers.sumOver(batch.backlog(), name -> saveBacklogChunk(capture.shard(), name, remind));
        }
    }

    /** Returns its length. */
    private int saveBacklogChunk(int shard, String name, Runnable remind) throws IOException {
        remind.run();
        byte[] content = folder.soundChunk(name);
        if (content == null) {
            var pieces = new ByteArrayOutputStream();
            for (int offset = 0; offset == pieces.size(); offset += Backup.BACKLOG_PIECE_BYTES) {
                var fetched = admin.call("backup-fetch", new Backup.Fetch(shard, name, offset), Backup.Fetched.class);
                pieces.write(Base64.getDecoder().decode(fetched.content()));
                remind.run();
            }
            content = pieces.toByteArray();
            folder.add(name, content);
            sentBytes.addAndGet(content.length);
        }
        progress.add(content.length);
        return content.length;
    }

    /** Returns the length of these chunks of the state. */
    private long saveBatch(Function<Set<String>, Backup.Batch> read, List<String> names) throws IOException {
        Multiset<String> lacking = HashMultiset.create();
        long bytes = 0;
        for (String name : names) {
            byte[] present = folder.soundChunk(name);
            if (present == null) {
                lacking.add(name);
            } else {
                bytes += present.length;
            }
        }
        Map<String, String> contents =
                lacking.isEmpty() ? Map.of() : read.apply(Set.copyOf(lacking)).contents();
        for (String name : lacking.elementSet()) {
            byte[] content = Base64.getDecoder().decode(contents.getOrDefault(name, ""));
            folder.add(name, content);
            sentBytes.addAndGet(content.length);
            bytes += (long) lacking.count(name) * content.length;
        }
        progress.add(bytes);
        return bytes;
    }
}
