package dev.tidelock.cluster.shard.warm;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.Directory;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.Output;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.Venue;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.state.ShardFacts;
import dev.tidelock.cluster.shard.state.ShardFormat;
import dev.tidelock.cluster.shard.state.TermFacts;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.net.Loop;
import dev.tidelock.replication.Appender;
import dev.tidelock.replication.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connector on real engines that belong to no cluster and save nothing, for a cold server to practise on. */
public final class MockUp implements Venue, Directory, AutoCloseable {
    private final Server self;
    private final String name;
    private final Loop loop;
    private final Map<Integer, Vacuum> shards = new HashMap<>();
    private final Map<String, Route> routes = new HashMap<>();
    private int failovers;
    private final Output output = new Output(() -> 0);

    public MockUp(Loop loop, Server self, String name, Connector connector, List<PlacementRule> rules) {
        this.loop = loop;
        this.self = self;
        this.name = name;
        for (Part part :
                Planner.plan(name, 1, connector, rules, ShardSlot.madeUp(rules)).parts()) {
            shards.put(part.shard(), new Vacuum(part));
            part.fragments().stream()
                    .flatMap(fragment -> fragment.ends().stream())
                    .filter(end -> end.kind() == End.Kind.PUT || end.kind() == End.Kind.TAKE)
                    .forEach(end -> routes.put(
                            end.name(),
                            new Route(part.shard(), end.kind() == End.Kind.PUT ? Operation.PUT : Operation.TAKE)));
        }
        shards.values().forEach(shard -> shard.host.start());
    }

    /** Gives one of the shards, each in turn, a new leader. What the old one had not logged is lost, and its clients are sent away. */
    public void failOver() {
        List.copyOf(shards.values()).get(failovers++ % shards.size()).failOver();
    }

    /** One shard. Records commit at once, and frames go straight to the other engine. */
    private final class Vacuum implements EngineHost.Surroundings, Appender {
        private final int shard;
        private final ShardState state;
        private long term;
        private volatile EngineHost host;

        Vacuum(Part part) {
            shard = part.shard();
            state = CommittedState.empty(shard);
            Engine engine = nextEngine();
            engine.admin().install(part, List.of(), () -> {});
            host = hostFor(engine);
        }

        synchronized void failOver() {
            EngineHost old = host;
            Engine engine = nextEngine();
            engine.noteVacancy(EngineHost.nowNanos());
            host = hostFor(engine);
            host.start();
            old.end();
        }

        private Engine nextEngine() {
            return state.lead(++term, EngineHost.nowNanos());
        }

        private EngineHost hostFor(Engine engine) {
            var facts = new TermFacts(ShardFacts.NONE);
            return new EngineHost(loop, shard, term, engine, facts, ShardFormat::engineRecord, this, new Tally());
        }

        @Override
        public Appender group() {
            return this;
        }

        @Override
        public boolean suspects(int neighbour) {
            return false;
        }

        @Override
        public void send(long term, Turn.Frame frame) {
            pass(term, frame.shard(), frame.bytes().toByteArray());
        }

        @Override
        public void pass(long term, int toShard, byte[] message) {
            Objects.requireNonNull(shards.get(toShard)).host.receive(message, 0);
        }

        @Override
        public void broke(EngineHost host) {}

        @Override
        public synchronized void append(long expectedTerm, byte[] record, Group.Completion completion) {
            if (expectedTerm == term && record.length > 0) {
                state.apply(UnsafeByteOperations.unsafeWrap(record, 1, record.length - 1));
            }
            completion.completed(expectedTerm == term);
        }
    }

    @Override
    public Server self() {
        return self;
    }

    @Override
    public Directory directory() {
        return this;
    }

    @Override
    public Output output() {
        return output;
    }

    @Override
    public @Nullable Leadership leadership(int shard) {
        Vacuum found = shards.get(shard);
        return found == null ? null : found.host;
    }

    @Override
    public @Nullable Route port(String connector, String port) {
        return connector.equals(name) ? routes.get(port) : null;
    }

    @Override
    public List<String> connectors() {
        return List.of(name);
    }

    @Override
    public List<String> ports(String connector) {
        return connector.equals(name) ? List.copyOf(routes.keySet()) : List.of();
    }

    @Override
    public Server leader(int shard) {
        return self;
    }

    @Override
    public List<Server> copies(int shard) {
        return List.of();
    }

    @Override
    public void doubt(int shard) {}

    @Override
    public CompletableFuture<Boolean> refresh() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public void close() {
        shards.values().forEach(shard -> shard.host.end());
    }
}
