package dev.tidelock.replication;

import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Await;
import dev.tidelock.net.Levels;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.TestProxy;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.replication.host.ReplicaEnvironment;
import dev.tidelock.replication.host.Replicas;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.MachineMemory;
import dev.tidelock.replication.storage.Seal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Servers in this process, with real sockets and disks, each running a copy of one group. */
final class TestCluster implements AutoCloseable {
    static final String GROUP = "shard-1";
    static final List<String> ABC = List.of("a", "b", "c");

    final TestProxy proxy = new TestProxy(Duration.ofMillis(2));

    /** Every number whose record was reported committed, in order. */
    final List<Long> acknowledged = new ArrayList<>();

    /** For servers that are not to use the real one. */
    final Map<String, Disk> disks = new HashMap<>();

    volatile boolean knownToHaveHadRecords;

    /** Of the servers that start from now on. */
    String clusterId = "production";

    /** See {@link Ledger#keepChunks}. */
    int chunksKept;

    private final Path root;
    private final ReplicationOptions options;
    private final Map<String, Server> running = new ConcurrentSkipListMap<>();
    private final Map<String, ServerLoop> loops = new HashMap<>();
    private final Map<String, Transport> witnesses = new ConcurrentSkipListMap<>();
    private long nextNumber;
    private volatile BiPredicate<String, String> muted = (_, _) -> false;

    record Server(String id, Transport transport, Replication replication, Group group, Ledger ledger) {
        CompletableFuture<Boolean> append(long term, byte[] record) {
            var committed = new CompletableFuture<Boolean>();
            group.append(term, record, committed::complete);
            return committed;
        }
    }

    TestCluster(Path root, long snapshotAfterBytes) throws IOException {
        this(root, new ReplicationOptions(snapshotAfterBytes));
    }

    TestCluster(Path root, ReplicationOptions options) throws IOException {
        this.root = root;
        this.options = options;
    }

    /** Starts copies of a group whose members are a, b and c. */
    void start(String... ids) throws IOException {
        for (String id : ids) {
            start(id, ABC);
        }
    }

    Server start(String id, List<String> members) throws IOException {
        Transport transport = connect(id);
        Replication replication = replicate(transport);
        var ledger = new Ledger();
        ledger.keepChunks(chunksKept);
        var server = new Server(
                id,
                transport,
                replication,
                replication.startGroup(GROUP, members, ledger, () -> knownToHaveHadRecords),
                ledger);
        running.put(id, server);
        return server;
    }

    private Transport connect(String id) throws IOException {
        var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var transport = Transport.start(
                loops.computeIfAbsent(id, _ -> ServerLoop.start()),
                new TransportOptions("test", id, listen, null, null, proxy.address(), Levels.ONLY_FIRST));
        proxy.name(transport.address(), id);
        Stream.concat(running.values().stream().map(Server::transport), witnesses.values().stream())
                .forEach(other -> {
                    other.setAddress(id, transport.address());
                    transport.setAddress(other.serverId(), other.address());
                });
        return transport;
    }

    private Replication replicate(Transport transport) throws IOException {
        String id = transport.serverId();
        var real = ReplicaEnvironment.real(
                MutedTransport.of(transport, to -> muted.test(id, to)),
                disks.getOrDefault(id, Disk.LOCAL),
                (_, _) -> List.copyOf(witnesses.keySet()));
        var replicas = new Replicas(real, root.resolve(id), options, MachineMemory.NONE);
        replicas.setClusterId(clusterId);
        replicas.ruleOutEarlierReleases();
        return replicas;
    }

    /** Starts a server that has no copy. */
    void startWitness(String id) throws IOException {
        Transport transport = connect(id);
        var _ = replicate(transport);
        witnesses.put(id, transport);
    }

    /** Cuts them off first, so that they say no farewell. */
    void kill(String... ids) {
        List<Server> killed = Stream.of(ids).map(this::server).toList();
        killed.forEach(server -> server.transport().close());
        killed.forEach(server -> server.replication().close());
        killed.forEach(server -> running.remove(server.id()));
    }

    /** The server answers others, but its own requests fail, so it never passes its gate or leads. */
    void mute(String id) {
        muted = (from, _) -> from.equals(id);
    }

    /** Only its requests to one other fail. A link that is cut would be bypassed through the third server. */
    void mute(String id, String towards) {
        muted = (from, to) -> from.equals(id) && to.equals(towards);
    }

    void unmute() {
        muted = (_, _) -> false;
    }

    void stop(String id) {
        server(id).replication().close();
        kill(id);
    }

    Server server(String id) {
        return Objects.requireNonNull(running.get(id), id);
    }

