package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved takes behind a lossy as level 1 stored them, with one token for all in a note. */
class LatestTokenTest {
    private static final long TOKEN = 77;
    private static final int OUT = 1;
    private static final long TIMEOUT_NANOS = 60_000 * Clock.MILLISECOND;

    private final Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", "in=0 out=0");

    @ParameterizedTest
    @CsvSource({"1, 6", "2, 5"})
    void aTakeThatTheNoteWasNotWrittenForOutlivesItsToken(long lastSeq, long ticket) {
        store(lastSeq, ticket, digest(1, 5));
        cluster.host(0).machine.revokedToken = TOKEN;
        cluster.run(15_000);

        put(1);

        assertThat(repeat(1)).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevokedTakeEndsThoughAnEarlierOneWasServed(boolean afterRestart) throws IOException {
        store(2, 5, digest(2, 5));
        put(1);
        if (afterRestart) {
            cluster.restart(0);
        }
        cluster.host(0).machine.revokedToken = TOKEN;

        assertThat(put(2).completions()).isOne();
        assertThat(repeat(2)).isEmpty();
    }

    private void store(long lastSeq, long ticket, long digest) {
        cluster.open("out").take();
        cluster.run(5);
        cluster.electAfter(
                0,
                new Effect.Select(1),
                new Effect.Await(OUT, 0, 1, lastSeq, new Effect.Terms(TIMEOUT_NANOS, ticket, null, null)),
                new Effect.OldNote(OUT, 0, Effect.OldNote.Kind.TOKEN, TOKEN),
                new Effect.OldNote(OUT, 0, Effect.OldNote.Kind.TOKEN_EXPIRY, Long.MAX_VALUE),
                new Effect.OldNote(OUT, 0, Effect.OldNote.Kind.TOKEN_REQUESTS, digest));
    }

    private static long digest(long lastSeq, long ticket) {
        var hasher = Hashing.murmur3_128().newHasher().putLong(lastSeq).putLong(ticket);
        return (hasher.putLong(TIMEOUT_NANOS).hash().asLong() >>> 1) | 1;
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
        cluster.run(200);
        return back.taken;
    }
}
