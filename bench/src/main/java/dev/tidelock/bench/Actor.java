package dev.tidelock.bench;

import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.bench.Workload.Role;
import dev.tidelock.client.Caller;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Seek;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.keys.KeyHash;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.verify.LiveChecker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One simulated service, with connections of its own. The run's thread leads it through its phases. */
final class Actor {
    private final Member member;
    private final String name;
    private final Tidelock connection;
    private final ScheduledExecutorService thread;
    private final Port putPort;
    private final ClusterOptions cluster;

    private @Nullable PortWriter portWriter;
    private @Nullable PortReader portReader;
    private @Nullable Writer writer;
    private @Nullable Source source;
    private @Nullable Reader reader;
    private @Nullable Caller caller;
    private volatile @Nullable Replies replies;
    private long openedNanos;
    private @Nullable Subscriber subscriber;
    private final Map<Port, PortWriter> pools = new LinkedHashMap<>();
    private final List<Stocker> stockers = new ArrayList<>();

    /** If {@code partitionsByName} is not 0, the name is the key among so many partitions. */
    Actor(Member member, String runName, int partitionsByName, ClusterOptions cluster, int networkThread) {
        this.member = member;
        String plain = runName + "-" + member.number();
        name = partitionsByName == 0
                ? plain
                : IntStream.iterate(0, n -> n + 1)
                        .mapToObj(n -> plain + "-" + n)
                        .filter(each -> KeyHash.partition(KeyHash.of(each), partitionsByName)
                                == member.port().partition())
                        .findFirst()
                        .orElseThrow();
        connection = Tidelock.connect(cluster, networkThread);
        thread = connection.executor();
        putPort = member.putPort();
        this.cluster = cluster;
    }

    /** The library routes each put, as it would for any service, though this one has only one partition's. */
    void open() {
        if (member.entry().role() == Role.CALL) {
            openedNanos = System.nanoTime();
            Port ask = putPort.whole();
            caller = connection.caller(
                    ask.toString(),
                    new Port(ask.connector(), member.entry().to()).toString(),
                    name,
                    taken -> Objects.requireNonNull(replies).unawaited(taken));
            portWriter = caller.requests();
            return;
        }
        SessionOptions options = SessionOptions.throwaway(name);
        if (putPort.partition() != PartitionNames.NONE) {
            options = options.inPartitions(Set.of(putPort.partition()));
        }
        if (member.writes()) {
            portWriter = connection.writer(putPort.whole().toString(), options);
        }
        Workload.Stock stock = member.entry().stock();
        for (String pool : stock == null ? List.<String>of() : stock.ports()) {
            Port port = new Port(putPort.connector(), pool);
            pools.put(port, connection.writer(port.toString(), options));
        }
        if (member.entry().role() != Role.PUT) {
            portReader = subscriber == null
                    ? connection.reader(member.port().whole().toString(), options)
                    : connection.reader(member.port().toString(), name);
        }
    }

    /** Call before opening, at a log's port. The name is durable, so that the log keeps its items however it lags. */
    void subscribe(Seek start, boolean isFirst) {
        subscriber = new Subscriber(member.port().toString(), isFirst);
        var _ = connection.seek(member.port().toString(), name, start);
    }

    /** Call after closing. */
    void unsubscribe() {
        if (subscriber != null) {
            try (Tidelock fresh = Tidelock.connect(cluster)) {
                fresh.forget(member.port().toString(), name);
            }
        }
    }

    Member member() {
        return member;
    }

    /** Readers grant their takes at once, and writers wait for the timeline to start. */
    CompletableFuture<Void> start(Stage stage) {
        LiveChecker checker = stage.results().checker(member.port().connector());
        Relay relay = null;
        if (portWriter != null) {
            replies = caller == null ? null : new Replies(member, stage, caller, openedNanos);
            writer = new Writer(
                    member, stage, portWriter, replies, checker.writer(putPort.name(), name, member.number()));
            if (portReader == null) {
                source = new Source(member, stage, writer, thread);
            } else {
                relay = new Relay(writer, stage.timeline(), member.entry().handler());
            }
        }
        if (portReader != null) {
            LiveChecker.Reader checked = subscriber == null || subscriber.isFirst()
                    ? checker.reader(member.port().name(), name)
                    : null;
            pools.forEach((port, pool) -> stockers.add(new Stocker(stage, port, pool)));
            reader = new Reader(member, stage, portReader, checked, subscriber, thread, relay, stockers);
        }
        return CompletableFuture.runAsync(
                source != null ? source::start : reader != null ? reader::start : () -> {}, thread);
    }

    CompletableFuture<Void> drain() {
        return CompletableFuture.runAsync(
                source != null ? source::stop : reader != null ? reader::drain : () -> {}, thread);
    }

    int outstandingPuts() {
        Replies own = replies;
        return own != null ? own.outstanding() : writer == null ? 0 : writer.outstanding();
    }

    long lastNewItemNanos() {
        Replies own = replies;
        return own != null ? own.lastNanos() : reader == null ? 0 : reader.lastNewItemNanos();
    }

    /** Writers close before readers, so that a put which wins the race with its cancellation is still taken. */
    CompletableFuture<Void> closeWriter() {
        PortWriter port = portWriter;
        Writer closing = writer;
        if (port == null || closing == null) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(closing::closing, thread).thenComposeAsync(_ -> port.closeAsync(), thread);
    }

    /** Closes on the connection's own thread, so that no put or take is under way at that moment. */
    CompletableFuture<Void> close() {
        Runnable closing = reader == null ? () -> {} : reader::closing;
        Caller own = caller;
        return CompletableFuture.runAsync(closing, thread)
                .thenRunAsync(() -> stockers.forEach(Stocker::closing), thread)
                .thenCompose(_ -> own == null ? CompletableFuture.completedFuture(null) : own.closeAsync())
                .thenComposeAsync(_ -> connection.closeAsync(), thread);
    }

    /** Call after closing. */
    void report() {
        if (writer != null) {
            writer.report();
        }
        if (reader != null) {
            reader.report();
        }
        Replies own = replies;
        if (own != null) {
            own.report();
        }
    }
}
