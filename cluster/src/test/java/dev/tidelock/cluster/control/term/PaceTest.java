package dev.tidelock.cluster.control.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final Catalog crowd = Catalogs.crowd(1000);

    private Pace pace(Set<Integer> stored) {
        return Pace.of(
                new Roster.Beat(
                        crowd.requireServer("s1").server(),
                        1,
                        false,
                        true,
                        true,
                        stored,
                        Set.of(),
                        "0.2.0",
                        null,
                        null),
                crowd);
    }

    @Test
    void theReserveHearsNewsAtScatteredTimesButBeforeItGivesUp() {
        Pace pace = pace(Set.of());
        List<Duration> delays =
                Stream.generate(() -> pace.delay("s1", crowd)).limit(1000).toList();

        assertThat(delays.stream().map(Duration::toSeconds)).contains(0L, 1L, 2L, 3L, 4L);
        assertThat(delays)
                .allMatch(delay -> pace.hold().plus(delay).plusSeconds(1).compareTo(pace.timeout()) < 0);
    }

    @Test
    void aServerThatHasCopiesOrIsGivenOneHearsAtOnce() {
        Catalog given = Catalogs.edited(
                crowd,
                edit -> edit.put(Shard.of(1, "a", false, "s0", List.of("s0")).movingTo(List.of("s1"))));

        assertThat(pace(Set.of(1)).delay("s1", crowd)).isZero();
        assertThat(pace(Set.of()).delay("s1", given)).isZero();
    }
}
