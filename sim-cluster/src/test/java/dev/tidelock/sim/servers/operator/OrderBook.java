package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.client.proto.Open;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each order goes to several buffers, which one put cancels. A worker finishes some orders. Only a cancel takes them from the other buffers. */
final class OrderBook extends Resident {
    private static final String NAME = "book";
    private static final int KEYS = 3;
    private static final List<Connector> SHAPES = List.of(shape("1h", 1000), shape("2h", 1000), shape("1h", 5));

    private final User writer;
    private final User canceller;
    private final User worker;
    private final User reporter;
    private final User finished;

    /** The first reads what the jobs have lost. */
    private final List<User> collectors;

    /** The puts that extended leases, with their orders. */
    private final Map<Call, Long> extensions = new LinkedHashMap<>();

    OrderBook(Stage stage) {
        super(stage, NAME, "cancellable buffer", SHAPES);
        writer = new User("in");
        canceller = new User("cancel");
        worker = new User("work");
        reporter = new User("result");
        finished = new User("out");
        collectors = Stream.of("jobless", "unpaired", "unbagged").map(User::new).toList();
    }

    /** Has the shapes compiled, on real threads. */
    static void prepare() {}

    private static Connector shape(String time, int capacity) {
        return Treo.compileText("main", """
                import reo.cancellablejobs; import reo.cancellablejoin; import reo.cancellablebag;
                main(in, work, result, out, cancel, jobless, partner, paired, unpaired, bagged, unbagged) {
                  cancellablejobs<"value.k", "%1$s", 2, %2$d>(in, work, result, out, out, cancel, jobless)
                  cancellablejoin<"value.k", "%1$s", %2$d>(in, partner, paired, paired, cancel, unpaired)
                  cancellablebag<"value.k", %2$d>(in, bagged, cancel, unbagged)
                }""".formatted(time, capacity), Map.of());
    }

    @Override
    void begin() {
        deploy(SHAPES.getFirst()).require("deploy");
    }

    @Override
    void startClients() {
        whileStormy(world.mix.bulky ? 80 : 300, () -> order(timeout()));
        whileStormy(world.pick(List.of(500, 4000)), () -> canceller.put(Integer.toString(anyKey()), timeout()));
        whileStormy(500, this::work);
        Stream.concat(Stream.of(finished), collectors.stream())
                .forEach(reader -> whileStormy(world.pick(List.of(50, 5000)), () -> reader.take(timeout())));
    }

    /** Leaves some orders behind, for a backup. */
    @Override
    BooleanSupplier audit() {
        awaitClients();
        requireAccountedFor();
        requireExtensionsAnswered();
        for (int order = 0; order < KEYS; order++) {
            order(PATIENCE);
        }
        return () -> true;
    }

    @Override
    void auditRestored(Span cut) {
        for (User user : Stream.concat(Stream.of(writer, canceller, finished), collectors.stream())
                .toList()) {
            user.resume(Open.newBuilder());
            user.completed.removeIf(call -> call.seq() >= user.seq);
        }
        requireAccountedFor();
        world.note("cancellable buffer is restored", "");
    }

    private void order(Duration timeout) {
        writer.put("{\"k\":%d,\"n\":%d,\"pad\":\"%s\"}".formatted(anyKey(), stage.nextNumber(), padding()), timeout);
    }

    private void work() {
        Call take = worker.take(timeout());
        if (take.outcome() == Outcome.COMPLETED) {
            JsonNode job = tree(take);
            world.rest(2000);
            extensions.put(
                    reporter.put("{\"ticket\":%s,\"extend\":true}".formatted(job.path("ticket")), PATIENCE),
                    job.at("/job/n").asLong());
            reporter.put("{\"ticket\":%s,\"value\":0}".formatted(job.path("ticket")), PATIENCE);
        }
    }

