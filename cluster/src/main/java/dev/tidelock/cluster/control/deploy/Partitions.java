package dev.tidelock.cluster.control.deploy;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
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

    /** Those of the connector itself, or else of all its partitions. */
    public List<String> deployed(String name) {
        return writer.committed().requireAll(name).stream()
                .map(Deployment::name)
                .toList();
    }

    /**
     * Goes through all, even if some fail, and then throws for the first of those. An outcome that is unknown goes before a refusal.
     *
     * @param progress in words, what has been done in spite of a failure; empty if that needs no saying
     */
    public <R> List<R> each(List<String> names, Function<String, R> work, Supplier<String> progress) {
        List<R> results = new ArrayList<>();
        List<ClusterException> failures = new ArrayList<>();
        for (List<String> some : Lists.partition(names, Math.clamp(names.size() / SHARE_AT_ONCE, 1, MOST_AT_ONCE))) {
            calls.all(some, name -> tried(() -> work.apply(name))).forEach(tried -> {
                Optional.ofNullable(tried.result()).ifPresent(results::add);
                Optional.ofNullable(tried.failure()).ifPresent(failures::add);
            });
        }
        if (failures.isEmpty()) {
            return results;
        }
        ClusterException first = failures.stream()
                .filter(failure -> failure.kind() == ClusterException.Kind.UNAVAILABLE)
                .findFirst()
                .orElse(failures.getFirst());
        String done = progress.get();
        throw done.isEmpty() ? first : new ClusterException(first.kind(), done + ": " + first.getMessage());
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
