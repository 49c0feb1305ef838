package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermsTest {
    private static final Instant MONDAY = Instant.parse("2027-01-04T08:00:00Z");

    @ParameterizedTest(name = "clocks off by {0} before the backup, and by {1} after it")
    @CsvSource({"PT0S,PT0S", "PT2M,PT0S", "PT0S,-PT5M", "PT14H,PT0S", "P400D,PT0S", "P9000D,PT0S"})
    void theHistoryAfterARestoreIsTheLater(Duration before, Duration after) {
        long backup = Terms.firstAfterStart(0, MONDAY.plus(before));
        long givenUp = Terms.firstAfterStart(backup, MONDAY.plusSeconds(30).plus(after));

        assertThat(Terms.firstAfterStart(backup, MONDAY.plus(Duration.ofDays(1))))
                .isGreaterThan(givenUp);
    }
}
