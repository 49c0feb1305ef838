package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.raft.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog that was put back, and two views from after its backup. */
class CatalogTest {
    private static final long SKIPPED_TO = 1_000_000;
    private static final Shard AT_FIRST = Shard.of(1, "a", false, "s0", List.of("s0", "s1", "s2"));
    private static final Shard AT_LAST = AT_FIRST.restingOn(List.of("s0", "s1", "s3"));

    private final Catalog backup = Catalogs.edited(Catalogs.crowd(4), edit -> edit.put(AT_FIRST));
    private final Catalog earlier = Catalogs.edited(backup, edit -> edit.put(AT_FIRST.movingTo(AT_LAST.copies())));
    private final Catalog later = Catalogs.edited(earlier, edit -> edit.put(AT_LAST));
    private final Catalog resumed = backup.merge(backup.resumedAt(SKIPPED_TO, List.of(earlier), Position.EMPTY));

    @Test
    void theLaterViewWinsThoughItIsHeardSecondAndHasHeardOfTheFirst() {
        Catalog viewed = later.merge(resumed.since(later.version()));
        Catalog mended = resumed.merge(
                resumed.resumedAt(2 * SKIPPED_TO, List.of(viewed.since(backup.version())), Position.EMPTY));
        assertThat(mended.shards().get(1)).isEqualTo(AT_LAST);
        assertThat(mended.lacks(earlier)).isFalse();
    }

    @Test
    void aLaterBackupReachesTheViewsThatFollowedAnEarlierOne() {
        Catalog view = backup.merge(backup.resumedAt(SKIPPED_TO, List.of(backup), Position.EMPTY));
        Catalog mended =
                later.merge(later.resumedAt(2 * SKIPPED_TO, List.of(view.since(later.version())), Position.EMPTY));
        assertThat(view.merge(mended.since(view.version())).shards().get(1)).isEqualTo(AT_LAST);
    }

    private Catalog upgraded(long version, long lastOldIndex, Catalog... views) {
        return backup.merge(backup.resumedAt(version, List.of(views), new Position(2, lastOldIndex)));
    }

    @Test
    void aViewFromAnUpgradeThatWasTakenBackGivesNoRowsAndIsReplaced() {
        Catalog trial = Catalogs.edited(upgraded(SKIPPED_TO, 10), edit -> edit.put(AT_LAST));
        Catalog kept = upgraded(2 * SKIPPED_TO, 11, backup, trial.since(backup.version()));
        assertThat(kept.shards().get(1)).isEqualTo(AT_FIRST);
        assertThat(kept.lacks(trial)).isFalse();

        CatalogView view = new CatalogView(trial);
        view.update("s3", new CatalogView(kept)::deltaSince);
        assertThat(view.get().shards().get(1)).isEqualTo(AT_FIRST);
    }

    @ParameterizedTest
    @ValueSource(longs = {9, 10})
    void aCatalogFromBeforeTheUpgradeTakesTheRowsOfLaterViews(long lastOldIndex) {
        Catalog view = Catalogs.edited(upgraded(SKIPPED_TO, 10), edit -> edit.put(AT_LAST));
        assertThat(upgraded(2 * SKIPPED_TO, lastOldIndex).lacks(view)).isTrue();
        assertThat(upgraded(2 * SKIPPED_TO, lastOldIndex, view).shards().get(1)).isEqualTo(AT_LAST);
    }

    @Test
    void aViewFromBeforeTheUpgradeIsReplacedThoughTheCatalogHadItsVersion() {
        Catalog upgraded = later.merge(later.resumedAt(SKIPPED_TO, List.of(later), new Position(2, 10)));
        Catalog told = Catalogs.edited(upgraded, edit -> edit.noteReport("s3"));
        Catalog abandoned = Catalogs.edited(earlier, edit -> edit.put(AT_FIRST));
        assertThat(abandoned.version()).isEqualTo(later.version());

        CatalogView view = new CatalogView(abandoned);
        view.update("s3", new CatalogView(told)::deltaSince);
        assertThat(view.get().shards().get(1)).isEqualTo(AT_LAST);
    }

    @Test
    void aViewFromBeforeTheUpgradeKeepsItsRowsUntilItsServerHasToldThem() {
        CatalogView view = new CatalogView(later);
        view.update("s3", new CatalogView(upgraded(SKIPPED_TO, 10))::deltaSince);
        assertThat(view.get().shards().get(1)).isEqualTo(AT_LAST);
    }

    @Test
    void aViewIsGivenUpOnlyOnceItsServerHasToldOfAnother() {
        assertThat(resumed.awaitsReport("s3")).isTrue();
        assertThat(resumed.hasGivenUp("s3", later.version())).isFalse();

        Catalog told = Catalogs.edited(resumed, edit -> edit.noteReport("s3"));
        assertThat(told.awaitsReport("s3")).isFalse();
        assertThat(told.hasGivenUp("s3", later.version())).isTrue();
        assertThat(told.hasGivenUp("s3", backup.version())).isFalse();
    }
}
