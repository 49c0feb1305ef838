package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeployBesideItemsTest {
    private static final long MEBIBYTE = 1 << 20;

    private final Commons commons = new Commons(256 * MEBIBYTE, Duration.ZERO);

    private boolean deploy(long requestMebibytes, long stageMebibytes) {
        return commons.keepRequest(
                requestMebibytes * MEBIBYTE, () -> commons.work(stageMebibytes * MEBIBYTE, () -> true));
    }

    @Test
    void aRequestCountsAgainstItsStagesWhileTheShardsNeedTheirHalf() {
        Runnable forget = commons.watchShards(() -> 40 * MEBIBYTE);

        assertThatThrownBy(() -> deploy(110, 76))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.REFUSED)
                .hasMessageContainingAll("76 MiB", "items", "36 MiB");
        assertThat(deploy(80, 60)).isTrue();

        forget.run();
        assertThat(deploy(110, 76)).isTrue();
    }

    @Test
    void fullShardsLendNothing() {
        var _ = commons.watchShards(() -> 64 * MEBIBYTE);
        assertThatThrownBy(() -> commons.work(105 * MEBIBYTE, () -> true))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.REFUSED);
        assertThat(deploy(60, 40)).isTrue();
    }

    @Test
    void aFewItemsKeepNoDeployOut() {
        var _ = commons.watchShards(() -> 8 * MEBIBYTE);
        assertThat(deploy(110, 76)).isTrue();
    }
}
