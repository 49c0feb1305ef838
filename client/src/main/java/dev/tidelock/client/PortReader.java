package dev.tidelock.client;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes items from one port. A null timeout waits for as long as it takes, through any failover.
 *
 * <p>The cluster keeps each item until it is {@linkplain #acknowledge acknowledged}, and gives it again, with the same
 * {@code seq}, to the next session of this name. Items go to callers in the order of their calls. If one stops waiting,
 * by an unknown outcome, an interrupt, or a cancel or timeout of its future, the next caller gets its item.
 *
 * <p>At a port with partitions it gathers from all of them, and the order holds within each. See {@link SessionOptions#takingAhead}.
 */
public final class PortReader extends PortSession {
    /** Null if it has one partition. */
    private final @Nullable Gathering gathering;

    /** By partition. */
    private final Map<Integer, Subscription> subscriptions;

    private boolean subscribed;

    PortReader(Partitions partitions) {
        this(partitions, new ConcurrentHashMap<>(2));
    }

    private PortReader(Partitions partitions, Map<Integer, Subscription> subscriptions) {
        super(partitions);
        this.subscriptions = subscriptions;
        gathering = partitions.all.size() == 1 ? null : new Gathering(partitions);
    }

    /** Take either from the whole or from its partitions, since each keeps its own order. */
    @Override
    public PortReader partition(int index) {
        return new PortReader(partitions.await(index), subscriptions);
    }

    public Outcome take() {
        return take(null);
    }

    public Outcome take(@Nullable Duration timeout) {
        Loop.refuseToBlock();
        Pending pending = new Pending();
        Call call = start(new Call(pending, timeout, true));
        try {
            return Futures.await(pending.outcome);
        } catch (TidelockException e) {
            if (gathering != null ? gathering.abandon(call) : partitions.only().abandon(call)) {
                throw e;
            }
            // If this was an interrupt, the answer has won the race with it.
            return Futures.awaitUninterruptibly(pending.outcome);
        }
    }

    public CompletableFuture<Outcome> takeAsync() {
        return takeAsync(null);
    }

    public CompletableFuture<Outcome> takeAsync(@Nullable Duration timeout) {
        Pending pending = new Pending();
        Call call = new Call(pending, timeout, true);
        if (gathering != null) {
            gathering.take(call, 1);
            return CallerFuture.of(
                    pending.outcome,
                    () -> gathering.abandon(call),
                    () -> Futures.awaitUninterruptibly(pending.outcome));
        }
        Session session = partitions.only();
        call.claimsLater = true;
        start(call);
        return CallerFuture.of(pending.outcome, () -> session.revoke(call), () -> session.claim(call));
    }

    /**
     * Grants {@code count} takes at the cost of one, and returns the first {@code seq}, or 0 if there are several partitions. From a callback, ask for no
     * more than there is {@link #room} for.
     */
    public long take(int count, @Nullable Duration timeout, Callback callback) {
        int window = partitions.options.window();
        if (count < 1 || count > window) {
            throw new IllegalArgumentException("the count must be from 1 to " + window + ", not " + count);
        }
        Call call = new Call(callback, timeout, false);
        if (gathering == null) {
            return partitions.only().take(call, count);
        }
        gathering.take(call, count);
        return 0;
    }

    /**
     * Keeps enough takes outstanding for the port's rate, within the window, until the reader is closed. Any other end is an error for
     * the callback. It returns once the first takes have their {@link #receipt}, unless a callback calls it or the cluster is down.
     */
    public void subscribe(Callback callback) {
        startSubscription(callback);
        awaitReceipt();
    }

    private synchronized void startSubscription(Callback callback) {
        if (subscribed || partitionIndexes().stream().anyMatch(subscriptions::containsKey)) {
            throw new IllegalStateException("the reader of " + port() + " already has a subscription");
        }
        subscribed = true;
        Consumer<Session> start = session -> {
            Subscription started = new Subscription(session, callback);
            subscriptions.put(session.partition, started);
            started.start();
        };
        if (gathering == null) {
            start.accept(partitions.only());
            return;
        }
        for (Partition partition : partitions.all) {
            partition.whenOpen(start, error -> {
                if (!partitions.closing().isDone()) {
                    callback.onError(0, error);
                }
            });
        }
    }

    /** Waits for as long as an opening may. The takes themselves tell of any error. */
    void awaitReceipt() {
        if (!Loop.mayBlock()) {
            return;
        }
        try {
            long patienceMillis = partitions.servers.options().connectTimeout().toMillis();
            var unused = partitions.receipt(true).get(patienceMillis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException toldOtherwise) {
            // The takes go on waiting, or end with the cause.
        }
    }

    /**
     * With several partitions, more items may come than were asked for. From now on the callback gets those, in place of later
     * callers. A reader without a name may then take before a {@code lossy} or a priority.
     */
    public void onSurplus(Callback callback) {
        if (gathering != null) {
            gathering.onSurplus(callback);
        }
    }

    /** See {@link Gathering#limitTakes}. */
    void limitTakes(IntUnaryOperator byPartition) {
        if (gathering != null) {
            gathering.limitTakes(byPartition);
        }
    }

    /** Starts the takes that have been asked for, as far as their limits allow by now. */
    void placeTakes() {
        if (gathering != null) {
            gathering.placeTakes();
        }
    }

    /** Ask once it has been closed. */
    public Leftovers leftovers() {
        return partitions.all.stream()
                .map(Partition::ready)
                .filter(Objects::nonNull)
                .map(Session::leftovers)
                .reduce(Leftovers.NONE, Leftovers::plus);
    }

    /** Says that an item has been dealt with. Each item needs its own call, in any order. */
    public void acknowledge(Outcome taken) {
        Session session = partitions.get(taken.partition()).ready();
        if (session == null) {
            throw new IllegalArgumentException(
                    "partition " + taken.partition() + " of " + port() + " has given nothing");
        }
        acknowledge(session, taken.seq());
    }

    /** The same by its number, if there is one partition. */
    public void acknowledge(long seq) {
        acknowledge(partitions.only(), seq);
    }

    @Override
    public void cancel() {
        if (gathering != null) {
            gathering.cancel();
        }
        super.cancel();
    }

    @Override
    public CompletableFuture<Boolean> receipt() {
        placeTakes();
        return super.receipt();
    }

    /** With several partitions, a take waits for none that is full. */
    @Override
    public int room() {
        if (gathering == null) {
            return super.room();
        }
        return isOpen() ? Math.max(0, partitions.options.window() - gathering.callers()) : 0;
    }

    private void acknowledge(Session session, long seq) {
        session.acknowledge(seq);
        Subscription running = subscriptions.isEmpty() ? null : subscriptions.get(session.partition);
        if (running != null) {
            running.refill();
        } else if (gathering != null) {
            gathering.acknowledged();
        }
    }

    private Call start(Call call) {
        if (gathering != null) {
            gathering.take(call, 1);
        } else {
            partitions.only().take(call, 1);
        }
        return call;
    }
}
