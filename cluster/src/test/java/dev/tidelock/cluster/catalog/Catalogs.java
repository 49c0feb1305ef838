package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Catalogs for tests. */
public final class Catalogs {
    private Catalogs() {}

    /** Servers s0, s1 and so on, which share one machine and hold no copies. */
    public static Catalog crowd(int servers) {
        return edited(Catalog.EMPTY, edit -> {
            for (int i = 0; i < servers; i++) {
                edit.put(
                        new Enrolment(new Server("s" + i, "a", "m", "", "", "", 0.1), Enrolment.State.ACTIVE, "0.2.0"));
            }
        });
    }

    /** Of one part. */
    public static Layout layout(long id, int shard) {
        return layout(id, List.of(new Layout.PartPlace(shard, 1, List.of(), null, null)));
    }

    public static Layout layout(long id, List<Layout.PartPlace> parts) {
        return new Layout(
                id,
                "",
                new Layout.Size(0, 0, 0, 0),
                parts,
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                Lineage.NONE,
                null,
                Layout.FORMAT,
                null);
    }

    public static Catalog edited(Catalog catalog, Consumer<Edit> change) {
        Edit edit = new Edit(catalog);
        change.accept(edit);
        return catalog.merge(edit.entry().delta());
    }

    /** An empty copy of the catalog. */
    public static CatalogMachine machine() {
        return new CatalogMachine(new CatalogView(Catalog.EMPTY), new CatalogMachine.Leading() {
            @Override
            public void began(CatalogMachine leader, long term, boolean restarted) {}

            @Override
            public void ended() {}
        });
    }
}
