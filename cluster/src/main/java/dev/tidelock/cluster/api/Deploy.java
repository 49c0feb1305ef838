package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Deploys a connector, or changes the one of that name.
 *
 * @param force deploy even with a proven deadlock
 * @param confirm apply a change to a deployed connector; without it, the reply only shows the difference
 * @param keep buffers and cells whose items a change keeps though it would be refused for them, each as NAME or OLD=NEW
 * @param drop those whose items it drops
 * @param reuse deploy under a name whose clients were forgotten, though their old requests could then fire again
 * @param partitions null for a connector without any, and for a change to one partition by its own name
 */
public record Deploy(
        String name,
        Connector connector,
        List<PlacementRule> placement,
        ChosenSettings settings,
        boolean force,
        boolean confirm,
        List<String> keep,
        List<String> drop,
        boolean reuse,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Partitions partitions) {
    public Deploy {
        keep = Objects.requireNonNullElse(keep, List.of());
        drop = Objects.requireNonNullElse(drop, List.of());
        placement = Objects.requireNonNullElse(placement, List.of());
        settings = Objects.requireNonNullElseGet(settings, () -> new ChosenSettings(null, null, null, null));
    }

    public Deploy(String name, Connector connector, List<PlacementRule> placement, boolean force, boolean confirm) {
        this(name, connector, placement, Settings.DEFAULT, force, confirm);
    }

    public Deploy(
            String name,
            Connector connector,
            List<PlacementRule> placement,
            Settings settings,
            boolean force,
            boolean confirm) {
        this(name, connector, placement, settings, force, confirm, List.of(), List.of(), false);
    }

    public Deploy(
            String name,
            Connector connector,
            List<PlacementRule> placement,
            Settings settings,
            boolean force,
            boolean confirm,
            List<String> keep,
            List<String> drop,
            boolean reuse) {
        this(name, connector, placement, ChosenSettings.of(settings), force, confirm, keep, drop, reuse, null);
    }

    public Deploy withPartitions(@Nullable Partitions wanted) {
        return new Deploy(name, connector, placement, settings, force, confirm, keep, drop, reuse, wanted);
    }

    public Deploy with(Settings other) {
        return new Deploy(
                name, connector, placement, ChosenSettings.of(other), force, confirm, keep, drop, reuse, partitions);
    }

    /** With a default for each that it does not name. */
    public Settings fullSettings() {
        return settings.over(Settings.DEFAULT);
    }

    /** The same for one partition. */
    public Deploy forPartition(String partition, @Nullable Partitioning partitioning) {
        return new Deploy(
                partition,
                connector,
                placement,
                ChosenSettings.of(fullSettings().with(partitioning)),
                force,
                confirm,
                keep,
                drop,
                reuse,
                null);
    }

    /**
     * Asks for independent copies, named {@code NAME@0} and so on.
     *
     * @param count null only for one partition by its own name, which keeps the count and the key
     * @param key the dotted path to an item's key; null for its writer's name
     * @param independent deploy even parts that mean something else in partitions
     */
    public record Partitions(
            @Nullable Integer count, @Nullable String key, boolean independent) {
        private static final int KEY_LENGTH = 256;

        /** In words, what is wrong with asking this for that name. */
        public Optional<String> problem(String connector) {
            if (PartitionNames.indexOf(connector) != PartitionNames.NONE) {
                return Optional.of(connector + " is one partition, which keeps the count and the key of "
                                + PartitionNames.wholeOf(connector))
                        .filter(_ -> count != null || key != null);
            }
            if (count == null) {
                return Optional.of("a key and --independent go with a number of --partitions");
            }
            if (key != null
                    && (key.length() > KEY_LENGTH
                            || CharMatcher.javaIsoControl().matchesAnyOf(key))) {
                return Optional.of("a key's field has at most " + KEY_LENGTH + " characters, and no control character");
            }
            try {
                var _ = new Partitioning(count, key, 0, Map.of()).routing("");
                return Optional.empty();
            } catch (IllegalArgumentException e) {
                return Optional.ofNullable(e.getMessage());
            }
        }
    }

    /**
     * What was or would be done.
     *
     * @param changed false only if exactly this was deployed already
     * @param applied whether the requested connector now runs; false only if a change awaits {@code confirm}
     * @param ifVersion what the next change to the connector names
     * @param partitions null unless the name stands for so many. The other figures are then those of one.
     */
    public record Reply(
            String name,
            boolean changed,
            boolean applied,
            List<String> difference,
            List<Port> ports,
            int channels,
            int regions,
            int fragments,
            String ifVersion,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer partitions) {}
}
