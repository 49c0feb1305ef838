package dev.tidelock.cli.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.cluster.api.Backup;
import java.io.IOException;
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
            progress.begin("Saving", 0);
            try {
                List<Manifest.State> states = transfers.forEach(cut.captures(), capture -> save(cut.id(), capture));
                var manifest = new Manifest(Manifest.FORMAT, takenAt, cut.formats(), cut.connectors(), states);
                folder.publish(number, manifest);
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

    private Manifest.State save(String id, Backup.Capture capture) throws IOException, InterruptedException {
        List<String> chunks = new ArrayList<>();
        long bytes = 0;
        for (long next = 0; ; next++) {
            long batch = next;
            long added = transfers.inTurn(() -> saveBatch(
                    wanted -> admin.call(
                            "backup-read",
                            new Backup.Read(id, capture.shard(), capture.server(), batch, wanted),
                            Backup.Batch.class),
                    chunks));
            if (added == 0) {
                return new Manifest.State(capture, bytes, chunks);
            }
            bytes += added;
            progress.add(added);
        }
    }

    /** Adds the batch's names to {@code chunks}, and returns its length. */
    private long saveBatch(Function<Set<String>, Backup.Batch> read, List<String> chunks) throws IOException {
        List<String> names = read.apply(Set.of()).chunks();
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
                lacking.isEmpty() ? Map.of() : read.apply(lacking.elementSet()).contents();
        for (String name : lacking.elementSet()) {
            byte[] content = Base64.getDecoder().decode(contents.getOrDefault(name, ""));
            folder.add(name, content);
            sentBytes.addAndGet(content.length);
            bytes += (long) lacking.count(name) * content.length;
        }
        chunks.addAll(names);
        return bytes;
    }
}
