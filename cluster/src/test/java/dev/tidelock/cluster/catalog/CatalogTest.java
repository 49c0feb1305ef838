package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A catalog that was put back, and two views from after its backup. */
class CatalogTest {
    private static final long SKIPPED_TO = 1_000_000;
    private static final Shard AT_FIRST = Shard.of(1, "a", false, "s0", List.of("s0", "s1", "s2"));
    private static final Shard AT_LAST = AT_FIRST.restingOn(List.of("s0", "s1", "s3"));

    private final Catalog backup = Catalogs.edited(Catalogs.crowd(4), edit -> edit.put(AT_FIRST));
    private final Catalog earlier = Catalogs.edited(backup, edit -> edit.put(AT_FIRST.movingTo(AT_LAST.copies())));
    private final Catalog later = Catalogs.edited(earlier, edit -> edit.put(AT_LAST));
    private final Catalog resumed = backup.merge(backup.resumedAt(SKIPPED_TO, List.of(earlier)));

    @Test
    void theLaterViewWinsThoughItIsHeardSecondAndHasHeardOfTheFirst() {
        Catalog viewed = later.merge(resumed.since(later.version()));
        Catalog mended = resumed.merge(resumed.resumedAt(2 * SKIPPED_TO, List.of(viewed.since(backup.version()))));
        assertThat(mended.shards().get(1)).isEqualTo(AT_LAST);
        assertThat(mended.lacks(earlier)).isFalse();
    }

    @Test
    void aLaterBackupReachesTheViewsThatFollowedAnEarlierOne() {
        Catalog view = backup.merge(backup.resumedAt(SKIPPED_TO, List.of(backup)));
        Catalog mended = later.merge(later.resumedAt(2 * SKIPPED_TO, List.of(view.since(later.version()))));
        assertThat(view.merge(mended.since(view.version())).shards().get(1)).isEqualTo(AT_LAST);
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
