package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deploys the connector, and moves it to another placement in the stages that {@link Admin} describes. */
final class Operator {
    private static final long RETRY_NANOS = 100 * Clock.MILLISECOND;
    private static final long DRAIN_PATIENCE_NANOS = 600 * Clock.MILLISECOND;

    /** Something to be done to a part, which answers once it is saved. */
    interface Order<T> {
        void give(Admin admin, Part part, Consumer<T> answer);
    }

    /** Sends each piece in a delivery of its own, so that faults fall between them. */
    private final class Installation {
        private final Part part;
        private final Portion portion;
        private final List<ByteString> pieces;
        private int attempt;
        private int number;

        Installation(Part part, Portion portion, List<ByteString> pieces) {
            this.portion = portion;
            this.part = part;
            this.pieces = pieces;
        }

        void deliver(Admin admin, Consumer<Boolean> started) {
            Delivery delivery = new Delivery(
                    part.deployment(),
                    attempt,
                    number,
                    number == 0 ? asSent(part) : null,
                    portion,
                    pieces.isEmpty() ? List.of() : List.of(pieces.get(number)),
                    number + 1 >= pieces.size());
            admin.install(delivery, receipt -> {
                if (receipt == Delivery.Receipt.STARTED) {
                    started.accept(true);
                } else if (delivery.attempt() == attempt && delivery.number() == number) {
                    boolean lost = receipt == Delivery.Receipt.LOST;
                    attempt += lost ? 1 : 0;
                    number = lost ? 0 : number + 1;
                    world.clock.after(0, () -> atLeader(part, next -> deliver(next, started)));
                }
            });
        }
    }

    private final World world;
    private final Scenario scenario;
    private final SplittableRandom random;
    private final Relocator relocator;
    private Plan plan;
    private boolean busy;
    private long openSinceNanos = Long.MAX_VALUE;

    /** Those of both plans, while clients may reach either. */
    private Set<String> savingPorts;

    Operator(World world, Scenario scenario, SplittableRandom random) {
        this.world = world;
        this.scenario = scenario;
        this.random = random;
        this.relocator = new Relocator(world, this, random);
        this.plan = scenario.plan();
        this.savingPorts = savingPorts(plan);
    }

    /** The plan by which clients find their ports. */
    Plan plan() {
        return plan;
    }

    long deployment() {
        return plan.parts().getFirst().deployment();
    }

    /** Where the present deployment's part of that name runs, as far as clients know. */
    int shardOf(int origin) {
        return relocator.shardOf(deployment(), origin);
    }

    boolean savesRequestsAt(String port) {
        return savingPorts.contains(port);
    }

    /** Whether a change had begun by then, and has yet to close the old ports. */
    boolean hasKeptPortsOpenSince(long nanos) {
        return openSinceNanos < nanos;
    }

    boolean isBusy() {
        return busy;
    }

    void deploy() {
        busy = true;
        install(plan, Portion.ALL, Map.of(), () -> busy = false);
    }

    void redeploy() {
        if (!busy) {
            busy = true;
            openSinceNanos = world.clock.nanos();
            pause(world.clock.nanos() + DRAIN_PATIENCE_NANOS);
        }
    }

    void move(boolean mayCallOff) {
        if (!busy) {
            busy = true;
            relocator.move(plan.parts(), mayCallOff, () -> busy = false);
        }
    }

    private void pause(long deadlineNanos) {
        Order<Boolean> pause = (admin, part, answer) -> {
            boolean drained = admin.report().stream().allMatch(PartReport::drained);
            admin.pause(part.deployment(), () -> answer.accept(drained));
        };
        order(plan, pause, drained -> {
            if (!drained.contains(false)) {
                count();
            } else if (world.clock.nanos() < deadlineNanos) {
                pause(deadlineNanos);
            } else {
                thaw();
            }
        });
    }

    private void count() {
        Order<List<Stock>> count = (admin, part, answer) -> admin.count(part.deployment(), answer);
        order(plan, count, counts -> {
            Plan next = scenario.placeAgain(deployment() + 1, random);
            beginSaving(next, () -> {
                if (keepsEverything(next, counts.stream().flatMap(List::stream).toList())) {
                    send(plan, next, Portion.STOCK, counts, new TreeMap<>(), () -> switchOver(next));
                } else {
                    thaw();
                }
            });
        });
    }

