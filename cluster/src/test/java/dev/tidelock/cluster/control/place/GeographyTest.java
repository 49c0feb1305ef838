package dev.tidelock.cluster.control.place;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GeographyTest {
    @Test
    void aSiteFarFromAPairIsRemote() {
        assertThat(remote(4, 4, 10)).containsExactly("c");
    }

    @Test
    void aDifferenceMustBeLargeBothInTimeAndInProportion() {
        assertThat(remote(0.1, 0.1, 2)).isEmpty();
        assertThat(remote(60, 60, 75)).isEmpty();
    }

    @Test
    void withoutAnswersNoSiteIsRemote() {
        assertThat(Geography.remoteOf(Map.of())).isEmpty();
    }

    private static Set<String> remote(double aMillis, double bMillis, double cMillis) {
        return Geography.remoteOf(
                Map.of("a", (long) (aMillis * 1e6), "b", (long) (bMillis * 1e6), "c", (long) (cMillis * 1e6)));
    }
}
