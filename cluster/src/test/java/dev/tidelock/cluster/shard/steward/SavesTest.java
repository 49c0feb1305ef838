package dev.tidelock.cluster.shard.steward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.State;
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
                .mapToObj(i -> new Saves("s" + i, saved, clockNanos::get))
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
    void aPartThatHasLeftIsSavedAtOnce() {
        Layout here = Catalogs.layout(7, 1);
        Catalog before = Catalogs.edited(saved, edit -> {
            edit.put(Shard.of(1, "a", false, "s1", List.of("s1")));
            edit.put(Shard.of(2, "a", false, "s2", List.of("s2")));
            edit.put(new Deployment("q", new State.Running(here)));
        });
        Catalog after =
                Catalogs.edited(before, edit -> edit.put(new Deployment("q", new State.Running(here.moved(1, 2)))));

        assertThat(new Saves("s1", before, clockNanos::get).isDue(after, true)).isTrue();
    }

    @Test
    void aCopyThatStopsItsShardIsSavedAtOnce() {
        var copy = new SetAsideCopy("id", "s2", 1, "folder", List.of("q"), 0);
        Catalog reported = Catalogs.edited(saved, edit -> copy.record(edit, false));
        Catalog disputed = Catalogs.edited(
                saved, edit -> copy.disputingAfter(saved.version()).record(edit, false));

        assertThat(new Saves("s1", saved, clockNanos::get).isDue(disputed, true))
                .isTrue();
        assertThat(SetAsideCopy.disputesSince(reported, saved.version())).isFalse();
        assertThat(SetAsideCopy.disputesSince(disputed, disputed.version())).isFalse();
    }

    @Test
    void theFirstViewAndANewDutyAreSavedAtOnce() {
        Catalog given = Catalogs.edited(saved, edit -> edit.put(Shard.of(1, "a", false, "s1", List.of("s1"))));

        assertThat(new Saves("s0", Catalog.EMPTY, clockNanos::get).isDue(saved, false))
                .isTrue();
        assertThat(new Saves("s1", saved, clockNanos::get).isDue(given, false)).isTrue();
        assertThat(new Saves("s1", given, clockNanos::get).isDue(given, true)).isFalse();
    }
}