    /** Cancels all that is left. Each order must then have left each buffer once. */
    private void requireAccountedFor() {
        for (int key = 0; key < KEYS; key++) {
            require(
                    canceller.put(Integer.toString(key), PATIENCE).outcome() == Outcome.COMPLETED,
                    "a cancel waits in a healthy cluster");
        }
        finished.drain();
        for (User collector : collectors) {
            collector.drain();
            Map<Long, Call> cancels = cancelsByOrder(collector);
            List<Long> done = collector.equals(collectors.getFirst())
                    ? finished.completed.stream()
                            .map(take -> tree(take).at("/job/n").asLong())
                            .toList()
                    : List.of();
            for (Call put : writer.completed) {
                long order = tree(put).path("n").asLong();
                Call cancel = cancels.remove(order);
                String what = "order " + order + " at " + collector.port;
                require(
                        done.stream().filter(each -> each == order).count() == (cancel == null ? 1 : 0),
                        what + " has not left once");
                if (cancel != null) {
                    require(put.sentNs() <= cancel.answeredNs(), what + " has left by an earlier cancel");
                    require(
                            canceller.completed.stream()
                                    .noneMatch(other -> other.seq() < cancel.seq()
                                            && other.sentNs() > put.answeredNs()
                                            && tree(other).equals(tree(put).path("k"))),
                            what + " has outlived a cancel");
                    world.note("order is cancelled", "");
                }
            }
            require(cancels.isEmpty(), collector.port + " gives orders that were not put: " + cancels.keySet());
        }
    }

    /** Each cancel gives one list, in their order. */
    private Map<Long, Call> cancelsByOrder(User collector) {
        Map<Long, Call> byOrder = new HashMap<>();
        int next = 0;
        for (Call take : collector.completed) {
            JsonNode piece = tree(take);
            require(next < canceller.completed.size(), collector.port + " gives a piece for no cancel");
            Call cancel = canceller.completed.get(next);
            require(piece.path("key").equals(tree(cancel)), collector.port + " gives a piece for another key");
            for (JsonNode order : piece.path("items")) {
                require(order.path("k").equals(tree(cancel)), collector.port + " gives an order of another key");
                require(
                        byOrder.put(order.path("n").asLong(), cancel) == null,
                        collector.port + " gives an order twice");
            }
            next += piece.has("more") ? 0 : 1;
        }
        require(next == canceller.completed.size(), "a cancel has given nothing at " + collector.port);
        return byOrder;
    }

    private void requireExtensionsAnswered() {
        Map<Long, Call> cancels = cancelsByOrder(collectors.getFirst());
        extensions.forEach((put, order) -> {
            Call cancel = cancels.get(order);
            if (reporter.toldCancelled.contains(put.seq())) {
                require(
                        cancel != null && cancel.sentNs() <= put.answeredNs(),
                        "order " + order + " is wrongly said to be cancelled");
                world.note("extension is refused", "");
            } else if (put.outcome() == Outcome.COMPLETED) {
                require(
                        cancel == null || cancel.answeredNs() >= put.sentNs(),
                        "cancelled order " + order + " is extended");
            }
        });
    }

    private int anyKey() {
        return world.pick(List.of(0, 0, 1, 2));
    }

    private Duration timeout() {
        return Duration.ofNanos(world.span(1500));
    }

    private static JsonNode tree(Call call) {
        return Json.read(requireNonNull(call.value()).bytes(), JsonNode.class);
    }

    private final class User extends SteadyClient {
        final List<Call> completed = new ArrayList<>();
        final List<Long> toldCancelled = new ArrayList<>();

        User(String port) {
            super(OrderBook.this.stage, NAME + "/" + port, "clerk");
        }

        @Override
        void onOutcome(Call call, @Nullable String refusal) {
            if (refusal == null) {
                completed.add(call);
            } else if (refusal.equals("cancelled")) {
                toldCancelled.add(call.seq());
            }
        }

        void drain() {
            while (take(SILENCE).outcome() == Outcome.COMPLETED) {}
        }
    }
}
