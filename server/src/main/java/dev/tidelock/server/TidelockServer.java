package dev.tidelock.server;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.cluster.Health;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.grpc.GrpcServer;
import dev.tidelock.server.http.HttpServer;
import dev.tidelock.server.http.Routes;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.relief.Relief;
import dev.tidelock.server.security.Authenticator;
import dev.tidelock.server.security.CertificateWatch;
import dev.tidelock.server.security.ServerCredentials;
import dev.tidelock.server.tunnel.Tunnels;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running server: its share of the cluster, and the gRPC and HTTP doors to it. */
public final class TidelockServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TidelockServer.class);
    private static final Health WARMING_UP = new Health(false, "warming up");
    /** It names no file, since anybody may ask. */
    private static final Health TURNING_AWAY = new Health(false, "accepting no token; its log and `status` say why");

    private static final int MANY_STREAMS = 32;
    private static final Duration READY_POLL = Duration.ofMillis(50);

    private final ServerConfig config;
    private final Member member;
    private final Closer parts;
    private final BooleanSupplier expectsLoad;
    private final CompletableFuture<Void> started;

    /** Starts the server's share of the cluster. */
    @FunctionalInterface
    interface MemberFactory {
        Member start(MemberConfig config, ServerLoop loop) throws IOException;
    }

    @FunctionalInterface
    private interface Listener {
        Closeable start() throws IOException;
    }

    private TidelockServer(
            ServerConfig config,
            Member member,
            Closer parts,
            BooleanSupplier expectsLoad,
            CompletableFuture<Void> started) {
        this.expectsLoad = expectsLoad;
        this.started = started;
        this.config = config;
        this.member = member;
        this.parts = parts;
    }

    /**
     * Returns once the server listens. It joins its cluster in the background, and {@code /readyz} tells when.
     *
     * @throws IllegalArgumentException if the settings are wrong or unsafe, with a message for people
     * @throws IOException if an address or the data folder cannot be used, likewise
     */
    public static TidelockServer start(ServerConfig config) throws IOException {
        return start(config, Member::start, HttpDrill::run);
    }

    /** For a process that runs nothing but a server. */
    public static void reportBugsOfAllThreads() {
        Bugs.watchAllThreads();
    }

    /** For servers that share a process, and so its compiled code. */
    static TidelockServer start(ServerConfig config, MemberFactory members) throws IOException {
        return start(config, members, null);
    }

    /** @param warmUp runs the drill until it is told to stop. The server is not ready before it returns. */
    static TidelockServer start(
            ServerConfig config, MemberFactory members, @Nullable BiConsumer<HttpDrill, BooleanSupplier> warmUp)
            throws IOException {
        Addresses addresses = Addresses.of(config);
        ServerCredentials credentials =
                config.credentials() == null ? null : new ServerCredentials(config.credentials());
        CertificateWatch certificate =
                credentials == null ? null : new CertificateWatch(credentials, config.advertisedHost());
        Authenticator authenticator = Authenticator.of(credentials);
        Closer parts = Closer.create();
        try {
            var loop = ServerLoop.start();
            parts.register(loop::close);
            var network = new Network(loop);
            parts.register(network::close);
            // The listeners close after the member has handed over its shards, so that clients are told where to go.
            Closer listeners = parts.register(Closer.create());
            Member member = members.start(memberConfig(config, addresses, certificate), loop);
            parts.register(member::close);
            member.reportFaults(authenticator::fault);
            parts.register(authenticator.follow(member::revokedTokens));
            member.heed(authenticator);

            var admin = new AdminApi(member.admin());
            listeners.register(admin::close);
            CompletableFuture<Void> started =
                    warmUp == null ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
            var health = new HealthCheck(loop, () -> {
                Health now = authenticator.fault().isPresent() ? TURNING_AWAY : member.health();
                return now.ready() && !started.isDone() ? WARMING_UP : now;
            });
            var metrics = new Metrics(
                    member::readings, () -> health.readiness().join().ready());
            metrics.watchLog(LogBuffer::droppedLines);
            if (certificate != null) {
                parts.register(certificate).start();
                member.reportCertificate(certificate::status);
                metrics.watchCertificate(certificate::expires);
            }
            var ports = new Ports(member, metrics);
            var relief = new Relief(member, metrics);
            var forwarder = new Forwarder(ports, member, network);
            var routes = new Routes(config.advertisedHost(), authenticator, forwarder, admin, metrics, health);
            listeners.register(listen(
                    config.listen(),
                    () -> GrpcServer.start(
                            addresses.grpc(),
                            certificate,
                            network,
                            authenticator,
                            ports,
                            forwarder,
                            relief,
                            member.audience(),
                            new Tunnels(network, handler -> member.service("tunnels", handler)),
                            admin,
                            metrics,
                            health)));
            listeners.register(listen(
                    config.http(),
                    () -> HttpServer.start(addresses.http(), certificate, network, routes, admin, metrics)));
            listeners.register(network.liveness()::stop);
            Server self = member.self();
            member.onWarmUp(mustStop -> new Drill(self, network, admin).run(mustStop));
            boolean servesOtherMachines = !addresses.grpc().getAddress().isLoopbackAddress();
            if (warmUp != null) {
                var stopping = new AtomicBoolean();
                // A local cluster is not used until it is ready, so there the order gains nothing.
                boolean restarted = servesOtherMachines && member.holdsCopies();
                Thread thread = Thread.ofPlatform()
                        .daemon()
                        .name("tidelock-drill")
                        .start(() -> {
                            // After a power cut, opening the logs and electing leaders need the same cores.
                            while (restarted && !member.health().ready() && !stopping.get()) {
                                Uninterruptibles.sleepUninterruptibly(READY_POLL);
                            }
                            warmUp.accept(new HttpDrill(self, network, admin), stopping::get);
                            started.complete(null);
                            if (servesOtherMachines) {
                                member.drillWhileIdle(stopping::get);
                            }
                        });
                listeners.register(() -> {
                    stopping.set(true);
                    Uninterruptibles.joinUninterruptibly(thread);
                });
            }
            LOG.info(
                    "Server {} at site {} listens on {} (gRPC) and {}",
                    self.id(),
                    self.site(),
                    self.address(),
                    self.http());
            return new TidelockServer(
                    config, member, parts, () -> servesOtherMachines || metrics.openStreams() >= MANY_STREAMS, started);
        } catch (IOException | RuntimeException e) {
            parts.close();
            throw e;
        }
    }

    public ServerConfig config() {
        return config;
    }

    /** Completes, with the reason, if the server can go on no longer. It should then be closed. */
    public CompletableFuture<String> stopped() {
        return member.stopped();
    }

    /** False for a server in reserve, and for one that waits for its cluster to make its shards. */
    public boolean holdsCopies() {
        return member.holdsCopies();
    }

    /** Completes once the server has run the made-up requests with which it starts. */
    public CompletableFuture<Void> started() {
        return started;
    }

    /** Whether it is worth preparing for load: the server has many clients, or is open to other machines. */
    public boolean expectsLoad() {
        return expectsLoad.getAsBoolean();
    }

    Member member() {
        return member;
    }

    /** Hands over the shards that it leads, stops the server and keeps its data. */
    @Override
    public synchronized void close() {
        try {
            parts.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Closeable listen(HostAndPort address, Listener listener) throws IOException {
        try {
            return listener.start();
        } catch (IOException e) {
            throw new IOException(
                    "cannot listen on " + address + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private static MemberConfig memberConfig(
            ServerConfig config, Addresses addresses, @Nullable CertificateWatch certificate) {
        var self = new Server(
                config.id(),
                config.site(),
                config.machine(),
                config.advertised(config.listen()),
                config.httpUrl(),
                config.advertised(config.peer()),
                config.cores());
        return new MemberConfig(
                self,
                config.dataDirectory(),
                addresses.peer(),
                config.seeds().isEmpty() ? List.of(self.peer()) : config.seeds(),
                config.expectedServers(),
                config.copies(),
                certificate == null ? null : certificate.forPeers(),
                config.proxy() == null ? null : Addresses.resolve(config.proxy()),
                MemberConfig.Timing.DEFAULT.withReplaceAfter(config.replaceAfter()));
    }
}
