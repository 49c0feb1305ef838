package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that one shard runs of one deployment of a connector.
 *
 * @param deployment unique in the cluster, and new each time the connector changes
 * @param buffers those with at least one end in {@code fragments}
 * @param savingPorts those at which the absence of a request may be a reason, so that requests are saved. Null if
 *     they are not known, so that all ports save.
 * @param chosenSettings null if all are the defaults
 */
public record Part(
        String connector,
        long deployment,
        int shard,
        List<Fragment> fragments,
        List<Buffer> buffers,
        @Nullable List<String> savingPorts,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Settings chosenSettings) {
    public Part(
            String connector,
            long deployment,
            int shard,
            List<Fragment> fragments,
            List<Buffer> buffers,
            @Nullable List<String> savingPorts) {
        this(connector, deployment, shard, fragments, buffers, savingPorts, null);
    }

    public Settings settings() {
        return Objects.requireNonNullElse(chosenSettings, Settings.DEFAULT);
    }

    public Part with(Settings settings) {
        return new Part(
                connector,
                deployment,
                shard,
                fragments,
                buffers,
                savingPorts,
                settings.equals(Settings.DEFAULT) ? null : settings);
    }

    public Part withFragments(UnaryOperator<Fragment> change) {
        return new Part(
                connector,
                deployment,
                shard,
                fragments.stream().map(change).toList(),
                buffers,
                savingPorts,
                chosenSettings);
    }

    public Part savingAt(List<String> ports) {
        return new Part(connector, deployment, shard, fragments, buffers, ports, chosenSettings);
    }

    /** The same part of another deployment, with each shard replaced. */
    public Part relabelled(String otherConnector, long otherDeployment, IntUnaryOperator shards) {
        return new Part(
                otherConnector,
                otherDeployment,
                shards.applyAsInt(shard),
                fragments.stream().map(fragment -> fragment.relabelled(shards)).toList(),
                buffers.stream().map(buffer -> buffer.relabelled(shards)).toList(),
                savingPorts,
                chosenSettings);
    }
}
