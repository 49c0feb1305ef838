package dev.tidelock.replication.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows whether a folder is the one that a server wrote, or a copy of it. A seal is an empty file that is named after its
 * own birth time, which no copy of it shares. The time is only compared for equality, so no clock need be right. A disk that
 * is rolled back block by block keeps its seals whole.
 */
public final class Seal {
    private static final String PREFIX = "seal-";

    private Seal() {}

    /** False also for a folder that has none. */
    public static boolean isBroken(Disk disk, Path directory) throws IOException {
        return !broken(disk, directory).isEmpty();
    }

    /** Accepts the folder as it is, durably. */
    public static void write(Disk disk, Path directory) throws IOException {
        List<Path> broken = broken(disk, directory);
        if (seals(disk, directory).size() == broken.size()) {
            Path draft = directory.resolve("seal");
            disk.replace(draft, new byte[0]);
            disk.move(draft, directory.resolve(nameFor(disk, draft)));
        }
        for (Path seal : broken) {
            disk.delete(seal);
        }
    }

    /** For files of releases that wrote no seal. Backup tools give a file the time of its content, which is before they made it. */
    public static boolean wasCopied(Disk disk, Path file) throws IOException {
        Disk.Times times = disk.times(file);
        return times.bornMicros() > times.modifiedMicros();
    }

    public static boolean exists(Disk disk, Path directory) throws IOException {
        return !seals(disk, directory).isEmpty();
    }

    /** Makes the folder count as a copy until the next {@link #write}. */
    public static void invalidate(Disk disk, Path directory) throws IOException {
        disk.replace(directory.resolve(PREFIX + "broken"), new byte[0]);
    }

    private static List<Path> broken(Disk disk, Path directory) throws IOException {
        List<Path> broken = new ArrayList<>();
        for (Path seal : seals(disk, directory)) {
            if (!seal.endsWith(nameFor(disk, seal))) {
                broken.add(seal);
            }
        }
        return broken;
    }

    private static List<Path> seals(Disk disk, Path directory) throws IOException {
        return disk.list(directory).stream()
                .filter(path -> path.getFileName().toString().startsWith(PREFIX))
                .toList();
    }

    private static String nameFor(Disk disk, Path file) throws IOException {
        return PREFIX + disk.times(file).bornMicros();
    }
}
