package dev.tidelock.cli.backup;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongConsumer;

/** Restores one backup, which has been verified, by the calls that {@link Restore} describes. */
public final class Upload {
    private static final int CATALOG_TRIES = 5;
    private static final int LEADER_TRIES = 5;
    private static final Duration COPIES_POLL = Duration.ofMillis(200);

    private final Transfers.Admin admin;
    private final BackupFolder folder;
    private final Progress progress;
    private final Transfers transfers = new Transfers();
    private final String id = UUID.randomUUID().toString();

    public Upload(Transfers.Admin admin, BackupFolder folder, Progress progress) {
        this.admin = admin;
        this.folder = folder;
        this.progress = progress;
    }

    public Restore.Reply run(Manifest manifest, Map<String, String> sites) throws IOException, InterruptedException {
        Manifest.State catalog = manifest.shards().getFirst();
        List<Manifest.State> shards =
                manifest.shards().subList(1, manifest.shards().size());
        var request = new Restore(
                id,
                manifest.formats(),
                sites,
                shards.stream()
                        .map(state -> new Restore.Source(state.capture(), state.bytes()))
                        .toList());

        progress.begin("Preparing the shards", 0);
        Restore.Begun begun = callWith(catalog, "restore-begin", request, Restore.Begun.class);

        List<Manifest.State> wanted = shards.stream()
                .filter(state -> begun.shards().contains(state.capture().shard()))
                .toList();
        progress.begin(
                "Restoring", wanted.stream().mapToLong(Manifest.State::allBytes).sum());
        try {
            var _ = transfers.forEach(wanted, state -> {
                load(state, begun.stamp(), progress::add);
                storeBacklog(state.capture().shard());
                return true;
            });

            progress.begin("Starting the connectors", 0);
            return callWith(catalog, "restore-finish", request, Restore.Reply.class);
        } catch (TidelockException e) {
            if (e.code() != TidelockException.Code.UNREACHABLE) {
                throw e;
            }
            throw Failure.unknown("the restore was interrupted: " + e.getMessage()
                    + "\n  Unless `tidelock status` lists the connectors, run it again.");
        }
    }

    /** A new leader of the cluster's catalog does not have the backup's. */
    private <T> T callWith(Manifest.State catalog, String method, Restore request, Class<T> reply)
            throws IOException, InterruptedException {
        for (int tries = 1; ; tries++) {
            try {
                load(catalog, 0, _ -> {});
                return admin.call(method, request, reply);
            } catch (TidelockException e) {
                if (e.code() != TidelockException.Code.NOT_FOUND) {
                    throw e;
                }
                if (tries == CATALOG_TRIES) {
                    throw Failure.unknown(e.getMessage() + "; unless another restore is running, run this one again");
                }
            }
        }
    }

    private void load(Manifest.State state, long stamp, LongConsumer sent) throws IOException, InterruptedException {
        Iterator<String> chunks = state.chunks().iterator();
        for (long next = 0; chunks.hasNext(); ) {
            long offset = next;
            int bytes = transfers.inTurn(() -> loadPiece(state.capture(), stamp, offset, chunks));
            next += bytes;
            sent.accept(bytes);
        }
    }

    /** The shard says what it lacks, so a failover costs only the chunks that no other copy had fetched. */
    private void storeBacklog(int shard) throws IOException, InterruptedException {
        int failures = 0;
        while (true) {
            Restore.Lacking lacking = admin.call("restore-gaps", new Restore.Gaps(shard), Restore.Lacking.class);
            if (lacking.whole()) {
                return;
            }
            if (lacking.chunks().isEmpty()) {
                Thread.sleep(COPIES_POLL);
            }
            try {
                var _ = transfers.sumOver(lacking.chunks(), name -> storeChunk(lacking.server(), shard, name));
            } catch (TidelockException e) {
                if (e.code() != TidelockException.Code.UNREACHABLE || ++failures == LEADER_TRIES) {
                    throw e;
                }
            }
        }
    }

    private int storeChunk(String server, int shard, String name) throws IOException {
        byte[] content = folder.chunk(name);
        for (int offset = 0; offset <= content.length; offset += Backup.BACKLOG_PIECE_BYTES) {
            byte[] piece =
                    Arrays.copyOfRange(content, offset, Math.min(content.length, offset + Backup.BACKLOG_PIECE_BYTES));
            var request = new Restore.Store(
                    server, shard, name, offset, Base64.getEncoder().encodeToString(piece));
            var _ = admin.call("restore-store", request, Object.class);
        }
        progress.add(content.length);
        return content.length;
    }

    private int loadPiece(Backup.Capture capture, long stamp, long offset, Iterator<String> chunks) throws IOException {
        var bytes = new ByteArrayOutputStream();
        while (chunks.hasNext() && bytes.size() + Backup.CHUNK_BYTES <= Restore.PIECE_BYTES) {
            bytes.write(folder.chunk(chunks.next()));
        }
        String content = Base64.getEncoder().encodeToString(bytes.toByteArray());
        var piece = new Restore.Piece(id, stamp, capture.shard(), capture.term(), offset, content, !chunks.hasNext());
        var _ = admin.call("restore-load", piece, Object.class);
        return bytes.size();
    }
}
