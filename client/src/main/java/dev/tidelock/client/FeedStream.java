package dev.tidelock.client;

import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;

/**
 * A second stream, on which a follower sends a heavy reader its items. The leader sends whatever the reader does not
 * confirm in time, so nothing here watches for silence or tries again. Owned by the connection's loop.
 */
final class FeedStream extends ClientCall.Listener<Response> {
    private static final int REPORT_TICKS = Loop.ticks(50);

    private final Servers servers;
    private final String address;
    private final Link.Listener listener;
    private final Runnable onLost;
    private final FramedChannel channel;
    private final ClientCall<Request, Response> call;
    private long lastSeq;
    private long reported;
    private int unreportedTicks = REPORT_TICKS;
    private boolean closed;

    FeedStream(Servers servers, Open open, Link.Listener listener, Runnable onLost) {
        this.servers = servers;
        this.listener = listener;
        this.onLost = onLost;
        address = open.getFeed().getServer();
        channel = servers.channel(address);
        call = channel.newCall();
        call.start(this, new Metadata());
        call.request(Integer.MAX_VALUE);
        call.sendMessage(Request.newBuilder().setOpen(open).build());
    }

    /** Counts a tick, and says whether the report needs a request of its own. */
    boolean isReportDue() {
        return ++unreportedTicks >= REPORT_TICKS && received() > reported;
    }

    Request withReport(Request request) {
        reported = received();
        unreportedTicks = 0;
        return request.toBuilder().setReceived(reported).build();
    }

    void close() {
        closed = true;
        call.cancel("the feed has ended", null);
    }

    @Override
    public void onMessage(Response response) {
        if (!closed && response.getCompletedCount() > 0) {
            Completed last = response.getCompleted(response.getCompletedCount() - 1);
            lastSeq = last.getFirstSeq() + last.getStepsCount() - 1;
            listener.onResponse(response);
        }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        if (!closed) {
            if (status.getCode() == Status.Code.UNAVAILABLE) {
                servers.broken(address, channel);
            }
            onLost.run();
        }
    }

    private long received() {
        return Math.min(lastSeq, listener.settledThrough());
    }
}
