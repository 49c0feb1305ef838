package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.SetAside;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A copy that a server keeps unused, and that holds records which its shard lacks. The catalog knows of it, so that it is not
 * forgotten while that server is down or after it has been removed.
 *
 * @param id stands for the server and for what the copy holds, whatever its folder is called
 * @param connectors those that the shard is known to have had
 * @param disputesAfter if not 0, the copy proves a rollback that came after this version of the catalog
 */
public record SetAsideCopy(
        String id, String server, int shard, String folder, List<String> connectors, long disputesAfter) {
    public static @Nullable SetAsideCopy in(Catalog catalog, String id) {
        return catalog.facts().get(Fact.SET_ASIDE, id);
    }

    /** Those that no operator has dismissed. */
    public static List<SetAsideCopy> open(Catalog catalog) {
        return catalog.facts().table(Fact.SET_ASIDE).stream()
                .filter(copy -> catalog.facts().get(Fact.DISMISSED, copy.id()) == null)
                .toList();
    }

    /** One that stops the shard, since no operator has had that go on after the rollback. To dismiss it is not enough. */
    public static Optional<SetAsideCopy> disputing(Catalog catalog, int shard) {
        return catalog.facts().table(Fact.SET_ASIDE).stream()
                .filter(copy -> copy.shard == shard && copy.disputes(catalog))
                .findFirst();
    }

    private boolean disputes(Catalog catalog) {
        return disputesAfter > 0 && catalog.history().recoveredAt(shard) <= disputesAfter;
    }

    /** Whether one that proves a rollback has been recorded after that version of the catalog. */
    public static boolean disputesSince(Catalog catalog, long version) {
        return catalog.facts().table(Fact.SET_ASIDE).since(version).stream().anyMatch(copy -> copy.disputesAfter > 0);
    }

    public SetAsideCopy disputingAfter(long version) {
        return new SetAsideCopy(id, server, shard, folder, connectors, version);
    }

    public static void dismiss(Edit edit, String id) {
        if (in(edit.base(), id) == null) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND, "no copy that was set aside has the id '" + id + "'");
        }
        edit.set(Fact.DISMISSED, id, true);
    }

    public SetAside forOperator() {
        return new SetAside(id, server, shard, folder, connectors);
    }

    /** The first report knows its connectors best, so a later one changes only the folder. */
    public void record(Edit edit, boolean harmless) {
        SetAsideCopy known = in(edit.base(), id);
        edit.set(
                Fact.SET_ASIDE,
                id,
                known == null
                        ? this
                        : new SetAsideCopy(id, server, shard, folder, known.connectors, known.disputesAfter));
        // A data shard asks whether it is disputed. The catalog's stop is a fact, which `recover` ends.
        if (known == null
                && shard == Shard.CATALOG
                && disputes(edit.base())
                && edit.base().whyStopped() == null) {
            edit.stop("server " + server + " has a former copy with changes that the catalog's log lacks");
        }
        if (known == null && harmless) {
            edit.set(Fact.DISMISSED, id, true);
        }
    }
}
