package dev.tidelock.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.treo.Treo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A real cluster inside this process, for tests. It listens on free loopback ports, and its data goes when it closes.
 *
 * {@snippet :
 * try (var cluster = ThrowawayCluster.start()) {
 *     cluster.deploy("orders", "import reo.fifo; orders(in, out) { fifo<100>(in, out) }");
 *     String servers = cluster.address(); // for a client, or TIDELOCK_CLUSTER
 * }
 * }
 */
public final class ThrowawayCluster implements AutoCloseable {
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final List<ServerConfig> configs = new ArrayList<>();
    private final ConcurrentSkipListMap<Integer, TidelockServer> running = new ConcurrentSkipListMap<>();

    private ThrowawayCluster(Path directory) {
        this.directory = directory;
    }

    /** One server, which is quickest, and enough for all but tests of failover. */
    public static ThrowawayCluster start() {
        return start(1);
    }

    /** Servers {@code s1}, {@code s2}, ... at the sites a, b and c in turn. Returns when all are ready. */
    public static ThrowawayCluster start(int servers) {
        return start(servers, _ -> {});
    }

    /** Lets {@code settings} change each server's settings first, for example to give it credentials. */
    public static ThrowawayCluster start(int servers, Consumer<ServerConfig.Builder> settings) {
        if (servers < 1) {
            throw new IllegalArgumentException("a cluster needs at least one server, not " + servers);
        }
        ThrowawayCluster cluster;
        try {
            cluster = new ThrowawayCluster(Files.createTempDirectory("tidelock-"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            cluster.configure(servers, settings);
            for (int i = 0; i < servers; i++) {
                cluster.restart(i);
            }
            cluster.awaitReady();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Every server's HOST:PORT, with commas between. */
    public String address() {
        return String.join(",", addresses());
    }

    public List<String> addresses() {
        return configs.stream()
                .map(config -> config.advertised(config.listen()))
                .toList();
    }

    /** The base URL of a server, counted from 0. */
    public URI http(int server) {
        return URI.create(configs.get(server).httpUrl());
    }

    /** Deploys the component {@code name} of a Treo text under that name, or changes it without asking. */
    @CanIgnoreReturnValue
    public Deploy.Reply deploy(String name, String treo, PlacementRule... placement) {
        return deploy(name, Treo.compileText(name, treo, Map.of()), placement);
    }

    /** Deploys a Treo file under the file's name. */
    @CanIgnoreReturnValue
    public Deploy.Reply deploy(Path file, Map<String, String> params, PlacementRule... placement) {
        return deploy(MoreFiles.getNameWithoutExtension(file), Treo.compile(file, List.of(), params), placement);
    }

    @CanIgnoreReturnValue
    public Deploy.Reply deploy(String name, Connector connector, PlacementRule... placement) {
        return admin().deploy(new Deploy(name, connector, List.of(placement), false, true));
    }

    /** The administrative methods, through a server that is running. */
    public ClusterAdmin admin() {
        Map.Entry<Integer, TidelockServer> first = running.firstEntry();
        if (first == null) {
            throw new IllegalStateException("every server has been stopped");
        }
        return first.getValue().member().admin();
    }

    Member member(int server) {
        return Objects.requireNonNull(running.get(server)).member();
    }

    /** The server, counted from 0, that runs a port now; -1 if none does. */
    public int leaderOf(String connector, String port) {
        for (Map.Entry<Integer, TidelockServer> entry : running.entrySet()) {
            var member = entry.getValue().member();
            var route = member.directory().port(connector, port);
            if (route != null && member.leadership(route.shard()) != null) {
                return entry.getKey();
            }
        }
        return -1;
    }

    /** Stops a server, counted from 0, and keeps its data. */
    public void stop(int server) {
        TidelockServer stopped = running.remove(server);
        if (stopped != null) {
            stopped.close();
        }
    }

    /** Starts a server again, after stopping it if it runs. It does not wait until the server is ready. */
    public void restart(int server) {
        stop(server);
        try {
            running.put(server, TidelockServer.start(configs.get(server), Member::start));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until every running server is ready. */
    public void awaitReady() {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!running.values().stream()
                .allMatch(server -> server.member().health().ready())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("the cluster is not ready: "
                        + running.values().stream()
                                .map(server -> server.config().id() + ": "
                                        + server.member().health().detail())
                                .collect(Collectors.joining("; ")));
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    @Override
    public void close() {
        List<Thread> closing = running.keySet().stream()
                .map(server -> Thread.ofPlatform().start(() -> stop(server)))
                .toList();
        closing.forEach(Uninterruptibles::joinUninterruptibly);
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void configure(int servers, Consumer<ServerConfig.Builder> settings) {
        List<String> free = FreeAddresses.onLoopback(3 * servers);
        List<String> peers = free.subList(2 * servers, 3 * servers);
        for (int i = 0; i < servers; i++) {
            String id = "s" + (i + 1);
            ServerConfig.Builder builder = ServerConfig.builder(id, directory.resolve(id))
                    .site(SITES.get(i % SITES.size()))
                    .listen(free.get(i))
                    .http(free.get(servers + i))
                    .peer(peers.get(i))
                    .seeds(peers.subList(0, Math.min(servers, SITES.size())))
                    .expectedServers(servers);
            settings.accept(builder);
            configs.add(builder.build());
        }
    }
}
