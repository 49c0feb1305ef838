package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSortedMap;
import dev.tidelock.keys.Routing;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a connector is divided into partitions. Each has this in its {@link Settings}, and its index in its name.
 *
 * @param key the dotted path to an item's key; null if that is its writer's name
 * @param epoch never 0. It is new with each count or key, so that a session which began under another can be told.
 * @param redivided whether ports keep numbers from a time when the name was divided otherwise, or not at all
 * @param exceptions the put ports that are not routed by the key
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Partitioning(
        int count,
        @Nullable String key,
        long epoch,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean redivided,
        Map<String, Routing.By> exceptions) {
    public Partitioning {
        exceptions = exceptions == null ? Map.of() : ImmutableSortedMap.copyOf(exceptions);
    }

    public Partitioning(int count, @Nullable String key, long epoch, Map<String, Routing.By> exceptions) {
        this(count, key, epoch, false, exceptions);
    }

    public Routing routing(String port) {
        Routing.By usual = key == null ? Routing.By.WRITER : Routing.By.FIELD;
        return new Routing(count, exceptions.getOrDefault(port, usual), Strings.nullToEmpty(key));
    }

    /** 0 for a connector without partitions. */
    public static long epochOf(@Nullable Partitioning partitioning) {
        return partitioning == null ? 0 : partitioning.epoch;
    }

    public Partitioning inEpoch(long other, boolean afterAnother) {
        return new Partitioning(count, key, other, afterAnother, exceptions);
    }

    public Partitioning inEpochOf(Partitioning other) {
        return inEpoch(other.epoch, other.redivided);
    }

    /** Whether each key has the same partition in both. */
    public boolean dividesLike(@Nullable Partitioning other) {
        return other != null && count == other.count && Objects.equals(key, other.key);
    }

    public String inWords() {
        return count
                + (count == 1 ? " partition by " : " partitions by ")
                + (key == null ? "the writer's name" : "the key " + key);
    }
}
