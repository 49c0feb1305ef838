package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.cluster.api.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connectors move without rest under load, so that every fault cuts some moves short. */
@Timeout(Witness.TEST_LIMIT)
class MovesTest {
    /** Whole, cut with a buffer that is free to go, and with a ring of tokens. */
    private static final List<String> MOVERS = List.of("manifest-1", "manifest-2", "clearance-1", "dispatch-1");

    private static final List<String> SERVERS = List.of("s1", "s2", "s3", "s4");

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithFaults(SERVERS.size());

    private final Witness witness = new Witness(cluster, Witness.SMALL_QUAYMARK);
    private final AtomicInteger moves = new AtomicInteger();

    MovesTest() throws IOException, InterruptedException {}

    @Test
    void nothingIsLostOrDoubled() throws Exception {
        whileMoving("moves", () -> {});
        whileMoving("kill -9 of each in turn", () -> {
            for (String server : SERVERS) {
                cluster.kill(server);
                witness.restartAndAwaitHealth();
                awaitMoves();
            }
        });
        whileMoving("a pause, and then a partition", () -> {
            cluster.pause("s2");
            witness.awaitProgress();
            cluster.resume("s2");
            awaitMoves();
            cluster.partition("a", "b,c", false);
            Thread.sleep(3000);
            cluster.heal();
        });
        whileMoving("kill -9 of all at once", () -> {
            cluster.killAll();
            witness.restartAndAwaitHealth();
        });
        witness.verify();

        cluster.cli().ok("move", "manifest-1", "--to=s4");
        assertThat(cluster.status().connectors())
                .filteredOn(connector -> connector.name().equals("manifest-1"))
                .flatMap(Status.ConnectorStatus::fragments)
                .isNotEmpty()
                .allMatch(fragment -> "s4".equals(fragment.server()));
        cluster.cli().ok("move", "manifest-1", "--release");
        cluster.cli().run("move", "manifest-1").exits(2);
    }

    private void whileMoving(String what, Witness.Fault fault) throws Exception {
        witness.underLoad(what, 20, () -> {
            AtomicBoolean over = new AtomicBoolean();
            var movers = MOVERS.stream()
                    .map(name -> CompletableFuture.runAsync(() -> roam(name, over), Thread::startVirtualThread))
                    .toList();
            try {
                awaitMoves();
                fault.happen();
                awaitMoves();
            } finally {
                over.set(true);
                movers.forEach(CompletableFuture::join);
            }
        });
    }

    private void roam(String connector, AtomicBoolean over) {
        for (int turn = MOVERS.indexOf(connector); !over.get(); turn++) {
            String server = SERVERS.get(turn % SERVERS.size());
            try {
                String move = "{\"connector\": \"%s\", \"to\": \"%s\"".formatted(connector, server);
                var reply = cluster.post(server, "move", move + "}");
                if (reply.body().has("ifVersion")) {
                    reply = cluster.post(
                            server,
                            "move",
                            move + ", \"ifVersion\": " + reply.body().get("ifVersion") + "}");
                }
                moves.addAndGet(reply.body().path("moved").asBoolean() ? 1 : 0);
            } catch (IOException serverIsDown) {
                // The next turn asks another.
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private void awaitMoves() {
        int goal = moves.get() + 2 * MOVERS.size();
        Awaitility.await().atMost(Cli.PATIENCE).until(() -> moves.get() >= goal);
    }
}
