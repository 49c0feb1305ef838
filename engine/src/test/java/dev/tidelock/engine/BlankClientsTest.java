package dev.tidelock.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Clients that open a port and settle nothing, or only what a worker does. The connector is one lossy channel from "in" to "out". */
class BlankClientsTest {
    private static final Duration MOMENT = Duration.ofMillis(50);
    private static final Duration LONG = Duration.ofSeconds(2);

    private final ShardState state = CommittedState.empty(1);
    private final List<Value> taken = new ArrayList<>();
    private final List<Problem> failures = new ArrayList<>();
    private long term = 1;
    private long nowNanos;
    private Engine engine = state.lead(term, nowNanos);

    BlankClientsTest() {
        List<End> ends =
                List.of(new End(End.Kind.PUT, "in", 0, false, null), new End(End.Kind.TAKE, "out", 0, true, null));
        Fragment fragment = new Fragment(0, 1, 0, List.of("in"), List.of(), ends, List.of());
        engine.admin().install(new Part("c", 1, 1, List.of(fragment), List.of(), List.of("out")), List.of(), () -> {});
        run(MOMENT);
    }

    @Test
    void onlyAClientWithASessionOrAnOutcomeIsRemembered() {
        Session rejected = open("in", "rejected");
        Session settled = open("in", "settled");
        Session withdrawn = open("out", "withdrawn");
        open("out", "connected");
        rejected.take(1, Session.NO_TIMEOUT);
        settled.put(1, Value.NULL, Session.NO_TIMEOUT);
        run(MOMENT);
        withdrawn.take(1, Session.NO_TIMEOUT);
        run(MOMENT);

        List.of(rejected, settled, withdrawn).forEach(Session::close);
        run(MOMENT);

        assertThat(clients()).containsExactlyInAnyOrder("settled", "connected");
        failOver();
        run(LONG);
        assertThat(clients()).containsExactly("settled");
    }

    @Test
    void aSessionFailsIfThePortLacksAStepThatItHasHeardOf() {
        open("in", "writer").put(1, Value.NULL, Session.NO_TIMEOUT);
        run(MOMENT);
        failOver();

        open("in", "writer").requireSettled(1);
        run(MOMENT);
        assertThat(failures).isEmpty();

        open("in", "writer").requireSettled(2);
        run(MOMENT);
        assertThat(failures).containsExactly(Problem.CONFLICT);
    }

    @Test
    void beforeLevel3TheNameOfAKilledProgramMakesWayAtAFullPort() {
        engine.attach(new HostAtLevel(2));
        open("in", "alive", Opening.Kind.REPEATING_STREAM);
        for (int number = 1; number < Limits.CLIENTS_PER_PORT; number++) {
            open("in", "killed-" + number, Opening.Kind.REPEATING_STREAM).close();
        }
        run(LONG);
        open("in", "early");
        run(Duration.ofSeconds(9));

        open("in", "new");
        run(MOMENT);

        assertThat(clients()).contains("alive", "new", "killed-2").doesNotContain("early", "killed-1");
    }

    @Test
    void aClientThatResumesKeepsItsPlace() {
        open("out", "reader");
        engine.open("c", "out", "reader", true, new Listener()).take(1, Session.NO_TIMEOUT);
        run(MOMENT);
        open("in", "writer").put(1, Value.NULL, Session.NO_TIMEOUT);
        run(MOMENT);

        assertThat(taken).containsExactly(Value.NULL);
    }

    @Test
    void aFirstTakeOutlivesAFailover() {
        assertFirstTakeOutlives(this::failOver);
    }

    @Test
    void aFirstTakeOutlivesALongFreeze() {
        assertFirstTakeOutlives(() -> {
            engine.admin().freeze(1, true, () -> {});
            run(LONG);
            engine.admin().freeze(1, false, () -> {});
        });
    }

