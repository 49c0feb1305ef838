package dev.tidelock.client.fake;

import com.google.protobuf.ByteString;
import dev.tidelock.client.fake.FakePort.Client;
import dev.tidelock.client.fake.FakePort.Waiting;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Partitioning;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Redirect;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The server's side of one session. Everything runs under the cluster's lock. */
final class FakeStream implements StreamObserver<Request> {
    private static final long NEVER_MILLIS = TimeUnit.DAYS.toMillis(1);

    final int server;

    private final FakeCluster cluster;
    private final ServerCallStreamObserver<Response> out;
    private Response.Builder unsent = Response.newBuilder();
    private Open open = Open.getDefaultInstance();
    private Client client = new Client();
    private boolean ended;

    FakeStream(FakeCluster cluster, int server, ServerCallStreamObserver<Response> out) {
        this.cluster = cluster;
        this.server = server;
        this.out = out;
        out.setOnCancelHandler(() -> {});
    }

    @Override
    public void onNext(Request request) {
        synchronized (cluster) {
            if (ended || cluster.isPaused(server)) {
                return;
            }
            cluster.requests.add(request);
            if (request.hasOpen()) {
                open(request.getOpen());
            } else {
                serve(request);
            }
            cluster.fire();
        }
    }

    @Override
    public void onError(Throwable cause) {
        onCompleted();
    }

    @Override
    public void onCompleted() {
        synchronized (cluster) {
            withdraw();
        }
    }

    String port() {
        return open.getPort();
    }

    void answer(Response response) {
        unsent.mergeFrom(response);
        cluster.unflushed.add(this);
    }

    void flush() {
        if (!ended && !cluster.isPaused(server) && !cluster.losingAnswers) {
            out.onNext(unsent.build());
        }
        unsent = Response.newBuilder();
    }

    void redirect() {
        end(Response.newBuilder()
                .setRedirect(
                        Redirect.newBuilder().setLeader(cluster.leaderAddress()).addAllFallbacks(cluster.addresses())));
    }

    void expire(long nowNanos) {
        for (Waiting head = client.head();
                head != null && head.stream() == this && head.deadlineNanos() - nowNanos <= 0;
                head = client.head()) {
            client.refuse("timeout");
        }
    }

    private void open(Open request) {
        Partitioning partitioning = cluster.partitioned.get(request.getPort());
        if (partitioning != null) {
            end(Response.newBuilder()
                    .setError(Error.newBuilder().setCode(Error.Code.BAD_REQUEST).setPartitioning(partitioning)));
            return;
        }
        FakePort port = cluster.ports.get(request.getPort());
        if (port == null) {
            fail(Error.Code.NO_SUCH_PORT, "there is no port " + request.getPort());
            return;
        }
        if (cluster.leader != server || cluster.disconnected.contains(request.getPort())) {
            redirect();
            return;
        }
        open = request;
        client = port.clients.computeIfAbsent(request.getClient(), name -> new Client());
        for (FakeStream other : List.copyOf(cluster.streams)) {
            if (request.getResume() && other.client == client) {
                other.fail(Error.Code.SUPERSEDED, "the client resumed elsewhere");
            }
        }
        cluster.streams.add(this);
        answer(Response.newBuilder()
                .setOpened(Opened.newBuilder()
                        .setIsPutPort(port.puts)
                        .setNextSeq(client.nextSeq)
                        .setDone(client.done)
                        .setWithdrawn(request.getWithdraw())
                        .setSavesRequests(cluster.savesRequests)
                        .setSavedThrough(client.nextSeq - 1)
                        .addAllFallbacks(cluster.addresses()))
                .build());
    }

    private void serve(Request request) {
        if (request.getDone() >= client.nextSeq) {
            fail(Error.Code.CONFLICT, "done passes an unsettled operation");
            return;
        }
        client.done = Math.max(client.done, request.getDone());
        client.kept.headMap(client.done, true).clear();
        for (Puts puts : request.getPutsList()) {
            for (int i = 0; i < puts.getValuesCount(); i++) {
                accept(
                        puts.getFirstSeq() + i,
                        puts.getValues(i),
                        puts.hasTimeoutMs() ? puts.getTimeoutMs() : NEVER_MILLIS);
            }
        }
        for (Takes takes : request.getTakesList()) {
            for (int i = 0; i < takes.getCount(); i++) {
                accept(takes.getFirstSeq() + i, null, takes.hasTimeoutMs() ? takes.getTimeoutMs() : NEVER_MILLIS);
            }
            if (cluster.savesRequests) {
                answer(Response.newBuilder()
                        .setSavedThrough(takes.getFirstSeq() + takes.getCount() - 1)
                        .build());
            }
        }
        while (request.getCancel() && client.head() != null) {
            client.refuse("cancelled");
        }
        if (request.getForget()) {
            cluster.port(open.getPort()).clients.remove(open.getClient());
            fail(Error.Code.FORGOTTEN, "the client was erased");
        } else if (request.getPing()) {
            answer(Response.newBuilder()
                    .setDoneSaved(client.done)
                    .setPingAfterMs(cluster.pingAfterMillis)
                    .build());
        }
    }

    private void accept(long seq, @Nullable ByteString value, long timeoutMillis) {
        Response kept = client.kept.get(seq);
        Error.Code rejection = seq <= client.done ? Error.Code.GONE : cluster.rejection(value);
        if (kept != null) {
            answer(kept);
        } else if (rejection != null) {
            Error error = Error.newBuilder()
                    .setCode(rejection)
                    .setMessage("rejected " + seq)
                    .build();
            answer(Response.newBuilder()
                    .addNotCompleted(NotCompleted.newBuilder().setSeq(seq).setRejected(error))
                    .build());
        } else {
            long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            client.waiting.put(seq, new Waiting(this, value, deadlineNanos));
        }
    }

    private void fail(Error.Code code, String message) {
        end(Response.newBuilder().setError(Error.newBuilder().setCode(code).setMessage(message)));
    }

    private void end(Response.Builder last) {
        if (!ended && !cluster.isPaused(server)) {
            out.onNext(last.build());
            out.onCompleted();
        }
        withdraw();
    }

    private void withdraw() {
        ended = true;
        cluster.streams.remove(this);
        client.waiting.values().removeIf(operation -> operation.stream() == this);
    }
}
