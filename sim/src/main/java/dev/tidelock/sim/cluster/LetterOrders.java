package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.FirstItem;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** An operator who runs {@code dead add} on any buffer or cell, blocked or not. Each order is late, and is sent several times. */
final class LetterOrders {
    private static final int LOOKS = 8;
    private static final int REPEATS = 3;

    /** The items that it has named. */
    final List<Value> items = new ArrayList<>();

    private final World world;
    private final SplittableRandom random;
    private final Set<String> carriedOut = new HashSet<>();

    LetterOrders(World world, SplittableRandom random) {
        this.world = world;
        this.random = random;
    }

    /** Acts within that time, in half of the runs whose connector has dead letters. */
    void spreadOver(long nanos) {
        if (world.operator.plan().portShards().containsKey(Connector.DEAD_LETTER) && random.nextBoolean()) {
            random.longs(LOOKS, 0, nanos / 2).forEach(delay -> world.clock.after(delay, () -> look(nanos / 2)));
        }
    }

    private void look(long withinNanos) {
        Part part = pick(world.operator.plan().parts());
        List<String> holders = part.fragments().stream()
                .flatMap(fragment -> fragment.ends().stream())
                .filter(end -> end.kind() == End.Kind.POP || end.kind() == End.Kind.CELL)
                .map(End::name)
                .toList();
        if (holders.isEmpty()) {
            return;
        }
        String holder = pick(holders);
        world.operator.atLeader(
                part,
                admin -> admin.firstItem(part.deployment(), holder, first -> {
                    if (first.state() == FirstItem.State.THERE) {
                        items.add(requireNonNull(first.value()));
                        random.longs(REPEATS, 0, random.nextBoolean() ? withinNanos : 5 * Clock.MILLISECOND)
                                .forEach(delay -> world.clock.after(delay, () -> order(part, holder, first)));
                    }
                }));
    }

    private void order(Part part, String holder, FirstItem first) {
        world.operator.atLeader(
                part,
                admin -> admin.setAside(part.deployment(), holder, first.id(), answer -> {
                    if (answer.state() == FirstItem.State.SET_ASIDE) {
                        world.count("operator sets an item aside");
                        checkState(carriedOut.add(first.id()), "one order has set two items of %s aside", holder);
                        checkState(
                                requireNonNull(first.value()).equals(answer.value()),
                                "%s has lost another item",
                                holder);
                    }
                }));
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
