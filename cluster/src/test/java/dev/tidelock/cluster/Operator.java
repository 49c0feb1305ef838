package dev.tidelock.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Makes an operator's calls on three servers. It can crash the catalog's leader during one, and go back to an earlier history. */
final class Operator implements AutoCloseable {
    static final String[] SERVERS = {"a1", "b1", "c1"};

    /** Goes back to a saved state. */
    interface WayBack {
        void take() throws IOException;
    }

    private final Path directory;
    private TestCluster cluster;
    private int folders;
    private int crashAfter;
    private boolean crashed;

    Operator(Path directory) {
        this.directory = directory;
        cluster = TestCluster.start(directory.resolve(newFolder()), SERVERS);
    }

    TestCluster cluster() {
        return cluster;
    }

    Catalog catalog() {
        return catalog(cluster, requireNonNull(cluster.awaitWhole().catalog().leader()));
    }

    /** The next call loses the catalog's leader after so many of its writes. */
    void crashAfter(int writes) {
        crashAfter = writes;
        crashed = false;
    }

    /** Whether that call wrote so often. */
    boolean crashed() {
        return crashed;
    }

    <T> T ask(Function<ClusterAdmin, T> call) {
        String leader = requireNonNull(cluster.awaitWhole().catalog().leader());
        ClusterAdmin admin = cluster.member(leader.equals("b1") ? "c1" : "b1").admin();
        long last = catalog(cluster, leader).version() + crashAfter;
        var answer = CompletableFuture.supplyAsync(() -> call.apply(admin), Thread::startVirtualThread);
        if (crashAfter > 0) {
            crashAfter = 0;
            watch(cluster, leader, answer, catalog -> catalog.version() >= last);
            crashed = catalog(cluster, leader).version() >= last;
            if (crashed) {
                cluster.crash(leader);
                cluster.start(leader);
            }
        }
        try {
            return Waiting.result(answer);
        } finally {
            cluster.awaitWhole();
        }
    }

    /** After a crash, the answer may also be that nobody knows. */
    void askInVain(Function<ClusterAdmin, ?> call, ClusterException.Kind kind) {
        assertThatExceptionOfType(ClusterException.class)
                .isThrownBy(() -> ask(call))
                .satisfies(e -> assertThat(e.kind())
                        .as(String.valueOf(e.getMessage()))
                        .isIn(kind, crashed ? ClusterException.Kind.UNCERTAIN : kind));
    }

    /** The way back is `adopt`. */
    WayBack copyFolders() throws IOException {
        String name = "../" + newFolder();
        TestCluster source = cluster;
        Backups.stop(source, SERVERS);
        Backups.save(source, name, "", SERVERS);
        source.start(SERVERS);
        source.awaitWhole();
        return () -> {
            Backups.stop(cluster, SERVERS);
            Backups.putBack(cluster, name, "", SERVERS);
            cluster.start(SERVERS);
            var _ = Backups.adopt(cluster);
            cluster.awaitWhole();
        };
    }

    /** Replaces the shard's folders by copies, which stops it, and has it go on. */
    void recover(int shard) throws IOException {
        String name = newFolder();
        Backups.stop(cluster, SERVERS);
        Backups.save(cluster, name, "groups/shard-" + shard, SERVERS);
        Backups.putBack(cluster, name, "groups/shard-" + shard, SERVERS);
        cluster.start(SERVERS);
        var _ = Backups.recover(cluster, shard, "a1");
        cluster.awaitWhole();
    }

    /** The way back is a restore into a new cluster. The states must be small. */
    WayBack backUp() {
        WayBack restore = backUpForThisCluster();
        return () -> {
            cluster.close();
            cluster = TestCluster.start(directory.resolve(newFolder()), SERVERS);
            restore.take();
        };
    }

    WayBack backUpForThisCluster() {
        BackupAdmin source = cluster.admin().backups();
        Backup.Reply cut = source.capture(new Backup());
        Map<Backup.Capture, ByteString> states = new LinkedHashMap<>();
        cut.captures().forEach(capture -> states.put(capture, read(source, cut.id(), capture)));
        return () -> restore(cut.formats(), states);
    }

    private static ByteString read(BackupAdmin source, String id, Backup.Capture capture) {
        ByteString state = ByteString.EMPTY;
        for (long batch = 0; ; batch++) {
            List<String> chunks = source.read(new Backup.Read(id, capture.shard(), capture.server(), batch, Set.of()))
                    .chunks();
            if (chunks.isEmpty()) {
                return state;
            }
            var contents = source.read(
                            new Backup.Read(id, capture.shard(), capture.server(), batch, Set.copyOf(chunks)))
                    .contents();
            for (String chunk : chunks) {
                state = state.concat(ByteString.copyFrom(Base64.getDecoder().decode(contents.get(chunk))));
            }
        }
    }

    private void restore(Backup.Formats formats, Map<Backup.Capture, ByteString> states) {
        BackupAdmin target = cluster.admin().backups();
        var request = new Restore(
                UUID.randomUUID().toString(),
                formats,
                Map.of(),
                states.entrySet().stream()
                        .skip(1)
                        .map(state -> new Restore.Source(
                                state.getKey(), state.getValue().size()))
                        .toList());
        pieces(request, states, new Restore.Begun(0, Set.of(Shard.CATALOG))).forEach(target::load);
        pieces(request, states, target.begin(request)).forEach(target::load);
        var _ = target.finish(request);
    }

    private static Stream<Restore.Piece> pieces(
            Restore request, Map<Backup.Capture, ByteString> states, Restore.Begun wanted) {
        return states.keySet().stream()
                .filter(capture -> wanted.shards().contains(capture.shard()))
                .map(capture -> new Restore.Piece(
                        request.id(),
                        wanted.stamp(),
                        capture.shard(),
                        capture.term(),
                        0,
                        Base64.getEncoder()
                                .encodeToString(
                                        requireNonNull(states.get(capture)).toByteArray()),
                        true));
    }

    /** Returns as soon as the catalog is as wanted, or the call has ended. */
    static void watch(TestCluster cluster, String server, CompletableFuture<?> call, Predicate<Catalog> wanted) {
        while (!call.isDone() && !wanted.test(catalog(cluster, server))) {
            Thread.onSpinWait();
        }
    }

    static Catalog catalog(TestCluster cluster, String server) {
        var copy = (Copy) requireNonNull(cluster.member(server).copy(Shard.CATALOG));
        return requireNonNull(copy.catalog()).catalog();
    }

    private String newFolder() {
        return "folder-" + folders++;
    }

    @Override
    public void close() {
        cluster.close();
    }
}
