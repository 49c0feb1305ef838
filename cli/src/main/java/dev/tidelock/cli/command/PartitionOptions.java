package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Deploy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that divide a connector into partitions. */
final class PartitionOptions {
    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "So many independent copies, NAME@0 and so on, up to 1,024. Order then holds for each key.")
    @Nullable
    Integer count;

    @Option(
            names = "--key",
            paramLabel = "FIELD",
            description =
                    "The dotted path to the string or number that picks an item's partition. Default: the writer's name picks it.")
    @Nullable
    String key;

    @Option(
            names = "--independent",
            description =
                    "Accept that each partition has its own cells and tokens, and its own groups and jobs of a key.")
    boolean independent;

    /** Null if none of them was given. */
    Deploy.@Nullable Partitions asked(String connector) {
        if (count == null && key == null && !independent) {
            return null;
        }
        var asked = new Deploy.Partitions(count, key, independent);
        asked.problem(connector).ifPresent(problem -> {
            throw Failure.badInput(problem);
        });
        return asked;
    }
}
