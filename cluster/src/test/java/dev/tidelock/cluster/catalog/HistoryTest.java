package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two histories that go on from one backup of the catalog. */
class HistoryTest {
    private static final Shard FIRST = Shard.of(1, "a", false, "s0", List.of("s0", "s1", "s2"));
    private static final Shard MOVED = FIRST.restingOn(List.of("s0", "s1", "s3"));
    private static final Shard ADDED = Shard.of(2, "a", false, "s1", List.of("s1"));

    private final Catalog backup = Catalogs.edited(Catalogs.crowd(4), edit -> edit.put(FIRST));
    private final Catalog lost = Catalogs.edited(marked(backup), edit -> {
        edit.put(MOVED);
        edit.put(ADDED);
    });
    private final Catalog restored = Catalogs.edited(backup, edit -> edit.markBeyond(lost.version()));

    private static Catalog marked(Catalog catalog) {
        return Catalogs.edited(catalog, edit -> edit.markBeyond(0));
    }

    @Test
    void theyShareOnlyTheBackup() {
        Catalog twin = marked(backup);

        assertThat(twin.history().contains(backup.version())).isTrue();
        assertThat(twin.history().contains(lost.version())).isFalse();
        assertThat(lost.history().contains(twin.version())).isFalse();
        assertThat(marked(twin).history().lastSharedWith(lost)).isEqualTo(backup.version());
    }

    @Test
    void aViewKeepsItsEvidenceUntilTheLeaderReplacesIt() {
        var view = new CatalogView(lost);
        var source = new CatalogView(restored);

        view.update(source::deltaSince);
        view.advance(restored);
        assertThat(view.get()).isEqualTo(lost);

        view.follow(_ -> source.deltaSince(0));
        assertThat(view.get()).isEqualTo(restored);
    }

    @Test
    void aViewIsGivenUpOnceItsServerHasBeenInThisHistoryOrItsRowsWereTaken() {
        History heard = Catalogs.edited(restored, edit -> edit.noteHeard("s3")).history();
        History recovered = Catalogs.edited(restored, edit -> edit.noteRecovered(Shard.CATALOG))
                .history();

        assertThat(restored.history().hasGivenUp("s3", lost)).isFalse();
        assertThat(heard.hasGivenUp("s3", lost)).isTrue();
        assertThat(heard.hasGivenUp("s2", lost)).isFalse();
        assertThat(recovered.hasGivenUp("s2", lost))
                .as("recovered without that view")
                .isFalse();
        assertThat(Catalogs.edited(restored, edit -> {
                            edit.takeRowsOf(lost, Set.of());
                            edit.noteRecovered(Shard.CATALOG);
                        })
                        .history()
                        .hasGivenUp("s2", lost))
                .isTrue();
    }

    @Test
    void aViewGivesOnlyTheRowsThatTheCatalogHasLeftAlone() {
        Shard own = FIRST.ledBy("s1");

        Catalog merged = Catalogs.edited(
                Catalogs.edited(restored, edit -> edit.put(own)), edit -> edit.takeRowsOf(lost, Set.of()));

        assertThat(merged.dataShards()).containsExactly(own, ADDED);
        assertThat(merged.history().contains(lost.version())).isFalse();
    }
}
