package dev.tidelock.cluster.admin;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Partitioning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What `status` says of a connector's partitions together. */
final class PartitionStatus {
    private static final int VERSION_DIGITS = 8;
    private static final int RUNS_SHOWN = 12;

    private PartitionStatus() {}

    static Status.@Nullable Partition of(Deployment row) {
        Partitioning partitioning = row.layout().partitioning();
        return partitioning == null
                ? null
                : new Status.Partition(
                        PartitionNames.wholeOf(row.name()),
                        PartitionNames.indexOf(row.name()),
                        partitioning.count(),
                        partitioning.key(),
                        version(row));
    }

    /** The first partition speaks for all, once no operation is under way on any. */
    static Stream<String> problems(Catalog catalog, Deployment row) {
        Partitioning partitioning = row.layout().partitioning();
        String whole = PartitionNames.wholeOf(row.name());
        Deployment first = partitioning == null ? null : catalog.deployments().firstPartition(whole);
        if (partitioning == null || first == null || !first.name().equals(row.name())) {
            return Stream.empty();
        }
        List<Deployment> all = catalog.requireAll(whole);
        if (!all.stream().allMatch(Deployment::isSettled)) {
            return Stream.empty();
        }
        if (all.stream().anyMatch(each -> each.layout().epoch() != partitioning.epoch())) {
            return Stream.of("the partitions of " + whole
                    + " divide the keys in different ways, since the catalog was recovered; empty them, and `deploy` "
                    + whole + " again");
        }
        Map<String, RangeSet<Integer>> versions = new LinkedHashMap<>();
        RangeSet<Integer> missing = TreeRangeSet.create(List.of(Range.closedOpen(0, partitioning.count())));
        for (Deployment each : all) {
            int index = PartitionNames.indexOf(each.name());
            versions.computeIfAbsent(version(each), _ -> TreeRangeSet.create()).add(Range.closedOpen(index, index + 1));
            missing.remove(Range.closedOpen(index, index + 1));
        }
        List<String> problems = new ArrayList<>();
        if (versions.size() > 1) {
            problems.add(versions.entrySet().stream()
                    .map(version -> version.getKey() + " in " + inWords(version.getValue()))
                    .collect(Collectors.joining(
                            "; ",
                            "the partitions of " + whole + " run different versions (",
                            "); the same `deploy` again finishes the change")));
        }
        if (!missing.isEmpty()) {
            problems.add(whole + " lacks " + inWords(missing) + " of its " + partitioning.count()
                    + " partitions; `deploy` " + whole + " again to add them");
        }
        return problems.stream();
    }

    private static String version(Deployment row) {
        return Ascii.truncate(row.layout().digest(), VERSION_DIGITS, "");
    }

    static String inWords(RangeSet<Integer> indexes) {
        int more = indexes.asRanges().size() - RUNS_SHOWN;
        return indexes.asRanges().stream()
                .limit(RUNS_SHOWN)
                .map(run -> "@" + run.lowerEndpoint()
                        + (run.upperEndpoint() - run.lowerEndpoint() > 1 ? " to @" + (run.upperEndpoint() - 1) : ""))
                .collect(Collectors.joining(", ", "", more > 0 ? " and others" : ""));
    }
}
