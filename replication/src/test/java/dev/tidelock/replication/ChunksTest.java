package dev.tidelock.replication;

import static dev.tidelock.net.Await.eventually;
import static dev.tidelock.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.reflect.Reflection;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.replication.storage.FakeDisk.Fault;
import dev.tidelock.replication.storage.FakeDisk.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose every record makes a chunk. A copy gets no chunk from another unless the test brings it. */
@Timeout(120)
class ChunksTest {
    private static final int SNAPSHOT_AFTER_BYTES = 1 << 20;

    private final Map<String, FakeDisk> disks = new HashMap<>();
    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, new ReplicationOptions(SNAPSHOT_AFTER_BYTES, Duration.ofMillis(50)));
        cluster.chunksKept = Integer.MAX_VALUE;
        ABC.forEach(id -> cluster.disks.put(id, disk(id)));
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void aPowerCutLosesNoChunkThatASnapshotLists() throws IOException {
        for (int cut = 0; cut < 6; cut++) {
            var _ = cluster.start("a", List.of("a"));
            cluster.commit(25, 64 << 10);
            disk("a").inject(_ -> Fault.DEAD);
            cluster.kill("a");
            disk("a").losePower();
        }
        Ledger ledger = cluster.start("a", List.of("a")).ledger();
        cluster.assertAllAgree();
        assertThat(ledger.restores()).isPositive();
        ledger.readAllChunks();
    }

    @Test
    void aChunkWhoseSyncFailedIsWrittenAgainFromTheLog() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(5);
        cluster.assertAllAgree();
        String follower = cluster.others(cluster.leader().id()).getFirst();
        disk(follower)
                .inject(call -> call.operation() == Operation.SYNC && isChunk(call.path()) ? Fault.ERROR : Fault.NONE);
        cluster.commit(5);
        eventually(() -> assertThat(cluster.status(follower).role()).isEqualTo(GroupStatus.Role.STOPPED));
        disk(follower).heal();
        cluster.assertAllAgree();
        disk(follower).evictPages();
        cluster.server(follower).ledger().readAllChunks();
    }

    @Test
    void aLeaderThatCannotWriteAChunkGivesUpTheLead() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(1);
        String leader = cluster.leader().id();
        Ledger ledger = cluster.server(leader).ledger();
        long term = ledger.leadingTerm();
        ledger.files().sync();
        disk(leader)
                .inject(call -> call.operation() == Operation.SYNC && isChunk(call.path()) ? Fault.ERROR : Fault.NONE);
        assertThatThrownBy(() -> ledger.files().put(new byte[1])).isInstanceOf(IOException.class);
        eventually(() -> assertThat(ledger.leadingTerm()).isNotEqualTo(term));
    }

    @Test
    void aFollowerAppliesNoFasterThanItsDiskTakesChunks() throws IOException {
        var stalled = new AtomicReference<Path>(Path.of("nowhere"));
        var freed = new CompletableFuture<Void>();
        ABC.forEach(id -> cluster.disks.put(id, Reflection.newProxy(Disk.class, (_, method, arguments) -> {
            if (method.getName().equals("openToWrite") && ((Path) arguments[0]).startsWith(stalled.get())) {
                freed.join();
            }
            return method.invoke(disk(id), arguments);
        })));
        cluster.start("a", "b", "c");
        String follower = cluster.others(cluster.leader().id()).getFirst();
        stalled.set(chunks(follower));
        try {
            for (int record = 0; record < 40; record++) {
                cluster.commit(1);
            }
            eventually(() -> assertThat(cluster.status(follower).lastIndex()).isGreaterThan(40));
            assertThat(cluster.server(follower).ledger().numbers()).hasSizeLessThan(30);
        } finally {
            freed.complete(null);
        }
        cluster.assertAllAgree();
        cluster.server(follower).ledger().readAllChunks();
    }

    @Test
    void aQuietCopyDeletesItsLogAndTheChunksThatAreNeitherListedNorPinned() throws IOException {
        cluster.chunksKept = 3;
        Ledger ledger = cluster.start("a", List.of("a")).ledger();
        cluster.commit(1);
        Runnable unpin = ledger.files().pin(ledger.chunks());
        for (int record = 0; record < 10; record++) {
            cluster.commit(1, 64 << 10);
        }
        eventually(() -> {
            assertThat(cluster.status("a").logBytes()).isLessThan(SNAPSHOT_AFTER_BYTES / 3);
            assertThat(chunkFiles("a")).hasSize(4);
        });
        unpin.run();
        eventually(() -> assertThat(chunkFiles("a")).hasSize(3));
        ledger.readAllChunks();
    }

    @Test
    void aCopyWhoseSnapshotIsDamagedKeepsItsChunks() throws IOException {
        cluster.start("a", "b", "c");
        for (int record = 0; record < 10; record++) {
            cluster.commit(1, 64 << 10);
            cluster.assertAllAgree();
        }
        eventually(() -> assertThat(ABC).allMatch(id -> cluster.status(id).logBytes() < SNAPSHOT_AFTER_BYTES / 3));
        cluster.kill("c");
        Path snapshot = disk("c").list(cluster.folder("c").resolve("data/snapshots")).stream()
                .filter(folder -> !folder.endsWith("temp"))
                .findFirst()
                .orElseThrow();
        disk("c").flipBit(snapshot.resolve("state"), 20);
        cluster.start("c");
        cluster.assertAllAgree();
        assertThat(disk("c").kind(cluster.folder("c").resolve("damaged/chunks")))
                .isEqualTo(Disk.Kind.DIRECTORY);
        cluster.server("c").ledger().readAllChunks();
    }

    @Test
    void aFetchedSnapshotReplacesTheLogOnlyWhenItsChunksAreSaved() throws Exception {
        cluster.start("a", "b", "c");
        cluster.commit(3);
        cluster.assertAllAgree();
        long ownIndex = cluster.status("c").lastIndex();
        cluster.kill("c");
        for (int record = 0; record < 60; record++) {
            cluster.commit(1, 64 << 10);
        }
        eventually(() ->
                assertThat(List.of("a", "b")).allMatch(id -> cluster.status(id).logBytes() < SNAPSHOT_AFTER_BYTES / 3));
        cluster.start("c");
        Ledger late = cluster.server("c").ledger();
        eventually(() -> assertThat(late.gatherings).isNotEmpty());
        late.gatherings.take().done().complete(false);

        Ledger.Gathering again = late.gatherings.take();
        assertThat(cluster.status("c").lastIndex()).isLessThan(ownIndex + 30);
        for (HashCode hash : again.missing()) {
            var _ = late.files().put(cluster.server("a").ledger().files().read(hash));
        }
        again.done().complete(true);
        cluster.assertAllAgree();

        disk("c").inject(_ -> Fault.DEAD);
        cluster.kill("c");
        disk("c").losePower();
        cluster.start("c");
        cluster.assertAllAgree();
        cluster.server("c").ledger().readAllChunks();
    }

    /** Returns the follower, once it waits for the chunks of its leader's snapshot. */
    private String emptyAFollower() throws Exception {
        cluster.start("a", "b", "c");
        for (int record = 0; record < 40; record++) {
            cluster.commit(1, 64 << 10);
        }
        cluster.assertAllAgree();
        eventually(() -> assertThat(ABC).allMatch(id -> cluster.status(id).logBytes() < SNAPSHOT_AFTER_BYTES / 3));
        String rebuilt = cluster.others(cluster.leader().id()).getFirst();
        cluster.kill(rebuilt);
        disk(rebuilt).delete(cluster.folder(rebuilt));
        cluster.start(rebuilt);
        var _ = cluster.server(rebuilt).ledger().gatherings.take();
        return rebuilt;
    }

    private void fill(String hollow, String source) throws Exception {
        Ledger ledger = cluster.server(hollow).ledger();
        Ledger.Gathering filling = ledger.gatherings.take();
        for (HashCode hash : filling.missing()) {
            var _ = ledger.files().put(cluster.server(source).ledger().files().read(hash));
        }
        filling.done().complete(true);
    }

    @Test
    void anEmptyCopyThatIsNeededAcknowledgesRecordsBeforeItHasItsChunks() throws Exception {
        String rebuilt = emptyAFollower();
        String leader = cluster.leader().id();
        assertThat(cluster.server(rebuilt).group().isAwaited()).isFalse();

        cluster.kill(third(leader, rebuilt));
        cluster.commit(5);
        assertThat(cluster.server(rebuilt).group().isHollow()).isTrue();
        assertThat(cluster.status(leader).copies()).anyMatch(GroupStatus.Copy::standsIn);
        assertThatThrownBy(() -> cluster.server(leader)
                        .group()
                        .transferLeadership(rebuilt)
                        .join())
                .hasMessageContaining("has not caught up");

        fill(rebuilt, leader);
        eventually(
                () -> assertThat(cluster.server(rebuilt).group().hasCaughtUp()).isTrue());
        cluster.server(rebuilt).ledger().readAllChunks();
    }

    /** Expected to fail, as the known issues say: a hollow copy has no vote, so the shard waits for its chunks. */
    @Test
    void aWholeCopyTakesOverBesideAHollowOne() throws Exception {
        String rebuilt = emptyAFollower();
        String leader = cluster.leader().id();
        String whole = third(leader, rebuilt);
        cluster.kill(whole);
        eventually(() -> assertThat(cluster.server(rebuilt).group().isHollow()).isTrue());
        cluster.start(whole);
        eventually(() -> assertThat(cluster.server(whole).group().hasCaughtUp()).isTrue());
        String failed = cluster.leader().id();
        String survivor = third(failed, rebuilt);

        cluster.kill(failed);

        Thread.sleep(Duration.ofSeconds(1));
        assertThatThrownBy(() -> assertThat(cluster.status(survivor).role()).isEqualTo(GroupStatus.Role.LEADER))
                .isInstanceOf(AssertionError.class);
        fill(rebuilt, survivor);
        cluster.commit(1);
    }

    private String third(String one, String other) {
        return cluster.others(one).stream()
                .filter(id -> !id.equals(other))
                .findFirst()
                .orElseThrow();
    }

    /** The larger records are enough for a snapshot of the hollow copy's own. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aCopyThatReturnsAfterTheOtherHasFailedIsHollowAndOutlivesItsLeadersDisk(int largeRecords) throws Exception {
        cluster.start("a", "b", "c");
        cluster.commit(3);
        cluster.assertAllAgree();
        String leader = cluster.leader().id();
        String late = cluster.others(leader).getFirst();
        String failed = cluster.others(leader).getLast();
        cluster.mute(leader, late);
        // It is to have the items only in its log.
        disk(failed)
                .inject(call -> call.operation() == Operation.WRITE
                                && call.path().toString().contains("/snapshots/")
                        ? Fault.ERROR
                        : Fault.NONE);
        for (int record = 0; record < 60; record++) {
            cluster.commit(1, 64 << 10);
        }
        eventually(() -> assertThat(cluster.status(leader).logBytes()).isLessThan(SNAPSHOT_AFTER_BYTES / 3));
        cluster.kill(failed);
        disk(failed).heal();
        disk(failed).delete(chunks(failed));
        eventually(() -> assertThat(cluster.status(leader).role()).isNotEqualTo(GroupStatus.Role.LEADER));

        cluster.unmute();

        cluster.commit(5);
        assertThat(cluster.server(late).group().isHollow()).isTrue();
        Ledger hollow = cluster.server(late).ledger();
        for (int record = 0; record < largeRecords; record++) {
            cluster.commit(1, 64 << 10);
            eventually(() -> assertThat(hollow.numbers())
                    .isEqualTo(cluster.server(leader).ledger().numbers()));
        }
        eventually(() -> assertThat(hollow.numbers())
                .isEqualTo(cluster.server(leader).ledger().numbers()));
        eventually(() -> assertThat(hollow.gatherings)
                .filteredOn(each -> !each.done().isDone())
                .hasSize(1));

        cluster.kill(leader);
        disk(leader).delete(cluster.folder(leader));
        cluster.start(leader, failed);
        Ledger whole = cluster.server(failed).ledger();
        Ledger.Gathering filling = hollow.gatherings.stream()
                .filter(each -> !each.done().isDone())
                .findFirst()
                .orElseThrow();
        eventually(() -> assertThat(whole.chunks()).containsAll(filling.missing()));
        for (HashCode hash : filling.missing()) {
            var _ = hollow.files().put(whole.files().read(hash));
        }
        filling.done().complete(true);
        hollow.readAllChunks();
        cluster.commit(1);
    }

    @Test
    void aCopyThatBecomesHollowDropsTheChunksThatWentWhileItWasAway() throws Exception {
        cluster.chunksKept = 5;
        cluster.start("a", "b", "c");
        cluster.commit(3);
        cluster.assertAllAgree();
        String leader = cluster.leader().id();
        String late = cluster.others(leader).getFirst();
        Ledger ledger = cluster.server(late).ledger();
        Set<HashCode> old = ledger.chunks();
        ledger.files().sync();
        assertThat(ledger.files().missing(old)).isEmpty();
        cluster.mute(leader, late);
        for (int record = 0; record < 60; record++) {
            cluster.commit(1, 64 << 10);
        }
        eventually(() -> assertThat(cluster.status(leader).logBytes()).isLessThan(SNAPSHOT_AFTER_BYTES / 3));
        cluster.kill(cluster.others(leader).getLast());
        eventually(() -> assertThat(cluster.status(leader).role()).isNotEqualTo(GroupStatus.Role.LEADER));

        cluster.unmute();
        cluster.commit(1);

        assertThat(ledger.files().missing(old)).hasSize(3);
    }

    private FakeDisk disk(String id) {
        return disks.computeIfAbsent(id, _ -> new FakeDisk(id.hashCode(), 4096));
    }

    private Path chunks(String id) {
        return cluster.folder(id).resolve("data/chunks");
    }

    private List<Path> chunkFiles(String id) {
        try {
            return disk(id).list(chunks(id));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isChunk(Path path) {
        return path.toString().contains("/chunks/");
    }
}
