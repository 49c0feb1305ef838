package dev.tidelock.cluster;

import static dev.tidelock.cluster.Operator.SERVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationsTest {
    private static final String LOST = "0f8fad5b-d9cb-469f-a165-70867728950e";
    private static final String STOLEN = "7c9e6679-7425-40de-944b-e07fc1f90ae7";

    private final Operator operator;

    RevocationsTest(@TempDir Path directory) {
        operator = new Operator(directory);
    }

    @AfterEach
    void stop() {
        operator.close();
    }

    @Test
    void theServersInReachKnowAtOnceAndOneThatWasAwayLearns() {
        operator.cluster().crash("c1");

        Revoke.Reply reply = revoke(LOST);

        assertThat(reply.refusing()).containsExactly("a1", "b1");
        assertThat(reply.unreached()).containsExactly("c1");
        assertThat(operator.cluster().members())
                .allMatch(member -> member.revokedTokens().contains(LOST));
        operator.cluster().start("c1");
        awaitRevoked(LOST);
    }

    @Test
    void aRestoreAddsTheBackupsRevocationsToItsClusters() throws IOException {
        revoke(LOST);
        operator.backUp().take();
        awaitRevoked(LOST);

        Operator.WayBack restore = operator.backUpForThisCluster();
        revoke(STOLEN);
        restore.take();
        awaitRevoked(LOST, STOLEN);
    }

    @Test
    void foldersThatWerePutBackRefuseTheTokenBeforeAndAfterTheyAreAdopted() throws IOException {
        TestCluster cluster = operator.cluster();
        revoke(LOST);
        Backups.stop(cluster, SERVERS);
        Backups.save(cluster, "backup", "", SERVERS);
        Backups.putBack(cluster, "backup", "", SERVERS);

        cluster.start(SERVERS);
        assertThat(cluster.members()).allMatch(member -> member.revokedTokens().contains(LOST));
        Backups.adopt(cluster);
        cluster.awaitWhole();

        assertThat(operator.catalog().revokedTokens().rows()).containsOnlyKeys(LOST);
    }

    @Test
    void oneThatIsAnnouncedAheadOfAnAdoptionCountsAtOnceAndReachesTheCatalog() throws IOException {
        TestCluster cluster = operator.cluster();
        Backups.stop(cluster, SERVERS);
        Backups.save(cluster, "backup", "", SERVERS);
        Backups.putBack(cluster, "backup", "", SERVERS);
        cluster.start(SERVERS);

        TestCluster.await(
                () -> cluster.admin().revoke(new Revoke(LOST, true)),
                reply -> reply.unreached().isEmpty());
        assertThat(cluster.members()).allMatch(member -> member.revokedTokens().contains(LOST));
        Backups.adopt(cluster);
        cluster.awaitWhole();

        TestCluster.await(() -> operator.catalog().revokedTokens().rows().keySet(), Set.of(LOST)::equals);
    }

    @Test
    void aRevocationOutlivesTheLossOfTheCatalogsLog() throws IOException {
        TestCluster cluster = operator.cluster();
        revoke(LOST);
        Backups.stop(cluster, SERVERS);
        for (String server : SERVERS) {
            Disk.LOCAL.delete(cluster.folder(server).resolve(Backups.CATALOG));
        }

        cluster.start(SERVERS);
        Backups.recover(cluster, 0, "a1");

        assertThat(operator.catalog().revokedTokens().rows()).containsOnlyKeys(LOST);
    }

    @Test
    void statusNamesATokenThatOnlySomeServersFilesRevokeUntilTheCatalogDoes() {
        TestCluster cluster = operator.cluster();
        for (String server : new String[] {"a1", "b1"}) {
            cluster.member(server).heed(new Doorkeeper() {
                @Override
                public Set<String> listedTokens() {
                    return Set.of(LOST);
                }
            });
        }

        assertThat(cluster.awaitWhole().problems()).singleElement().asString().contains(LOST + " still works at c1.");
        revoke(LOST);
        assertThat(cluster.awaitWhole().problems()).isEmpty();
    }

    private Revoke.Reply revoke(String token) {
        return operator.cluster().admin().revoke(new Revoke(token));
    }

    private void awaitRevoked(String... tokens) {
        for (Member member : operator.cluster().members()) {
            TestCluster.await(member::revokedTokens, Set.of(tokens)::equals);
        }
    }
}
