package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.Window.Slot;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client on one port: it numbers operations, sends them in batches, and repeats them on each new stream.
 *
 * <p>Any thread may submit and acknowledge, under this object's lock. The rest runs on the loop, which calls callbacks
 * only after it has let go of the lock. Closing cancels what waits, then saves {@code done} or forgets the client.
 */
final class Session implements Link.Listener {
    private static final int LAZY_DONE_TICKS = Loop.ticks(500);
    private static final int EXPIRY_TICKS = Loop.ticks(100);
    private static final int CLOSE_TICKS = Loop.ticks(5_000);
    private static final int MAX_BACK_OFF_TICKS = Loop.ticks(200);

    final String port;
    final SessionOptions options;

    private final boolean puts;
    final Servers servers;
    private final EventLoop loop;
    private final Link link;
    private final Window window;
    private final Answers answers;
    private final Pacer pacer = new Pacer();
    private final Consumer<Session> onEnd;
    private final Runnable ticker = this::tick;
    private final Runnable flusher = this::flush;
    private final CompletableFuture<Session> opened = new CompletableFuture<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Done done = new Done(this::released);

    private Opened atOpen = Opened.getDefaultInstance();
    private @Nullable TidelockException failure;
    private long firstSeq;
    private long releasedByCaller;
    private int blockedCallers;
    private long unsentBytes;
    private long ticks;
    private long closingSinceTick = -1;
    private long backOffUntilTick;
    private int backOffTicks;
    private boolean flushSoon;
    private boolean flushLater;
    private boolean hasTimeouts;
    private boolean cancelWanted;
    private boolean forgetSent;

    Session(Servers servers, String port, SessionOptions options, boolean puts, Consumer<Session> onEnd) {
        this.servers = servers;
        this.port = port;
        this.options = options;
        this.puts = puts;
        this.onEnd = onEnd;
        loop = servers.loop().executor();
        window = new Window(options.window());
        answers = new Answers(window);
        boolean resume = !options.forgetOnClose() && !options.shared();
        Open open = Open.newBuilder()
                .setPort(port)
                .setClient(options.client())
                .setResume(resume)
                .setAcceptsFeeds(!puts && !options.shared())
                .setNear(servers.options().addresses().get(0))
                .build();
        link = new Link(servers, open, this);
    }

    CompletableFuture<Session> open() {
        loop.execute(() -> {
            servers.loop().addTicker(ticker);
            link.start();
        });
        return opened;
    }

    synchronized Opened atOpen() {
        return atOpen;
    }

    synchronized long nextSeq() {
        return window.next();
    }

    synchronized int unsettled() {
        return window.unsettled();
    }

    synchronized boolean isBacklogged() {
        return window.isBacklogged();
    }

    /** How many operations fit the window now. None do once the session is closing. */
    synchronized int room() {
        return failure != null || isClosing() ? 0 : window.room();
    }

    /** Waits for room, adds {@code count} puts of the value or takes, and returns the first {@code seq}. */
    synchronized long submit(@Nullable Payload value, int count, @Nullable Duration timeout, Callback callback) {
        if (count < 1 || count > options.window()) {
            throw new IllegalArgumentException("the count must be from 1 to " + options.window() + ", not " + count);
        }
        long timeoutNanos = timeout == null ? Window.NO_TIMEOUT : Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
        long nowNanos = System.nanoTime();
        awaitRoom(count, timeoutNanos, nowNanos);
        long seq = window.next();
        for (int i = 0; i < count; i++) {
            window.add(value, timeoutNanos, callback, nowNanos);
        }
        hasTimeouts |= timeout != null;
        unsentBytes += value == null ? 0 : value.bytes().size();
        if (unsentBytes >= Window.MESSAGE_BYTES || window.room() == 0) {
            flushIn(0);
        } else if (!flushSoon && !flushLater) {
            flushIn(pacer.delayNanos(window.unsettled() > window.unsent(), nowNanos));
        }
        return seq;
    }

    synchronized void acknowledge(long seq) {
        if (seq < window.first()) {
            return;
        }
        Slot slot = window.slot(seq);
        if (!window.holds(seq) || !slot.settled || slot.early != null) {
            throw new IllegalArgumentException("take " + seq + " on " + port + " has not been answered");
        }
        window.release(slot);
        wakeCallers();
        if (isClosing() || done.isUrgent()) {
            flushIn(0);
        }
    }

