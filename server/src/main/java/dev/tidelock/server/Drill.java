package dev.tidelock.server;

import com.google.common.net.HostAndPort;
import dev.tidelock.client.Callback;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.Health;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.load.ClientLocator;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.warm.MockUp;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.grpc.GrpcServer;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.relief.Relief;
import dev.tidelock.server.tunnel.Tunnels;
import dev.tidelock.treo.Treo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends made-up puts through this process's gRPC code and engines, so that the JVM compiles them before a busy shard's
 * clients all arrive at once. The engines fail over meanwhile, since the compiler would drop its code at each branch that only a takeover takes. They use a listener of their own on loopback, which admits nobody else.
 */
final class Drill {
    private static final Logger LOG = LoggerFactory.getLogger(Drill.class);
    private static final String NAME = "drill";

    /** The compiler leaves out what it has not seen, so this has choices and buffers of each kind, and cuts on both sides of a step. */
    private static final String TREO = """
            import reo.fifo; import reo.fifo1; import reo.filter; import reo.sync; import reo.xrouter;
            screen(a, b) { filter<"value.number > 4">(a, b) filter<"value.number <= 4">(a, b) }
            drill(in, out, too, kept, near, beside, far, farther, sent, job, left, right,
                  here, there[1..2], yonder[1..2], merged) {
              screen(in, hub) sync(hub, out) sync(hub, too) fifo<1024>(hub, kept)
              screen(near, fork) sync(fork, beside) sync(fork, far) sync(fork, farther) fifo<1024>(fork, sent)
              fifo<64>(job, queue) xrouter(queue, one, two) fifo1(one, on) fifo1(on, left) fifo1(two, right)
              { screen(there[i], thereGate) sync(yonder[i], yonderGate) | i : <1..2> }
              screen(here, meeting) sync(thereGate, meeting) sync(yonderGate, meeting) sync(meeting, merged)
            }""";

    private static final List<PlacementRule> PLACEMENT = Stream.of(
                    at("a", "near", "beside", "here", "meeting", "merged"),
                    at("b", "far", "sent", "there*"),
                    at("c", "farther", "yonder*"))
            .flatMap(rules -> rules)
            .toList();
    private static final List<String> INPUTS =
            List.of("in", "near", "near", "job", "here", "there[1]", "there[2]", "yonder[1]");
    private static final List<String> OUTPUTS =
            List.of("out", "too", "kept", "beside", "far", "farther", "sent", "left", "right", "merged");
    private static final int ROUNDS = 200;
    private static final int ROUNDS_PER_FAILOVER = 9;
    private static final int LARGEST_BATCH = 48;

    /** Each writer's puts in some of the failovers. So many take the ways that a busy shard's repeats do. */
    private static final int BACKLOG = 1_500;

    private static final int ROUNDS_PER_BACKLOG = 7 * ROUNDS_PER_FAILOVER;
    private static final String TEXT = "made up ".repeat(60);
    private static final Duration LONGEST = Duration.ofSeconds(5);

    /** Leaves the processor to the compiler, and to the real copies. */
    private static final Duration REST = Duration.ofMillis(3);

    private final Server self;
    private final Network network;
    private final AdminApi admin;
    private final OwnToken token = new OwnToken();
    private final List<Tidelock> connections = new ArrayList<>();
    private final AtomicInteger taken = new AtomicInteger();

    Drill(Server self, Network network, AdminApi admin) {
        this.self = self;
        this.network = network;
        this.admin = admin;
    }

    private static Stream<PlacementRule> at(String site, String... nodes) {
        return Stream.of(nodes).map(each -> new PlacementRule(each, site, null, false));
    }

    /** Takes a few seconds, and returns how many items went through. A failure only leaves the server cold. */
    int run(BooleanSupplier mustStop) {
        long beganNanos = System.nanoTime();
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var metrics = new Metrics(_ -> List.of(), () -> true);
        try (var mockUp = new MockUp(network.loop(), self, NAME, Treo.compileText(NAME, TREO, Map.of()), PLACEMENT);
                var door = GrpcServer.start(
                        address,
                        null,
                        network,
                        token.authenticator(),
                        new Ports(mockUp, metrics),
                        Forwarder.toItself(new Ports(mockUp, metrics), network),
                        new Relief(mockUp, metrics),
                        new ClientLocator(),
                        Tunnels.none(network),
                        admin,
                        metrics,
                        new HealthCheck(network.loop(), () -> new Health(false, NAME)))) {
            try {
                String host = address.getAddress().getHostAddress();
                practise(
                        mockUp,
                        mustStop,
                        ClusterOptions.of(
                                        HostAndPort.fromParts(host, door.port()).toString())
                                .withToken(token.text()));
            } finally {
                connections.forEach(Tidelock::close);
            }
            LOG.info("Warmed up in {} ms", (System.nanoTime() - beganNanos) / 1_000_000);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not warm up: {}", e.toString());
        }
        return taken.get();
    }

    private void practise(MockUp mockUp, BooleanSupplier mustStop, ClusterOptions options) {
        for (String port : OUTPUTS) {
            PortReader reader = connect(options).reader(NAME + "/" + port);
            reader.subscribe(new Callback() {
                @Override
                public void onOutcome(Outcome outcome) {
                    if (outcome instanceof Outcome.Completed) {
                        taken.incrementAndGet();
                        reader.acknowledge(outcome);
                    }
                }

                @Override
                public void onError(long seq, TidelockException error) {}
            });
        }
        List<PortWriter> writers = INPUTS.stream()
                .map(port -> connect(options).writer(NAME + "/" + port))
                .toList();
        Deadline deadline = Deadline.after(LONGEST);
        for (int round = 0; round < ROUNDS && !deadline.passed() && !mustStop.getAsBoolean(); round++) {
            List<CompletableFuture<?>> puts = new ArrayList<>();
            int batch = (round + 1) % ROUNDS_PER_BACKLOG == 0 ? BACKLOG : 1 + round % LARGEST_BATCH;
            for (int i = 0; i < batch; i++) {
                Payload item = Payload.json("{\"text\": \"" + TEXT + "\", \"number\": " + (round + i) % 10 + "}");
                writers.forEach(writer -> puts.add(writer.putAsync(item)));
            }
            if ((round + 1) % ROUNDS_PER_FAILOVER == 0) {
                // Some puts are then settled, some in doubt, and some on their way.
                Waiting.done(puts.get(round % INPUTS.size()), deadline.left());
                mockUp.failOver();
            }
            Waiting.done(CompletableFuture.allOf(puts.toArray(CompletableFuture<?>[]::new)), deadline.left());
            Waiting.sleep(REST);
        }
    }

    /** Clients come by both protocols. */
    private Tidelock connect(ClusterOptions options) {
        connections.add(Tidelock.connect(options.withGrpcOnly(connections.size() % 2 == 1)));
        return connections.getLast();
    }
}
