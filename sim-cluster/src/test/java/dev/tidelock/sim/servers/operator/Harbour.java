package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import dev.tidelock.client.proto.Open;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bag of requests, each of which books a berth and a crane that fit it from two pools. No resource comes back, so none may be booked twice. */
final class Harbour extends Resident {
    private static final String NAME = "harbour";
    private static final List<String> POOLS = List.of("berth", "crane");
    private static final int KINDS = 2;
    private static final int SIZES = 3;

    /** A change to or from the last is refused unless the pools are empty. */
    private static final List<Connector> SHAPES = List.of(
            shape("value.n", "b.kind == a.kind && b.size >= a.size", 1000),
            shape("value.n", "a.size <= b.size && [a.kind] == [b.kind]", 1000),
            shape("value.n", "b.kind == a.kind && b.size >= a.size", 2000),
            shape("value['n']", "b.kind == a.kind && b.size >= a.size", 1000));

    private final User asker = new User("in");
    private final User reader = new User("out");
    private final List<User> suppliers = POOLS.stream().map(User::new).toList();

    Harbour(Stage stage) {
        super(stage, NAME, "pool", SHAPES);
    }

    /** Has the shapes compiled, on real threads. */
    static void prepare() {}

    private static Connector shape(String id, String fits, int capacity) {
        return Treo.compileText("main", """
        import reo.bag; import reo.pool;
        book<all:string>(a?, b?, c?, out!) { #RBA {a, b, c, out} out = all(a, b, c) }
        main(in, berth, crane, out) {
          bag<%3$d>(in, ask) pool<"%1$s", "%2$s", %3$d>(berth, never, ask, b) pool<"%1$s", "%2$s", %3$d>(crane, never, ask, c)
          book<"[a, b, c]">(ask, b, c, out)
        }""".formatted(id, fits, capacity), Map.of());
    }

    @Override
    void begin() {
        deploy(SHAPES.getFirst()).require("deploy");
    }

    @Override
    void startClients() {
        for (User writer : writers()) {
            whileStormy(
                    world.pick(List.of(100, 400)),
                    () -> writer.send(
                            world.pick(List.of(0, 1)),
                            world.pick(List.of(0, 1, 2)),
                            Duration.ofNanos(world.span(1500))));
        }
        whileStormy(world.pick(List.of(50, 1500)), () -> reader.take(Duration.ofNanos(world.span(1500))));
    }

    /** Leaves a resource and a request that nothing fits behind, for a backup. */
    @Override
    BooleanSupplier audit() {
        awaitClients();
        requireAllBookedOnce();
        suppliers.getFirst().send(0, 0, PATIENCE);
        asker.send(1, 0, PATIENCE);
        return () -> true;
    }

    @Override
    void auditRestored(Span cut) {
        for (User user : Stream.concat(writers().stream(), Stream.of(reader)).toList()) {
            user.resume(Open.newBuilder());
            user.completed.removeIf(call -> call.seq() >= user.seq);
        }
        requireAllBookedOnce();
        world.note("pool is restored", "");
    }

    /** In the order of a booking's parts. */
    private List<User> writers() {
        return Stream.concat(Stream.of(asker), suppliers.stream()).toList();
    }

    /** Adds resources for the requests that wait, and then requests and resources for all that is left. So whatever is lost shows. */
    private void requireAllBookedOnce() {
        List<List<JsonNode>> left = drain();
        for (JsonNode request : left.getFirst()) {
            require(
                    left.stream()
                            .skip(1)
                            .anyMatch(pool -> pool.stream().noneMatch(resource -> fits(request, resource))),
                    request + " waits, though each pool has something that fits");
            suppliers.forEach(supplier -> supplier.send(request.path("kind").asInt(), SIZES, PATIENCE));
        }
        left = drain();
        for (int kind = 0; kind < KINDS; kind++) {
            int wanted = kind;
            long[] counts = left.stream()
                    .mapToLong(items -> items.stream()
                            .filter(item -> item.path("kind").asInt() == wanted)
                            .count())
                    .toArray();
            for (int writer = 0; writer < counts.length; writer++) {
                for (long count = counts[writer]; count < Longs.max(counts); count++) {
                    writers().get(writer).send(kind, 0, PATIENCE);
                }
            }
        }
        List<List<JsonNode>> lost = drain();
        require(lost.stream().allMatch(List::isEmpty), "a bag or pool has lost one of " + lost);
    }

    /** Takes all the bookings that there are, checks them, and returns what each writer has put that is in none. */
    private List<List<JsonNode>> drain() {
        while (reader.take(SteadyClient.SILENCE).outcome() == Outcome.COMPLETED) {}
        List<List<JsonNode>> left = writers().stream()
                .<List<JsonNode>>map(writer -> new ArrayList<>(
                        writer.completed.stream().map(Harbour::tree).toList()))
                .toList();
        for (Call take : reader.completed) {
            JsonNode booking = tree(take);
            for (int part = 0; part < left.size(); part++) {
                JsonNode item = booking.path(part);
                int place = left.get(part).indexOf(item);
                require(place >= 0, booking + " has an item that was never put, or was booked before");
                require(fits(booking.path(0), item), booking + " does not fit");
                left.get(part).remove(place);
                List<JsonNode> older = left.get(part).subList(0, place);
                require(
                        older.stream().noneMatch(other -> traits(other).equals(traits(item))),
                        booking + " has passed over an older item just like one of its own");
            }
        }
        return left;
    }

    private static List<JsonNode> traits(JsonNode item) {
        return List.of(item.path("kind"), item.path("size"));
    }

    private static boolean fits(JsonNode request, JsonNode resource) {
        return request.path("kind").equals(resource.path("kind"))
                && resource.path("size").asInt() >= request.path("size").asInt();
    }

    private static JsonNode tree(Call call) {
        return Json.read(requireNonNull(call.value()).bytes(), JsonNode.class);
    }

    private final class User extends SteadyClient {
        final List<Call> completed = new ArrayList<>();

        User(String port) {
            super(Harbour.this.stage, NAME + "/" + port, port + "-client");
        }

        void send(int kind, int size, Duration timeout) {
            put("{\"n\":%d,\"kind\":%d,\"size\":%d}".formatted(stage.nextNumber(), kind, size), timeout);
        }

        @Override
        void onOutcome(Call call, @Nullable String refusal) {
            if (refusal == null) {
                completed.add(call);
            }
        }
    }
}