    /** The mark on each operation lets the cancellation outlive a failover: it is repeated with no time left. */
    synchronized void cancel() {
        for (long seq = window.first(); seq < window.next(); seq++) {
            Slot slot = window.slot(seq);
            if (!slot.settled && slot.overdueNanos(System.nanoTime()) < 0) {
                slot.submittedNanos = System.nanoTime();
                slot.timeoutNanos = 0;
                hasTimeouts = true;
                cancelWanted = true;
            }
        }
        flushIn(0);
    }

    synchronized void releaseThrough(long seq) {
        releasedByCaller = Math.max(releasedByCaller, seq);
        flushIn(0);
    }

    synchronized CompletableFuture<Void> saveDone() {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        flushIn(0);
        return done.whenSaved();
    }

    synchronized CompletableFuture<Void> close() {
        if (!isClosing() && failure == null) {
            closingSinceTick = ticks;
            done.sendAgain();
            cancel();
            wakeCallers();
        }
        return ended;
    }

    @Override
    public void onOpened(Opened state) {
        if (state.getIsPutPort() != puts) {
            end(new TidelockException(
                    Code.WRONG_DIRECTION, port + (puts ? " is an output: take from it" : " is an input: put to it")));
            return;
        }
        synchronized (this) {
            if (firstSeq == 0) {
                atOpen = state;
                long resumeAt = puts || options.shared() ? state.getNextSeq() : state.getDone() + 1;
                firstSeq = options.firstSeq() > 0 ? options.firstSeq() : resumeAt;
                window.startAt(firstSeq);
            }
            for (long seq = window.first(); seq < window.next(); seq++) {
                window.sendAgain(seq);
            }
            done.sendAgain();
            backOffUntilTick = 0;
            cancelWanted = false;
            forgetSent = false;
            flushIn(0);
        }
        opened.complete(this);
    }

    @Override
    public void onResponse(Response response) {
        try {
            apply(response);
        } catch (TidelockException e) {
            end(e);
        }
        answers.deliver();
    }

    @Override
    public synchronized long settledThrough() {
        return answers.settledThrough();
    }

    @Override
    public void onWritable() {
        synchronized (this) {
            if (!flushLater) {
                flushIn(0);
            }
        }
    }

    @Override
    public void onFailed(TidelockException error) {
        end(error);
    }

    private synchronized void apply(Response response) {
        long nowNanos = System.nanoTime();
        if (puts && response.getCompletedCount() > 0 && window.unsettled() > 0) {
            pacer.answered(nowNanos - window.slot(window.first()).submittedNanos, response.getRequestGapMs());
        }
        boolean wasFull = window.flight.isFull();
        long flightBytes = window.flight.bytes();
        long waitedNanos = nowNanos - window.slot(window.first()).sentNanos;
        for (Completed run : response.getCompletedList()) {
            done.took(answers.completed(run));
            backOffTicks = 0;
        }
        for (NotCompleted answer : response.getNotCompletedList()) {
            if (answers.notCompleted(answer, nowNanos) && ticks >= backOffUntilTick) {
                backOffTicks = Math.min(MAX_BACK_OFF_TICKS, backOffTicks * 2 + 1);
                backOffUntilTick = ticks + backOffTicks;
            }
        }
        done.saved(response.getDoneSaved());
        window.flight.answered(flightBytes, waitedNanos);
        if (isClosing() || (wasFull && window.unsent() > 0)) {
            flushIn(0);
        }
        wakeCallers();
    }

