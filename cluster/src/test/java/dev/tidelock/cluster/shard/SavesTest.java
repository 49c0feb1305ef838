package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SavesTest {
    private final AtomicLong clockNanos =
            new AtomicLong(-Duration.ofSeconds(100).toNanos());
    private final Catalog saved = Catalogs.crowd(1000);

    @Test
    void aChangeAfterALongCalmIsSavedByAFewServersEachSecondAndByAllInTheEnd() {
        List<Saves> waiting = new ArrayList<>(IntStream.range(0, 1000)
                .mapToObj(i -> new Saves("s" + i, saved.version(), clockNanos::get))
                .toList());
        clockNanos.addAndGet(Duration.ofHours(1).toNanos());
        Catalog changed = Catalogs.edited(
                saved, edit -> edit.put(saved.requireServer("s0").in(Enrolment.State.AWAY)));

        for (int second = 0; second <= 250; second++) {
            int before = waiting.size();
            waiting.removeIf(saves -> saves.isDue(changed, false));
            assertThat(before - waiting.size()).isLessThan(30);
            clockNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        }
        assertThat(waiting).isEmpty();
    }

    @Test
    void theFirstViewAndANewDutyAreSavedAtOnce() {
        Catalog given = Catalogs.edited(saved, edit -> edit.put(Shard.of(1, "a", false, "s1", List.of("s1"))));

        assertThat(new Saves("s0", 0, clockNanos::get).isDue(saved, false)).isTrue();
        assertThat(new Saves("s1", saved.version(), clockNanos::get).isDue(given, false))
                .isTrue();
        assertThat(new Saves("s1", given.version(), clockNanos::get).isDue(given, true))
                .isFalse();
    }
}
