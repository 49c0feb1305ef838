package dev.tidelock.compiler.place;

import dev.tidelock.compiler.Companions;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Need;
import dev.tidelock.model.Primitive;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the {@linkplain Need needs} of a connector's channels come to at each of its nodes. */
final class RegionNeeds {
    private final Wiring wiring;
    private final BitSet exactRegions = new BitSet();
    private final BitSet uncutRegions = new BitSet();

    /** By region in which racks choose, the nodes of every such step. A buffer there holds back all their items alike. */
    private final Map<Integer, BitSet> inEveryChoice = new HashMap<>();

    RegionNeeds(Wiring wiring) {
        this.wiring = wiring;
        BitSet discerningRegions = new BitSet();
        for (Channel channel : wiring.connector.channels()) {
            if (Need.of(channel.primitive()).contains(Need.EXACT_CREDIT)) {
                exactRegions.set(wiring.region(channel));
            }
            nodesWith(Need.NO_CUT, channel).forEach(node -> uncutRegions.set(wiring.region(node)));
            if (tellsItemsApart(channel.primitive())) {
                channel.inputs().forEach(node -> discerningRegions.set(wiring.region(node)));
            }
        }
        List<Integer> choosing = wiring.keyedBuffers().stream()
                .flatMap(buffer -> nodesWith(Need.EXACT_CHOICE, buffer).stream())
                .filter(node -> discerningRegions.get(wiring.region(node)))
                .toList();
        if (!choosing.isEmpty()) {
            Companions companions = new Companions(wiring);
            choosing.forEach(node -> inEveryChoice.merge(wiring.region(node), companions.of(node), (all, more) -> {
                all.and(more);
                return all;
            }));
        }
    }

    /** The nodes of a buffer's ends that have that need. */
    static List<Integer> nodesWith(Need need, Channel channel) {
        if (!(channel.primitive() instanceof Primitive.Keyed buffer)) {
            return List.of();
        }
        List<Integer> ends = Wiring.ends(channel);
        return IntStream.range(0, ends.size())
                .filter(end -> Need.atEnd(buffer, end).contains(need))
                .mapToObj(ends::get)
                .toList();
    }

    /** Whether no stale "full" or "empty" of a fifo between those nodes could lose an item, or pass over a priority or an older item. */
    boolean allowsSplit(int from, int to) {
        // A node that merges flows without some of its writers.
        return !needsExactRoom(from)
                && !needsExactRoom(to)
                && (wiring.hasOneWriter(to) || !inEveryChoice.containsKey(wiring.region(to)));
    }

    /** Of a buffer that the node fills. */
    boolean needsExactRoom(int node) {
        BitSet harmless = inEveryChoice.get(wiring.region(node));
        return exactRegions.get(wiring.region(node)) || (harmless != null && !harmless.get(node));
    }

    /** Whether a step of its region may rest on some buffer's being full or empty. */
    boolean restsOnLacks(int node) {
        return exactRegions.get(wiring.region(node)) || inEveryChoice.containsKey(wiring.region(node));
    }

    boolean forbidsCut(int node) {
        return uncutRegions.get(wiring.region(node));
    }

    private static boolean tellsItemsApart(Primitive channel) {
        return switch (channel) {
            case Primitive.Sync _,
                    Primitive.Stamp _,
                    Primitive.SyncDrain _,
                    Primitive.AsyncDrain _,
                    Primitive.SyncSpout _,
                    Primitive.Lossy _,
                    Primitive.Router _,
                    Primitive.PriorityMerger _,
                    Primitive.Fifo _ -> false;
            case Primitive.Filter _,
                    Primitive.Transformer _,
                    Primitive.Rules _,
                    Primitive.InletCheck _,
                    Primitive.ResultCheck _ -> true;
            case Primitive.Keyed buffer -> buffer.checksItems();
        };
    }
}
