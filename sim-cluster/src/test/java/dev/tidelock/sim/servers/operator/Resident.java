package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connector with clients of its own, which an operator changes and moves. It is never undeployed during a storm, nor meets a disaster. */
abstract class Resident {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final String PADDING = "x".repeat(40_000);

    final Stage stage;
    final World world;

    private final String name;
    private final String subject;
    private final List<Connector> shapes;
    private final List<CompletableFuture<Boolean>> working = new ArrayList<>();

    /** Each shape has the ports {@code in} and {@code out}. The subject is what the run's notes call it. */
    Resident(Stage stage, String name, String subject, List<Connector> shapes) {
        this.stage = stage;
        this.name = name;
        this.subject = subject;
        this.shapes = shapes;
        world = stage.world;
    }

    /** In a healthy cluster, before the storm. */
    abstract void begin();

    abstract void startClients();

    /** In a cluster that has healed. Returns what is left to judge after the run, which says whether it could decide all. */
    abstract BooleanSupplier audit();

    abstract void auditRestored(Span cut);

    /** For its next deploy. */
    Settings settings() {
        return Settings.DEFAULT;
    }

    /** For its next deploy. Null if it runs whole. */
    Deploy.@Nullable Partitions partitions() {
        return null;
    }

    /** One command of an operator's. */
    void operate() {
        if (world.chance(0.6)) {
            deploy(world.pick(shapes))
                    .reply()
                    .filter(Deploy.Reply::changed)
                    .ifPresent(_ -> world.note(subject + " is changed", ""));
        } else {
            String server = stage.cluster.any().id;
            stage.desk.ask("move " + name, admin -> admin.move(new Move(name, server, false)));
        }
    }

    void undeploy() {
        var answer = stage.desk.ask("undeploy " + name, admin -> admin.undeploy(new Undeploy(name, true, true)));
        require(answer.reply().isPresent() || answer.isNotFound(), "undeploy fails in a healthy cluster: " + answer);
    }

    Answer<Deploy.Reply> deploy(Connector shape) {
        List<PlacementRule> rules = world.chance(0.5)
                ? List.of()
                : Stream.of("in", "out")
                        .map(node -> new PlacementRule(node, world.pick(Cluster.SITES), null, false))
                        .toList();
        var request = new Deploy(
                        name,
                        shape,
                        world.stormy ? rules : List.of(),
                        settings(),
                        false,
                        true,
                        List.of(),
                        List.of(),
                        true)
                .withPartitions(partitions());
        return stage.desk.ask("deploy " + name + " " + shape.channels() + rules, admin -> admin.deploy(request));
    }

    void whileStormy(long restMillis, Runnable work) {
        var ended = new CompletableFuture<Boolean>();
        working.add(ended);
        world.outside.start(name, () -> {
            for (; world.stormy; world.rest(restMillis)) {
                work.run();
            }
            ended.complete(true);
        });
    }

    void awaitClients() {
        working.forEach(
                ended -> require(Waiting.done(ended, PATIENCE), "an operation at " + name + " never gets its outcome"));
    }

    String padding() {
        return world.mix.bulky ? PADDING : "";
    }
}
