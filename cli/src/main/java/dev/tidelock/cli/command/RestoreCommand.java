package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.BackupFolder;
import dev.tidelock.cli.backup.Manifest;
import dev.tidelock.cli.backup.Progress;
import dev.tidelock.cli.backup.Upload;
import dev.tidelock.client.Tidelock;
import dev.tidelock.cluster.api.Restore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        header = {
            "Put the newest backup into a running cluster that has no connectors.",
            "",
            "  tidelock restore /backups/orders",
            "  tidelock restore /backups/orders --site b=a --site c=a"
        },
        description = "The cluster may have any number of servers. It serves nothing of the backup until it has all,"
                + " and a restore that was interrupted can be run again.")
final class RestoreCommand implements Callable<Integer> {
    private record Restored(long backup, String takenAt, List<String> connectors, long bytes, List<String> notes) {}

    @Parameters(paramLabel = "DIR", arity = "0..1", description = "A folder that `tidelock backup` has written.")
    @Nullable
    Path directory;

    @Option(
            names = "--site",
            paramLabel = "OLD=NEW",
            description = "Run at site NEW what placement rules put at site OLD.")
    Map<String, String> sites = new LinkedHashMap<>();

    @Option(names = "--backup", paramLabel = "N", description = "An earlier backup, as `backup --verify` numbers them.")
    @Nullable
    Long number;

    @Option(names = "--abandon", description = "Give up a restore that was interrupted, and leave the cluster empty.")
    boolean abandon;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = {
                "The authority's folder, whose record of revoked tokens is applied first.",
                RevocationRecord.WHERE
            })
    @Nullable
    Path credentials;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (abandon == (directory != null)) {
            throw Failure.badInput("give either the folder of a backup or --abandon");
        }
        var progress = new Progress();
        try (Slow _ = Slow.showing(progress::describe)) {
            if (directory != null) {
                var folder = new BackupFolder(directory);
                try (Closeable _ = folder.share(false)) {
                    restore(folder, progress);
                }
            } else {
                var reply = cluster.call("restore-abandon", new Restore.Abandon(), Restore.Abandoned.class);
                output.report(
                        reply,
                        () -> Output.line(
                                reply.abandoned() ? "The restore was given up." : "No restore is unfinished."));
            }
        }
        return 0;
    }

    private void restore(BackupFolder folder, Progress progress) throws IOException, InterruptedException {
        BackupFolder.Entry entry = folder.backups().reversed().stream()
                .filter(backup -> number == null || backup.number() == number)
                .findFirst()
                .orElseThrow(() -> Failure.badInput(directory + " has no backup " + number));
        Manifest manifest = readWhole(folder, entry, progress);
        if (number == null && manifest.connectors().isEmpty()) {
            refuseIfOneHasConnectors(folder);
        }
        RevocationRecord.apply(RevocationRecord.read(credentials, cluster), cluster);
        Restore.Reply reply;
        try (Tidelock connection = cluster.connect()) {
            Output.note("Restoring backup %d, of %s...".formatted(entry.number(), Progress.size(manifest.bytes())));
            reply = new Upload(ClusterOption.admin(connection), folder, progress).run(manifest, sites);
        }
        reply.notes().forEach(note -> Output.note("note: " + note));
        output.report(
                new Restored(entry.number(), manifest.takenAt(), reply.connectors(), manifest.bytes(), reply.notes()),
                () -> Output.line("Restored %s as of %s."
                        .formatted(Output.count(reply.connectors().size(), "connector"), manifest.takenAt())));
    }

    /** The newest may have been taken after the disaster. */
    private static void refuseIfOneHasConnectors(BackupFolder folder) throws IOException {
        for (BackupFolder.Entry earlier : folder.backups().reversed()) {
            Manifest manifest = folder.read(earlier);
            if (!manifest.connectors().isEmpty()) {
                throw Failure.refused(
                        "the newest backup has no connectors; nothing changed\n  --backup %d chooses the last that has any, of %s."
                                .formatted(earlier.number(), manifest.takenAt()));
            }
        }
    }

    private static Manifest readWhole(BackupFolder folder, BackupFolder.Entry entry, Progress progress)
            throws IOException, InterruptedException {
        try {
            Manifest manifest = folder.read(entry);
            progress.begin("Checking", manifest.bytes());
            folder.verify(manifest, new HashSet<>(), progress);
            return manifest;
        } catch (Failure damage) {
            throw Failure.refused(
                    "backup " + entry.number() + " cannot be restored: " + damage.getMessage()
                            + "; nothing changed\n  `tidelock backup DIR --verify` shows which are whole, and --backup chooses one.");
        }
    }
}
