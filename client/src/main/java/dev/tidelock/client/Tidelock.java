package dev.tidelock.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A connection to a cluster, safe to use from any thread. It dials servers as its sessions need them.
 *
 * <pre>{@code
 * try (Tidelock cluster = Tidelock.connect("127.0.0.1:7400");
 *         PortWriter writer = cluster.writer("manifest/in", "crane-7")) {
 *     Outcome outcome = writer.put(Payload.json("{\"teu\": 2}"));
 * }
 * }</pre>
 */
public final class Tidelock implements AutoCloseable {
    private final Servers servers;
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    /** Those with several partitions, which close their sessions themselves. */
    private final Set<Partitions> routed = ConcurrentHashMap.newKeySet();

    private final Set<Worker> workers = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    private Tidelock(ClusterOptions options, Loop loop) {
        servers = new Servers(options, loop);
    }

    /** Finds the cluster as {@link ClusterOptions#fromEnvironment()} does. */
    public static Tidelock connect() {
        return connect(ClusterOptions.fromEnvironment());
    }

    /** Takes {@code HOST:PORT[,HOST:PORT...]}. */
    public static Tidelock connect(String addresses) {
        return connect(ClusterOptions.of(addresses));
    }

    public static Tidelock connect(ClusterOptions options) {
        return new Tidelock(options, Loop.next());
    }

    /**
     * Connections get the network threads in turn. This one gets the thread that you choose, below {@link #networkThreads}, so that you
     * can keep busy ones apart.
     */
    public static Tidelock connect(ClusterOptions options, int thread) {
        return new Tidelock(options, Loop.at(thread));
    }

    public static int networkThreads() {
        return Loop.THREADS;
    }

    /** Opens {@code CONNECTOR/PORT} under a throwaway name. */
    public PortWriter writer(String port) {
        return writer(port, SessionOptions.throwaway());
    }

    /** Opens {@code CONNECTOR/PORT} as {@link SessionOptions#named} describes. */
    public PortWriter writer(String port, String client) {
        return writer(port, SessionOptions.named(client));
    }

    public PortWriter writer(String port, SessionOptions options) {
        return new PortWriter(open(port, options, true, Terms.PLAIN));
    }

    public CompletableFuture<PortWriter> writerAsync(String port, SessionOptions options) {
        return openAsync(port, options, true, PortWriter::new);
    }

    /** Opens {@code CONNECTOR/PORT} under a throwaway name. A crash strands the items that it had not handled. */
    public PortReader reader(String port) {
        return reader(port, SessionOptions.throwaway());
    }

    /** Opens {@code CONNECTOR/PORT} as {@link SessionOptions#named} describes. */
    public PortReader reader(String port, String client) {
        return reader(port, SessionOptions.named(client));
    }

    public PortReader reader(String port, SessionOptions options) {
        return new PortReader(open(port, options, false, Terms.PLAIN));
    }

    public CompletableFuture<PortReader> readerAsync(String port, SessionOptions options) {
        return openAsync(port, options, false, PortReader::new);
    }

    /**
     * Starts a worker on the {@code work} and {@code result} ports of a {@code jobs} buffer. It runs up to {@code concurrency}
     * handlers at once, and needs no name.
     */
    public Worker worker(String work, String result, int concurrency, Worker.Handler handler) {
        if (concurrency < 1 || concurrency > Worker.MAX_CONCURRENCY) {
            throw new IllegalArgumentException(
                    "the concurrency must be from 1 to " + Worker.MAX_CONCURRENCY + ", not " + concurrency);
        }
        PortWriter writer = writer(result, SessionOptions.ephemeral());
        try {
            PortReader reader = reader(work, SessionOptions.ephemeral());
            Worker worker = new Worker(this, servers.loop(), reader, writer, concurrency, handler);
            workers.add(worker);
            worker.start(() -> workers.remove(worker));
            return worker;
        } catch (TidelockException e) {
            var unused = writer.closeAsync();
            throw e;
        }
    }

    /** Opens a {@link Caller} that drops the replies for which no call waits any more. */
    public Caller caller(String ask, String reply, String client) {
        return caller(ask, reply, client, unawaited -> {});
    }

