package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.fail;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.forward.Forwarding;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Release;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.treo.Treo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Members in this process, on real sockets and disks. A server's site is the first letter of its id. Servers whose ids
 * are alike up to a dash share a machine, with half a core each.
 */
final class TestCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration NEVER = Duration.ofHours(1);

    /** For servers that are not to use the real one. */
    final Map<String, Disk> disks = new ConcurrentHashMap<>();

    /** For servers whose site is not the first letter of their id. */
    final Map<String, String> sites = new ConcurrentHashMap<>();

    /** For servers that are to run as a later release. */
    final Map<String, Integer> newestLevels = new ConcurrentHashMap<>();

    private final Path directory;
    private final Map<String, Integer> ports = new LinkedHashMap<>();
    private final Map<String, RunningMember> running = new ConcurrentSkipListMap<>();
    private final Map<String, ServerLoop> loops = new ConcurrentHashMap<>();
    private MemberConfig.Timing timing;
    private int expected;
    private List<String> founders;

    static {
        // No test sends as much as a busy server does.
        System.setProperty(Forwarding.BUSY_PROPERTY, "0");
    }

    /** Starts nothing yet. The first three servers are the founders. */
    TestCluster(Path directory, Duration replaceAfter, String... servers) {
        this.directory = directory;
        // Small snapshots, so that a new copy is made from one.
        timing = new MemberConfig.Timing(replaceAfter, Duration.ofMillis(500), new ReplicationOptions(16 << 10));
        expected = servers.length;
        founders = List.of(servers).stream().limit(3).map(this::peer).toList();
    }

    /** Returns once the cluster is whole. */
    static TestCluster start(Path directory, String... servers) {
        return start(directory, NEVER, servers);
    }

    static TestCluster start(Path directory, Duration replaceAfter, String... servers) {
        TestCluster cluster = new TestCluster(directory, replaceAfter, servers);
        cluster.start(servers);
        cluster.awaitWhole();
        return cluster;
    }

    void start(String... servers) {
        for (String id : servers) {
            try {
                running.put(
                        id,
                        RunningMember.start(
                                config(id, folder(id)),
                                Hardware.real(
                                        loops.computeIfAbsent(id, _ -> ServerLoop.start()),
                                        disks.getOrDefault(id, Disk.LOCAL)),
                                newestLevels.getOrDefault(id, Release.newestLevel())));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    MemberConfig config(String id, Path folder) {
        int dash = id.indexOf('-');
        String machine = "machine-" + (dash < 0 ? id : id.substring(0, dash));
        String site = sites.getOrDefault(id, id.substring(0, 1));
        Server self = new Server(id, site, machine, "grpc-" + id, "http-" + id, peer(id), dash < 0 ? 0 : 0.5);
        var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), Objects.requireNonNull(ports.get(id)));
        return new MemberConfig(self, folder, listen, founders, expected, 3, null, null, timing);
    }

    /** Changes the command line of every later start. */
    void reconfigure(int expectedServers, String... seeds) {
        expected = expectedServers;
        founders = List.of(seeds).stream().map(this::peer).toList();
    }

    /** The server's next start is on another port. */
    void changeAddress(String id) {
        ports.put(id, freePort());
    }

    void crash(String... servers) {
        for (String id : servers) {
            Objects.requireNonNull(running.remove(id)).halt();
        }
    }

    void stop(String id) {
        Objects.requireNonNull(running.remove(id)).close();
    }

    void wipe(String id) throws IOException {
        MoreFiles.deleteRecursively(folder(id), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    Path folder(String id) {
        return directory.resolve(id);
    }

    RunningMember member(String id) {
        return Objects.requireNonNull(running.get(id));
    }

    Collection<Member> members() {
        return new ArrayList<>(running.values());
    }

    ClusterAdmin admin() {
        return members().iterator().next().admin();
    }

    Status.Reply status() {
        return admin().status(new Status(null));
    }

    /** The shard that runs a port. */
    Status.ShardStatus shardOf(String connector, String port) {
        Directory directory = members().iterator().next().directory();
        int shard = await(() -> Optional.ofNullable(directory.port(connector, port)), Optional::isPresent)
                .orElseThrow()
                .shard();
        return status().shards().stream()
                .filter(status -> status.id() == shard)
                .findFirst()
                .orElseThrow();
    }

    int shardLedBy(String server) {
        return status().shards().stream()
                .filter(status -> server.equals(status.leader()))
                .findFirst()
                .orElseThrow()
                .id();
    }

    /** Deploys a component named {@code main}, which may use the library without importing it. */
    Deploy.Reply deploy(String name, String treo, PlacementRule... rules) {
        return admin().deploy(request(name, treo, true, rules));
    }

    static Deploy request(String name, String treo, boolean confirm, PlacementRule... rules) {
        String imports = "import reo.sync; import reo.fifo; import reo.fifo1; import reo.fifofull;"
                + " import reo.syncdrain; import reo.sequencer; import reo.transformer;\n";
        return new Deploy(name, Treo.compileText("main", imports + treo, Map.of()), List.of(rules), false, confirm);
    }

    static PlacementRule at(String nodes, String site) {
        return new PlacementRule(nodes, site, null, false);
    }

    /** Waits until every running server is in, and every shard has all its copies. */
    Status.Reply awaitWhole() {
        return awaitStatus(status -> status.underReplicated() == 0
                && status.unavailable() == 0
                && status.servers().stream().filter(Status.ServerStatus::up).count() == running.size());
    }

    Status.Reply awaitStatus(Predicate<Status.Reply> wanted) {
        return await(this::status, wanted);
    }

    static <T> T await(Supplier<T> probe, Predicate<T> wanted) {
        Object last = "nothing";
        for (Deadline deadline = Deadline.after(PATIENCE); !deadline.passed(); Waiting.sleep(Duration.ofMillis(20))) {
            try {
                T found = probe.get();
                if (wanted.test(found)) {
                    return found;
                }
                last = found;
            } catch (ClusterException e) {
                last = e;
            }
        }
        return fail("gave up waiting; the last seen was " + last);
    }

    private String peer(String id) {
        return "127.0.0.1:" + ports.computeIfAbsent(id, _ -> freePort());
    }

    /** Below the range from which the system picks, so that no connection takes the port while its server is down. Each JVM has its own range. */
    private int freePort() {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(22_000, 22_500) + 500 * Integer.getInteger("test.fork", 1);
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                if (!ports.containsValue(port)) {
                    return socket.getLocalPort();
                }
            } catch (IOException e) {
                // Taken; try another.
            }
        }
    }

    @Override
    public void close() {
        crash(running.keySet().toArray(String[]::new));
        loops.values().forEach(ServerLoop::close);
    }
}
