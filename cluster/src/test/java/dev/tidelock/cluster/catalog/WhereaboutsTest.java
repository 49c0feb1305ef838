package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Operation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WhereaboutsTest {
    @Test
    void aViewThatSkipsAWholeMoveStillKnowsWhereThePortWas() {
        Catalog before = withPortOn(Catalog.EMPTY, 3);
        var view = new CatalogView(before);

        view.adopt(withPortOn(withPortOn(before, 4), 5));

        assertThat(view.whereabouts().shards("queue", "in")).containsExactlyInAnyOrder(3, 5);
        assertThat(view.whereabouts().shards("queue", "out")).isEmpty();
    }

    private static Catalog withPortOn(Catalog catalog, int shard) {
        var layout = new Layout(
                1,
                "",
                new Layout.Size(0, 0, 0, 0),
                List.of(),
                Map.of("in", new Layout.PortPlace(Operation.PUT, new Layout.Place(shard, 0))),
                Map.of(),
                List.of(),
                List.of(),
                Lineage.NONE,
                null);
        return Catalogs.edited(
                catalog, edit -> edit.put(new Deployment("queue", Deployment.Stage.RUNNING, layout, null)));
    }
}
