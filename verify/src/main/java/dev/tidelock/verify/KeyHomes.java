package dev.tidelock.verify;

import dev.tidelock.keys.KeyHash;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The one rule that spans the partitions of a connector: in an epoch, all puts of a key complete at one of them. */
final class KeyHomes {
    private static final Routing TICKETS = new Routing(1, Routing.By.TICKET, "");

    private record Key(long epoch, Object key) {}

    final Report report = new Report();

    private final @Nullable KeyPath path;
    private final int count;
    private final boolean hasJobs;

    /** The ports whose items are keys themselves, as at a {@code cancel}. Each is true if those are the partitions' keys. */
    private final Map<String, Boolean> keyPorts = new HashMap<>();

    private final Map<Key, Integer> homes = new HashMap<>();

    /** The field is null if the writer's name is the key, and the count is 0 if it is not known. */
    KeyHomes(Connector connector, @Nullable String field, int count) {
        path = field == null ? null : KeyPath.of(field);
        this.count = count;
        Wiring wiring = new Wiring(connector);
        for (int channel = 0; channel < wiring.channelCount(); channel++) {
            int[] inputs = wiring.inputs(channel);
            if (wiring.primitive(channel) instanceof Primitive.Keyed keyed && keyed.takesKey(inputs.length - 1)) {
                boolean isByKey = keyed.key().equals("value." + field)
                        && Arrays.stream(inputs, 0, inputs.length - 1).allMatch(input -> isUnchanged(wiring, input));
                BitSet before = unchangedBefore(wiring, inputs[inputs.length - 1]);
                IntStream.range(0, wiring.portCount())
                        .filter(port -> wiring.isPut(port) && before.get(wiring.portNode(port)))
                        .forEach(port -> keyPorts.merge(wiring.portName(port), isByKey, Boolean::logicalAnd));
            }
        }
        hasJobs = connector.channels().stream().anyMatch(channel -> channel.primitive() instanceof Primitive.Jobs);
    }

    /** The count holds only for a put without an epoch, which is 0. */
    void completed(Call put, Value item, int partition, long epoch) {
        if (hasJobs && TICKETS.partitionOf("", item.array(), item.opaque()) != Routing.NO_KEY) {
            return;
        }
        Boolean isByKey = keyPorts.get(put.port().substring(put.port().indexOf('/') + 1));
        if (Boolean.FALSE.equals(isByKey)) {
            // Its writer names the partition.
            return;
        }
        KeyPath rule = isByKey == null ? path : KeyPath.WHOLE;
        Object key = rule == null ? put.client() : item.opaque() ? null : rule.key(item.array());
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

    /** The nodes whose items get to that wire as they are. */
    private static BitSet unchangedBefore(Wiring wiring, int wire) {
        return wiring.upstream(wiring.node(wire), channel -> !changes(wiring.primitive(channel)));
    }

    private static boolean isUnchanged(Wiring wiring, int wire) {
        return unchangedBefore(wiring, wire).equals(wiring.upstream(wiring.node(wire), _ -> true));
    }

    private static boolean changes(Primitive channel) {
        return Values.makes(channel) && !(channel instanceof Primitive.Keyed keyed && keyed.isRack());
    }

    private int byHash(Object key) {
        return KeyHash.partition(key instanceof Double number ? KeyHash.of(number) : KeyHash.of((String) key), count);
    }
}
