package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.TestCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A server's data folder, and what can go wrong with it. Except for filling it, the server must not be running. */
final class Disk implements AutoCloseable {
    private final TestCluster cluster;
    private final String server;
    private final Path folder;
    private boolean mounted;

    Disk(TestCluster cluster, String server) {
        this.cluster = cluster;
        this.server = server;
        folder = Path.of(cluster.server(server).dataDir());
    }

    Path backUp() throws IOException, InterruptedException {
        Path backup = Files.createTempDirectory(cluster.directory(), "backup");
        assertThat(succeeds("cp", "-R", folder + "/.", backup.toString())).isTrue();
        return backup;
    }

    void restore(Path backup) throws IOException, InterruptedException {
        cluster.wipe(server);
        assertThat(succeeds("cp", "-R", backup + "/.", folder.toString())).isTrue();
    }

    /** Cuts each log off in the middle of its last entry. */
    void tearLogs() throws IOException {
        for (Path log : logs()) {
            try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
                file.truncate(file.size() - 7);
            }
        }
    }

    /** Flips a bit in the middle of each log. */
    void corruptLogs() throws IOException {
        for (Path log : logs()) {
            byte[] bytes = Files.readAllBytes(log);
            bytes[bytes.length / 2] ^= 1;
            Files.write(log, bytes);
        }
    }

    private List<Path> logs() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            List<Path> logs =
                    files.filter(file -> file.toString().endsWith(".log")).toList();
            assertThat(logs).isNotEmpty();
            return logs;
        }
    }

    /** Puts an empty file system of its own under the server, where this user may mount one. */
    void replaceWithSmallOne() throws IOException, InterruptedException {
        mounted = succeeds("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", folder.toString());
    }

    /** Without a file system of its own, the server's writes are made to fail by a limit on the size of its files. */
    void fill() throws IOException, InterruptedException {
        if (mounted) {
            assertThat(succeeds("dd", "if=/dev/zero", "of=" + folder.resolve("ballast"), "bs=1M", "count=129"))
                    .isFalse();
        } else {
            limitFileSize("0");
        }
    }

    void makeRoom() throws IOException, InterruptedException {
        if (mounted) {
            Files.delete(folder.resolve("ballast"));
        } else {
            limitFileSize("unlimited");
        }
    }

    private void limitFileSize(String bytes) throws IOException, InterruptedException {
        assertThat(succeeds("prlimit", "--pid=" + cluster.server(server).pid(), "--fsize=" + bytes + ":"))
                .isTrue();
    }

    @Override
    public void close() throws IOException {
        if (mounted) {
            var _ = new ProcessBuilder("umount", "--lazy", folder.toString())
                    .start()
                    .onExit()
                    .join();
        }
    }

    private static boolean succeeds(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }
}
