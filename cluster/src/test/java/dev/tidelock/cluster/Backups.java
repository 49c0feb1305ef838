package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies of a {@link TestCluster}'s files, and what an operator does around putting them back. The empty path is a whole folder. */
final class Backups {
    static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";
    static final String CATALOG = "groups/shard-0";
    static final String VIEW = "catalog.json.gz";

    private Backups() {}

    static void save(TestCluster cluster, String name, String path, String... servers) throws IOException {
        for (String server : servers) {
            TestCluster.copy(cluster.folder(server).resolve(path), place(cluster, name, path, server));
        }
    }

    static void putBack(TestCluster cluster, String name, String path, String... servers) throws IOException {
        for (String server : servers) {
            Disk.LOCAL.delete(cluster.folder(server).resolve(path));
            TestCluster.copy(
                    place(cluster, name, path, server), cluster.folder(server).resolve(path));
        }
    }

    /** Puts back as a snapshot of the disk's blocks would, which breaks no seal. */
    static void rollBack(TestCluster cluster, String name, String path, String... servers) throws IOException {
        putBack(cluster, name, path, servers);
        for (String server : servers) {
            List<Path> folders;
            try (Stream<Path> files = Files.walk(cluster.folder(server))) {
                folders = files.filter(Files::isDirectory).toList();
            }
            for (Path folder : folders) {
                if (Seal.isBroken(Disk.LOCAL, folder)) {
                    Seal.write(Disk.LOCAL, folder);
                }
            }
        }
    }

    private static Path place(TestCluster cluster, String name, String path, String server) throws IOException {
        return Files.createDirectories(cluster.folder(name)).resolve(server + "-" + path.replace('/', '-'));
    }

    static void stop(TestCluster cluster, String... servers) {
        List.of(servers).forEach(cluster::stop);
    }

    /** Waits until {@code status} counts the shard as unavailable, and has those words for it. */
    static void awaitStop(TestCluster cluster, int shard, String words) {
        cluster.awaitStatus(status -> status.unavailable() > 0
                && Stream.concat(Stream.of(status.catalog()), status.shards().stream())
                        .anyMatch(each -> each.id() == shard
                                && each.leader() == null
                                && String.valueOf(each.waitingFor()).contains(words)));
    }

    /** Once {@code status} asks for it. */
    static Membership.Recovered recover(TestCluster cluster, int shard, String from) {
        awaitStop(cluster, shard, "`recover");
        return TestCluster.await(() -> cluster.admin().recover(new Membership.Recover(shard, from, true)), _ -> true);
    }

    static Membership.Recovered recoverAll(TestCluster cluster) {
        return cluster.admin().recover(new Membership.Recover(null, null, true, true, null));
    }

    /** Once {@code status} asks for it. */
    static Membership.Adopted adopt(TestCluster cluster) {
        awaitStop(cluster, 0, "`adopt`");
        return cluster.admin().adopt(new Membership.Adopt(true));
    }

    static void put(TestCluster cluster, String connector, int seq) {
        assertThat(new TestClient(cluster, connector, "in").putAt(seq, seq)).isEqualTo(TestClient.COMPLETED);
    }

    static String take(TestCluster cluster, String connector, int seq) {
        return new TestClient(cluster, connector, "out").takeAt(seq);
    }
}
