package dev.tidelock.sim.cluster;

import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Holding;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Part;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Deploys the connector, and moves it to another placement in the stages that {@link Admin} describes. */
final class Operator {
    private static final long RETRY_NANOS = 100 * Clock.MILLISECOND;
    private static final long DRAIN_PATIENCE_NANOS = 600 * Clock.MILLISECOND;

    /** Something to be done to a part, which answers once it is saved. */
    private interface Order<T> {
        void give(Admin admin, Part part, Consumer<T> answer);
    }

    private final World world;
    private final Scenario scenario;
    private final SplittableRandom random;
    private Plan plan;
    private boolean busy;

    Operator(World world, Scenario scenario, SplittableRandom random) {
        this.world = world;
        this.scenario = scenario;
        this.random = random;
        this.plan = scenario.plan();
    }

    /** The plan by which clients find their ports. */
    Plan plan() {
        return plan;
    }

    long deployment() {
        return plan.parts().getFirst().deployment();
    }

    boolean isBusy() {
        return busy;
    }

    void deploy() {
        busy = true;
        install(plan, List.of(), () -> busy = false);
    }

    void redeploy() {
        if (!busy) {
            busy = true;
            freeze(world.clock.nanos() + DRAIN_PATIENCE_NANOS);
        }
    }

    private void freeze(long deadlineNanos) {
        Order<Boolean> freeze = (admin, part, answer) -> {
            boolean drained = admin.report().stream().allMatch(PartReport::drained);
            admin.freeze(part.deployment(), true, () -> answer.accept(drained));
        };
        order(plan, freeze, drained -> {
            if (!drained.contains(false)) {
                export();
            } else if (world.clock.nanos() < deadlineNanos) {
                freeze(deadlineNanos);
            } else {
                thaw();
            }
        });
    }

    private void export() {
        Order<List<Holding>> export = (admin, part, answer) -> admin.export(part.deployment(), answer);
        order(plan, export, exports -> {
            List<Holding> holdings = exports.stream().flatMap(List::stream).toList();
            Plan next = scenario.placeAgain(deployment() + 1, random);
            if (keepsEverything(next, holdings)) {
                replace(next, holdings);
            } else {
                thaw();
            }
        });
    }

    private void replace(Plan next, List<Holding> holdings) {
        Plan old = plan;
        plan = next;
        install(
                next,
                holdings,
                () -> change(
                        old,
                        (admin, part, saved) -> admin.remove(part.deployment(), () -> saved.accept(true)),
                        "redeploy"));
    }

    private void thaw() {
        change(plan, (admin, part, saved) -> admin.freeze(part.deployment(), false, () -> saved.accept(true)), "thaw");
    }

    private void change(Plan of, Order<Boolean> lastOrder, String event) {
        order(of, lastOrder, _ -> {
            world.count(event);
            busy = false;
        });
    }

    private void install(Plan next, List<Holding> holdings, Runnable then) {
        Order<Boolean> install = (admin, part, saved) -> admin.install(
                part, holdings.stream().filter(holding -> has(part, holding)).toList(), () -> saved.accept(true));
        order(next, install, _ -> then.run());
    }

    /** Another placement may fuse buffers otherwise, and has other buffers for dead letters. */
    private boolean keepsEverything(Plan next, List<Holding> holdings) {
        return buffers(plan).equals(buffers(next))
                && holdings.stream()
                        .allMatch(holding ->
                                holding.items() == 0 || next.parts().stream().anyMatch(part -> has(part, holding)));
    }

    private static Set<String> buffers(Plan plan) {
        return plan.parts().stream()
                .flatMap(part -> part.buffers().stream())
                .filter(buffer -> !buffer.name().contains(Connector.DEAD_LETTER))
                .map(buffer -> buffer.name() + " " + buffer.capacity())
                .collect(Collectors.toSet());
    }

    private static boolean has(Part part, Holding holding) {
        return part.fragments().stream()
                .flatMap(fragment -> fragment.ends().stream())
                .anyMatch(end -> end.kind() == holding.kind() && end.name().equals(holding.name()));
    }

    private <T> void order(Plan of, Order<T> order, Consumer<List<T>> then) {
        Map<Integer, T> answers = new TreeMap<>();
        for (Part part : of.parts()) {
            Consumer<T> answer = value -> {
                if (answers.putIfAbsent(part.shard(), value) == null
                        && answers.size() == of.parts().size()) {
                    world.clock.after(0, () -> then.accept(List.copyOf(answers.values())));
                }
            };
            repeat(
                    random.nextLong(20 * Clock.MILLISECOND),
                    () -> answers.containsKey(part.shard()),
                    () -> world.shard(part.shard())
                            .someLeader()
                            .ifPresent(leader -> leader.input(engine -> order.give(engine.admin(), part, answer))));
        }
    }

    private void repeat(long delayNanos, BooleanSupplier answered, Runnable attempt) {
        world.clock.after(delayNanos, () -> {
            if (!answered.getAsBoolean()) {
                attempt.run();
                repeat(RETRY_NANOS, answered, attempt);
            }
        });
    }
}
