package dev.tidelock.cli.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * One direction of a tunnel: passes on what its channel reads, and then its end, after a fixed delay.
 *
 * <p>While the link is blocked, bytes are held, as TCP would hold them for retransmission, so the connection goes on at
 * once when it heals. Both channels of a tunnel share one event loop, which owns all state here.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which the other direction sees.
final class DelayLine extends ChannelInboundHandlerAdapter {
    /** Plays the part of the TCP window: enough for 1 GB/s at a delay of 8 ms. */
    private static final long HELD_BYTES_MAX = 8 << 20;
    /**
     * Waking a thread costs more than copying a message, so due times are rounded down to a grid, and one wake-up serves
     * all the tunnels of an event loop. Being early also offsets the time that the extra hop takes.
     */
    private static final long GRID_NANOS = 500_000;

    private record Chunk(long dueNanos, ByteBuf bytes) {}

    private final Channel source;
    private final Channel sink;
    private final long delayNanos;
    private final BooleanSupplier blocked;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private long heldBytes;
    private boolean timerSet;

    DelayLine(Channel source, Channel sink, long delayNanos, BooleanSupplier blocked) {
        this.source = source;
        this.sink = sink;
        this.delayNanos = delayNanos;
        this.blocked = blocked;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (bytes.isReadable()) {
            chunks.add(new Chunk(dueNanos(), bytes));
            // Capacity, because a small read into a large buffer holds all of it.
            account(bytes.capacity());
        } else {
            bytes.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        deliver();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        chunks.add(new Chunk(dueNanos(), Unpooled.EMPTY_BUFFER));
        deliver();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Killed servers reset their connections, which is routine here.
        context.close();
    }

    /** Sends what is due, unless the link is blocked, and sets a timer for the rest. */
    void deliver() {
        if (blocked.getAsBoolean()) {
            return;
        }
        long nowNanos = System.nanoTime();
        boolean wrote = false;
        while (!chunks.isEmpty() && chunks.getFirst().dueNanos() - nowNanos <= 0) {
            ByteBuf bytes = chunks.removeFirst().bytes();
            int capacity = bytes.capacity();
            sink.write(bytes).addListener(capacity == 0 ? ChannelFutureListener.CLOSE : _ -> account(-capacity));
            wrote = true;
        }
        if (wrote) {
            sink.flush();
        }
        if (!chunks.isEmpty() && !timerSet) {
            timerSet = true;
            source.eventLoop().schedule(this::onTimer, chunks.getFirst().dueNanos() - nowNanos, TimeUnit.NANOSECONDS);
        }
    }

    private long dueNanos() {
        return Math.floorDiv(System.nanoTime() + delayNanos, GRID_NANOS) * GRID_NANOS;
    }

    private void onTimer() {
        timerSet = false;
        deliver();
    }

    private void account(long bytes) {
        heldBytes += bytes;
        source.config().setAutoRead(heldBytes < HELD_BYTES_MAX);
    }
}
