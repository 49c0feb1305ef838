package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommonsTest {
    private static final long MEBIBYTE = 1 << 20;

    private final Commons commons = new Commons(256 * MEBIBYTE, Duration.ZERO);

    @Test
    void eachUseKeepsAQuarterOfItsLimitWhenOthersHaveTakenTheRest() {
        assertThat(commons.work(128 * MEBIBYTE, () -> commons.allowed(1000))).isEqualTo(250);
        commons.count(60 * MEBIBYTE);
        assertThat(commons.allowed(1000)).isEqualTo(1000);
        commons.setConnectorBytes(128 * MEBIBYTE);
        assertThat(commons.allowed(1000)).isEqualTo(250);
    }

    @Test
    void aDeployIsNotCheckedInRoomThatTheShardsHaveFilled() {
        long connectorBytes = 42 * MEBIBYTE;
        long shardBytes = (256 * MEBIBYTE - connectorBytes) / 2;
        commons.setConnectorBytes(connectorBytes);
        var _ = commons.watchShards(() -> shardBytes);
        commons.count(25 * MEBIBYTE);

        assertThatThrownBy(() -> commons.work(83 * MEBIBYTE, () -> true))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.REFUSED)
                .hasMessageContaining("58 MiB");
        assertThat(commons.work(58 * MEBIBYTE, () -> true)).isTrue();
    }

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void aDeployIsNotCheckedInRoomThatTheShardsMayStillFill() {
        long shardsShareBytes = 128 * MEBIBYTE;

        long inAllBytes = commons.work(140 * MEBIBYTE, () -> 140 * MEBIBYTE + shardsShareBytes);

        assertThatThrownBy(() -> assertThat(inAllBytes).isLessThanOrEqualTo(256 * MEBIBYTE))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aLoneDeployWaitsNeitherForItsRequestNorForItsJson() {
        commons.count(20 * MEBIBYTE);
        assertThat(commons.keepRequest(100 * MEBIBYTE, () -> commons.work(140 * MEBIBYTE, () -> true)))
                .isTrue();
        assertThat(commons.keepRequest(100 * MEBIBYTE, () -> commons.allowed(1000)))
                .isEqualTo(250);

        commons.count(20 * MEBIBYTE);
        assertThatThrownBy(() -> commons.keepRequest(100 * MEBIBYTE, () -> commons.work(140 * MEBIBYTE, () -> true)))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.UNAVAILABLE);
    }

    @Test
    void aLargeDeployNeedsWhatClientsAndConnectorsLeave() {
        commons.count(100 * MEBIBYTE);
        assertThatThrownBy(() -> commons.work(100 * MEBIBYTE, () -> true))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.UNAVAILABLE)
                .hasMessageContaining("46 MiB");

        commons.setConnectorBytes(128 * MEBIBYTE);
        assertThatThrownBy(() -> commons.work(100 * MEBIBYTE, () -> true))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.REFUSED);
        assertThat(commons.work(MEBIBYTE, () -> true)).isTrue();
    }
}
