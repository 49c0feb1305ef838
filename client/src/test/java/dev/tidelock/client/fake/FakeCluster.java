package dev.tidelock.client.fake;

import com.google.protobuf.ByteString;
import dev.tidelock.client.fake.FakePort.Client;
import dev.tidelock.client.proto.AdminGrpc;
import dev.tidelock.client.proto.AdminReply;
import dev.tidelock.client.proto.AdminRequest;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Partitioning;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.TraceRequest;
import io.grpc.Attributes;
import io.grpc.Server;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three gRPC servers, at sites a, b and c, around one shard in memory. It can fail, and break promises, on request. */
public final class FakeCluster implements AutoCloseable {
    public static final int NO_LEADER = -1;

    public volatile boolean savesRequests;

    final Map<String, FakePort> ports = new HashMap<>();
    final Map<String, Partitioning> partitioned = new HashMap<>();
    final Set<FakeStream> streams = new HashSet<>();
    final Set<FakeStream> unflushed = new HashSet<>();
    final List<Request> requests = new ArrayList<>();
    final Set<String> disconnected = new HashSet<>();
    int leader;
    boolean losingAnswers;
    int pingAfterMillis;

    private final AtomicIntegerArray connectionsAccepted = new AtomicIntegerArray(3);
    private final List<Server> servers = new ArrayList<>();
    private final List<String> addresses = new ArrayList<>();
    private final Set<Integer> paused = new HashSet<>();
    private final Map<List<String>, Deque<ByteString>> buffers = new HashMap<>();
    private final List<Runnable> channels = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Future<?> expiring;
    private Function<ByteString, Error.@Nullable Code> judge = value -> null;
    private long lastStep;

    public FakeCluster() {
        for (int i = 0; i < 3; i++) {
            servers.add(start(i));
            addresses.add("127.0.0.1:" + servers.get(i).getPort());
        }
        expiring = timer.scheduleWithFixedDelay(this::expire, 5, 5, TimeUnit.MILLISECONDS);
    }

    /** Passes each put to all the outputs in one step. The last output misses the items whose number is {@code missed}. */
    public synchronized void sync(String input, List<String> outputs, LongPredicate missed) {
        FakePort in = add(input, true);
        List<FakePort> outs = outputs.stream().map(name -> add(name, false)).toList();
        channels.add(() -> {
            for (Client writer = in.ready();
                    writer != null && outs.stream().allMatch(out -> out.ready() != null);
                    writer = in.ready()) {
                int reached = outs.size() - (missed.test(writer.nextSeq) ? 1 : 0);
                ByteString item = writer.complete(++lastStep, null);
                outs.subList(0, reached)
                        .forEach(out -> Objects.requireNonNull(out.ready()).complete(lastStep, item));
            }
        });
    }

    /** An unbounded buffer. {@code store} adds each item to it, and an honest one is {@link Deque#add}. */
    public synchronized void buffer(String input, String output, BiConsumer<Deque<ByteString>, ByteString> store) {
        FakePort in = add(input, true);
        FakePort out = add(output, false);
        Deque<ByteString> items = new ArrayDeque<>();
        buffers.put(List.of(input, output), items);
        channels.add(() -> {
            for (Client writer = in.ready(); writer != null; writer = in.ready()) {
                store.accept(items, writer.complete(++lastStep, null));
            }
            for (Client reader = out.ready(); reader != null && !items.isEmpty(); reader = out.ready()) {
                reader.complete(++lastStep, items.remove());
            }
        });
    }

    /** Passes each put if a take waits, and otherwise loses it. It also loses the items whose number is {@code wronged}. */
    public synchronized void lossy(String input, String output, LongPredicate wronged) {
        FakePort in = add(input, true);
        FakePort out = add(output, false);
        channels.add(() -> {
            for (Client writer = in.ready(); writer != null; writer = in.ready()) {
                Client reader = wronged.test(writer.nextSeq) ? null : out.ready();
                ByteString item = writer.complete(++lastStep, null);
                if (reader != null) {
                    reader.complete(lastStep, item);
                }
            }
        });
    }

    /** Answers openings of the port with its partitions, whose own ports must be added too. */
    public synchronized void divide(String port, Partitioning partitioning) {
        partitioned.put(port, partitioning);
    }

    /** Ends the sessions at a port. Their clients find no leader for it until {@link #reconnect}. */
    public synchronized void disconnect(String port) {
        disconnected.add(port);
        List.copyOf(streams).stream()
                .filter(stream -> stream.port().equals(port))
                .forEach(FakeStream::redirect);
    }

    public synchronized void reconnect(String port) {
        disconnected.remove(port);
    }

