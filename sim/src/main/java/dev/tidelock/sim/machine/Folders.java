package dev.tidelock.sim.machine;

import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Copies a folder's files off a disk, and back. */
public final class Folders {
    private Folders() {}

    public static Map<Path, byte[]> read(Disk disk, Path path) throws IOException {
        Map<Path, byte[]> files = new TreeMap<>();
        Disk.Kind kind = disk.kind(path);
        if (kind == Disk.Kind.DIRECTORY) {
            for (Path child : disk.list(path)) {
                files.putAll(read(disk, child));
            }
        } else if (kind == Disk.Kind.FILE) {
            files.put(path, disk.readAll(path));
        }
        return files;
    }

    /** The files are new ones, so a seal among them is broken. */
    public static void replace(Disk disk, Path folder, Map<Path, byte[]> files) throws IOException {
        disk.delete(folder);
        for (Map.Entry<Path, byte[]> file : files.entrySet()) {
            disk.ensureDirectory(file.getKey().resolve("..").normalize());
            disk.replace(file.getKey(), file.getValue());
        }
    }
}
