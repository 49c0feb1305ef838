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
 * @param keep buffers and cells whose items a change keeps though it would be refused for them, each as NAME or OLD=NEW
 * @param drop those whose items it drops
 * @param reuse deploy under a name whose clients were forgotten, though their old requests could then fire again
 */
public record Deploy(
        String name,
        Connector connector,
        List<PlacementRule> placement,
        Settings settings,
        boolean force,
        boolean confirm,
        List<String> keep,
        List<String> drop,
        boolean reuse) {
    public Deploy {
        keep = Objects.requireNonNullElse(keep, List.of());
        drop = Objects.requireNonNullElse(drop, List.of());
        placement = Objects.requireNonNullElse(placement, List.of());
        settings = Objects.requireNonNullElse(settings, Settings.DEFAULT);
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
