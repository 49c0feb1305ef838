package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.proto.AdminGrpc;
import dev.tidelock.client.proto.AdminReply;
import dev.tidelock.client.proto.AdminRequest;
import dev.tidelock.client.proto.TraceRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls the administrative methods, with the same JSON as HTTP's {@code POST /v1/METHOD}. A call whose server fails or
 * falls silent is repeated at another, until the connect timeout has passed with none that can answer.
 *
 * <p>A change names the version of its subject, so that no copy of it acts after a later change. The first try names none, and
 * its refusal tells the version.
 */
public final class AdminClient {
    /** The trailer in which a server tells the version that a change must name. */
    public static final Metadata.Key<String> IF_VERSION =
            Metadata.Key.of("tidelock-if-version", Metadata.ASCII_STRING_MARSHALLER);

    private static final long DIAL_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long PULSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RETRY_MILLIS = 100;

    private record Dialled(String address, ManagedChannel channel) {}

    /** A refusal for the version. {@code repeated} says that a try before it had no outcome. */
    private record Stale(String present, String message, boolean repeated) {}

    private final Servers servers;

    /** The connections whose last call ended well. Null if each call dials afresh. */
    private final @Nullable Queue<Dialled> idle;

    AdminClient(Servers servers) {
        this(servers, null);
    }

    private AdminClient(Servers servers, @Nullable Queue<Dialled> idle) {
        this.servers = servers;
        this.idle = idle;
    }

    /**
     * A client for many calls in a row, which keeps its connections until the {@link Tidelock} is closed. It takes some seconds
     * longer to pass over a server that has fallen silent between two calls.
     */
    public AdminClient keepingConnections() {
        Queue<Dialled> kept = new ConcurrentLinkedQueue<>();
        servers.onClose(() -> kept.forEach(server -> server.channel().shutdownNow()));
        return new AdminClient(servers, kept);
    }

    /** Waits for as long as a live server works on the call. A change applies to its subject as it is during this call. */
    public String call(String method, String json) {
        return call(method, json, "");
    }

    /** As {@link #call(String, String)}, but a change fails with {@code CONFLICT} unless its subject is still at that version. */
    public String call(String method, String json, String ifVersion) {
        List<String> replies = new ArrayList<>();
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setMethod(method)
                .setJson(json)
                .setId(UUID.randomUUID().toString())
                .setIfVersion(ifVersion);
        // The server that has answered is asked first from then on.
        List<String> addresses = new ArrayList<>(servers.known());
        while (true) {
            Stale stale = run(AdminGrpc.getCallMethod(), request.build(), addresses, reply -> !replies.add(reply));
            if (stale == null) {
                return replies.get(0);
            }
            if (stale.repeated() && !request.getIfVersion().isEmpty()) {
                throw new TidelockException(
                        Code.UNREACHABLE, "an earlier try may have taken effect, and " + stale.message());
            }
            // If it was refused for the version that it named, the JSON names another.
            if (!ifVersion.isEmpty() || stale.present().equals(request.getIfVersion())) {
                throw new TidelockException(Code.CONFLICT, stale.message());
            }
            request.setIfVersion(stale.present());
        }
    }

    /**
     * Hands each of a connector's steps, as JSON, to {@code onStep} on the calling thread, until that returns false or
     * the thread is interrupted. Steps that are saved while it changes servers are missed.
     */
    public void trace(String connector, Predicate<String> onStep) {
        run(
                AdminGrpc.getTraceMethod(),
                TraceRequest.newBuilder().setConnector(connector).build(),
                new ArrayList<>(servers.known()),
                onStep);
    }

    /** Returns null if the call has ended well. */
    private <T> @Nullable Stale run(
            MethodDescriptor<T, AdminReply> method, T request, List<String> addresses, Predicate<String> wantsMore) {
        Loop.refuseToBlock();
        long patienceNanos = servers.options().connectTimeout().toNanos();
        long deadlineNanos = System.nanoTime() + patienceNanos;
        int attempts = 0;
        try {
            while (true) {
                Dialled kept = idle == null ? null : idle.poll();
                Dialled server = kept == null ? dial(addresses, deadlineNanos) : kept;
                var trailers = new Metadata();
                Status status = Status.CANCELLED;
                try {
                    status = exchange(server, method, request, wantsMore, trailers);
                } finally {
                    if (idle != null && status.isOk() && method.getType().serverSendsOneMessage()) {
                        idle.add(server);
                    } else {
                        server.channel().shutdownNow();
                    }
                }
                if (status.isOk()) {
                    return null;
                }
                String present = trailers.get(IF_VERSION);
                if (present != null) {
                    addresses.remove(server.address());
                    addresses.add(0, server.address());
                    return new Stale(present, TidelockException.describe(status), attempts > 0);
                }
                TidelockException error = TidelockException.of(status);
                if (error.code() != Code.UNREACHABLE) {
                    throw error;
                }
                // The time that a healthy call has already run does not count against its repeats.
                if (attempts++ == 0 || !method.getType().serverSendsOneMessage()) {
                    deadlineNanos = System.nanoTime() + patienceNanos;
                } else if (System.nanoTime() - deadlineNanos >= 0) {
                    throw error;
                }
                addresses.remove(server.address());
                addresses.add(server.address());
                Thread.sleep(RETRY_MILLIS);
            }
        } catch (InterruptedException e) {
            throw Futures.interrupted();
        }
    }

