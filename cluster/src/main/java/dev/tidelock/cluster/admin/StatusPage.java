package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.shard.query.Queries;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;

/**
 * The connectors that one answer of {@code status} lists.
 *
 * @param inDetail whether it has the one connector that was named, or its partitions
 * @param later how many of the wanted follow its last
 */
record StatusPage(Catalog catalog, List<Deployment> rows, boolean inDetail, Predicate<String> wanted, int later) {
    static StatusPage of(Catalog catalog, Status request, Predicate<String> visible) {
        if (request.connector() != null) {
            return new StatusPage(catalog, catalog.requireAll(request.connector()), true, _ -> false, 0);
        }
        Predicate<String> wanted = visible.and(Pages.matching(request.match()));
        NavigableSet<String> all = catalog.deployments().deployed();
        List<String> names = (request.after() == null ? all : all.tailSet(request.after(), false))
                .stream().filter(wanted).toList();
        List<Deployment> rows =
                names.stream().limit(Pages.SIZE).map(catalog::requireDeployed).toList();
        return new StatusPage(catalog, rows, false, wanted, names.size() - rows.size());
    }

    boolean isLater(String name) {
        return name.compareTo(rows.getLast().name()) > 0 && wanted.test(name) && catalog.deployed(name) != null;
    }

    /** Those whose buffers the servers will count. */
    List<Deployment> surveyed() {
        return isPagedByServers()
                ? rows
                : catalog.connectors().stream().map(catalog::requireDeployed).toList();
    }

    Census.Question question() {
        if (rows.isEmpty()) {
            return Census.Question.NONE;
        }
        return new Census.Question(
                true,
                isPagedByServers()
                        ? new Queries.Page(
                                rows.stream().map(row -> row.layout().id()).toList())
                        : null);
    }

    private boolean isPagedByServers() {
        return catalog.level() >= Pages.LEVEL;
    }
}
