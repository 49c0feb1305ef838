package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Request;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** At a crowded server, an idle session gives up its stream, and nobody can tell. */
class RestTest extends ClientFixture {
    RestTest() {
        cluster.advisePingsAfter(1000);
    }

    @Test
    void idleSessionsSitOutAFailoverAndGoOnWhenTheyAreUsed() throws InterruptedException {
        PortWriter used = crowdedWriter("used");
        PortWriter closed = crowdedWriter("closed");
        PortWriter throwaway = connection.writer("queue/in");
        throwaway.put(item(0));
        throwaway.saveDone().join();
        PortWriter waiting = connection.writer("wire/in", "waiting");
        var unanswered = waiting.putAsync(item(9));
        until(() -> cluster.streamsAt("queue/in") == 0);
        assertThat(cluster.streamsAt("wire/in")).isOne();

        cluster.kill(0);
        cluster.elect(1);
        until(() -> opened("waiting") > opened("closed"));
        assertThat(cluster.streamsAt("queue/in")).isZero();

        assertThat(used.put(item(1)).seq()).isEqualTo(3);
        long before = opened("closed");
        closed.close();
        throwaway.close();
        assertThat(opened("closed")).as("its done was saved before it rested").isEqualTo(before);
        assertThat(cluster.clientsOf("queue/in")).containsExactlyInAnyOrder("used", "closed");
        assertThat(unanswered).isNotDone();
        waiting.cancel();
    }

    @Test
    void noneRestsWhereItsClientWouldBeAwaited() throws InterruptedException {
        cluster.savesRequests = true;
        crowdedWriter("saved");

        cluster.savesRequests = false;
        crowdedWriter("later");

        until(() -> cluster.streamsAt("queue/in") < 2);
        Thread.sleep(600);

        assertThat(cluster.streamsAt("queue/in")).isOne();
    }

    private static void until(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    /** The answer to a ping brings the advice. */
    private PortWriter crowdedWriter(String name) {
        PortWriter writer = connection.writer("queue/in", name);
        writer.put(item(0));
        writer.saveDone().join();
        writer.put(item(0));
        return writer;
    }

    private long opened(String client) {
        return cluster.requests().stream()
                .map(Request::getOpen)
                .filter(open -> open.getClient().equals(client))
                .count();
    }
}
