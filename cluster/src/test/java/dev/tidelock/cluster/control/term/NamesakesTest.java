package dev.tidelock.cluster.control.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.shard.copy.CopyReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamesakesTest {
    @ParameterizedTest
    @CsvSource({"true,false,s0", "true,true,s1", "false,false,s1"})
    void aForgottenShardDisplacesOnlyOneWhoseLeaderCallsItUnused(boolean leading, boolean used, String kept) {
        Catalog view = Catalogs.edited(Catalogs.crowd(2), edit -> {
            edit.put(Shard.of(1, "a", false, "s0", List.of("s0")));
            edit.put(new Deployment("queue", new State.Running(Catalogs.layout(1, 1))));
        });
        Catalog log =
                Catalogs.edited(Catalogs.crowd(2), edit -> edit.put(Shard.of(1, "a", false, "s1", List.of("s1"))));
        var report = new CopyReport(1, leading, used, 1, List.of("s1"), List.of(), 1, null, null, false, false);

        Catalog recovered = Catalogs.edited(log, edit -> {
            edit.noteRecovered(Shard.CATALOG);
            new Namesakes(Map.of("s1", List.of(report))).settle(edit, view);
        });

        assertThat(recovered.copies(1)).containsExactly(kept);
    }
}
