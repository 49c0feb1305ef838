package dev.tidelock.bench;

import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Recording;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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

    /** Takes a partition's name too. */
    Deployment deployment(String connector) {
        return Objects.requireNonNull(deployments.get(PartitionNames.wholeOf(connector)));
    }

    /** {@code place} is the {@code file:line} that asked for it. */
    record Deployment(
            String name,
            Connector connector,
            List<PlacementRule> placement,
            @Nullable Division division,
            @Nullable Recording history,
            String place) {}

    /**
     * The partitions that a connector is to have.
     *
     * @param count 0 if it gets one for {@code every} so many puts a second
     * @param key null for the writer's name
     */
    record Division(int count, double every, @Nullable String key, boolean independent) {
        int countAt(double putsPerSecond) {
            // A sum of shares may lie a hair above the round figure that it stands for.
            return count > 0
                    ? count
                    : Math.clamp((long) Math.ceil(putsPerSecond / every - 1e-9), 1, Routing.MAX_PARTITIONS);
        }
    }

    enum Role {
        PUT,
        TAKE,
        RELAY,
        WORK,
        CALL,
        BOOK;

        /** Whether its clients make new items. */
        boolean originates() {
            return this == PUT || this == CALL;
        }

        /** Whether its clients put something for each item that they take. */
        boolean answers() {
            return this == RELAY || this == WORK;
        }

        /** The key that starts such an entry. */
        String key() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * What only an entry of callers has.
     *
     * @param zipf the skew among the callers of a port
     * @param idle so many others of each port call once before the load
     */
    record Callers(double zipf, int idle) {}

    /** What an entry that takes bookings gives the pools: so many resources at each of these ports. */
    record Stock(List<String> ports, int resources) {}

    record Port(String connector, String name) {
        Port in(int partition) {
            return new Port(PartitionNames.of(connector, partition), name);
        }

        Port whole() {
            return new Port(PartitionNames.wholeOf(connector), name);
        }

        /** Or {@link PartitionNames#NONE}. */
        int partition() {
            return PartitionNames.indexOf(connector);
        }

        @Override
        public String toString() {
            return connector + "/" + name;
        }
    }

    /**
     * One entry of {@code load}. Numbers that the file leaves out are 0.
     *
     * @param takesPerSecond the limit for each port
     * @param to where a relay or a worker puts, or a caller takes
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
            @Nullable Callers callers,
            @Nullable Stock stock,
            Burst burst,
            @Nullable String site,
            @Nullable Duration timeout,
            String place) {}
}
