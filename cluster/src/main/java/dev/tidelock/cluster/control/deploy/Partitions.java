package dev.tidelock.cluster.control.deploy;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Has a call that names a connector with partitions do its work on each of them. */
public record Partitions(CatalogWriter writer, Calls calls) {
    /** Work that pauses partitions leaves the others running: one in so many at a time, and never more than the most. */
    private static final int SHARE_AT_ONCE = 8;

    private static final int MOST_AT_ONCE = 64;

    /** Whether the name has partitions, or had some whose rows are kept. */
    public boolean concerns(String name) {
        return writer.committed().deployments().hasPartitionRows(name);
    }

    /** The names under it that have rows. For one partition, that is its own. */
    List<String> known(String name) {
        return writer.committed().deployments().family(name).stream()
                .map(Deployment::name)
                .toList();
    }

    /** Null unless the name stands for partitions. Otherwise it is what {@link #each} has made of those. */
    public <R> @Nullable Results<R> ifDivided(String name, Function<String, R> work) {
        Catalog catalog = writer.committed();
        return catalog.deployments().firstPartition(name) == null
                ? null
                : each(Lists.transform(catalog.requireAll(name), Deployment::name), work);
    }

    /**
     * Goes through all, even if some refuse.
     *
     * @throws ClusterException after that, if one's outcome is unknown
     */
    public <R> Results<R> each(List<String> names, Function<String, R> work) {
        List<R> results = new ArrayList<>();
        List<ClusterException> failures = new ArrayList<>();
        for (List<String> some : Lists.partition(names, Math.clamp(names.size() / SHARE_AT_ONCE, 1, MOST_AT_ONCE))) {
            calls.all(some, name -> tried(() -> work.apply(name))).forEach(tried -> {
                Optional.ofNullable(tried.result()).ifPresent(results::add);
                Optional.ofNullable(tried.failure()).ifPresent(failures::add);
            });
        }
        for (ClusterException failure : failures) {
            if (failure.kind() == ClusterException.Kind.UNAVAILABLE
                    || failure.kind() == ClusterException.Kind.UNCERTAIN) {
                throw failure;
            }
        }
        return new Results<>(results, failures);
    }

    /** What some partitions have answered, and why the others have not changed. */
    public record Results<R>(List<R> answers, List<ClusterException> refusals) {
        /** Throws the first refusal, after those words on what has been done in spite of it. */
        public List<R> orRefuse(String progress) {
            if (refusals.isEmpty()) {
                return answers;
            }
            ClusterException first = refusals.getFirst();
            throw answers.isEmpty() || progress.isEmpty()
                    ? first
                    : new ClusterException(first.kind(), progress + ": " + first.getMessage());
        }

        long sum(ToLongFunction<R> count) {
            return answers.stream().mapToLong(count).sum();
        }
    }

    private record Tried<R>(@Nullable R result, @Nullable ClusterException failure) {}

    private static <R> Tried<R> tried(Supplier<R> work) {
        try {
            return new Tried<>(work.get(), null);
        } catch (ClusterException e) {
            if (Waiting.stopping()) {
                throw e;
            }
            return new Tried<>(null, e);
        }
    }
}
