package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Expected to fail, as the README's known issues say. journal/twin-runs.md says why. */
class TwinRunsTest {
    /** A library of 0.2.0 shows no generation. */
    @Test
    void anOldSessionDoesNotRejoinANameThatWasTakenOver() {
        Lockstep cluster = new Lockstep("(in, out) { fifo1(in, out) }", "");
        new Service(cluster, "out", "reader", false).session.detach();
        assertThat(new Service(cluster, "out", "reader", true).hears()).isEmpty();
        List<String> heard = new Service(cluster, "out", "reader", false).hears();
        assertThatThrownBy(() -> assertThat(heard).containsExactly("SUPERSEDED"))
                .isInstanceOf(AssertionError.class);
    }
}
