package dev.tidelock.cluster.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tidelock.cluster.Reading;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When the newest finished backup was cut, as far as this server has been told. Each server keeps that in a file of its own.
 * In the catalog it would make every backup differ from the one before.
 */
public final class LastBackup {
    /** Clocks differ, so it carries an age. */
    public static final Method<Backup.Done, Boolean> NOTE =
            new Method<>("note-backup", Backup.Done.class, Boolean.class);

    private static final Logger LOG = LoggerFactory.getLogger(LastBackup.class);
    private static final long NEVER = -1;

    private final Disk disk;
    private final Path file;
    private volatile long cutMillis = NEVER;

    public LastBackup(DataFolder folder) {
        disk = folder.disk();
        file = folder.directory().resolve("last-backup");
    }

    public void serve(Calls calls) {
        try {
            if (disk.kind(file) != Disk.Kind.NOTHING) {
                cutMillis = Long.parseLong(new String(disk.readAll(file), US_ASCII));
            }
        } catch (IOException | NumberFormatException e) {
            LOG.warn("Could not read the time of the last backup: {}", e.toString());
        }
        calls.serve(NOTE, this::note);
    }

    public Stream<Reading> readings() {
        long millis = cutMillis;
        return millis == NEVER
                ? Stream.empty()
                : Stream.of(new Reading(
                        "backup_age_seconds",
                        "Since the instant of the newest finished backup that this server knows of",
                        false,
                        Map.of(),
                        Math.max(0, Time.epochMillis() - millis) / 1e3));
    }

    private synchronized boolean note(Backup.Done done) {
        long nowMillis = Time.epochMillis();
        long millis = nowMillis - Math.clamp(done.ageMs(), 0, nowMillis);
        // A time in the future was noted while the clock was wrong.
        cutMillis = cutMillis > nowMillis ? millis : Math.max(cutMillis, millis);
        try {
            disk.replace(file, Long.toString(cutMillis).getBytes(US_ASCII));
        } catch (IOException e) {
            LOG.warn("Could not save the time of the last backup: {}", e.toString());
        }
        return true;
    }
}
