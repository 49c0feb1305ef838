package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.Holding;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Which new part gets each holding of the deployment before, and what would be lost on the way. */
final class Inheritance {
    /** One shard's share travels in one message and is saved in one record. */
    private static final long MAX_BYTES_PER_SHARD = 64L << 20;

    private final Map<Integer, List<Holding>> shares = new HashMap<>();
    private final List<String> losses = new ArrayList<>();

    Inheritance(List<Holding> holdings, Layout before, Layout after, Plan plan) {
        Map<Layouts.EndName, Layout.Place> ends = Layouts.ends(plan);
        Map<String, Layout.BufferPlace> oldBuffers = buffers(before);
        Map<String, Layout.BufferPlace> newBuffers = buffers(after);
        // A ring would be left without the token that its missing buffer held, so then all tokens start afresh.
        boolean keepTokens = holdings.stream()
                .filter(holding -> isTokens(holding, oldBuffers))
                .allMatch(holding -> holding.items() == 0 || fits(holding, newBuffers));
        for (Holding holding : holdings) {
            if (isTokens(holding, oldBuffers) && !keepTokens) {
                continue;
            }
            Layout.Place place = ends.get(new Layouts.EndName(holding.kind(), holding.name()));
            if (place != null) {
                give(place.shard(), holding);
                if (holding.kind() == End.Kind.POP && !fits(holding, newBuffers)) {
                    losses.add(holds(holding) + ", more than its new capacity");
                }
            } else if (holding.kind().port()) {
                give(plan.parts().getFirst().shard(), holding);
                if (holding.items() > 0 && before.ports().containsKey(holding.name())) {
                    losses.add("port " + holding.name() + " would go, but keeps " + items(holding.items())
                            + " for clients that have not said done");
                }
            } else if (holding.items() > 0) {
                losses.add(holds(holding) + ", and is not in the new connector");
            }
        }
        shares.forEach((shard, share) -> {
            long bytes =
                    share.stream().mapToLong(holding -> holding.state().size()).sum();
            if (bytes > MAX_BYTES_PER_SHARD) {
                losses.add((bytes >> 20) + " MiB of items and outcomes would go to shard " + shard
                        + ", and a change can carry " + (MAX_BYTES_PER_SHARD >> 20) + " MiB");
            }
        });
    }

    List<Holding> share(int shard) {
        return shares.getOrDefault(shard, List.of());
    }

    /** In words; empty if the change is safe. */
    List<String> losses() {
        return losses;
    }

    /** The items in buffers and cells. A connector's own tokens were never acknowledged to anyone. */
    static List<Holding> undelivered(List<Holding> holdings, Layout layout) {
        Map<String, Layout.BufferPlace> buffers = buffers(layout);
        return holdings.stream()
                .filter(holding -> !holding.kind().port() && holding.kind() != End.Kind.PUSH)
                .filter(holding -> holding.items() > 0 && !isTokens(holding, buffers))
                .toList();
    }

    static String holds(Holding holding) {
        return (holding.kind() == End.Kind.CELL ? "cell " : "buffer ") + holding.name() + " holds "
                + items(holding.items());
    }

    private static String items(long count) {
        return count + (count == 1 ? " item" : " items");
    }

    private void give(int shard, Holding holding) {
        shares.computeIfAbsent(shard, _ -> new ArrayList<>()).add(holding);
    }

    private static boolean isTokens(Holding holding, Map<String, Layout.BufferPlace> buffers) {
        Layout.BufferPlace buffer = buffers.get(holding.name());
        return holding.kind() == End.Kind.POP && buffer != null && buffer.tokensOnly();
    }

    private static boolean fits(Holding holding, Map<String, Layout.BufferPlace> buffers) {
        Layout.BufferPlace buffer = buffers.get(holding.name());
        return buffer != null && holding.items() <= buffer.capacity();
    }

    private static Map<String, Layout.BufferPlace> buffers(Layout layout) {
        return layout.buffers().stream().collect(Collectors.toMap(Layout.BufferPlace::name, Function.identity()));
    }
}
