package dev.tidelock.cluster.shard.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PressureTest {
    @Test
    void anIdleMachineOfAnySizeHasNone() {
        assertThat(Pressure.of(0, 1)).isZero();
        assertThat(Pressure.of(0.2, 2)).isZero();
        assertThat(Pressure.of(0, 64)).isZero();
    }

    @Test
    void aSmallMachineFeelsALoadThatALargeOneDoesNot() {
        assertThat(Pressure.of(0.6, 2)).isEqualTo(1);
        assertThat(Pressure.of(0.6, 32)).isZero();
        assertThat(Pressure.of(0.95, 32)).isEqualTo(1);
    }
}
