package dev.tidelock.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.fail;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client of one port, which repeats each operation at whichever member leads until it has an answer. */
final class TestClient {
    static final String COMPLETED = "completed";
    private static final Duration ATTEMPT = Duration.ofSeconds(1);

    private final TestCluster cluster;
    private final String connector;
    private final String port;
    private long seq;

    /** Of the last operation that completed. */
    long step;

    TestClient(TestCluster cluster, String connector, String port) {
        this.cluster = cluster;
        this.connector = connector;
        this.port = port;
    }

    /** Returns {@link #COMPLETED}, or why not. */
    String put(Object json) {
        return putAt(++seq, json);
    }

    String putAt(long number, Object json) {
        return perform(session -> session.put(number, Value.json(json.toString()), Session.NO_TIMEOUT));
    }

    /** Returns the item, or why there is none. */
    String take() {
        return takeAt(++seq);
    }

    String takeAt(long number) {
        return perform(session -> session.take(number, Session.NO_TIMEOUT));
    }

    /** Sends a take to the port's leader, and leaves its session open. */
    void leaveTakeWaiting(long number) {
        Status.ShardStatus shard = cluster.shardOf(connector, port);
        Leadership leader =
                requireNonNull(cluster.member(requireNonNull(shard.leader())).leadership(shard.id()));
        leader.submit(
                0,
                engine -> engine.open(connector, port, "tester", false, new Listener())
                        .take(number, Session.NO_TIMEOUT));
    }

    void done() {
        perform(session -> session.done(seq));
    }

    /** Sends requests on a session that stays open, and waits for no answer. */
    void leaveWaiting(Consumer<Session> requests) {
        Status.ShardStatus shard = cluster.shardOf(connector, port);
        Leadership leader = cluster.member(requireNonNull(shard.leader())).leadership(shard.id());
        requireNonNull(leader)
                .submit(0, engine -> requests.accept(engine.open(connector, port, "tester", false, new Listener())));
    }

    private String perform(Consumer<Session> operation) {
        for (Deadline deadline = Deadline.after(TestCluster.PATIENCE); !deadline.passed(); ) {
            for (Member member : cluster.members()) {
                Directory.Route route = member.directory().port(connector, port);
                Leadership leader = route == null ? null : member.leadership(route.shard());
                Optional<String> answer = leader == null ? Optional.empty() : attempt(leader, operation);
                if (answer.isPresent()) {
                    return answer.get();
                }
            }
            Waiting.sleep(Duration.ofMillis(5));
        }
        return fail("no answer at " + connector + "/" + port + "; " + cluster.status());
    }

    private Optional<String> attempt(Leadership leader, Consumer<Session> operation) {
        Listener listener = new Listener();
        Runnable withdraw = leader.onEnd(listener::retry);
        CompletableFuture<Session> session = new CompletableFuture<>();
        leader.submit(0, engine -> {
            session.complete(engine.open(connector, port, "tester", false, listener));
            operation.accept(session.join());
        });
        Waiting.done(listener.answer, ATTEMPT);
        withdraw.run();
        leader.submit(0, _ -> session.join().close());
        Optional<String> answer = listener.answer.getNow(Optional.empty());
        step = listener.step;
        return answer;
    }

    static class Listener implements Caller {
        final CompletableFuture<Optional<String>> answer = new CompletableFuture<>();
        long step;

        /** It takes in only its first answer. */
        @Override
        public boolean isCongested() {
            return answer.isDone();
        }

        void retry() {
            answer.complete(Optional.empty());
        }

        @Override
        public void opened(Operation operation, long nextSeq, long done) {}

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            this.step = step;
            answer.complete(Optional.of(value == null ? COMPLETED : value.toString()));
        }

        @Override
        public void refused(long seq, String reason) {
            answer.complete(Optional.of("refused"));
        }

        @Override
        public void unknown(long seq, String reason) {
            retry();
        }

        @Override
        public void rejected(long seq, Problem problem, String message) {
            answer.complete(Optional.of(problem.name()));
        }

        @Override
        public void doneSaved(long seq) {
            answer.complete(Optional.of(COMPLETED));
        }

        @Override
        public void failed(Problem problem, String message) {
            answer.complete(problem == Problem.NO_SUCH_PORT ? Optional.empty() : Optional.of(problem.name()));
        }
    }
}
