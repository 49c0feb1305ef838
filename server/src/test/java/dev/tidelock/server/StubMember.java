package dev.tidelock.server;

import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.cluster.Directory;
import dev.tidelock.cluster.Doorkeeper;
import dev.tidelock.cluster.Health;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.Output;
import dev.tidelock.cluster.Reading;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.Service;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.load.ClientLocator;
import dev.tidelock.engine.Door;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Release;
import dev.tidelock.net.ServerLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Real servers' doors in front of a cluster that a test controls, for states that a real one passes too quickly. */
final class StubMember implements Member, Directory {
    static final int SHARD = 1;

    /** The ports of the connector {@code orders}, as this server knows them. */
    final Map<String, Operation> known = new ConcurrentHashMap<>(Map.of("in", Operation.PUT, "out", Operation.TAKE));
    /** The same in the catalog. */
    final Map<String, Operation> catalog = new ConcurrentHashMap<>(known);

    final StubShard shard = new StubShard();
    final CompletableFuture<Boolean> doubted = new CompletableFuture<>();
    final CompletableFuture<ServerLoop> loop = new CompletableFuture<>();
    volatile Door door = Door.OPEN;
    volatile String clusterId = "home";
    volatile int level = Release.newestLevel();
    volatile boolean catalogAnswers = true;
    volatile @Nullable StubMember believedLeader = this;

    private final Server self;
    private final Map<String, Service.Handler> handlers = new ConcurrentHashMap<>();
    private final Map<String, StubMember> callers = new ConcurrentHashMap<>();
    private final CompletableFuture<TidelockServer> server = new CompletableFuture<>();

    private StubMember(ServerConfig config) {
        self = new Server(config.id(), "a", config.id(), config.advertised(config.listen()), config.httpUrl(), "", 0);
    }

    static StubMember start(String id) throws IOException {
        return start(id, null);
    }

    static StubMember start(String id, @Nullable BiConsumer<HttpDrill, BooleanSupplier> warmUp) throws IOException {
        List<String> free = FreeAddresses.onLoopback(2);
        ServerConfig config = ServerConfig.builder(id, Path.of("unused"))
                .listen(free.get(0))
                .http(free.get(1))
                .build();
        var member = new StubMember(config);
        member.server.complete(TidelockServer.start(
                config,
                (_, loop) -> {
                    member.loop.complete(loop);
                    return member;
                },
                warmUp));
        return member;
    }

    void stopServer() {
        server.join().close();
    }

    void follow(@Nullable StubMember leader) {
        believedLeader = leader;
        shard.endTerm();
    }

    private final ClientLocator clientLocator = new ClientLocator();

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
        return new Output(() -> 0);
    }

    @Override
    public @Nullable Leadership leadership(int id) {
        return shard.leads() ? shard : null;
    }

    @Override
    public @Nullable LocalCopy copy(int id) {
        return null;
    }

    @Override
    public Service service(String name, Service.Handler answers) {
        handlers.put(name, answers);
        return (id, request, _) -> {
            StubMember callee = Objects.requireNonNull(callers.getOrDefault(id, believedLeader));
            callee.callers.put(self.id(), this);
            return Objects.requireNonNull(callee.handlers.get(name)).handle(self.id(), request);
        };
    }

    @Override
    public ClientLocator audience() {
        return clientLocator;
    }

    @Override
    public ClusterAdmin admin() {
        return Reflection.newProxy(ClusterAdmin.class, (admin, method, _) -> {
            if (method.getName().equals("during")) {
                return admin;
            }
            throw new UnsupportedOperationException();
        });
    }

    @Override
    public void onWarmUp(Consumer<BooleanSupplier> drill) {}

    @Override
    public void drillWhileIdle(BooleanSupplier mustStop) {}

    @Override
    public void heed(Doorkeeper ignored) {}

    @Override
    public Door door() {
        return door;
    }

    @Override
    public Set<String> revokedTokens() {
        return Set.of();
    }

    @Override
    public void reportFaults(Supplier<Optional<String>> source) {}

    @Override
    public void reportCertificate(Supplier<Status.Certificate> source) {}

    @Override
    public Health health() {
        return new Health(catalogAnswers, "");
    }

    @Override
    public boolean holdsCopies() {
        return true;
    }

    @Override
    public List<Reading> readings(Predicate<String> connectors) {
        return List.of();
    }

    @Override
    public CompletableFuture<String> stopped() {
        return new CompletableFuture<>();
    }

    @Override
    public void close() {}

    @Override
    public @Nullable Route port(String connector, String port) {
        Operation operation = connector.equals("orders") ? known.get(port) : null;
        return operation == null ? null : new Route(SHARD, operation);
    }

    @Override
    public String clusterId() {
        return clusterId;
    }

    @Override
    public int level() {
        return level;
    }

    @Override
    public List<String> connectors() {
        return List.of("orders");
    }

    @Override
    public List<String> ports(String connector) {
        return connector.equals("orders") ? List.copyOf(known.keySet()) : List.of();
    }

    @Override
    public @Nullable Server leader(int id) {
        StubMember leader = believedLeader;
        return leader == null ? null : leader.self;
    }

    @Override
    public List<Server> copies(int id) {
        return List.of(self, new Server("other", "b", "other", "other:7400", "", "", 0));
    }

    @Override
    public CompletableFuture<?> news(int id) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, 10, TimeUnit.MILLISECONDS);
    }

    @Override
    public void doubt(int id) {
        // Late enough for an answer that did not wait to have been given.
        var _ = doubted.completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Boolean> refresh() {
        if (catalogAnswers) {
            known.putAll(catalog);
            known.keySet().retainAll(catalog.keySet());
        }
        return CompletableFuture.completedFuture(catalogAnswers);
    }
}