    /**
     * Opens a {@link Caller} on a port behind a {@code stamp} and the {@code out} of a {@code mailbox}. Opening the name ends its earlier caller.
     *
     * @param unawaited gets the replies to an earlier process of this name, and to calls whose time was up. It runs on the network thread.
     */
    public Caller caller(String ask, String reply, String client, Consumer<Outcome.Completed> unawaited) {
        SessionOptions options = SessionOptions.named(client);
        PortWriter writer = new PortWriter(open(ask, options, true, Terms.RENUMBERING));
        try {
            // Another connector's partitions have nothing to do with the writer's.
            boolean staysHome = writer.isPartitioned() && reply.startsWith(ask.substring(0, ask.indexOf('/') + 1));
            PortReader reader =
                    reader(reply, staysHome ? options.inPartitions(Set.copyOf(writer.partitionIndexes())) : options);
            Caller caller = new Caller(writer, reader, executor(), unawaited);
            try {
                caller.start();
            } catch (TidelockException e) {
                var unused = reader.closeAsync();
                throw e;
            }
            return caller;
        } catch (TidelockException e) {
            var unused = writer.closeAsync();
            throw e;
        }
    }

    /**
     * Sets the cursor and the filter of a subscriber at a log's port, in each partition. It ends the name's sessions, and drops
     * the items that they had not acknowledged. So the name's next reader begins with the item that was sought, even one that
     * only its unacknowledged takes still hold.
     *
     * @throws TidelockException with {@code GONE} if that is no longer kept. A refusal changes nothing. If a fault leaves the
     *     seek half done, the code is {@code UNREACHABLE} and the message names the partitions that have moved.
     */
    public List<Seek.Position> seek(String port, String client, Seek seek) {
        Partitions opened = open(port, SessionOptions.named(client), false, Terms.seeking(seek));
        try {
            return Seeks.positions(opened);
        } finally {
            Futures.await(opened.close());
        }
    }

    /**
     * Erases a reader's name from a port, with the items that it has not acknowledged. A log then keeps nothing more for it.
     *
     * @return false if the port did not know the name
     * @throws TidelockException with {@code UNREACHABLE} if a partition is down. The others have erased it.
     */
    public boolean forget(String port, String client) {
        Partitions opened = open(port, SessionOptions.named(client), false, Terms.PLAIN);
        try {
            List<CompletableFuture<Boolean>> erasures = opened.all.stream()
                    .map(partition -> partition.open().thenCompose(Session::erase))
                    .toList();
            opened.all.forEach(partition -> opened.await(partition.index));
            return Futures.await(Partitions.allOf(erasures)).contains(true);
        } finally {
            Futures.await(opened.close());
        }
    }

    public AdminClient admin() {
        return new AdminClient(servers);
    }

    /** The network thread, on which callbacks run. Connections share such threads: never block it or shut it down. */
    public ScheduledExecutorService executor() {
        return servers.loop().executor();
    }

    /** Closes every worker and then every session that is still open, as its own {@code close} would, and then the sockets. */
    @Override
    public void close() {
        Futures.await(shutDown());
    }

    public CompletableFuture<Void> closeAsync() {
        return Futures.offLoop(shutDown(), Futures.POOL);
    }

    /** How many sessions are open or opening. */
    int sessionCount() {
        return sessions.size();
    }

    private CompletableFuture<Void> shutDown() {
        return CompletableFuture.allOf(workers.stream().map(Worker::closeAsync).toArray(CompletableFuture[]::new))
                .thenCompose(nothing -> closeSessions());
    }

    private CompletableFuture<Void> closeSessions() {
        closed = true;
        CompletableFuture<?>[] closing = Stream.concat(
                        List.copyOf(routed).stream().map(Partitions::close),
                        List.copyOf(sessions).stream()
                                .map(session -> session.patient ? session.ended() : session.close()))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(closing).whenCompleteAsync((nothing, error) -> servers.close(), executor());
    }

    private Partitions open(String port, SessionOptions options, boolean puts, Terms terms) {
        Loop.refuseToBlock();
        Opening opening = startOpening(port, options, puts, terms);
        try {
            return Futures.await(opening.result);
        } catch (TidelockException e) {
            opening.callOff();
            throw e;
        }
    }

    private <T> CompletableFuture<T> openAsync(
            String port, SessionOptions options, boolean puts, Function<Partitions, T> wrap) {
        Opening opening = startOpening(port, options, puts, Terms.PLAIN);
        BooleanSupplier giveUp = () -> {
            opening.callOff();
            return true;
        };
        return CallerFuture.of(opening.result, giveUp, () -> wrap.apply(Futures.awaitUninterruptibly(opening.result)));
    }

    private Opening startOpening(String port, SessionOptions options, boolean puts, Terms terms) {
        return new Opening(servers, this::startSession, routed, port, options.forOneSession(), puts, terms);
    }

    private Session startSession(String port, SessionOptions options, boolean puts, Terms terms) {
        if (closed) {
            throw new TidelockException(TidelockException.Code.CLOSED, "the connection is closed");
        }
        Session session = new Session(servers, port, options, puts, terms, sessions::remove);
        sessions.add(session);
        session.open(sessions);
        return session;
    }
}
