package dev.tidelock.cluster.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientLocatorTest {
    private static final Map<String, Long> FROM_A = Map.of("b", 4_000_000L, "c", 10_000_000L);

    @Test
    void aClientIsAtTheSiteThatFitsItsRoundTripBest() {
        assertThat(sites(FROM_A, 0.3)).containsExactly("a");
        assertThat(sites(FROM_A, 2.5)).containsExactly("a");
        assertThat(sites(FROM_A, 3.8)).containsExactly("b");
        assertThat(sites(FROM_A, 6.5)).containsExactly("b");
        assertThat(sites(FROM_A, 11)).containsExactly("c");
        assertThat(sites(Map.of("b", 6_000_000L, "c", 13_000_000L), 10)).containsExactly("c");
    }

    @Test
    void nothingIsSaidWithoutGoodReason() {
        assertThat(sites(FROM_A, 0)).isEmpty();
        assertThat(sites(FROM_A, 80)).isEmpty();
        assertThat(sites(FROM_A, 0.3, 4, 10)).isEmpty();
        assertThat(sites(Map.of("b", 200_000L), 0.1)).isEmpty();
        assertThat(sites(Map.of(), 0.1)).isEmpty();
    }

    @Test
    void mostClientsDecideWhileTheyAreThere() {
        ClientLocator clientLocator = new ClientLocator();
        clientLocator.add("queue", 1, () -> 300_000);
        Runnable first = clientLocator.add("queue", 1, () -> 4_000_000);
        Runnable second = clientLocator.add("queue", 1, () -> 4_000_000);
        assertThat(clientLocator.sites("a", FROM_A).values()).containsExactly("b");

        first.run();
        second.run();
        assertThat(clientLocator.sites("a", FROM_A).values()).containsExactly("a");
    }

    private static Collection<String> sites(Map<String, Long> distances, double... millis) {
        ClientLocator clientLocator = new ClientLocator();
        for (double each : millis) {
            clientLocator.add("queue", 1, () -> (long) (each * 1e6));
        }
        return clientLocator.sites("a", distances).values();
    }
}
