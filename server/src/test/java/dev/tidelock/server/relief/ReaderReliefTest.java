package dev.tidelock.server.relief;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Feed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.model.Value;
import dev.tidelock.server.ports.Completions;
import dev.tidelock.server.ports.PortResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One reader's stream at its leader, on a made-up clock. An item is answered every 10 ms. */
class ReaderReliefTest implements ReaderRelief.Surroundings {
    private static final int THRESHOLD = 100_000;
    private static final int HEAVY = 4_000;
    private static final int SILENT = -1;

    private final List<Response> sent = new ArrayList<>();
    private final Map<Long, Long> answeredAtMillis = new HashMap<>();
    private final Map<Long, Long> reachedAtMillis = new HashMap<>();
    private final List<Long> offeredAtMillis = new ArrayList<>();
    private long nowMillis;
    private final ReaderRelief relief = new ReaderRelief(this, THRESHOLD, this::send);
    private long stock = 1_000;
    private long asked;
    private long answered;
    private boolean reserved;
    private boolean backedUp;
    private boolean unlogged;
    private int announcements;
    private int movesWanted;

    @Test
    void aHeavyReaderHearsNothingFromTheLeaderOnceItsFeedKeepsUp() {
        flow(1_000, HEAVY, 30);
        sent.clear();
        flow(10_000, HEAVY, 30);
        assertThat(sent).isEmpty();
        assertThat(offeredAtMillis).hasSize(1);
    }

    @Test
    void aFeedBeginsAtTheThresholdAndEndsAtHalfOfIt() {
        flow(5_000, 900, 30);
        assertThat(offeredAtMillis).isEmpty();
        flow(3_000, 1_100, 30);
        flow(5_000, 600, 30);
        assertThat(reserved).isTrue();
        assertThat(offeredAtMillis).hasSize(1);
        flow(3_000, 400, 30);
        assertThat(reserved).isFalse();
        assertEachItemReachedWithin(100);
    }

    @Test
    void aSteadyReaderMovesToAnotherFollowerWithNoPauseUnlessItsLeaderIsBackedUp() {
        backedUp = true;
        movesWanted = 1;
        flow(10_000, HEAVY, 30);
        assertThat(offeredAtMillis).hasSize(1);

        sent.clear();
        backedUp = false;
        flow(10_000, HEAVY, 30);

        assertThat(offeredAtMillis).hasSize(2);
        assertThat(sent).hasSizeLessThan(20);
        assertEachItemReachedWithin(100);
    }

    @Test
    void itemsThatNoFollowerHasEndTheFeedAtOnce() {
        flow(1_000, HEAVY, 30);
        unlogged = true;
        flow(20_000, HEAVY, SILENT);
        assertThat(reserved).isFalse();
        assertThat(offeredAtMillis).hasSize(1);
        assertEachItemReachedWithin(100);
    }

    @Test
    void aReaderThatWaitsForEachItemIsNotFed() {
        stock = 2;
        flow(5_000, HEAVY, 30);
        assertThat(offeredAtMillis).isEmpty();
    }

    @Test
    void aReaderIsNotFedWhileItReadsKeptOutcomes() {
        relief.answer(PortResponse.of(Response.newBuilder()
                .setOpened(Opened.newBuilder().setNextSeq(301))
                .build()));
        flow(4_000, HEAVY, 30);
        assertThat(offeredAtMillis).singleElement().matches(millis -> millis > 3_000);
    }

    @Test
    void aSilentFollowerDelaysOnlyTheFirstItemsAndIsTriedEverLessOften() {
        flow(1_000, HEAVY, 30);
        flow(60_000, HEAVY, SILENT);
        assertEachItemReachedWithin(200);
        assertThat(LongStream.rangeClosed(1, answered).filter(seq -> delayMillis(seq) > 100))
                .hasSizeLessThan(20);
        assertThat(offeredAtMillis).hasSizeBetween(3, 10);
    }

    @Test
    void aStallOfTheLeaderIsNotBlamedOnTheFeed() {
        flow(1_000, HEAVY, 30);
        sent.clear();
        nowMillis += 300;
        relief.tick();
        flow(1_000, HEAVY, 30);
        assertThat(sent).isEmpty();
    }

    @Test
    void aLostFeedIsMadeUpForAtOnce() {
        flow(1_000, HEAVY, 30);
        relief.hear(Request.newBuilder().setFeedLost(true).build());
        assertThat(reachedAtMillis).hasSize((int) answered);
        assertThat(reserved).isFalse();
    }

    @Test
    void noItemIsLateWhateverTheFollowerDoes() {
        var random = new Random(1);
        for (int spell = 0; spell < 2_000; spell++) {
            flow(10 * random.nextInt(80), HEAVY, random.nextInt(4) == 0 ? SILENT : 10 * random.nextInt(20));
        }
        flow(300, HEAVY, SILENT);
        assertEachItemReachedWithin(200);
        assertThat(offeredAtMillis).hasSizeGreaterThan(10);
    }

    @Test
    void aRefusalDoesNotOvertakeWithheldItems() {
        flow(1_000, HEAVY, 30);
        sent.clear();
        relief.answer(PortResponse.of(Response.newBuilder()
                .addNotCompleted(NotCompleted.newBuilder().setSeq(answered + 1).setRefused("timeout"))
                .build()));
        assertThat(sent).hasSizeGreaterThan(1);
        assertThat(sent.getLast().getNotCompletedCount()).isOne();
        assertThat(reachedAtMillis).hasSize((int) answered);
    }

