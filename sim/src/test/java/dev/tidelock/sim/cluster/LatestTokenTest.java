package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved takes behind a lossy at level 1, where leaders of release 0.4.0 may come between. */
class LatestTokenTest {
    private static final long TOKEN = 77;
    private static final int OUT = 1;

    private final Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", "in=0 out=0");

    @ParameterizedTest
    @CsvSource({"1, 6, true", "1, 6, false", "2, 5, true", "2, 5, false"})
    void aTakeThatAnOldLeaderSavedOutlivesAFormerToken(long lastSeq, long ticket, boolean revoked) {
        save(1, 5);
        var terms = new Effect.Terms(60_000 * Clock.MILLISECOND, ticket, null, null);
        cluster.electAfter(0, new Effect.Select(1), new Effect.Await(OUT, 0, 1, lastSeq, terms));
        cluster.host(0).machine.revokedToken = revoked ? TOKEN : 0;
        cluster.run(15_000);
        put(1);
        assertThat(repeat(1)).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevokedTakeEndsThoughAnEarlierOneWasServed(boolean afterFailover) throws IOException {
        save(1, 5);
        save(2, 6);
        if (afterFailover) {
            cluster.elect(0);
        }
        put(1);
        cluster.restart(0);
        cluster.host(0).machine.revokedToken = TOKEN;
        assertThat(put(2).completions()).isOne();
        assertThat(repeat(2)).isEmpty();
    }

    @Test
    void aStreamThatMayHaveChangedItsTokenIsAwaited() {
        assertThat(streamReturnsAfter(9000)).containsExactly(item(1));
    }

    /** Expected to fail, as the README's known issues say. */
    @Test
    void howeverLongItNeeds() {
        List<Value> taken = streamReturnsAfter(11_000);
        assertThatThrownBy(() -> assertThat(taken).containsExactly(item(1))).isInstanceOf(AssertionError.class);
    }

    private List<Value> streamReturnsAfter(int millis) {
        save(1, 0);
        cluster.elect(0);
        cluster.host(0).machine.revokedToken = TOKEN;
        put(1);
        cluster.run(millis);
        return repeat(1);
    }

    private void save(long seq, long ticket) {
        cluster.host(0).machine.level = 1;
        Session reader = cluster.open("out").session;
        reader.identify(ticket);
        reader.authorize(new Bearer(TOKEN, cluster.millis() + 3000));
        reader.take(seq, 60_000 * Clock.MILLISECOND);
        cluster.run(5);
    }

    private Service put(int number) {
        Service writer = cluster.open("in", "writer-" + number);
        writer.put(item(number));
        cluster.run(200);
        return writer;
    }

    private List<Value> repeat(long seq) {
        Service back = cluster.open("out");
        back.session.take(seq, Session.NO_TIMEOUT);
        back.session.checkIn();
        cluster.run(200);
        return back.taken;
    }
}
