package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;

import com.google.common.collect.Lists;
import dev.tidelock.client.proto.Open;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Value;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A wire with so many writers that their names are retired, and with items so heavy that shares across a cut are deferred. A name
 * that came back without its generation or its numbers would be turned away.
 */
final class Crowd extends Resident {
    private static final String NAME = "crowd";
    private static final int WRITERS = 2200;
    private static final int AT_ONCE = 100;
    private static final String WEIGHT = "x".repeat(20_000);
    private static final Connector WIRE =
            Treo.compileText("main", "import reo.sync; main(in, out) { sync(in, out) }", Map.of());

    private final List<User> writers;
    private final User reader;

    // By step.
    private final Map<String, Value> put = new HashMap<>();
    private final Map<String, Value> taken = new HashMap<>();

    Crowd(Stage stage) {
        super(stage, NAME, NAME, List.of(WIRE));
        writers = IntStream.range(0, WRITERS)
                .mapToObj(number -> new User("in", "writer-" + number, put))
                .toList();
        reader = new User("out", "reader", taken);
    }

    /** Has the wire compiled, on real threads. */
    static void prepare() {}

    @Override
    void begin() {
        deploy(WIRE).require("deploy");
        for (List<User> group : Lists.partition(writers, AT_ONCE)) {
            List<CompletableFuture<Long>> resumes = group.stream()
                    .map(writer -> {
                        var resumed = new CompletableFuture<Long>();
                        world.outside.start(writer.name, () -> resumed.complete(writer.resume(Open.newBuilder())));
                        return resumed;
                    })
                    .toList();
            resumes.forEach(CompletableFuture::join);
        }
        noteCount("in", "names_retired", "name is retired");
    }

    @Override
    void startClients() {
        whileStormy(30, () -> world.pick(writers.subList(1, WRITERS / 10)).write());
        whileStormy(5, () -> reader.take(Duration.ofMillis(500)));
        whileStormy(500, () -> noteCount("out", "deferred_shares", "share is deferred"));
    }

    @Override
    BooleanSupplier audit() {
        awaitClients();
        require(put.equals(taken), "a wire's reader has other items than were put: " + put.keySet() + taken.keySet());
        return () -> true;
    }

    /** The first writer has been retired from the start. */
    @Override
    void auditRestored(Span cut) {
        writers.getFirst().write();
    }

    /** Notes the event if the engine of that port has counted it in its present term. */
    private void noteCount(String port, String counter, String event) {
        stage.cluster.machines().forEach(machine -> {
            CompletableFuture<Long> count = machine.call(server -> count(server.member(), port, counter));
            if (Waiting.done(count, SteadyClient.SILENCE)
                    && count.state() == Future.State.SUCCESS
                    && count.resultNow() > 0) {
                world.note(event, count.resultNow());
            }
        });
    }

    private static long count(Member member, String port, String counter) {
        Route route = member.directory().port(NAME, port);
        EngineHost host = route != null && member.copy(route.shard()) instanceof Copy copy ? copy.host() : null;
        return host != null
                ? Waiting.result(host.<Long>ask((engine, answer) ->
                        answer.complete(engine.admin().counters().getOrDefault(counter, 0L))))
                : 0;
    }

    private final class User extends SteadyClient {
        private final Map<String, Value> moved;

        User(String port, String name, Map<String, Value> moved) {
            super(Crowd.this.stage, NAME + "/" + port, name);
            this.moved = moved;
        }

        void write() {
            put("\"" + Crowd.this.stage.nextNumber() + WEIGHT + "\"", Duration.ofMillis(500));
        }

        @Override
        void onOutcome(Call call, @Nullable String refusal) {
            String step = call.step();
            Value item = call.value();
            if (step != null && item != null) {
                require(moved.put(step, item) == null, "two operations at " + port + " have one step: " + step);
            }
        }
    }
}
