package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.model.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PruningTest {
    private static final int JOBS = 5 * Pruning.KEPT;

    @Test
    void namesThatKeepNothingGoFromViewsOfEveryAge() {
        Layout marks = Catalogs.layout(1, 1).withClosedPorts(Map.of("PUT in", new Layout.ClosedPort(Operation.PUT, 1)));
        Catalog catalog = Catalogs.edited(Catalogs.crowd(1), edit -> {
            edit.put(new Deployment("used", new State.Stopped(marks, 0, null)));
            edit.put(new Deployment("standing", new State.Running(Catalogs.layout(2, 1))));
            edit.setVersion(Subject.connector("standing"), "first");
        });
        List<Catalog> views = new ArrayList<>(List.of(Catalog.EMPTY));
        for (int job = 0; job < JOBS; job++) {
            var running = new Deployment("job-" + job, new State.Running(Catalogs.layout(job, 1)));
            catalog = Catalogs.edited(catalog, edit -> {
                edit.put(running);
                edit.setVersion(Subject.connector(running.name()), "call");
            });
            if (job % 100 == 0) {
                views.add(catalog);
            }
            catalog = Catalogs.edited(catalog, edit -> {
                edit.put(running.in(State.Stopped.after(running.layout(), 0)));
                Pruning.review(edit);
            });
        }

        assertThat(catalog.deployments().rows())
                .hasSizeBetween(Pruning.KEPT, 2 * Pruning.KEPT + 3)
                .containsKeys("used", "standing", "job-" + (JOBS - Pruning.KEPT));
        assertThat(catalog.facts().table(Fact.CONNECTOR_VERSION).rows()).hasSizeLessThan(2 * Pruning.KEPT + 4);
        assertThat(Subject.connector("standing").versionIn(catalog)).isEqualTo("first");
        for (Catalog view : views) {
            assertThat(view.merge(catalog.since(view.version()))).isEqualTo(catalog);
        }
    }

    @Test
    void aForgottenNameIsDeployedOnlyOnPurpose() {
        Catalog catalog = Catalogs.edited(Catalogs.crowd(1), edit -> ForgottenNames.add(edit, "gone"));

        ForgottenNames.admit(new Edit(catalog), "other", false);
        assertThatThrownBy(() -> ForgottenNames.admit(new Edit(catalog), "gone", false))
                .hasMessageContaining("--reuse");
        ForgottenNames.admit(
                new Edit(Catalogs.edited(catalog, edit -> ForgottenNames.admit(edit, "gone", true))), "gone", false);
    }

    @Test
    void aForgottenNameNeedsReuseHoweverItIsDivided() {
        for (String row : List.of("gone", "gone@0", "gone@1023")) {
            Catalog catalog = Catalogs.edited(Catalogs.crowd(1), edit -> ForgottenNames.add(edit, row));

            ForgottenNames.admitFamily(new Edit(catalog), "other", false);
            assertThatThrownBy(() -> ForgottenNames.admitFamily(new Edit(catalog), "gone", false))
                    .hasMessageContaining("--reuse");
        }
    }
}
