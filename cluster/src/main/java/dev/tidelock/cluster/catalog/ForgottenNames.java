package dev.tidelock.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;

import com.google.common.hash.Hashing;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The undeployed names whose clients' marks an operator has erased. Nothing would keep their old requests from firing again, so
 * a deploy under such a name must be asked for. The catalog keeps a short hash of each, in a fixed number of rows.
 */
public final class ForgottenNames {

    private static final int ROW_DIGITS = 2;
    private static final int DIGITS = 16;

    private ForgottenNames() {}

    public static void add(Edit edit, String name) {
        edit.set(
                Fact.FORGOTTEN,
                key(name),
                Stream.concat(row(edit, name).stream(), Stream.of(entry(name))).toList());
    }

    /** As {@link #admit}, for the name and all its partitions. Its old requests may go to any of them now. */
    public static void admitFamily(Edit edit, String whole, boolean reuse) {
        if (!edit.base().facts().table(Fact.FORGOTTEN).rows().isEmpty()) {
            admit(edit, whole, reuse);
            IntStream.range(0, Routing.MAX_PARTITIONS)
                    .forEach(index -> admit(edit, PartitionNames.of(whole, index), reuse));
        }
    }

    /** Refuses a forgotten name, unless it is to be reused. It then counts as forgotten no longer. */
    public static void admit(Edit edit, String name, boolean reuse) {
        List<String> row = row(edit, name);
        if (!row.contains(entry(name))) {
            return;
        }
        if (!reuse) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "the clients of " + name
                            + " were forgotten, so their old requests could fire again; choose another name, or accept that with --reuse");
        }
        edit.set(
                Fact.FORGOTTEN,
                key(name),
                row.stream().filter(not(entry(name)::equals)).toList());
    }

    /** Adds a backup's names to the cluster's own. One that runs in the backup, or keeps outcomes there, counts as forgotten no longer. */
    static void restore(Edit edit, Catalog backup) {
        Map<String, Set<String>> rows = new HashMap<>();
        for (Catalog catalog : List.of(edit.base(), backup)) {
            catalog.facts()
                    .table(Fact.FORGOTTEN)
                    .rows()
                    .forEach((key, row) ->
                            rows.computeIfAbsent(key, _ -> new TreeSet<>()).addAll(row.value()));
        }
        backup.deployments().stream()
                .filter(row -> !row.isStopped() || !row.keepsNothing())
                .map(Deployment::name)
                .forEach(name -> rows.getOrDefault(key(name), new TreeSet<>()).remove(entry(name)));
        rows.forEach((key, entries) -> edit.set(Fact.FORGOTTEN, key, List.copyOf(entries)));
    }

    private static List<String> row(Edit edit, String name) {
        return edit.getOr(Fact.FORGOTTEN, key(name), List.of());
    }

    private static String key(String name) {
        return hash(name).substring(0, ROW_DIGITS);
    }

    private static String entry(String name) {
        return hash(name).substring(ROW_DIGITS, DIGITS);
    }

    private static String hash(String name) {
        return Hashing.sha256().hashString(name, UTF_8).toString();
    }
}
