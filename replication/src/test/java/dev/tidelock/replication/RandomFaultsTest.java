package dev.tidelock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.TestCluster.Server;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The seed picks the faults but not the timing, so each run is a little different. */
class RandomFaultsTest extends ClusterTest {
    private final Random random = new Random(Long.getLong("seed", 1));
    private final List<Long> termsLed = new ArrayList<>();

    @Test
    void nothingAcknowledgedIsLostAndNoTermHasTwoLeaders() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        for (int round = 0; round < Integer.getInteger("rounds", 15); round++) {
            Server leader = cluster.leader();
            int recordBytes = 8 + random.nextInt(8 << 10);
            var load = CompletableFuture.runAsync(() -> cluster.offer(leader, 600, recordBytes));
            fault(TestCluster.ABC.get(random.nextInt(3)), load);
            cluster.assertAllAgree();
        }
        kill("a", "b", "c");
        assertThat(termsLed).doesNotHaveDuplicates();
    }

    private void fault(String victim, CompletableFuture<Void> load) throws IOException {
        String other = cluster.others(victim).get(random.nextInt(2));
        String[] killed = switch (random.nextInt(4)) {
            case 0 -> new String[] {victim};
            case 1 -> new String[] {victim, other};
            case 2 -> new String[] {"a", "b", "c"};
            default -> {
                cluster.proxy.isolate(other);
                load.join();
                yield new String[] {victim};
            }
        };
        kill(killed);
        load.join();
        switch (random.nextInt(3)) {
            case 0 -> cluster.wipe(victim);
            case 1 -> cluster.rollBack(victim);
            default -> {}
        }
        if (cluster.folder(victim).toFile().exists()) {
            cluster.backUp(victim);
        }
        cluster.start(killed);
        cluster.proxy.heal();
    }

    private void kill(String... ids) {
        List<Server> servers = Stream.of(ids).map(cluster::server).toList();
        cluster.kill(ids);
        servers.forEach(server -> termsLed.addAll(server.ledger().termsLed()));
    }
}
