package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ServersTest {
    @Test
    void aGivenHostThatGrpcCannotDialIsRefusedAtOnce() {
        assertThatThrownBy(() -> ClusterOptions.of("tide_1:7400")).hasMessageContaining("cannot dial 'tide_1:7400'");
    }

    /** Dialling it would throw on the network thread, and stop the timers of every session there. */
    @Test
    void aLearntOneIsLeftOut() {
        Servers servers = new Servers(ClusterOptions.of("[::1]:7400"), Loop.next());

        servers.learn(List.of("tide_2:7400", "tide-3:7400"));

        assertThat(servers.known()).containsExactly("[::1]:7400", "tide-3:7400");
        assertThat(servers.mayDial("tide_2:7400", 0)).isFalse();
        assertThat(servers.mayDial("tide-3:7400", 0)).isTrue();
    }
}