    private void beginSaving(Plan next, Runnable then) {
        Order<Boolean> save = (admin, part, saved) -> {
            if (admin.beginSavingAt(part.deployment(), savingPorts(next))) {
                admin.pause(part.deployment(), () -> saved.accept(true));
            }
        };
        order(plan, save, _ -> then.run());
    }

    /** Gathers the pieces for one new part after the other, and then installs them. */
    private void send(
            Plan old,
            Plan next,
            Portion portion,
            List<List<Stock>> counts,
            Map<Integer, List<ByteString>> pieces,
            Runnable then) {
        if (pieces.size() == next.parts().size()) {
            install(next, portion, pieces, then);
            return;
        }
        Part heir = next.parts().get(pieces.size());
        List<Stock> all = counts.stream().flatMap(List::stream).toList();
        Function<Boolean, Order<Shipment>> export = uncrossed -> (admin, part, answer) -> {
            // A deposed leader may not have seen the part drain. It never answers, and another is asked.
            var _ = admin.export(
                    part.deployment(),
                    Stream.concat(
                                    moves(counts.get(old.parts().indexOf(part)), all, heir, portion, uncrossed)
                                            .stream(),
                                    uncrossed ? Stream.empty() : history(part, next, heir))
                            .toList(),
                    portion,
                    answer);
        };
        order(
                old,
                export.apply(false),
                first -> order(
                        old.parts().stream()
                                .filter(part -> !moves(counts.get(old.parts().indexOf(part)), all, heir, portion, true)
                                        .isEmpty())
                                .toList(),
                        export.apply(true),
                        second -> {
                            pieces.put(heir.shard(), records(Iterables.concat(first, second)));
                            send(old, next, portion, counts, pieces, then);
                        }));
    }

    /** Each old part's history goes to one of the new parts. */
    private static Stream<Move> history(Part old, Plan next, Part heir) {
        return Stream.ofNullable(next.settings().history())
                .filter(_ ->
                        heir.equals(next.parts().get(old.shard() % next.parts().size())))
                .map(recording -> Move.history(recording.keepMs()));
    }

    /** @param uncrossed whether these are the moves from writing halves, which follow all others */
    static List<Move> moves(List<Stock> own, List<Stock> all, Part heir, Portion portion, boolean uncrossed) {
        return own.stream()
                .filter(stock -> !stock.isHistory())
                .filter(stock -> portion != Portion.CLIENTS || stock.kind().port())
                .filter(stock -> uncrossed == (stock.kind() == End.Kind.PUSH))
                .map(stock -> move(stock, all, heir))
                .filter(move -> move.end() != Move.NO_END)
                .toList();
    }

    private static Move move(Stock stock, List<Stock> all, Part heir) {
        Stock reader = half(all, End.Kind.POP, stock.name());
        Stock writer = half(all, End.Kind.PUSH, stock.name());
        if (reader == null || writer == null) {
            return Move.whole(stock, end(heir, stock));
        }
        Stock rest = writer.beyond(reader);
        return stock.kind() == End.Kind.POP
                ? new Move(
                        stock.kind(), stock.name(), end(heir, reader), 0, stock.items(), stock.items() + rest.items())
                : new Move(stock.kind(), stock.name(), end(heir, reader), rest.front(), rest.items(), Move.LATER);
    }

    private static @Nullable Stock half(List<Stock> all, End.Kind kind, String buffer) {
        return all.stream()
                .filter(stock -> stock.kind() == kind && stock.name().equals(buffer))
                .findAny()
                .orElse(null);
    }

    static List<ByteString> records(Iterable<Shipment> shipments) {
        List<ByteString> records = new ArrayList<>();
        for (Shipment shipment : shipments) {
            while (shipment.hasMore()) {
                records.add(shipment.next(Integer.MAX_VALUE));
            }
        }
        return records;
    }

    static Set<String> savingPorts(Plan of) {
        return of.parts().stream()
                .flatMap(part -> requireNonNull(part.savingPorts()).stream())
                .collect(Collectors.toSet());
    }

