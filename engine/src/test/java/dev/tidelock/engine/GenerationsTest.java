package dev.tidelock.engine;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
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
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was sent before a resume or an erasure does not act after it. The connector is one lossy channel. */
class GenerationsTest {
    private static final long OLD = 70;
    private static final long NEW = 50;

    private ShardState state = CommittedState.empty(1);
    private long term = 1;
    private long nowNanos;
    private Engine engine = state.lead(term, nowNanos);

    GenerationsTest() {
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

    @Test
    void aSingleRequestIsJudgedByItsAgeUnlessItShowsTheGeneration() {
        long before = nowNanos;
        open(new Opening(true, NEW));

        assertThat(single(FIRST_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(single(ANY_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(single(ANY_GENERATION, nowNanos).state).isEqualTo("again " + NEW);
        assertThat(single(NEW, nowNanos).state).isEqualTo("open");
        assertThat(open(new Opening(true, OLD, OptionalLong.of(before))).state).isEqualTo("SUPERSEDED");
    }

    @Test
    void aSingleResumeMustShowWhatItFollows() {
        Client replacement = open(new Opening(true, NEW));

        assertThat(open(new Opening(true, OLD, OptionalLong.of(nowNanos))).state)
                .isEqualTo("again " + NEW);
        assertThat(replacement.state).isEqualTo("open");
        assertThat(open(new Opening(true, OLD, OptionalLong.of(nowNanos), NEW)).state)
                .isEqualTo("open");
    }

    @Test
    void aRequestFromBeforeAResumeStaysOutAfterAFailover() {
        long before = nowNanos;
        open(new Opening(true, NEW));
        long after = nowNanos;
        failOver();

        assertThat(single(ANY_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(single(ANY_GENERATION, after).state).isEqualTo("again " + NEW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRequestFromAfterAResumeOrAnErasureOutlastsALongOutage(boolean erased) {
        Client client = open(new Opening(true, NEW));
        if (erased) {
            client.session.forget();
            run();
        }
        long after = nowNanos;
        nowNanos += TimeUnit.MINUTES.toNanos(1);
        failOver();

        assertThat(single(ANY_GENERATION, after).state).startsWith("again");
    }

    @Test
    void aGenerationKeepsItsAgeAmongVeryManyLaterOnes() {
        long before = nowNanos;
        open(new Opening(true, NEW)).put(1);
        for (int other = 0; other < 5000; other++) {
            new Client("other-" + other, new Opening(true, ANY_GENERATION));
        }
        run();
        long after = nowNanos;
        failOver();

        assertThat(single(ANY_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(single(ANY_GENERATION, after).state).isEqualTo("again " + NEW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErasedNameKeepsOutWhatCameBeforeAndThenStartsAnew(boolean failsOver) {
        long before = nowNanos;
        Client once = open(new Opening(false, ANY_GENERATION));
        once.put(1);
        once.session.forget();
        run();
        if (failsOver) {
            failOver();
        }

        assertThat(single(ANY_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(open(new Opening(false, once.generation)).state).isEqualTo("FORGOTTEN");
        assertThat(open(new Opening(false, ANY_GENERATION)).nextSeq).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateRequestIsKeptOutEvenWhenItsTombstoneHasGone(boolean failsOver) {
        long before = nowNanos;
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        for (int other = 0; other < StoredGenerations.TOMBSTONES; other++) {
            new Client("other-" + other, new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
        if (failsOver) {
            failOver();
        }

        assertThat(single(FIRST_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(forwarded(FIRST_GENERATION, nowNanos).state).isEqualTo("open");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andWhenOnlyTombstonesOfResumesAreLeft(boolean restarts) throws IOException {
        long before = nowNanos;
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        for (int other = 0; other <= StoredGenerations.TOMBSTONES; other++) {
            new Client("other", new Opening(true, 100 + other));
        }
        run();
        long after = nowNanos;
        if (restarts) {
            restart();
        } else {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            failOver();
        }

        assertThat(single(FIRST_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(forwarded(FIRST_GENERATION, restarts ? nowNanos : after).state)
                .isEqualTo("open");
    }

    @Test
    void andWhenAnOlderErasureHasBeenBuriedAgain() {
        new Client("early", new Opening(false, ANY_GENERATION)).session.forget();
        run();
        long before = nowNanos;
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        new Client("early", new Opening(false, ANY_GENERATION)).session.close();
        run();
        eraseOthers(StoredGenerations.TOMBSTONES - 1);
        failOver();

        assertThat(forwarded(ANY_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(forwarded(ANY_GENERATION, nowNanos).state).isEqualTo("open");
    }

    @Test
    void andWhenTheNameHasStartedAnew() {
        long before = nowNanos;
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        eraseOthers(StoredGenerations.TOMBSTONES);
        open(new Opening(false, ANY_GENERATION)).put(1);

        assertThat(forwarded(FIRST_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(forwarded(FIRST_GENERATION, nowNanos).state).isEqualTo("open");
    }

    @Test
    void andWhenItWasHeldOnItsWayToTheLeader() {
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        eraseOthers(StoredGenerations.TOMBSTONES);

        assertThat(single(FIRST_GENERATION, nowNanos).state).startsWith("again");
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
        Session replacement = open(new Opening(true, NEW, OptionalLong.of(nowNanos), OLD)).session;
        if (fate.equals("resumed")) {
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

        assertThat(open(new Opening(false, OLD)).state).isEqualTo("FORGOTTEN");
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
    }

    @ParameterizedTest
    @ValueSource(strings = {"resumes", "writes", "joins a resume", "joins an erasure"})
    void anIdleSessionOutlastsAnyNumberOfTombstones(String how) throws IOException {
        if (how.equals("joins a resume")) {
            open(new Opening(true, NEW, OptionalLong.of(nowNanos))).session.close();
        } else if (how.equals("joins an erasure")) {
            open(new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
        boolean writes = how.equals("writes");
        Client idle = open(writes ? writer(ANY_GENERATION) : new Opening(how.equals("resumes"), ANY_GENERATION));
        single(idle.generation, nowNanos).session.close();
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
        leaving.unpin();
        leaving.unpin();
        leaving.close();
        eraseOthers(StoredGenerations.TOMBSTONES);
        restart();
        eraseOthers(StoredGenerations.TOMBSTONES);

        Client back = open(writer(second.generation));
        assertThat(back.state).isEqualTo("open");
        back.session.unpin();
        back.session.close();
        run();

        var snapshot = new ByteArrayOutputStream();
        state.snapshot().writeTo(snapshot);
        assertThat(ByteString.copyFrom(snapshot.toByteArray()).toStringUtf8().contains("crane"))
                .isFalse();
    }

    @Test
    void aReplacedSessionStaysOutWhenItsReplacementHasLeft() {
        open(new Opening(true, OLD));
        failOver();
        Session replacement = open(new Opening(true, NEW)).session;
        replacement.unpin();
        replacement.close();
        run();
        assertThat(open(new Opening(false, OLD)).state).isEqualTo("SUPERSEDED");

        eraseOthers(StoredGenerations.TOMBSTONES);

        assertThat(open(new Opening(false, OLD)).state).isEqualTo("FORGOTTEN");
    }

    @Test
    void aShardThatIsShortOfMemoryKeepsFewerTombstonesAndStillKeepsLateRequestsOut() throws IOException {
        engine.admin().limitStoredBytes(8 * 48 * 20);
        long before = nowNanos;
        open(new Opening(false, ANY_GENERATION)).session.forget();
        run();
        for (int other = 0; other < 1000; other++) {
            new Client("other-" + other, new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
        assertThat(single(FIRST_GENERATION, before).state).isEqualTo("SUPERSEDED");
        var snapshot = new ByteArrayOutputStream();
        state.snapshot().writeTo(snapshot);
        assertThat(snapshot.size()).isLessThan(2000);

        failOver();
        assertThat(single(FIRST_GENERATION, before).state).isEqualTo("SUPERSEDED");
        assertThat(forwarded(FIRST_GENERATION, nowNanos).state).isEqualTo("open");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void aCopyThatRanOnKnowsWhatARestartedLeaderDoubts(int laterOnes) throws IOException {
        long before = nowNanos;
        open(new Opening(true, NEW)).put(1);
        assertThat(single(ANY_GENERATION, before).doubted).isEqualTo(ANY_GENERATION);
        for (int other = 0; other < laterOnes; other++) {
            new Client("other-" + other, new Opening(true, ANY_GENERATION));
        }
        run();
        long after = nowNanos;
        ShardState senior = restart();

        assertThat(single(ANY_GENERATION, after).doubted).isEqualTo(NEW);
        assertThat(senior.heldSince("c", NEW).orElseThrow()).isBetween(before + 1, after);
        assertThat(senior.heldSince("c", OLD)).isEmpty();
    }

    @Test
    void aNewNameGetsPastLostTombstonesIfItFollowsALaterErasure() throws IOException {
        for (int other = 0; other <= StoredGenerations.TOMBSTONES; other++) {
            new Client("other-" + other, new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
        long after = nowNanos;
        ShardState senior = restart();

        long erasure = single(FIRST_GENERATION, after).doubted;

        assertThat(senior.heldSince("c", erasure).orElseThrow()).isLessThanOrEqualTo(after);
        var proven = new Opening(false, erasure, OptionalLong.of(after));
        assertThat(open(proven).state).isEqualTo("open");

        Client again = open(new Opening(false, ANY_GENERATION));
        again.session.forget();
        for (int other = 0; other < 2 * StoredGenerations.TOMBSTONES; other++) {
            new Client("later-" + other, new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
        assertThat(open(proven).state).isEqualTo("SUPERSEDED");
    }

    @Test
    void aNewNameIsAskedForAgainInAGenerationThatOtherCopiesCanDate() throws IOException {
        eraseOthers(StoredGenerations.TOMBSTONES + 1);
        long after = nowNanos;
        ShardState senior = restart();

        Client slowOnItsWay = single(ANY_GENERATION, nowNanos);

        assertThat(slowOnItsWay.bornNanos).isGreaterThan(after);
        assertThat(senior.heldSince("c", slowOnItsWay.generation).orElseThrow()).isLessThanOrEqualTo(after);
    }

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void aShardThatAPortHasLeftCanDateItsOldGenerations() {
        open(new Opening(true, NEW)).put(1);
        for (int other = 0; other < 5000; other++) {
            new Client("other-" + other, new Opening(true, ANY_GENERATION));
        }
        engine.admin().freeze(1, true, () -> {});
        run();
        assertThat(state.heldSince("c", NEW)).isPresent();

        engine.admin().remove(1, () -> {});
        run();

        assertThatThrownBy(() -> assertThat(state.heldSince("c", NEW)).isPresent())
                .isInstanceOf(AssertionError.class);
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

    private void eraseOthers(int count) {
        long last = nowNanos;
        for (int other = 0; other < count; other++) {
            new Client(last + "-" + other, new Opening(false, ANY_GENERATION)).session.forget();
        }
        run();
    }

    /** Sends the request again, as its server does, if it is asked for in a generation that is older than itself. */
    private Client forwarded(long generation, long arrivedNanos) {
        Client first = single(generation, arrivedNanos);
        return first.bornNanos <= arrivedNanos ? single(first.generation, arrivedNanos) : first;
    }

    private static Opening writer(long generation) {
        return new Opening(false, generation, OptionalLong.empty(), ANY_GENERATION, true);
    }

    private Client single(long generation, long arrivedNanos) {
        return open(new Opening(false, generation, OptionalLong.of(arrivedNanos)));
    }

    private Client open(Opening opening) {
        Client client = new Client("crane", opening);
        run();
        return client;
    }

    private void failOver() {
        engine = state.lead(++term, nowNanos);
        run();
    }

    /** Returns a copy that has not restarted. */
    private ShardState restart() throws IOException {
        ShardState senior = state;
        var snapshot = new ByteArrayOutputStream();
        senior.snapshot().writeTo(snapshot);
        state = CommittedState.restore(new ByteArrayInputStream(snapshot.toByteArray()));
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        failOver();
        return senior;
    }

    private void run() {
        for (int millis = 0; millis < 50; millis++) {
            nowNanos += 1_000_000;
            Turn turn = engine.turn(nowNanos);
            ByteString record = turn.record();
            if (record != null) {
                state.apply(record);
                state.date(nowNanos);
                turn.onCommit();
            }
        }
    }

    private final class Client implements Caller {
        final Session session;
        String state = "silent";
        long generation;
        long nextSeq;
        long doubted;
        long bornNanos = Long.MAX_VALUE;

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
        public void askAgain(long current, long born) {
            state = "again " + current;
            generation = current;
            bornNanos = born;
        }

        @Override
        public void maybeSuperseded(long current) {
            doubted = current;
            Caller.super.maybeSuperseded(current);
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
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {}

        @Override
        public void refused(long seq, String reason) {}

        @Override
        public void unknown(long seq, String reason) {}

        @Override
        public void rejected(long seq, Problem problem, String message) {}

        @Override
        public void doneSaved(long seq) {}
    }
}