    /** Tells every stream of a coming handover. */
    public synchronized void announce(String nextLeader) {
        for (FakeStream stream : streams) {
            stream.answer(Response.newBuilder().setNextLeader(nextLeader).build());
            stream.flush();
        }
    }

    public List<String> addresses() {
        return addresses;
    }

    /** Every request that a running server has read. */
    public synchronized List<Request> requests() {
        return List.copyOf(requests);
    }

    public synchronized Set<String> clientsOf(String port) {
        return Set.copyOf(port(port).clients.keySet());
    }

    public synchronized long streamsAt(String port) {
        return streams.stream().filter(stream -> stream.port().equals(port)).count();
    }

    public synchronized void advisePingsAfter(int millis) {
        pingAfterMillis = millis;
    }

    public synchronized void elect(int server) {
        leader = server;
        losingAnswers = false;
        List.copyOf(streams).forEach(FakeStream::redirect);
    }

    /** The server keeps its sockets open, and reads and answers nothing. */
    public synchronized void pause(int server) {
        paused.add(server);
    }

    public synchronized void resume(int server) {
        paused.remove(server);
    }

    public int connectionsAccepted(int server) {
        return connectionsAccepted.get(server);
    }

    /** Until the next election, steps fire and nobody hears of them. */
    public synchronized void loseAnswers() {
        losingAnswers = true;
    }

    public void kill(int server) {
        pause(server);
        servers.get(server).shutdownNow();
    }

    public synchronized void rejectPuts(Function<ByteString, Error.@Nullable Code> judge) {
        this.judge = judge;
    }

    @Override
    public void close() {
        expiring.cancel(false);
        timer.shutdown();
        servers.forEach(Server::shutdownNow);
    }

    FakePort port(String name) {
        return Objects.requireNonNull(ports.get(name));
    }

    boolean isPaused(int server) {
        return paused.contains(server);
    }

    String leaderAddress() {
        return leader == NO_LEADER ? "" : addresses.get(leader);
    }

    Error.@Nullable Code rejection(@Nullable ByteString value) {
        return value == null ? null : judge.apply(value);
    }

    void fire() {
        channels.forEach(Runnable::run);
        List<FakeStream> flushing = List.copyOf(unflushed);
        unflushed.clear();
        flushing.forEach(FakeStream::flush);
    }

    private FakePort add(String name, boolean puts) {
        return ports.computeIfAbsent(name, key -> new FakePort(puts));
    }

    private synchronized void expire() {
        streams.forEach(stream -> stream.expire(System.nanoTime()));
        fire();
    }

    private synchronized String status() {
        return IntStream.range(0, 3)
                .mapToObj(i -> "{\"site\": \"%c\", \"address\": \"%s\", \"up\": %b}"
                        .formatted('a' + i, addresses.get(i), !isPaused(i)))
                .collect(Collectors.joining(
                        ",",
                        "{\"unavailable\": " + (leader == NO_LEADER ? 1 : 0) + ", \"servers\": [",
                        "], \"connectors\": [" + connectors() + "]}"));
    }

    private String connectors() {
        return buffers.entrySet().stream()
                .map(buffer -> {
                    String[] input = buffer.getKey().get(0).split("/", 2);
                    return "{\"name\": \"%s\", \"buffers\": [{\"name\": \"%s->%s\", \"fill\": %d}]}"
                            .formatted(
                                    input[0],
                                    input[1],
                                    buffer.getKey().get(1).split("/", 2)[1],
                                    buffer.getValue().size());
                })
                .collect(Collectors.joining(","));
    }

    private Server start(int server) {
        try {
            return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .addTransportFilter(new ServerTransportFilter() {
                        @Override
                        public Attributes transportReady(Attributes attributes) {
                            connectionsAccepted.incrementAndGet(server);
                            return attributes;
                        }
                    })
                    .addService(new PortsGrpc.PortsImplBase() {
                        @Override
                        public StreamObserver<Request> session(StreamObserver<Response> out) {
                            return new FakeStream(FakeCluster.this, server, (ServerCallStreamObserver<Response>) out);
                        }
                    })
                    .addService(new Admin())
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Admin extends AdminGrpc.AdminImplBase {
        @Override
        public void call(AdminRequest request, StreamObserver<AdminReply> out) {
            if (!Set.of("status", "deploy").contains(request.getMethod())) {
                out.onError(Status.NOT_FOUND.withDescription("no such method").asException());
                return;
            }
            out.onNext(reply(request.getMethod().equals("status") ? status() : "{}"));
            out.onCompleted();
        }

        @Override
        public void trace(TraceRequest request, StreamObserver<AdminReply> out) {
            List.of("1", "2").forEach(step -> out.onNext(reply(step)));
        }

        private AdminReply reply(String json) {
            return AdminReply.newBuilder().setJson(json).build();
        }
    }
}
