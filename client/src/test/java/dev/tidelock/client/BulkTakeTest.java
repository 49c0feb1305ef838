package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The callers of a bulk take share one call, and must each hear what a call of its own would. */
class BulkTakeTest implements Callback {
    private final Window window = new Window(16);
    private final News news = new News(0);
    private final Takers takers = new Takers(window, news);
    private final Answers answers = new Answers(window, 0, takers, () -> true, seq -> false);
    private final List<String> heard = new ArrayList<>();
    private final Call bulk = new Call(this, Duration.ZERO, false);

    /** Two takes have lost their callers, so three more callers need one new take. */
    BulkTakeTest() {
        Call gone = new Call(new Pending(), null, true);
        takers.add(gone, 2);
        takers.abandon(gone);
        takers.abandon(gone);
        assertThat(takers.nextSeq()).isEqualTo(1);
        takers.add(bulk, 3);
        assertThat(window.next()).isEqualTo(4);
    }

    @Test
    void eachHearsUnknownOnceAndThenItsItem() {
        expire();
        complete(1);
        expire();
        complete(2);
        complete(3);

        news.deliver();
        assertThat(heard).containsExactly("Unknown", "Unknown", "Unknown", "Completed", "Completed", "Completed");
        assertThat(takers.waiting()).isZero();
        assertThat(bulk.word).as("the call keeps no item alive").isNull();
    }

    @Test
    void aCancelRefusesThoseWithoutATakeOfTheirOwn() {
        takers.cancel();

        news.deliver();
        assertThat(heard).containsExactly("Refused", "Refused");
        assertThat(takers.waiting()).isOne();
    }

    @Test
    void eachHearsOfAFailureOnce() {
        TidelockException error = new TidelockException(TidelockException.Code.CLOSED, "closed");
        answers.failAll(error);
        takers.failAll(error);

        news.deliver();
        assertThat(heard).containsExactly("error", "error", "error");
    }

    private void expire() {
        long lateNanos = System.nanoTime() + Answers.GRACE_NANOS;
        takers.expire(lateNanos, "queue/out");
        answers.expire(lateNanos, "silence");
    }

    private void complete(int seq) {
        answers.completed(Completed.newBuilder()
                .setFirstSeq(seq)
                .addSteps(seq)
                .addValues(ByteString.copyFromUtf8("1"))
                .build());
    }

    @Override
    public void onOutcome(Outcome outcome) {
        heard.add(outcome.getClass().getSimpleName());
    }

    @Override
    public void onError(long seq, TidelockException error) {
        heard.add("error");
    }
}
