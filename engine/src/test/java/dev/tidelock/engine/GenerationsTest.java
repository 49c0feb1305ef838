package dev.tidelock.engine;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Opening.Kind;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.engine.store.StoredGenerations;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was sent before a resume or an erasure does not act after it. The connector is one lossy channel. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class GenerationsTest {
    private static final long OLD = 70;
    private static final long NEW = 50;

    private final int level;
    private ShardState state = CommittedState.empty(1);
    private long term = 1;
    private long nowNanos;
    private Engine engine = state.lead(term, nowNanos);

    GenerationsTest(int level) {
        this.level = level;
        engine.attach(new HostAtLevel(level));
        List<End> ends =
                List.of(new End(End.Kind.PUT, "in", 0, false, null), new End(End.Kind.TAKE, "out", 0, true, null));
        Fragment fragment = new Fragment(0, 1, 0, List.of("in"), List.of(), ends, List.of());
        engine.admin().install(new Part("c", 1, 1, List.of(fragment), List.of(), List.of("out")), List.of(), () -> {});
        run();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacedSessionCannotComeBackAfterAFailover(boolean settles) {
        Client old = open(new Opening(true, OLD));
        if (settles) {
            old.put(1);
        }
        failOver();
        open(new Opening(true, NEW));
        failOver();

        assertThat(open(new Opening(false, OLD)).state).isEqualTo("SUPERSEDED");
        assertThat(open(new Opening(false, NEW)).state).isEqualTo("open");
    }

    @Test
    void aStreamGoesOnWithoutACommitOnlyIfWhatItHearsIsSaved() {
        Client first = open(new Opening(true, OLD));
        first.put(1);
        failOver();

        Client second = new Client("crane", new Opening(false, OLD));
        assertThat(engine.turn(nowNanos).record()).isNull();
        assertThat(second.nextSeq).isEqualTo(2);

        second.session.put(2, Value.NULL, Session.NO_TIMEOUT);
        Turn unsaved = engine.turn(nowNanos);
        Client third = new Client("crane", new Opening(false, OLD));
        Turn opening = engine.turn(nowNanos);
        assertThat(third.state).isEqualTo("silent");
        unsaved.onCommit();
        opening.onCommit();
        assertThat(third.nextSeq).isEqualTo(3);
    }

    @Test
    void aSessionThatNeverResumedIsReplacedToo() {
        long generation = open(new Opening(false, ANY_GENERATION)).generation;
        failOver();
        assertThat(open(new Opening(false, generation)).state).isEqualTo("open");
        failOver();
        open(new Opening(true, ANY_GENERATION));

        assertThat(open(new Opening(false, generation)).state).isEqualTo("SUPERSEDED");
    }

    @Test
    void aSecondAttemptToResumeDoesNotEndTheFirst() {
        Client first = open(new Opening(true, OLD));

        assertThat(open(new Opening(true, OLD)).state).isEqualTo("open");
        assertThat(first.state).isEqualTo("open");
    }

    @Test
    void aLateAttemptToResumeDoesNotEndTheReplacement() {
        open(new Opening(true, OLD));
        Client replacement = open(new Opening(true, NEW));

        assertThat(open(new Opening(true, OLD)).state).isEqualTo("SUPERSEDED");
        assertThat(replacement.state).isEqualTo("open");
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRST_GENERATION, OLD, Opening.NO_GENERATION})
    void aRequestWithoutTheCurrentGenerationOnlyRepeats(long shown) throws IOException {
        Client old = open(new Opening(true, OLD));
        old.put(1);
        old.put(2);
        old.session.done(1);
        open(new Opening(true, NEW));
        restart();

        assertThat(singlePut(shown, 1)).isEqualTo("GONE");
        assertThat(singlePut(shown, 2)).isEqualTo("completed");
        assertThat(singlePut(shown, 3)).isEqualTo("SUPERSEDED");
        assertThat(call(shown).state).isEqualTo("SUPERSEDED");

        assertThat(call(NEW).nextSeq).isEqualTo(3);
        assertThat(singlePut(NEW, 2)).as("the done of seq 3 was ignored").isEqualTo("completed");
        assertThat(singlePut(NEW, 3)).isEqualTo("completed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFirstOpeningMustShowWhatItFollows(boolean resumes) {
        Client replacement = open(new Opening(true, NEW));
        long own = resumes ? OLD : ANY_GENERATION;

        Client late = open(new Opening(Kind.STREAM, resumes, own, FIRST_GENERATION, 0));

        assertThat(late.state).isEqualTo("SUPERSEDED");
        assertThat(late.generation).isEqualTo(NEW);
        assertThat(replacement.state).isEqualTo("open");
        assertThat(open(new Opening(Kind.STREAM, resumes, own, NEW, 0)).state).isEqualTo("open");
    }

    @ParameterizedTest
    @ValueSource(ints = {StoredGenerations.TOMBSTONES - 1, 8 * StoredGenerations.TOMBSTONES})
    void anErasedNameStartsAnewOnlyByAResume(int erasedSince) throws IOException {
        assertThat(singlePut(FIRST_GENERATION, 1)).isEqualTo("completed");
        call(FIRST_GENERATION).session.forget();
        eraseOthers(erasedSince);
        restart();

        assertThat(singlePut(FIRST_GENERATION, 1)).isEqualTo("FORGOTTEN");
        assertThat(open(new Opening(true, NEW)).nextSeq).isEqualTo(1);
        assertThat(singlePut(FIRST_GENERATION, 1)).isEqualTo("SUPERSEDED");
        assertThat(singlePut(NEW, 1)).isEqualTo("completed");
    }

    @Test
    void anotherPortsTombstonesMakeNoNewNamePassForErased() throws IOException {
        engine.attach(new HostAtLevel(2));
        Client ignored = open(new Opening(false, ANY_GENERATION));
        for (int reader = 0; reader < StoredGenerations.TOMBSTONES; reader++) {
            engine.open("c", "out", "reader " + reader, new Opening(false, ANY_GENERATION), ignored)
                    .forget();
        }
        run();
        engine.admin().limitMemory(1_500_000, 0);
        for (int batch = 0; batch < 50; batch++) {
            eraseOthers(100);
        }
        restart();

        List<Client> fresh = IntStream.range(0, 200)
                .mapToObj(name ->
                        new Client("new " + name, new Opening(Kind.CALL, false, FIRST_GENERATION, ANY_GENERATION, 0)))
                .toList();
        run();
        assertThat(fresh).extracting(client -> client.state).containsOnly("open");
    }

    @Test
    void aGenerationNeedsNoTombstoneToLastOrToStayEnded() throws IOException {
        open(new Opening(Kind.CALL, true, OLD, FIRST_GENERATION, 0)).session.close();
        eraseOthers(StoredGenerations.TOMBSTONES);
        restart();
        assertThat(singlePut(FIRST_GENERATION, 1)).isEqualTo("SUPERSEDED");
        assertThat(singlePut(OLD, 1)).isEqualTo("completed");

        call(OLD).session.forget();
        eraseOthers(StoredGenerations.TOMBSTONES);

        assertThat(singlePut(OLD, 1)).isEqualTo("FORGOTTEN");
    }

    @Test
    void streamsThatShareANameOutlastTheLossOfTombstones() {
        Client first = open(new Opening(false, ANY_GENERATION));
        first.session.close();
        eraseOthers(StoredGenerations.TOMBSTONES);
        Client second = open(new Opening(false, ANY_GENERATION));
        assertThat(open(new Opening(false, first.generation)).state).isEqualTo("open");
        failOver();
        eraseOthers(StoredGenerations.TOMBSTONES);
        open(new Opening(false, ANY_GENERATION)).put(1);

        assertThat(open(new Opening(false, second.generation)).state).isEqualTo("open");
    }

    @ParameterizedTest
    @ValueSource(strings = {"erased", "resumed", "started anew"})
    void aReplacedSessionStaysOutWhenItsTombstoneHasGone(String fate) throws IOException {
        open(new Opening(true, OLD));
        failOver();
        Session replacement = open(new Opening(true, NEW)).session;
        if (fate.equals("resumed")) {
            replacement.leave();
            replacement.close();
        } else {
            replacement.forget();
        }
        run();
        eraseOthers(StoredGenerations.TOMBSTONES);
        if (fate.equals("started anew")) {
            open(new Opening(false, ANY_GENERATION)).put(1);
        }
        restart();

        assertThat(open(new Opening(false, OLD)).state).isEqualTo(fate.equals("resumed") ? afterResume() : "FORGOTTEN");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, StoredGenerations.TOMBSTONES})
    void soDoesAWriterThatNeverResumed(int erasedBefore) {
        eraseOthers(erasedBefore);
        Client writer = open(writer(ANY_GENERATION));
        writer.put(1);
        failOver();
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        eraseOthers(StoredGenerations.TOMBSTONES);

        assertThat(open(writer(writer.generation)).state).isEqualTo("FORGOTTEN");
        Client successor = open(writer(ANY_GENERATION));
        successor.put(1);
        assertThat(successor.state).as("the name starts anew").isEqualTo("completed");
        assertThat(open(writer(writer.generation)).state).isEqualTo("FORGOTTEN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"resumes", "writes", "joins a resume", "joins an erasure"})
    void anIdleSessionOutlastsAnyNumberOfTombstones(String how) throws IOException {
        if (how.equals("joins a resume")) {
            open(new Opening(Kind.CALL, true, NEW, FIRST_GENERATION, 0)).session.close();
        } else if (how.equals("joins an erasure")) {
            open(new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
        boolean writes = how.equals("writes");
        Client idle = open(writes ? writer(ANY_GENERATION) : new Opening(how.equals("resumes"), ANY_GENERATION));
        call(idle.generation).session.close();
        idle.session.close();
        eraseOthers(StoredGenerations.TOMBSTONES);
        restart();
        eraseOthers(StoredGenerations.TOMBSTONES);

        Client back = open(writes ? writer(idle.generation) : new Opening(false, idle.generation));

        assertThat(back.state).isEqualTo("open");
        assertThat(back.generation).isEqualTo(idle.generation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUnusedNameStaysUntilTheLastOfItsSessionsHasLeft(boolean resumes) throws IOException {
        Client first = open(resumes ? new Opening(true, OLD) : writer(ANY_GENERATION));
        Client second = open(writer(ANY_GENERATION));
        failOver();
        Session leaving = open(writer(first.generation)).session;
        leaving.leave();
        leaving.leave();
        leaving.close();
        eraseOthers(StoredGenerations.TOMBSTONES);
        restart();
        eraseOthers(StoredGenerations.TOMBSTONES);

        Client back = open(writer(second.generation));
        assertThat(back.state).isEqualTo("open");
        back.session.leave();
        back.session.close();
        run();

        if (level < 3) {
            var snapshot = new ByteArrayOutputStream();
            state.snapshot().writeTo(snapshot);
            assertThat(ByteString.copyFrom(snapshot.toByteArray()).toStringUtf8())
                    .doesNotContain("crane");
        }
        failOver();
        assertThat(engine.admin().report().getFirst().ends())
                .allMatch(end -> end.clients().isEmpty());
    }

    @Test
    void aReplacedSessionStaysOutWhenItsReplacementHasLeft() {
        open(new Opening(true, OLD));
        failOver();
        Session replacement = open(new Opening(true, NEW)).session;
        replacement.leave();
        replacement.close();
        run();
        assertThat(open(new Opening(false, OLD)).state).isEqualTo("SUPERSEDED");

        eraseOthers(StoredGenerations.TOMBSTONES);

        assertThat(open(new Opening(false, OLD)).state).isEqualTo(afterResume());
    }

    @Test
    void aShardThatIsShortOfMemoryKeepsFewerTombstonesAndStillKeepsEndedGenerationsOut() throws IOException {
        engine.attach(new HostAtLevel(2));
        engine.admin().limitMemory(8 * 48 * 20, 0);
        open(new Opening(true, OLD)).session.forget();
        eraseOthers(1000);
        var snapshot = new ByteArrayOutputStream();
        state.snapshot().writeTo(snapshot);
        assertThat(snapshot.size()).as("one page, and 64 tombstones").isLessThan(4096 + 2000);

        failOver();
        assertThat(singlePut(FIRST_GENERATION, 1)).isEqualTo("FORGOTTEN");
        assertThat(singlePut(OLD, 1)).isEqualTo("FORGOTTEN");
    }

    @Test
    void aLateOpeningStaysOutOfANameThatHasLostItsTombstoneTwice() {
        call(FIRST_GENERATION).session.forget();
        eraseOthers(StoredGenerations.TOMBSTONES);
        Client first = open(new Opening(Kind.STREAM, false, ANY_GENERATION, FIRST_GENERATION, 0));
        assertThat(first.state).isEqualTo("FORGOTTEN");
        var following = new Opening(Kind.STREAM, false, ANY_GENERATION, first.generation, 0);
        Client second = open(following);
        assertThat(second.state).isEqualTo("open");

        second.session.forget();
        eraseOthers(StoredGenerations.TOMBSTONES);

        assertThat(open(following).state).isEqualTo("FORGOTTEN");
    }

    @Test
    void aFeedEndsWithItsGeneration() {
        engine.open("c", "out", "reader", new Opening(true, OLD), open(new Opening(false, ANY_GENERATION)));
        run();
        KeptTakes feed = state.takes("c", "out", "reader");
        assertThat(feed).matches(KeptTakes::exists);

        engine.open("c", "out", "reader", new Opening(true, NEW), open(new Opening(false, ANY_GENERATION)));
        run();

        assertThat(feed).matches(ended -> !ended.exists());
    }

    /** Before level 3, a name whose tombstone has gone counts as erased. */
    private String afterResume() {
        return level < 3 ? "FORGOTTEN" : "SUPERSEDED";
    }

    private void eraseOthers(int count) {
        long last = nowNanos;
        for (int other = 0; other < count; other++) {
            new Client(last + "-" + other, new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
    }

    /** A put over HTTP, which says done for all before it. */
    private String singlePut(long generation, long seq) {
        Client client = new Client("crane", new Opening(Kind.OPERATION, false, generation, ANY_GENERATION, 0));
        client.session.done(seq - 1);
        client.put(seq);
        client.session.close();
        return client.state;
    }

    private static Opening writer(long generation) {
        return new Opening(Kind.REPEATING_STREAM, false, generation, ANY_GENERATION, 0);
    }

    private Client call(long generation) {
        return open(new Opening(Kind.CALL, false, generation, ANY_GENERATION, 0));
    }

    private Client open(Opening opening) {
        Client client = new Client("crane", opening);
        run();
        return client;
    }

    private void failOver() {
        engine = state.lead(++term, nowNanos);
        engine.attach(new HostAtLevel(level));
        run();
    }

    private void restart() throws IOException {
        var snapshot = new ByteArrayOutputStream();
        state.snapshot().writeTo(snapshot);
        state = CommittedState.restore(new ByteArrayInputStream(snapshot.toByteArray()));
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        failOver();
    }

    private void run() {
        for (int millis = 0; millis < 50; millis++) {
            nowNanos += 1_000_000;
            Turn turn = engine.turn(nowNanos);
            ByteString record = turn.record();
            if (record != null) {
                state.apply(record);
                turn.onCommit();
            }
        }
    }

    private final class Client implements Caller {
        final Session session;
        String state = "silent";
        long generation;
        long nextSeq;

        Client(String name, Opening opening) {
            session = engine.open("c", "in", name, opening, this);
        }

        void put(long seq) {
            session.put(seq, Value.NULL, Session.NO_TIMEOUT);
            run();
        }

        @Override
        public void joined(long current) {
            generation = current;
        }

        @Override
        public void outdated(long current) {
            generation = current;
        }

        @Override
        public void opened(Operation operation, long next, long done) {
            state = "open";
            nextSeq = next;
        }

        @Override
        public void failed(Problem problem, String message) {
            state = problem.name();
        }

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            state = "completed";
        }

        @Override
        public void refused(long seq, String reason) {}

        @Override
        public void unknown(long seq, String reason) {}

        @Override
        public void rejected(long seq, Problem problem, String message) {
            state = problem.name();
        }

        @Override
        public void doneSaved(long seq) {}
    }
}
