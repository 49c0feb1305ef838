package dev.tidelock.server;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.PortName;
import dev.tidelock.cluster.Server;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.Turn;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A shard's leader that records what reaches it, and answers only what a test tells it to. */
final class StubShard implements Leadership, Engine {
    final CompletableFuture<Server> successor = new CompletableFuture<>();
    final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    /** The last that a session identified itself with. */
    volatile long ticket;

    volatile Opening lastOpening = new Opening(false, Opening.ANY_GENERATION);

    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    private final List<Runnable> afterBatch = new ArrayList<>();
    private final List<Runnable> afterGathering = new ArrayList<>();
    private final List<Caller> callers = new ArrayList<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private volatile CompletableFuture<Boolean> room = CompletableFuture.completedFuture(true);

    /** Waits for the next thing that the engine is asked to do. */
    String next() throws InterruptedException {
        return Objects.requireNonNull(heard.poll(20, TimeUnit.SECONDS), "nothing reached the shard");
    }

    /** Speaks to the newest session, in one batch of callbacks. */
    void answer(Consumer<Caller> answers) {
        submit(0, _ -> answers.accept(callers.getLast()));
    }

    /** Answers gather until this is called. */
    void endGathering() {
        submit(0, _ -> {
            afterBatch.addAll(afterGathering);
            afterGathering.clear();
        });
    }

    void fill() {
        room = new CompletableFuture<>();
    }

    void makeRoom() {
        room.complete(true);
    }

    void endTerm() {
        end.complete(true);
    }

    boolean leads() {
        return !end.isDone();
    }

    @Override
    public int shard() {
        return StubMember.SHARD;
    }

    @Override
    public boolean submit(int bytes, Consumer<Engine> task) {
        thread.execute(() -> {
            if (leads()) {
                task.accept(this);
                while (!afterBatch.isEmpty()) {
                    afterBatch.removeFirst().run();
                }
            }
        });
        return leads();
    }

    @Override
    public boolean submit(PortName port, int bytes, Consumer<Engine> task) {
        return submit(bytes, task);
    }

    @Override
    public boolean behind(PortName port) {
        return full(port);
    }

    @Override
    public boolean full(PortName port) {
        return !room.isDone();
    }

    @Override
    public void whenRoom(PortName port, Runnable action) {
        var _ = room.thenRun(action);
    }

    @Override
    public void afterBatch(Runnable action) {
        afterBatch.add(action);
    }

    @Override
    public long requestGapNanos() {
        return 6_700_000;
    }

    @Override
    public long gatheringNanos() {
        return TimeUnit.HOURS.toNanos(1);
    }

    @Override
    public void afterGathering(Runnable action) {
        afterGathering.add(action);
    }

    @Override
    public Runnable onEnd(Runnable action) {
        CompletableFuture<Void> waiting = end.thenRunAsync(action, thread);
        return () -> waiting.cancel(false);
    }

    @Override
    public Runnable onSuccessor(String connector, Consumer<Server> listener) {
        CompletableFuture<Void> waiting = successor.thenAccept(listener);
        return () -> waiting.cancel(false);
    }

    @Override
    public Session open(String connector, String port, String client, Opening opening, Caller caller) {
        callers.add(caller);
        lastOpening = opening;
        heard.add("open " + connector + "/" + port + " " + client);
        return new Session() {
            @Override
            public void identify(long asker) {
                ticket = asker;
            }

            @Override
            public long steppedThrough() {
                return 9;
            }

            @Override
            public void withdraw(long seq) {
                heard.add("withdraw " + seq);
            }

            @Override
            public void put(long seq, Value value, long timeoutNanos) {
                heard.add("put " + seq + " " + value);
            }

            @Override
            public void putMisrouted(long seq, Value value, long timeoutNanos, Problem problem, String message) {
                caller.rejected(seq, problem, message);
            }

            @Override
            public void take(long seq, long timeoutNanos) {
                heard.add("take " + seq);
            }

            @Override
            public void waited(long seq, long waitedNanos) {}

            @Override
            public void recall(long seq) {
                heard.add("recall " + seq);
            }

            @Override
            public void done(long seq) {
                heard.add("done " + seq);
            }

            @Override
            public void cancel() {
                heard.add("cancel");
            }

            @Override
            public void forget() {
                heard.add("forget");
            }

            @Override
            public void leave() {}

            @Override
            public void close() {
                heard.add("close");
            }

            @Override
            public void detach() {
                heard.add("detach");
            }
        };
    }

    @Override
    public void receive(ByteString frame) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int pass(byte[] frame, int offset, long nowNanos) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Turn turn(long nowNanos) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Turn fire(long nowNanos) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Turn relay(long nowNanos) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void attach(Host host) {}

    @Override
    public boolean canBeReason(String connector, String port) {
        return false;
    }

    @Override
    public boolean isBehind() {
        return false;
    }

    @Override
    public long nextTurnNanos() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Admin admin() {
        throw new UnsupportedOperationException();
    }
}
