package dev.tidelock.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each line stands for a request. */
class IntakeTest {
    private static final long GAP_MILLIS = 60;

    private final ServerLoop loop = ServerLoop.start();
    private final Network network = new Network(loop);
    private final EventLoopGroup threads = Sockets.newThreads(new DefaultThreadFactory("intake"));
    private final BlockingQueue<Long> dates = new LinkedBlockingQueue<>();
    private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> woken = new CompletableFuture<>();
    private final Socket client = new Socket();

    private void connect(Intakes intakes) throws Exception {
        connect(intakes::of, _ -> {});
    }

    private void connect(Function<Channel, Intake> intakes, Consumer<Channel> beforeActive) throws Exception {
        Channel listener = new ServerBootstrap()
                .group(threads)
                .channelFactory(Sockets.LISTENERS)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Intake intake = intakes.apply(channel);
                        channel.pipeline().addLast(intake, new LineBasedFrameDecoder(100), new Lines(intake));
                        accepted.complete(channel);
                        beforeActive.accept(channel);
                    }
                })
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sync()
                .channel();
        client.setTcpNoDelay(true);
        client.connect(listener.localAddress());
        assumeTrue(Sockets.areDated(accepted.join()));
    }

    @AfterEach
    void stop() throws IOException {
        woken.complete(true);
        client.close();
        threads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
        network.close();
        loop.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"another\n", "part of another"})
    void laterBytesDoNotMakeARequestNewer(String later) throws Exception {
        connect(Intakes.exact(network.liveness()));
        stall();
        send("put\n");
        long resumedNanos = pause();
        send(later);
        woken.complete(true);

        assertThat(nextDate()).isLessThan(resumedNanos);
    }

    @Test
    void norWhileARunningThreadLeavesTheSocketUnread() throws Exception {
        connect(Intakes.exact(network.liveness()));
        Channel channel = accepted.join();
        channel.eventLoop().submit(() -> channel.pipeline().addLast(new Full())).sync();
        send("first\n");
        var _ = nextDate();
        pause();
        send("put\n");
        long resumedNanos = pause();
        send("another\n");
        channel.config().setAutoRead(true);

        assertThat(nextDate()).isLessThan(resumedNanos);
    }

    @Test
    void aRequestThatComesDuringAStallIsNoOlderThanItself() throws Exception {
        connect(Intakes.exact(network.liveness()));
        stall();
        long resumedNanos = pause();
        send("p");
        send("ut\n");
        long nextNanos = pause();
        boolean wasLive = network.liveness().isLive();
        woken.complete(true);

        long date = nextDate();
        assumeTrue(wasLive && network.liveness().isLive(), "the whole test has stood still");
        assertThat(date).isBetween(resumedNanos, nextNanos);
    }

    @Test
    void aRoughDateSeesAShortStallToo() throws Exception {
        connect(Intakes.rough(network.liveness()));
        stall();
        send("undeploy\n");
        long overtakenNanos = pause();
        woken.complete(true);

        assertThat(nextDate()).isLessThan(overtakenNanos);
    }

    @Test
    void andOneThatBeginsJustAfterARead() throws Exception {
        connect(Intakes.rough(network.liveness()));
        Channel channel = accepted.join();
        var stalled = new CompletableFuture<Boolean>();
        var afterRead = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                stalled.complete(true);
                woken.join();
                context.fireChannelReadComplete();
            }
        };
        channel.eventLoop().submit(() -> channel.pipeline().addFirst(afterRead)).sync();
        send("describe\n");
        var _ = nextDate();
        stalled.join();
        send("undeploy\n");
        long overtakenNanos = pause();
        woken.complete(true);

        assertThat(nextDate()).isLessThan(overtakenNanos);
    }

    @Test
    void aGreetingDoesNotMakeAConnectionNewer() throws Exception {
        connect(Intakes.rough(network.liveness())::of, channel -> {
            woken.join();
            var _ = channel.writeAndFlush(Unpooled.copiedBuffer("settings", US_ASCII));
        });
        send("undeploy\n");
        long overtakenNanos = pause();
        woken.complete(true);

        assertThat(nextDate()).isLessThan(overtakenNanos);
    }

    /**
     * Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. The pulse is so
     * slow that this stall is a brief one.
     */
    @Test
    void aBriefStallDoesNotMakeARequestNewer() throws Exception {
        connect(
                channel -> new Intake(
                        channel, () -> new Pulse(channel.eventLoop(), Duration.ofDays(1)), network.liveness(), true),
                _ -> {});
        stall();
        send("put\n");
        long resumedNanos = pause();
        woken.complete(true);

        long date = nextDate();
        assertThatThrownBy(() -> assertThat(date).isLessThan(resumedNanos)).isInstanceOf(AssertionError.class);
    }

    private void stall() {
        var stalled = new CompletableFuture<Boolean>();
        accepted.join().eventLoop().execute(() -> {
            stalled.complete(true);
            woken.join();
        });
        stalled.join();
    }

    /** Returns a time that is well clear of what came before, and of what follows. */
    private static long pause() throws InterruptedException {
        MILLISECONDS.sleep(GAP_MILLIS);
        long middle = System.nanoTime();
        MILLISECONDS.sleep(GAP_MILLIS);
        return middle;
    }

    private void send(String text) throws IOException {
        client.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private long nextDate() throws InterruptedException {
        return requireNonNull(dates.poll(30, SECONDS));
    }

    private final class Lines extends SimpleChannelInboundHandler<Object> {
        private final Intake intake;

        Lines(Intake intake) {
            this.intake = intake;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object line) {
            long date = intake.begin().get().arrivedNanos();
            context.fireChannelRead(date);
            dates.add(date);
        }
    }

    /** Stops the reading, as a long pipeline does. */
    private static final class Full extends SimpleChannelInboundHandler<Long> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Long date) {
            context.channel().config().setAutoRead(false);
        }
    }
}
