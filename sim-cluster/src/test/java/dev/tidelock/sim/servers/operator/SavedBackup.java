package dev.tidelock.sim.servers.operator;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.sim.servers.judge.Span;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** A backup in memory. It is taken and restored by the calls that the command line makes, each of which may meet faults. */
final class SavedBackup {
    final Span cut;
    private final Stage stage;
    private final Backup.Reply listing;
    private final Map<Backup.Capture, ByteString> states = new LinkedHashMap<>();
    private final Map<String, ByteString> chunks = new HashMap<>();

    private SavedBackup(Stage stage, Span cut, Backup.Reply listing) {
        this.stage = stage;
        this.cut = cut;
        this.listing = listing;
    }

    static Optional<SavedBackup> take(Stage stage) {
        Answer<Backup.Reply> answer =
                stage.desk.ask("backup", admin -> admin.backups().capture(new Backup()));
        try {
            return answer.reply().map(listing -> {
                var backup = new SavedBackup(stage, answer.span(), listing);
                listing.captures().forEach(backup::download);
                // As for the command, the backup stands even if no server hears of it.
                var _ = stage.desk.ask(
                        "backup is done", admin -> admin.backups().done(new Backup.Done(0)));
                return backup;
            });
        } catch (ClusterException interrupted) {
            return Optional.empty();
        }
    }

    List<String> connectors() {
        return listing.connectors();
    }

    private void download(Backup.Capture capture) {
        ByteString state = ByteString.EMPTY;
        for (long number = 0; ; number++) {
            Backup.Batch batch = read(capture, number, Set.of());
            if (batch.endsCapture()) {
                states.put(capture, state);
                return;
            }
            Map<String, String> contents =
                    read(capture, number, Set.copyOf(batch.chunks())).contents();
            for (String chunk : batch.chunks()) {
                state = state.concat(decode(Objects.requireNonNull(contents.get(chunk))));
            }
            batch.backlog().forEach(chunk -> chunks.put(chunk, fetch(capture.shard(), chunk)));
        }
    }

    private Backup.Batch read(Backup.Capture capture, long batch, Set<String> wanted) {
        var request = new Backup.Read(listing.id(), capture.shard(), capture.server(), batch, wanted);
        return ask("read of shard " + capture.shard(), backups -> backups.read(request));
    }

    private ByteString fetch(int shard, String chunk) {
        ByteString content = ByteString.EMPTY;
        for (int offset = 0; offset == content.size(); offset += Backup.BACKLOG_PIECE_BYTES) {
            var request = new Backup.Fetch(shard, chunk, offset);
            content = content.concat(
                    decode(ask("fetch", backups -> backups.fetch(request)).content()));
        }
        return content;
    }

    /** One run of {@code restore}. It throws if that is refused or interrupted. */
    Restore.Reply restore(Map<String, String> sites) {
        List<Backup.Capture> captures = listing.captures();
        var request = new Restore(
                "restore-" + stage.nextNumber(),
                listing.formats(),
                Map.copyOf(sites),
                captures.stream()
                        .filter(capture -> capture.shard() != Shard.CATALOG)
                        .map(capture ->
                                new Restore.Source(capture, state(capture).size()))
                        .toList());
        upload(request, captures.getFirst(), 0);
        Restore.Begun begun = ask("begin", backups -> backups.begin(request));
        for (Backup.Capture capture : captures) {
            if (capture.shard() != Shard.CATALOG && begun.shards().contains(capture.shard())) {
                upload(request, capture, begun.stamp());
                storeBacklog(capture.shard());
            }
        }
        upload(request, captures.getFirst(), 0);
        return ask("finish", backups -> backups.finish(request));
    }

    private void upload(Restore request, Backup.Capture capture, long stamp) {
        ByteString state = state(capture);
        for (int offset = 0; offset < state.size(); offset += Restore.PIECE_BYTES) {
            int end = Math.min(state.size(), offset + Restore.PIECE_BYTES);
            var piece = new Restore.Piece(
                    request.id(),
                    stamp,
                    capture.shard(),
                    capture.term(),
                    offset,
                    encode(state.substring(offset, end)),
                    end == state.size());
            ask("load of shard " + capture.shard(), backups -> {
                backups.load(piece);
                return true;
            });
        }
    }

    private void storeBacklog(int shard) {
        while (true) {
            Restore.Lacking lacking = ask("gaps", backups -> backups.gaps(new Restore.Gaps(shard)));
            if (lacking.whole()) {
                return;
            }
            for (String chunk : lacking.chunks()) {
                ByteString content = Objects.requireNonNull(chunks.get(chunk), "a backup lacks a chunk that it lists");
                for (int offset = 0; offset <= content.size(); offset += Backup.BACKLOG_PIECE_BYTES) {
                    ByteString piece =
                            content.substring(offset, Math.min(content.size(), offset + Backup.BACKLOG_PIECE_BYTES));
                    var request = new Restore.Store(lacking.server(), shard, chunk, offset, encode(piece));
                    ask("store", backups -> {
                        backups.store(request);
                        return true;
                    });
                }
            }
            stage.world.rest(200);
        }
    }

    private ByteString state(Backup.Capture capture) {
        return Objects.requireNonNull(states.get(capture));
    }

    private <T> T ask(String words, Function<BackupAdmin, T> request) {
        Answer<T> answer = stage.desk.ask("backup's " + words, admin -> request.apply(admin.backups()));
        return answer.reply().orElseThrow(() -> Objects.requireNonNull(answer.failure()));
    }

    private static ByteString decode(String base64) {
        return ByteString.copyFrom(Base64.getDecoder().decode(base64));
    }

    private static String encode(ByteString bytes) {
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
