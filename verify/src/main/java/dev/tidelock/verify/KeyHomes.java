package dev.tidelock.verify;

import dev.tidelock.keys.KeyHash;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The one rule that spans the partitions of a connector: in an epoch, all puts of a key complete at one of them. */
final class KeyHomes {
    private static final Routing TICKETS = new Routing(1, Routing.By.TICKET, "");

    private record Key(long epoch, Object key) {}

    final Report report = new Report();

    private final @Nullable KeyPath path;
    private final int count;
    private final boolean hasJobs;

    /** Whether such a buffer's keys are not those of the partitions. */
    private final boolean hasStrayIds;

    /** Whether an item may be a key itself, as at a {@code cancel}. */
    private final boolean takesKeys;

    private final Map<Key, Integer> homes = new HashMap<>();

    /** The field is null if the writer's name is the key, and the count is 0 if it is not known. */
    KeyHomes(Connector connector, @Nullable String field, int count) {
        path = field == null ? null : KeyPath.of(field);
        this.count = count;
        takesKeys = connector.channels().stream()
                .anyMatch(channel -> channel.primitive() instanceof Primitive.Keyed keyed
                        && keyed.takesKey(channel.inputs().size() - 1));
        hasStrayIds = connector.channels().stream()
                .anyMatch(channel -> channel.primitive() instanceof Primitive.Keyed keyed
                        && keyed.takesKey(channel.inputs().size() - 1)
                        && !keyed.key().equals("value." + field));
        hasJobs = connector.channels().stream().anyMatch(channel -> channel.primitive() instanceof Primitive.Jobs);
    }

    /** The count holds only for a put without an epoch, which is 0. */
    void completed(Call put, Value item, int partition, long epoch) {
        if (hasJobs && TICKETS.partitionOf("", item.array(), item.opaque()) != Routing.NO_KEY) {
            return;
        }
        Object whole = takesKeys && !item.opaque() ? KeyPath.WHOLE.key(item.array()) : null;
        if (whole != null && (path == null || hasStrayIds)) {
            // Its port may go by the item or by the writer, or by neither.
            return;
        }
        Object key =
                whole != null ? whole : path == null ? put.client() : item.opaque() ? null : path.key(item.array());
        if (key == null) {
            report.add(
                    Violation.Kind.MISROUTED,
                    1,
                    "%s: put %d of %s completed without a key",
                    put.port(),
                    put.seq(),
                    put.client());
            return;
        }
        int home = homes.computeIfAbsent(new Key(epoch, key), _ -> count == 0 || epoch != 0 ? partition : byHash(key));
        if (home != partition) {
            report.add(
                    Violation.Kind.MISROUTED,
                    1,
                    "%s: put %d of %s completed, though its key %s belongs to partition %d",
                    put.port(),
                    put.seq(),
                    put.client(),
                    key,
                    home);
        }
    }

    private int byHash(Object key) {
        return KeyHash.partition(key instanceof Double number ? KeyHash.of(number) : KeyHash.of((String) key), count);
    }
}