    private <T> Status exchange(
            Dialled server,
            MethodDescriptor<T, AdminReply> method,
            T request,
            Predicate<String> wantsMore,
            Metadata trailers)
            throws InterruptedException {
        BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        Traffic traffic = new Traffic();
        ClientCall<T, AdminReply> call =
                start(server.channel(), method, traffic.callOptions(), request, events, trailers);
        while (true) {
            long arrivals = traffic.arrivals();
            Object event = events.poll(PULSE_NANOS, TimeUnit.NANOSECONDS);
            if (event instanceof Status status) {
                return status;
            } else if (event instanceof AdminReply reply) {
                if (!wantsMore.test(reply.getJson())) {
                    return Status.OK;
                }
                call.request(1);
            } else if (traffic.arrivals() != arrivals) {
                // The server's ping waits behind this slow reply, and it would close a connection that says nothing.
                var unused = callNothing(server);
            } else if (!isAlive(server) && events.isEmpty()) {
                return Status.UNAVAILABLE.withDescription(server.address() + " is silent");
            }
        }
    }

    private static <T> ClientCall<T, AdminReply> start(
            ManagedChannel channel,
            MethodDescriptor<T, AdminReply> method,
            CallOptions options,
            T request,
            BlockingQueue<Object> events,
            Metadata trailers) {
        // If the caller is itself serving a gRPC call, that call's end would cancel each of our attempts.
        Context callers = Context.ROOT.attach();
        ClientCall<T, AdminReply> call;
        try {
            call = channel.newCall(method, options);
        } finally {
            Context.ROOT.detach(callers);
        }
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(AdminReply reply) {
                        events.add(reply);
                    }

                    @Override
                    public void onClose(Status status, Metadata sent) {
                        trailers.merge(sent);
                        events.add(status);
                    }
                },
                new Metadata());
        call.request(1);
        call.sendMessage(request);
        call.halfClose();
        return call;
    }

    /** A paused server's kernel still accepts a socket, but only a running one completes the HTTP/2 handshake. */
    private boolean isAlive(Dialled server) throws InterruptedException {
        List<Dialled> probe = List.of(connect(server.address()));
        try {
            return firstReady(probe, System.nanoTime() + SILENCE_NANOS) != null;
        } finally {
            probe.get(0).channel().shutdownNow();
        }
    }

    /** Dials the addresses one after another without hanging up on the slow ones, and keeps the first to answer. */
    private Dialled dial(List<String> addresses, long deadlineNanos) throws InterruptedException {
        List<Dialled> dialled = new ArrayList<>();
        String trouble = "no server has answered";
        try {
            for (int i = 0; ; i++) {
                String address = addresses.get(i % addresses.size());
                if (dialled.stream().noneMatch(other -> other.address().equals(address))) {
                    dialled.add(connect(address));
                }
                Dialled ready = firstReady(dialled, System.nanoTime() + DIAL_STAGGER_NANOS);
                if (ready != null) {
                    dialled.remove(ready);
                    return ready;
                }
                for (Dialled failed :
                        dialled.stream().filter(AdminClient::hasFailed).toList()) {
                    trouble = causeOfFailure(failed);
                    failed.channel().shutdownNow();
                    dialled.remove(failed);
                }
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new TidelockException(
                            Code.UNREACHABLE, "cannot reach the cluster at " + servers.options() + ": " + trouble);
                }
                if (i % addresses.size() == addresses.size() - 1) {
                    Thread.sleep(RETRY_MILLIS);
                }
            }
        } finally {
            dialled.forEach(loser -> loser.channel().shutdownNow());
        }
    }

    /** gRPC tells why a channel has failed only to a call, which it fails at once. */
    private static String causeOfFailure(Dialled failed) throws InterruptedException {
        return callNothing(failed).poll(RETRY_MILLIS, TimeUnit.MILLISECONDS) instanceof Status status
                ? TidelockException.describe(status)
                : failed.address() + " cannot be reached";
    }

    /** Starts a call that names no method, and returns its events. */
    private static BlockingQueue<Object> callNothing(Dialled server) {
        BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        start(
                server.channel(),
                AdminGrpc.getCallMethod(),
                CallOptions.DEFAULT,
                AdminRequest.getDefaultInstance(),
                events,
                new Metadata());
        return events;
    }

    private Dialled connect(String address) {
        return new Dialled(address, servers.builder(address).directExecutor().build());
    }

    /** Returns null at the deadline, or as soon as the newest has failed. */
    private static @Nullable Dialled firstReady(List<Dialled> dialled, long deadlineNanos) throws InterruptedException {
        while (true) {
            for (Dialled candidate : dialled) {
                if (candidate.channel().getState(true) == ConnectivityState.READY) {
                    return candidate;
                }
            }
            if (hasFailed(dialled.get(dialled.size() - 1)) || System.nanoTime() - deadlineNanos >= 0) {
                return null;
            }
            Thread.sleep(1);
        }
    }

    private static boolean hasFailed(Dialled server) {
        return server.channel().getState(false) == ConnectivityState.TRANSIENT_FAILURE;
    }
}
