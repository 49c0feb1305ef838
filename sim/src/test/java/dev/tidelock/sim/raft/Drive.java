package dev.tidelock.sim.raft;

import dev.tidelock.replication.storage.CopyFolder;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.replication.storage.FakeDisk.Fault;
import dev.tidelock.replication.storage.Seal;
import dev.tidelock.sim.machine.Folders;
import dev.tidelock.sim.machine.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A server's disk, and what can be done to it behind the server's back. */
final class Drive {
    static final Path GROUPS = Path.of("/groups");

    @FunctionalInterface
    interface Work {
        void run() throws IOException;
    }

    /** What takes the place of a copy's folder. */
    enum Replacement {
        EMPTY("disk is empty"),
        OLD_FILES("disk is old"),
        OLD_BLOCKS("disk is old and its seal whole"),
        FOREIGN("disk is foreign");

        final String event;

        Replacement(String event) {
            this.event = event;
        }
    }

    final FakeDisk disk;
    final Memory memory = new Memory();
    private final World world;
    private Function<FakeDisk.Call, Fault> faults = _ -> Fault.NONE;

    Drive(World world) {
        this.world = world;
        disk = new FakeDisk(world.random.nextLong(), world.mix.largeRecords ? 4096 : world.pick(List.of(16, 512)));
    }

    void inject(Function<FakeDisk.Call, Fault> faults) {
        this.faults = faults;
        disk.inject(faults);
    }

    void heal() {
        inject(_ -> Fault.NONE);
    }

    void withoutFaults(Work work) {
        disk.heal();
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        disk.inject(faults);
    }

    Map<Path, byte[]> backUp(String group) {
        Map<Path, byte[]> files = new TreeMap<>();
        withoutFaults(() -> files.putAll(Folders.read(disk, GROUPS.resolve(group))));
        return files;
    }

    void replace(String group, Replacement how, Map<Path, byte[]> backup) {
        restore(group, how == Replacement.EMPTY ? Map.of() : backup);
        Path folder = GROUPS.resolve(group);
        if (how == Replacement.OLD_BLOCKS && !backup.isEmpty()) {
            withoutFaults(() -> Seal.write(disk, folder));
        } else if (how == Replacement.FOREIGN && !backup.isEmpty()) {
            withoutFaults(() -> new CopyFolder(disk, folder).adopt("staging"));
        }
    }

    private void restore(String group, Map<Path, byte[]> files) {
        withoutFaults(() -> Folders.replace(disk, GROUPS.resolve(group), files));
    }

    void flipBit(String group) {
        Map<Path, byte[]> files = backUp(group);
        files.values().removeIf(content -> content.length == 0);
        // Mending those is the business of a copy's user.
        files.keySet().removeIf(file -> file.toString().contains("/chunks/"));
        if (!files.isEmpty()) {
            Map.Entry<Path, byte[]> file = world.pick(files.entrySet());
            withoutFaults(() -> disk.flipBit(file.getKey(), world.random.nextInt(file.getValue().length)));
        }
    }
}