    @Test
    void aReceiptIsNotWithheldWithItsItems() {
        flow(1_000, HEAVY, 30);
        sent.clear();

        relief.answer(item(answered + 1, HEAVY).withRest(Response.newBuilder().setSavedThrough(asked)));

        assertThat(sent)
                .containsExactly(Response.newBuilder().setSavedThrough(asked).build());
    }

    @Test
    void aRepeatOfAConfirmedTakeIsAnswered() {
        flow(1_000, HEAVY, 30);
        relief.hear(takes(answered - 20, 1));
        relief.answer(item(answered - 20, HEAVY));
        assertThat(sent.getLast().getCompleted(0).getFirstSeq()).isEqualTo(answered - 20);
    }

    @Test
    void aSavedDoneOnAWithheldResponseStillAnswersAPing() {
        flow(1_000, HEAVY, 30);
        sent.clear();
        relief.hear(Request.newBuilder().setDone(50).build());
        relief.answer(item(++answered, HEAVY).withRest(Response.newBuilder().setDoneSaved(50)));
        assertThat(sent).isEmpty();
        relief.hear(Request.newBuilder().setDone(60).setPing(true).build());
        relief.answer(item(++answered, HEAVY).withRest(Response.newBuilder().setDoneSaved(60)));
        assertThat(sent).extracting(Response::getDoneSaved).containsExactly(50L, 60L);
        assertThat(sent).allMatch(response -> response.getCompletedCount() == 0);
    }

    @Test
    void followersAreToldOnceOfTheLastCommitBeforeALull() {
        flow(1_000, HEAVY, 30);
        assertThat(announcements).isZero();
        for (int tick = 0; tick < 4; tick++) {
            nowMillis += ReaderRelief.TICK_MILLIS;
            relief.tick();
        }
        assertThat(announcements).isOne();
    }

    @Test
    void aLateFeedIsKeptOnlyWhileTheLeaderIsBackedUp() {
        backedUp = true;
        flow(2_000, HEAVY, 400);
        sent.clear();
        flow(5_000, HEAVY, 400);
        assertThat(sent).isEmpty();
        backedUp = false;
        flow(1_600, HEAVY, 400);
        assertThat(reachedAtMillis).hasSize((int) answered);
    }

    @Test
    void aLeaderThatIsBackedUpStillMakesUpForASilentFollower() {
        backedUp = true;
        flow(1_000, HEAVY, 30);
        flow(5_000, HEAVY, SILENT);
        assertEachItemReachedWithin(230);
    }

    private void flow(int millis, int itemBytes, int feedLagMillis) {
        for (long end = nowMillis + millis; nowMillis < end; ) {
            nowMillis += 10;
            if (asked - answered <= stock / 2) {
                relief.hear(takes(asked + 1, stock - (asked - answered)));
                asked = answered + stock;
            }
            answeredAtMillis.put(++answered, nowMillis);
            relief.answer(item(answered, itemBytes));
            if (reserved && feedLagMillis != SILENT && nowMillis % 50 == 0) {
                long received = Math.max(0, answered - feedLagMillis / 10);
                for (long seq = received; seq > Math.max(0, received - 100); seq--) {
                    reachedAtMillis.putIfAbsent(seq, nowMillis);
                }
                relief.hear(Request.newBuilder().setReceived(received).build());
            }
            if (nowMillis % ReaderRelief.TICK_MILLIS == 0) {
                relief.tick();
            }
        }
    }

    private void assertEachItemReachedWithin(long millis) {
        assertThat(LongStream.rangeClosed(1, answered).filter(seq -> delayMillis(seq) > millis))
                .isEmpty();
    }

    private long delayMillis(long seq) {
        return reachedAtMillis.getOrDefault(seq, nowMillis) - answeredAtMillis.getOrDefault(seq, 0L);
    }

    private void send(PortResponse whole) {
        Response response = whole.toMessage();
        sent.add(response);
        response.getCompletedList().forEach(run -> reachedAtMillis.putIfAbsent(run.getFirstSeq(), nowMillis));
    }

    private static Request takes(long firstSeq, long count) {
        return Request.newBuilder()
                .addTakes(Takes.newBuilder().setFirstSeq(firstSeq).setCount((int) count))
                .build();
    }

    private PortResponse item(long seq, int bytes) {
        var completions = new Completions();
        if (unlogged) {
            completions.markUnlogged();
        }
        completions.add(seq, seq, false, new Value(ByteString.copyFrom(new byte[bytes]), true));
        return new PortResponse(completions, Response.getDefaultInstance());
    }

    @Override
    public long nowNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public Feed reserve(long firstSeq, long bytesPerSecond) {
        assertThat(reserved).isFalse();
        reserved = true;
        offeredAtMillis.add(nowMillis);
        return Feed.newBuilder().setServer("follower:1").setFirstSeq(firstSeq).build();
    }

    @Override
    public boolean beginMove(long bytesPerSecond) {
        return movesWanted > 0 && movesWanted-- > 0;
    }

    @Override
    public void giveBack(boolean failed) {
        assertThat(reserved).isTrue();
        reserved = false;
    }

    @Override
    public boolean isBackedUp() {
        return backedUp;
    }

    @Override
    public void announceCommits() {
        announcements++;
    }

    @Override
    public void lapsed() {}
}
