package dev.tidelock.server.tunnel;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.memory.SharedPool;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One end of a two-way stream of messages between servers, with flow control. Messages arrive in order and without gaps:
 * if one may have been lost, or has no room, the tunnel breaks at both ends. It belongs to one network thread.
 */
public final class Tunnel {
    /** A writer pauses once this much is unread at the other end. */
    private static final int WINDOW_BYTES = 1 << 20;

    /** What a message counts beyond its bytes, so that empty ones are limited too. */
    private static final int OVERHEAD_BYTES = 128;

    /** A reader reports this much at a time. */
    private static final int CREDIT_BYTES = WINDOW_BYTES / 4;

    /** How a tunnel has ended. */
    public enum Ending {
        /** The client has ended its stream, and so withdraws its requests. */
        BY_CLIENT,
        OTHERWISE
    }

    /** The messages of one direction that this server holds, counted towards a pool. */
    private final class Held {
        private static final int FREE_BYTES = 16 << 10;

        private final SharedPool.Claim claim;
        private long bytes;

        Held(SharedPool pool) {
            claim = pool.new Claim(Tunnel.this::abort);
        }

        boolean tryAdd(long moreBytes) {
            if (bytes + moreBytes > FREE_BYTES) {
                if (!claim.tryHold("", bytes, bytes + moreBytes)) {
                    return false;
                }
                claim.awaitClient();
            }
            bytes += moreBytes;
            return true;
        }

        void add(long moreBytes) {
            count(bytes + moreBytes);
        }

        void remove(long lessBytes) {
            count(Math.max(0, bytes - lessBytes));
        }

        private void count(long nowBytes) {
            long before = bytes;
            bytes = nowBytes;
            if (bytes > FREE_BYTES) {
                claim.hold(bytes);
                claim.awaitClient();
            } else if (before > FREE_BYTES) {
                claim.release();
            }
        }
    }

    final EventExecutor thread;

    private final SendQueue queue;
    private final long id;
    private final CompletableFuture<ByteString> life;
    private final Held incoming;
    private final Held outgoing;
    private final Queue<ByteString> unread = new ArrayDeque<>(2);

    private Runnable listener = () -> {};
    private long windowBytes = WINDOW_BYTES;
    private int lastReadBytes;
    private int uncreditedBytes;
    private @Nullable Ending ending;

    /** {@code life} is the call that opened it. Its end, on any thread, ends the tunnel on both servers. */
    Tunnel(
            SendQueue queue,
            long id,
            CompletableFuture<ByteString> life,
            EventExecutor thread,
            SharedPool incomingPool,
            SharedPool outgoingPool) {
        this.queue = queue;
        this.id = id;
        this.life = life;
        this.thread = thread;
        incoming = new Held(incomingPool);
        outgoing = new Held(outgoingPool);
    }

    /** Sets what runs when there is more to read, more room to write, or an ending. */
    public void onChange(Runnable action) {
        listener = action;
    }

    /** Once the tunnel has ended it is, and drops what is written. */
    public boolean isWritable() {
        return ending != null || windowBytes > 0;
    }

    public void write(ByteString message) {
        if (admits(outgoing, cost(message))) {
            send(message);
        }
    }

    /** For a message that the pool has let in already. Asked again, it would count the message against itself. */
    public void writeAdmitted(ByteString message) {
        if (isOpen()) {
            outgoing.add(cost(message));
            send(message);
        }
    }

    private void send(ByteString message) {
        int bytes = cost(message);
        windowBytes -= bytes;
        queue.send(Tunnels.message(Tunnels.DATA, id, message), life, received -> {
            if (received) {
                thread.execute(() -> outgoing.remove(bytes));
            } else {
                abort();
            }
        });
    }

    /** The next message, if one is there. The call also says that the caller is done with the one before. */
    public @Nullable ByteString read() {
        if (lastReadBytes > 0) {
            incoming.remove(lastReadBytes);
            uncreditedBytes += lastReadBytes;
        }
        if (uncreditedBytes >= CREDIT_BYTES && ending == null) {
            signal(Tunnels.CREDIT, uncreditedBytes);
            uncreditedBytes = 0;
        }
        ByteString message = unread.poll();
        lastReadBytes = message == null ? 0 : cost(message);
        return message;
    }

    /** Null until the tunnel has ended, and all before that has been read. */
    public @Nullable Ending ending() {
        return unread.isEmpty() ? ending : null;
    }

    /** The other end learns of it after all that was written. Each end must be closed. */
    public void close(Ending how) {
        if (ending == null) {
            ending = how;
            signal(Tunnels.END, how == Ending.BY_CLIENT ? 1 : 0);
        }
        unread.clear();
        incoming.remove(Long.MAX_VALUE);
    }

    void received(ByteString message) {
        if (admits(incoming, cost(message))) {
            unread.add(message);
            listener.run();
        }
    }

    void credited(int bytes) {
        windowBytes += bytes;
        listener.run();
    }

    void closedByPeer(Ending how) {
        if (ending == null) {
            ending = how;
        }
        abort();
    }

    void lifeEnded() {
        outgoing.remove(Long.MAX_VALUE);
        if (ending == null) {
            ending = Ending.OTHERWISE;
            unread.clear();
        }
        listener.run();
    }

    private boolean isOpen() {
        return ending == null && !life.isDone();
    }

    private boolean admits(Held direction, int bytes) {
        if (!isOpen()) {
            return false;
        }
        boolean hasRoom = direction.tryAdd(bytes);
        if (!hasRoom) {
            abort();
        }
        return hasRoom;
    }

    private void signal(byte kind, int number) {
        queue.send(Tunnels.message(kind, id, number), life, received -> {
            if (!received) {
                abort();
            }
        });
    }

    /** Any thread. */
    private void abort() {
        life.cancel(false);
    }

    private static int cost(ByteString message) {
        return OVERHEAD_BYTES + message.size();
    }
}
