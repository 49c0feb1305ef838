package dev.tidelock.sim.cluster;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Mover;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Moves a part in the stages that {@link Mover} describes, and calls some moves off at a random moment. */
final class Relocator {
    private static final int SPARE_SHARDS = 2;

    private record Name(long deployment, int origin) {
        static Name of(Part part) {
            return new Name(part.deployment(), part.shard());
        }
    }

    private record Stay(int shard, int moves) {}

    private final World world;
    private final Operator operator;
    private final SplittableRandom random;
    private final Map<Name, Stay> stays = new HashMap<>();

    Relocator(World world, Operator operator, SplittableRandom random) {
        this.world = world;
        this.operator = operator;
        this.random = random;
    }

    int shardOf(long deployment, int origin) {
        return stay(new Name(deployment, origin)).shard();
    }

    /** The target is often a shard that this part or another has left. */
    void move(List<Part> parts, boolean mayCallOff, Runnable then) {
        List<Integer> taken =
                parts.stream().map(part -> stay(Name.of(part)).shard()).toList();
        int[] free = IntStream.range(0, parts.size() + SPARE_SHARDS)
                .filter(shard -> !taken.contains(shard))
                .toArray();
        new Trip(parts, parts.get(random.nextInt(parts.size())), free[random.nextInt(free.length)], then)
                .begin(mayCallOff && random.nextInt(4) == 0);
    }

    private Stay stay(Name name) {
        return stays.getOrDefault(name, new Stay(name.origin(), 0));
    }

    private final class Trip {
        private final List<Part> parts;
        private final Part part;
        private final Stay from;
        private final int to;
        private final Runnable then;

        /** Each stage silences the orders of the one before, as the catalog's fence does. */
        private int stage;

        Trip(List<Part> parts, Part part, int to, Runnable then) {
            this.parts = parts;
            this.part = part;
            this.from = stay(Name.of(part));
            this.to = to;
            this.then = then;
        }

        void begin(boolean callOff) {
            this.<Boolean>ask(
                    to,
                    (admin, answer) -> admin.mover().expect(part, from.moves() + 1, from.shard(), answer),
                    _ -> locate(others(), from, to, () -> send(callOff)));
        }

        private void send(boolean callOff) {
            this.<Boolean>ask(
                    from.shard(), (admin, answer) -> admin.mover().send(part.deployment(), to, answer), arrived -> {
                        if (arrived) {
                            settle();
                        } else {
                            keep();
                        }
                    });
            int sending = stage;
            if (callOff) {
                world.clock.after(random.nextLong(100 * Clock.MILLISECOND), () -> {
                    if (stage == sending) {
                        keep();
                    }
                });
            }
        }

        private void keep() {
            this.<Boolean>ask(from.shard(), (admin, answer) -> admin.mover().keep(part.deployment(), answer), kept -> {
                if (kept) {
                    turnAway();
                } else {
                    world.count("move is called off too late");
                    send(false);
                }
            });
        }

        private void turnAway() {
            this.<Boolean>ask(
                    to,
                    (admin, answer) ->
                            admin.mover().turnAway(part.deployment(), part.shard(), from.moves() + 1, answer),
                    _ -> locate(others(), from, from.shard(), () -> end("move is called off")));
        }

        private void settle() {
            Stay arrived = new Stay(to, from.moves() + 1);
            stays.put(Name.of(part), arrived);
            this.<Boolean>ask(
                    from.shard(),
                    (admin, answer) -> admin.remove(part.deployment(), () -> answer.accept(true)),
                    _ -> locate(parts, arrived, to, () -> end("move")));
        }

        private void end(String event) {
            world.count(event);
            then.run();
        }

        private List<Part> others() {
            List<Part> others = new ArrayList<>(parts);
            others.remove(part);
            return others;
        }

        private void locate(List<Part> listeners, Stay stay, int next, Runnable done) {
            operator.<Boolean>order(
                    listeners,
                    (admin, _, answer) -> admin.mover()
                            .locate(
                                    part.deployment(),
                                    part.shard(),
                                    stay.moves(),
                                    stay.shard(),
                                    next,
                                    () -> answer.accept(true)),
                    _ -> done.run());
        }

        private <T> void ask(int shard, BiConsumer<Admin, Consumer<T>> order, Consumer<T> next) {
            int asking = ++stage;
            BooleanSupplier over = () -> stage != asking;
            Consumer<T> answer = value -> world.clock.after(0, () -> {
                if (!over.getAsBoolean()) {
                    stage++;
                    next.accept(value);
                }
            });
            operator.repeat(over, () -> operator.atLeader(shard, admin -> order.accept(admin, answer)));
        }
    }
}
