package dev.tidelock.bench;

import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A workload file, with its connectors compiled and its patterns matched.
 *
 * @param deployments by name, with one for each copy, in the file's order
 */
record Workload(
        Map<String, Deployment> deployments,
        List<Entry> load,
        @Nullable Double rate) {

    /** {@code place} is the {@code file:line} that asked for it. */
    record Deployment(String name, Connector connector, List<PlacementRule> placement, String place) {}

    enum Role {
        PUT,
        TAKE,
        RELAY,
        WORK;

        /** Whether its clients put something for each item that they take. */
        boolean answers() {
            return this == RELAY || this == WORK;
        }

        /** The key that starts such an entry. */
        String key() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Port(String connector, String name) {
        @Override
        public String toString() {
            return connector + "/" + name;
        }
    }

    /**
     * One entry of {@code load}. Numbers that the file leaves out are 0.
     *
     * @param takesPerSecond the limit for each port
     * @param to where a relay or a worker puts
     * @param handler null unless it is of workers
     */
    record Entry(
            Role role,
            String pattern,
            List<Port> ports,
            int clients,
            double share,
            int window,
            double zipf,
            double takesPerSecond,
            ItemShape shape,
            String to,
            @Nullable Handler handler,
            Burst burst,
            @Nullable String site,
            @Nullable Duration timeout,
            String place) {}
}