    List<Server> servers() {
        return List.copyOf(running.values());
    }

    List<String> others(String id) {
        return running.keySet().stream().filter(other -> !other.equals(id)).toList();
    }

    GroupStatus status(String id) {
        return server(id).group().status();
    }

    List<Server> leaders() {
        return running.values().stream()
                .filter(server -> server.ledger().leadingTerm() > 0)
                .toList();
    }

    Server leader() {
        var found = new AtomicReference<Server>();
        eventually(() -> {
            List<Server> leaders = leaders();
            assertThat(leaders).as(this::describe).hasSize(1);
            found.set(leaders.getFirst());
        });
        return Objects.requireNonNull(found.get());
    }

    /** Appends new numbers until so many more have been acknowledged, following any change of leader. */
    void commit(int count, int recordBytes) {
        int goal = acknowledged.size() + count;
        eventually(() -> {
            offer(leader(), goal - acknowledged.size(), recordBytes);
            assertThat(acknowledged).as(this::describe).hasSize(goal);
        });
    }

    void commit(int count) {
        commit(count, 100);
    }

    /** Appends new numbers at one server, and waits to learn their fates. */
    void offer(Server server, int count, int recordBytes) {
        long term = server.ledger().leadingTerm();
        long first = nextNumber;
        List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
        while (outcomes.size() < count) {
            outcomes.add(server.append(term, Ledger.record(nextNumber++, recordBytes)));
        }
        for (int i = 0; i < count; i++) {
            assertThat(outcomes.get(i)).succeedsWithin(Await.PATIENCE);
            if (outcomes.get(i).join()) {
                acknowledged.add(first + i);
            }
        }
    }

    /** Waits until every running copy serves and has applied the same numbers, with all that were acknowledged. */
    void assertAllAgree() {
        eventually(() -> {
            List<Long> history = leader().ledger().numbers();
            for (Server server : servers()) {
                assertThat(server.group().status().waitingFor())
                        .as(this::describe)
                        .isNull();
                assertThat(server.ledger().numbers().equals(history))
                        .as(this::describe)
                        .isTrue();
            }
            assertThat(history).isSorted().doesNotHaveDuplicates();
            assertThat(new HashSet<>(history).containsAll(acknowledged))
                    .as("nothing is lost")
                    .isTrue();
        });
    }

    String describe() {
        return servers().stream()
                .map(server -> "\n" + server.id() + ": " + server.group().status())
                .toList()
                .toString();
    }

    Path folder(String id) {
        return root.resolve(id).resolve(GROUP);
    }

    List<Path> files(String id, String ending) throws IOException {
        try (Stream<Path> paths = Files.walk(folder(id).resolve("data"))) {
            return paths.filter(path -> path.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }

    void wipe(String id) throws IOException {
        Disk.LOCAL.delete(root.resolve(id));
    }

    /** Copies a stopped server's disk. */
    void backUp(String id, String name) throws IOException {
        copy(root.resolve(id), root.resolve(id + "." + name));
    }

    void putBack(String id, String name) throws IOException {
        copy(root.resolve(id + "." + name), root.resolve(id));
    }

    void backUp(String id) throws IOException {
        backUp(id, "old");
    }

    void rollBack(String id) throws IOException {
        putBack(id, "old");
    }

    private static void copy(Path source, Path target) throws IOException {
        Disk.LOCAL.delete(target);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Hides that these folders are copies, as if their disks had been rolled back block by block. */
    void reseal(String... ids) throws IOException {
        for (String id : ids) {
            Seal.write(Disk.LOCAL, folder(id));
        }
    }

    /** Waits until a copy reports the stop, and checks that none leads. */
    void assertStops(GroupStatus.Stop stop) {
        eventually(() -> assertThat(running.keySet())
                .as(this::describe)
                .anyMatch(id -> status(id).stop() == stop));
        assertThat(leaders()).as(this::describe).isEmpty();
    }

    /** Names the survivors to each of them. */
    void recover(String... survivors) {
        Stream.of(survivors)
                .map(id -> server(id).group().forceMembers(List.of(survivors)))
                .toList()
                .forEach(forced -> assertThat(forced).succeedsWithin(Await.PATIENCE));
    }

    /** The servers that have set a copy aside. */
    List<String> setAside() {
        return ABC.stream()
                .filter(id -> Files.exists(folder(id).resolveSibling(GROUP + ".set-aside-1/log")))
                .toList();
    }

    @Override
    public void close() throws IOException {
        kill(running.keySet().toArray(String[]::new));
        loops.values().forEach(ServerLoop::close);
        proxy.close();
    }
}