    private void switchOver(Plan next) {
        Plan old = plan;
        plan = next;
        openSinceNanos = Long.MAX_VALUE;
        savingPorts = Sets.intersection(savingPorts(old), savingPorts(next));
        Order<List<Stock>> freeze = (admin, part, answer) -> {
            if (admin.saveRequestsAt(part.deployment(), savingPorts(next))) {
                admin.freeze(part.deployment(), true, () -> {});
                admin.count(part.deployment(), answer);
            }
        };
        Order<Boolean> remove = (admin, part, saved) -> admin.remove(part.deployment(), () -> saved.accept(true));
        order(old, freeze, counts -> {
            savingPorts = savingPorts(next);
            send(
                    old,
                    next,
                    Portion.CLIENTS,
                    counts,
                    new TreeMap<>(),
                    () -> order(next, Operator::letRun, _ -> change(old, remove, "redeploy")));
        });
    }

    private static void letRun(Admin admin, Part part, Consumer<Boolean> saved) {
        admin.freeze(part.deployment(), false, () -> saved.accept(true));
    }

    private void thaw() {
        change(plan, Operator::letRun, "thaw");
    }

    private void change(Plan of, Order<Boolean> lastOrder, String event) {
        order(of, lastOrder, _ -> {
            world.count(event);
            openSinceNanos = Long.MAX_VALUE;
            busy = false;
        });
    }

    /** As a shard gets it. Values remember whether they are shared, so runs must have none in common. */
    private static Part asSent(Part part) {
        return Json.read(Json.write(part), Part.class);
    }

    private void install(Plan next, Portion portion, Map<Integer, List<ByteString>> pieces, Runnable then) {
        Map<Integer, Installation> installations = new HashMap<>();
        Order<Boolean> install = (admin, part, started) -> installations
                .computeIfAbsent(
                        part.shard(), shard -> new Installation(part, portion, pieces.getOrDefault(shard, List.of())))
                .deliver(admin, started);
        order(next, install, _ -> then.run());
    }

    /** Another placement may fuse buffers otherwise, and has other buffers for dead letters. */
    private boolean keepsEverything(Plan next, List<Stock> stocks) {
        return buffers(plan).equals(buffers(next))
                && stocks.stream()
                        .allMatch(stock -> stock.items() == 0
                                || next.parts().stream().anyMatch(part -> end(part, stock) != Move.NO_END));
    }

    private static Set<String> buffers(Plan plan) {
        return plan.parts().stream()
                .flatMap(part -> part.buffers().stream())
                .filter(buffer -> !buffer.name().contains(Connector.DEAD_LETTER))
                .map(buffer -> buffer.name() + " " + buffer.capacity())
                .collect(Collectors.toSet());
    }

    private static int end(Part part, Stock stock) {
        int index = Iterables.indexOf(
                Iterables.concat(Lists.transform(part.fragments(), Fragment::ends)),
                end -> end.kind() == stock.kind() && end.name().equals(stock.name()));
        return index < 0 ? Move.NO_END : index;
    }

    private <T> void order(Plan of, Order<T> order, Consumer<List<T>> then) {
        order(of.parts(), order, then);
    }

    <T> void order(List<Part> parts, Order<T> order, Consumer<List<T>> then) {
        if (parts.isEmpty()) {
            then.accept(List.of());
        }
        Map<Integer, T> answers = new TreeMap<>();
        for (Part part : parts) {
            Consumer<T> answer = value -> {
                if (answers.putIfAbsent(part.shard(), value) == null && answers.size() == parts.size()) {
                    world.clock.after(0, () -> then.accept(List.copyOf(answers.values())));
                }
            };
            repeat(
                    () -> answers.containsKey(part.shard()),
                    () -> atLeader(part, admin -> order.give(admin, part, answer)));
        }
    }

    void atLeader(Part part, Consumer<Admin> action) {
        atLeader(relocator.shardOf(part.deployment(), part.shard()), action);
    }

    void atLeader(int shard, Consumer<Admin> action) {
        world.shard(shard).someLeader().ifPresent(leader -> leader.input(engine -> action.accept(engine.admin())));
    }

    void repeat(BooleanSupplier answered, Runnable attempt) {
        repeat(random.nextLong(20 * Clock.MILLISECOND), answered, attempt);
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
