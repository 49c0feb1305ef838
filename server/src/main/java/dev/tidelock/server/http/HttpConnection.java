package dev.tidelock.server.http;

import com.google.protobuf.ByteString;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.admin.TraceFeed;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Connections;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.metrics.Metrics;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP connection. Its requests are answered one at a time, in order, and withdrawn when it closes. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int PIPELINED_REQUESTS = 32;
    private static final long PROBE_MILLIS = 1000;
    private static final int PIECE_BYTES = 64 << 10;
    private static final String PAGE_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'";

    final Bulk bulk;

    private final Routes routes;
    private final Requester requester;
    private final AdminApi admin;
    private final Metrics metrics;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(2);

    private @Nullable Arrival arriving;
    private @Nullable CompletableFuture<? extends Reply> answering;
    private @Nullable TraceFeed feed;
    private boolean probing;
    private boolean midRequest;

    HttpConnection(Connections connections, Routes routes, Requester requester, AdminApi admin, Metrics metrics) {

        bulk = new Bulk(connections, arrivals::size);
        this.routes = routes;
        this.requester = requester;
        this.admin = admin;
        this.metrics = metrics;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Connections.setIdle(context.channel(), true);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        bulk.decoded(part);
        if (part instanceof HttpRequest head) {
            arriving = new Arrival(head, routes, requester.thread(), () -> answerNext(context));
            arrivals.add(arriving);
            Connections.setIdle(context.channel(), false);
        }
        if (part instanceof HttpContent piece && arriving != null) {
            arriving.add(piece);
        }
        regulateReading(context);
    }

    /** A request that the network held may come together with its close, which is then read first. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        makeWayIfMidRequest(context);
        context.executor().execute(() -> answerNext(context));
        context.fireChannelReadComplete();
    }

    /** A request that has not all arrived has done nothing, so a client that stalls keeps nobody out with it. */
    private void makeWayIfMidRequest(ChannelHandlerContext context) {
        if (!arrivals.isEmpty() && hasNothingToAnswer()) {
            midRequest = true;
            Connections.setIdle(context.channel(), true);
        }
    }

    /** Reading goes on while a request waits, since that is how a closed connection is noticed. */
    private void regulateReading(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(arrivals.size() < PIPELINED_REQUESTS);
        probeWhileNotReading(context);
    }

    private boolean hasNothingToAnswer() {
        return answering == null && (arrivals.isEmpty() || !arrivals.element().isComplete());
    }

    private void answerNext(ChannelHandlerContext context) {
        regulateReading(context);
        Arrival next = arrivals.peek();
        if (answering != null
                || next == null
                || !next.isComplete()
                || !context.channel().isActive()) {
            return;
        }
        if (midRequest) {
            midRequest = false;
            Connections.setIdle(context.channel(), false);
        }
        answering = next.answer(requester);
        var _ = answering.whenCompleteAsync(
                (reply, thrown) -> {
                    if (context.channel().isActive()) {
                        send(context, thrown == null ? reply : Reply.error(ApiException.from(thrown)));
                    }
                },
                context.executor());
    }

    /** A close can lie behind requests that are not read. An interim response has the client's system report it. */
    private void probeWhileNotReading(ChannelHandlerContext context) {
        if (probing || arrivals.size() < PIPELINED_REQUESTS) {
            return;
        }
        probing = true;
        Arrival first = arrivals.element();
        Runnable probe = () -> {
            probing = false;
            boolean waits = first.equals(arrivals.peek()) && answering != null && !answering.isDone();
            if (waits && context.channel().isWritable()) {
                var interim = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
                var _ = context.writeAndFlush(interim).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            }
            probeWhileNotReading(context);
        };
        var _ = context.executor().schedule(probe, PROBE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void send(ChannelHandlerContext context, Reply reply) {
        switch (reply) {
            case Reply.Whole whole -> sendWhole(context, whole);
            case Reply.Steps steps ->
                feed = new TraceFeed(admin, steps.request(), steps.pass(), context.executor(), new StepLines(context));
        }
    }

    private void sendWhole(ChannelHandlerContext context, Reply.Whole reply) {
        ByteString body = reply.body();
        var status = HttpResponseStatus.valueOf(reply.status());
        boolean small = body.size() <= Requester.SMALL_ANSWER_BYTES;
        HttpResponse response = small
                ? new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body.toByteArray()))
                : new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
        describe(response, reply.contentType());
        if (!reply.allowed().isEmpty()) {
            response.headers().set(HttpHeaderNames.ALLOW, String.join(", ", reply.allowed()));
        }
        HttpUtil.setContentLength(response, body.size());
        Arrival answered = arrivals.remove();
        answered.release();
        HttpUtil.setKeepAlive(response, !answered.isMalformed());
        ChannelFuture written = context.write(response);
        if (!small) {
            requester.room().startWriting(body.size());
            written = context.write(new HttpChunkedInput(new ChunkedStream(body.newInput(), PIECE_BYTES)));
        }
        // The next request waits for this write, so a client that never reads is held to one response.
        written.addListener(write -> {
            requester.room().release();
            if (write.isSuccess()) {
                answering = null;
                Connections.setIdle(context.channel(), arrivals.isEmpty());
                makeWayIfMidRequest(context);
                answerNext(context);
            } else {
                var _ = context.close();
            }
        });
        context.flush();
    }

    private void describe(HttpResponse response, String contentType) {
        int status = response.status().code();
        metrics.httpResponse(status);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("x-content-type-options", "nosniff");
        if (contentType.startsWith("text/html") || contentType.startsWith("image/")) {
            response.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, PAGE_POLICY);
        }
        if (status == HttpResponseStatus.UNAUTHORIZED.code()) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (answering != null) {
            answering.cancel(false);
        }
        if (feed != null) {
            feed.stop();
        }
        requester.room().release();
        arrivals.forEach(Arrival::release);
        arrivals.clear();
        arriving = null;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (answering == null
                && (event instanceof IdleStateEvent || (event.equals(Connections.CROWDED) && hasNothingToAnswer()))) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets and failed handshakes are the client's affair, and would flood the log.
        LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
        var _ = context.close();
    }

    /** Writes a trace as JSON Lines. */
    private final class StepLines implements TraceFeed.Reader {
        private final ChannelHandlerContext context;
        private boolean started;

        StepLines(ChannelHandlerContext context) {
            this.context = context;
        }

        @Override
        public void started() {
            started = true;
            var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            describe(response, "application/jsonl");
            HttpUtil.setTransferEncodingChunked(response, true);
            var _ = context.writeAndFlush(response);
        }

        @Override
        public boolean hasRoom() {
            return context.channel().isWritable();
        }

        @Override
        public void step(ByteString json) {
            var _ = context.writeAndFlush(
                    new DefaultHttpContent(Unpooled.wrappedBuffer(json.toByteArray(), new byte[] {'\n'})));
        }

        @Override
        public void failed(ApiException cause) {
            if (started) {
                var _ = context.close();
            } else {
                sendWhole(context, Reply.error(cause));
            }
        }
    }
}
