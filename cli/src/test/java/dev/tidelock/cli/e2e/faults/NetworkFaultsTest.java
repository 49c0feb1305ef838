package dev.tidelock.cli.e2e.faults;

import dev.tidelock.cli.e2e.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Partitions, and a catalog without a leader. Site a has s1, s4 and s7, and the catalog is on s1, s2 and s3. */
@Timeout(Witness.TEST_LIMIT)
class NetworkFaultsTest {
    private static final String YARD = """
            import reo.sync;
            import reo.fifo;
            yard(in, out) { sync(in, crane) fifo<100>(crane, out) }
            """;

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithFaults(7);

    private final Witness witness = new Witness(cluster, Witness.SMALL_QUAYMARK);
    private final List<String> inYard = new ArrayList<>();

    NetworkFaultsTest() throws IOException, InterruptedException {}

    @Test
    void whatCanReachItsCopiesRunsOn() throws Exception {
        witness.deploy("yard", YARD, "[{nodes: '*', site: a, durability: site}]");
        witness.underLoad("cutting off a server and a site", 10, () -> {
            cutAndHeal("s2", "s1,s3,s4,s5,s6,s7", false);
            cutAndHeal("a", "b,c", false);
        });
        witness.underLoad("one-way partitions", 15, () -> {
            cutAndHeal("b", "a,c", true);
            cutAndHeal("a,b", "c", true);
            cutAndHeal("s1", "s2,s3,s4,s5,s6,s7", true);
        });
        witness.underLoad("losing the catalog", 10, () -> {
            cluster.kill("s2", "s3");
            putInYard();
            cluster.cli().run("deploy", "examples/queue.treo").exits(3);
            // A failover needs no catalog either.
            String leader = String.valueOf(cluster.status().connectors().stream()
                    .filter(connector -> connector.name().equals("yard"))
                    .findFirst()
                    .orElseThrow()
                    .fragments()
                    .getFirst()
                    .server());
            cluster.kill(leader);
            putInYard();
            witness.restartAndAwaitHealth();
        });
        witness.verify();
        witness.assertHolds("yard", inYard);
    }

    private void cutAndHeal(String side, String otherSide, boolean oneWay) throws IOException {
        cluster.partition(side, otherSide, oneWay);
        witness.awaitProgress();
        putInYard();
        cluster.heal();
        cluster.awaitHealthy();
    }

    private void putInYard() {
        String item = Integer.toString(inYard.size());
        cluster.cli().ok("put", "yard/in", item, "--timeout=2m", "--connect-timeout=2m");
        inYard.add(item);
    }
}