    private void tick() {
        String trouble = null;
        boolean expectsAnswers;
        synchronized (this) {
            ticks++;
            if (firstSeq == 0
                    && ticks * Loop.TICK_MILLIS
                            > servers.options().connectTimeout().toMillis()) {
                trouble = "cannot open " + port + " at " + servers.options() + ": " + link.trouble();
            } else if (isClosing() && ticks - closingSinceTick > CLOSE_TICKS) {
                trouble = "closed before the outcome was known: " + link.trouble();
            }
            if (hasTimeouts && ticks % EXPIRY_TICKS == 0) {
                hasTimeouts = answers.expire(System.nanoTime(), link.trouble());
            }
            if (ticks == backOffUntilTick || (ticks % LAZY_DONE_TICKS == 0 && done.isUnsent())) {
                flushIn(0);
            }
            expectsAnswers = window.unsettled() > 0 || isClosing() || done.isAwaited();
        }
        answers.deliver();
        if (trouble != null) {
            end(new TidelockException(opened.isDone() ? Code.CLOSED : Code.UNREACHABLE, trouble));
        } else {
            link.tick(expectsAnswers);
        }
    }

    private void flushIn(long delayNanos) {
        if (delayNanos > 0) {
            flushLater = true;
            var unused = loop.schedule(flusher, delayNanos, TimeUnit.NANOSECONDS);
        } else if (!flushSoon) {
            flushSoon = true;
            loop.execute(flusher);
        }
    }

    private void flush() {
        for (Request request = nextRequest(); request != null; request = nextRequest()) {
            link.send(request);
        }
        if (hasClosed()) {
            end(closed());
        }
    }

    private synchronized @Nullable Request nextRequest() {
        flushSoon = false;
        flushLater = false;
        boolean sendOperations = ticks >= backOffUntilTick && window.hasSendable(System.nanoTime());
        boolean forget = isClosing() && mayForget();
        if (forgetSent || !(sendOperations || cancelWanted || forget || done.isUnsent()) || !link.isWritable()) {
            return null;
        }
        Request.Builder request = Request.newBuilder();
        if (forget) {
            forgetSent = true;
            return request.setForget(true).build();
        }
        done.addTo(request, isClosing());
        if (cancelWanted) {
            // A request's cancel follows its operations, and those that came after the call must not be caught by it.
            cancelWanted = false;
            return request.setCancel(true).build();
        }
        if (sendOperations) {
            long nowNanos = System.nanoTime();
            pacer.sent(window.fill(request, nowNanos), nowNanos);
            unsentBytes = 0;
        }
        return request.build();
    }

    private long released() {
        return Math.max(releasedByCaller, options.shared() || window.first() <= firstSeq ? 0 : window.first() - 1);
    }

    /** An item that was taken but not acknowledged exists only under this name, so the name has to stay. */
    private boolean mayForget() {
        return options.forgetOnClose() && window.first() == window.next();
    }

    private synchronized boolean hasClosed() {
        return isClosing() && (firstSeq == 0 || (window.unsettled() == 0 && !mayForget() && done.isSaved()));
    }

    private boolean isClosing() {
        return closingSinceTick >= 0;
    }

    private void awaitRoom(int count, long timeoutNanos, long startNanos) {
        while (failure == null && !isClosing() && window.room() < count) {
            Loop.refuseToBlock();
            long leftNanos = timeoutNanos == Window.NO_TIMEOUT
                    ? Long.MAX_VALUE
                    : timeoutNanos - (System.nanoTime() - startNanos);
            if (leftNanos <= 0) {
                throw new TidelockException(
                        Code.TOO_MANY,
                        "not sent: too many operations on " + port + " are unanswered or unacknowledged");
            }
            blockedCallers++;
            try {
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            } catch (InterruptedException e) {
                throw Futures.interrupted();
            } finally {
                blockedCallers--;
            }
        }
        if (isClosing()) {
            throw closed();
        }
        if (failure != null) {
            throw new TidelockException(failure.code(), String.valueOf(failure.getMessage()));
        }
    }

    private void wakeCallers() {
        if (blockedCallers > 0) {
            notifyAll();
        }
    }

    private TidelockException closed() {
        return new TidelockException(Code.CLOSED, "the session on " + port + " is closed");
    }

    private void end(TidelockException error) {
        synchronized (this) {
            if (failure != null) {
                return;
            }
            failure = error;
            answers.failAll(error);
            done.fail(error);
            wakeCallers();
        }
        link.stop();
        servers.loop().removeTicker(ticker);
        onEnd.accept(this);
        answers.deliver();
        opened.completeExceptionally(error);
        ended.complete(null);
    }
}
