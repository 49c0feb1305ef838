package dev.tidelock.cluster.api;

import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import java.util.List;
import java.util.Objects;

/**
 * Deploys a connector, or changes the one of that name.
 *
 * @param force deploy even with a proven deadlock
 * @param confirm apply a change to a deployed connector; without it, the reply only shows the difference
 */
public record Deploy(
        String name,
        Connector connector,
        List<PlacementRule> placement,
        Settings settings,
        boolean force,
        boolean confirm) {
    public Deploy {
        placement = Objects.requireNonNullElse(placement, List.of());
        settings = Objects.requireNonNullElse(settings, Settings.DEFAULT);
    }

    public Deploy(String name, Connector connector, List<PlacementRule> placement, boolean force, boolean confirm) {
        this(name, connector, placement, Settings.DEFAULT, force, confirm);
    }

    /**
     * What was or would be done.
     *
     * @param changed false only if exactly this was deployed already
     * @param applied whether the requested connector now runs; false only if a change awaits {@code confirm}
     * @param ifVersion what the next change to the connector names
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
            String ifVersion) {}
}
