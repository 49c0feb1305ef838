package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.BackupFolder;
import dev.tidelock.cli.backup.Download;
import dev.tidelock.cli.backup.Manifest;
import dev.tidelock.cli.backup.Progress;
import dev.tidelock.client.Tidelock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        header = {
            "Save all connectors as of one instant, while they run.",
            "",
            "  tidelock backup /backups/orders            run it again to add a newer backup",
            "  tidelock backup /backups/orders --keep 7   and then delete all but the newest seven",
            "  tidelock backup /backups/orders --verify"
        },
        description =
                "DIR is on this machine. Only what it lacks is sent, and a backup that fails spoils no earlier one.")
final class BackupCommand implements Callable<Integer> {
    private record Saved(
            long backup,
            String takenAt,
            List<String> connectors,
            long bytes,
            long sentBytes,
            BackupFolder.@Nullable Pruned pruned) {}

    /** {@code problem} is null if it can be restored. */
    private record Checked(
            long backup, @Nullable String takenAt, @Nullable String problem) {}

    private record Verified(boolean ok, List<Checked> backups) {}

    @Parameters(paramLabel = "DIR", description = "The folder of backups. It is made if need be.")
    Path directory;

    @Option(names = "--verify", description = "Take no backup, and check all those in DIR. Needs no cluster.")
    boolean verify;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "Once this backup is saved, delete all but the newest N of this cluster.")
    @Nullable
    Integer keep;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keep != null && (verify || keep < 1)) {
            throw Failure.badInput(
                    verify ? "--verify deletes nothing, so it takes no --keep" : "--keep must be at least 1");
        }
        var folder = new BackupFolder(directory);
        var progress = new Progress();
        try (Slow _ = Slow.showing(progress::describe)) {
            if (!verify) {
                return save(folder, progress);
            }
            try (Closeable _ = folder.share(false)) {
                return verify(folder, progress);
            }
        }
    }

    private int save(BackupFolder folder, Progress progress) throws IOException, InterruptedException {
        Download.Result result;
        try (Tidelock connection = cluster.connect();
                Closeable _ = folder.share(true)) {
            Output.note("Backing up to " + directory + "...");
            result = new Download(ClusterOption.admin(connection), folder, progress).run();
        }
        Manifest manifest = result.manifest();
        BackupFolder.Pruned pruned = keep == null ? null : prune(folder, keep, result, progress);
        output.report(
                new Saved(
                        result.number(),
                        manifest.takenAt(),
                        manifest.connectors(),
                        manifest.bytes(),
                        result.sentBytes(),
                        pruned),
                () -> Output.line("Saved backup %d: %s as of %s. It has %s, of which %s had to be sent."
                        .formatted(
                                result.number(),
                                Output.count(manifest.connectors().size(), "connector"),
                                manifest.takenAt(),
                                Progress.size(manifest.bytes()),
                                Progress.size(result.sentBytes()))));
        return 0;
    }

    private static BackupFolder.Pruned prune(BackupFolder folder, int keep, Download.Result saved, Progress progress) {
        progress.begin("Pruning, once nobody else uses the folder", 0);
        try {
            BackupFolder.Pruned pruned = folder.prune(keep, saved.manifest());
            Output.note("Deleted %s, which frees %s."
                    .formatted(Output.count(pruned.backups(), "older backup"), Progress.size(pruned.bytes())));
            if (!pruned.spared().isEmpty()) {
                Output.note("note: the backups " + pruned.spared()
                        + " stay, since they are of another cluster, or this one has no"
                        + " connectors now. Delete their backup-*.json files once you need them no more.");
            }
            return pruned;
        } catch (Failure | IOException e) {
            throw Failure.refused("backup " + saved.number() + " is saved, but the pruning stopped: " + e.getMessage());
        }
    }

    private int verify(BackupFolder folder, Progress progress) throws IOException, InterruptedException {
        progress.begin("Checking", 0);
        Set<String> sound = new HashSet<>();
        List<Checked> checked = new ArrayList<>();
        for (BackupFolder.Entry entry : folder.backups()) {
            String takenAt = null;
            String problem = null;
            try {
                Manifest manifest = folder.read(entry);
                takenAt = manifest.takenAt();
                folder.verify(manifest, sound, progress);
            } catch (Failure damage) {
                problem = damage.getMessage();
            }
            checked.add(new Checked(entry.number(), takenAt, problem));
        }
        boolean ok = checked.stream().allMatch(backup -> backup.problem() == null);
        output.report(
                new Verified(ok, checked),
                () -> Output.table("BACKUP,TAKEN,STATE", checked, backup -> new Object[] {
                    backup.backup(), backup.takenAt(), Objects.requireNonNullElse(backup.problem(), "whole")
                }));
        return ok ? 0 : Failure.REFUSED;
    }
}
