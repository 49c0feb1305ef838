package dev.tidelock.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.cluster.api.Backup;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadTest {
    @Test
    void aCaptureIsReadWhileItsBacklogComesSlowly(@TempDir Path folder) throws Exception {
        var server = new SlowServer();

        new Download(server, new BackupFolder(folder), new Progress()).run();

        assertThat(server.calls).containsSequence("backup-fetch", "backup-read", "backup-fetch");
    }

    /** Its one chunk has two pieces, which together take as long as a capture may stay unread. */
    private static final class SlowServer implements Transfers.Admin {
        final List<String> calls = new CopyOnWriteArrayList<>();
        private final byte[] chunk = new byte[Backup.BACKLOG_PIECE_BYTES + 1];

        @Override
        public <T> T call(String method, Object request, Class<T> reply) {
            calls.add(method);
            return reply.cast(
                    switch (request) {
                        case Backup.Read read ->
                            new Backup.Batch(
                                    List.of(), Map.of(), read.batch() == 0 ? List.of(Backup.nameOf(chunk)) : List.of());
                        case Backup.Done done -> done;
                        case Backup.Fetch fetch -> piece(fetch.offset());
                        default ->
                            new Backup.Reply(
                                    "id",
                                    new Backup.Formats("0", 1, 1),
                                    List.of(),
                                    List.of(new Backup.Capture(1, "s1", 1, true, 0, null)));
                    });
        }

        private Backup.Fetched piece(int offset) {
            Uninterruptibles.sleepUninterruptibly(Backup.UNREAD_AFTER.dividedBy(2));
            int end = Math.min(chunk.length, offset + Backup.BACKLOG_PIECE_BYTES);
            return new Backup.Fetched(Base64.getEncoder().encodeToString(Arrays.copyOfRange(chunk, offset, end)));
        }
    }
}