    @Test
    void aWorkerThatIsGoneIsErasedUnlessItHoldsAnotherItemThanAJob() {
        pass("{\"ticket\":\"1-0123456789abcdef-500\",\"attempt\":1,\"job\":7}", workersName(1));
        pass("{\"ticket\":\"to Hull\",\"job\":7}", workersName(2));
        run(Duration.ofSeconds(15));
        failOver();
        run(Duration.ofSeconds(9));
        assertThat(clients()).hasSize(4);

        run(LONG);

        assertThat(clients()).containsExactly(workersName(2));
    }

    @Test
    void workersThatAreGoneMakeRoomAtOnce() {
        for (int worker = 0; worker < Limits.CLIENTS_PER_PORT; worker++) {
            open("out", workersName(worker)).close();
        }

        pass("7", "newcomer");

        assertThat(taken).containsExactly(Value.json("7"));
    }

    @Test
    void aNameThatIsResumedOrOnlyBeginsLikeAWorkersStays() {
        pass("7", "tmp-ephemeral-disk");
        open("in", workersName(1)).close();
        run(MOMENT);
        engine.open("c", "in", workersName(1), true, new Listener()).put(1, Value.NULL, Session.NO_TIMEOUT);
        run(MOMENT);
        failOver();

        run(Duration.ofSeconds(15));

        assertThat(clients()).containsExactlyInAnyOrder("tmp-ephemeral-disk", "tmp-ephemeral-disk", workersName(1));
    }

    @Test
    void aNameOfAWorkersFormStaysUnlessItsFirstOpeningAskedToExpire() {
        String name = "tmp-ephemeral-" + new UUID(0, 1);
        open("in", name).put(1, Value.NULL, 0);
        run(MOMENT);
        open("in", name, Opening.Kind.EPHEMERAL_STREAM).close();
        run(MOMENT);
        failOver();

        run(Duration.ofSeconds(15));

        assertThat(clients()).containsExactly(name);
    }

    private static String workersName(int number) {
        return "worker-" + number;
    }

    private void pass(String json, String client) {
        open("out", client).take(1, Session.NO_TIMEOUT);
        run(MOMENT);
        open("in", client).put(1, Value.json(json), Session.NO_TIMEOUT);
        run(MOMENT);
    }

    private void assertFirstTakeOutlives(Runnable interruption) {
        open("out", "reader").take(1, Session.NO_TIMEOUT);
        run(MOMENT);
        interruption.run();

        open("out", "reader").close();
        open("in", "writer").put(1, Value.NULL, Session.NO_TIMEOUT);
        run(MOMENT);
        open("out", "reader").take(1, Session.NO_TIMEOUT);
        run(MOMENT);

        assertThat(taken).containsExactly(Value.NULL);
    }

    private Session open(String port, String client) {
        Opening.Kind kind = client.startsWith("worker-") ? Opening.Kind.EPHEMERAL_STREAM : Opening.Kind.STREAM;
        return open(port, client, kind);
    }

    private Session open(String port, String client, Opening.Kind kind) {
        var opening = new Opening(kind, false, Opening.ANY_GENERATION, Opening.ANY_GENERATION, 0);
        return engine.open("c", port, client, opening, new Listener());
    }

    private void failOver() {
        engine = state.lead(++term, nowNanos);
    }

    private void run(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis++) {
            nowNanos += 1_000_000;
            Turn turn = engine.turn(nowNanos);
            ByteString record = turn.record();
            if (record != null) {
                state.apply(record);
                turn.onCommit();
            }
        }
    }

    private List<String> clients() {
        return engine.admin().report().getFirst().ends().stream()
                .flatMap(end -> end.clients().stream())
                .map(PartReport.ClientReport::client)
                .toList();
    }

    private final class Listener implements Caller {
        @Override
        public void opened(Operation operation, long nextSeq, long done) {}

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            if (value != null) {
                taken.add(value);
            }
        }

        @Override
        public void refused(long seq, String reason) {}

        @Override
        public void unknown(long seq, String reason) {}

        @Override
        public void rejected(long seq, Problem problem, String message) {}

        @Override
        public void doneSaved(long seq) {}

        @Override
        public void failed(Problem problem, String message) {
            failures.add(problem);
        }
    }
}
