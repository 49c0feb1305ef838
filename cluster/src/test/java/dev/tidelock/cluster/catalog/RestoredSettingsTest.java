package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoredSettingsTest {
    @Test
    void namesThatEitherClusterForgotStayGuardedUnlessTheyRun() {
        List<String> names =
                IntStream.range(0, 600).mapToObj(number -> "name" + number).toList();
        Catalog backup = Catalogs.edited(forgetting(names.subList(0, 400)), edit -> {
            edit.setBalancing(false);
            edit.put(new Deployment(names.getLast(), new State.Running(Catalogs.layout(1, 1))));
        });
        Catalog restored = Catalogs.edited(forgetting(names.subList(200, 600)), edit -> edit.restoreSettings(backup));

        assertThat(restored.balancing()).isFalse();
        assertThat(names)
                .filteredOn(name -> catchThrowable(() -> ForgottenNames.admit(new Edit(restored), name, false)) == null)
                .containsExactly(names.getLast());
    }

    private static Catalog forgetting(List<String> names) {
        Catalog catalog = Catalog.EMPTY;
        for (String name : names) {
            catalog = Catalogs.edited(catalog, edit -> ForgottenNames.add(edit, name));
        }
        return catalog;
    }
}
