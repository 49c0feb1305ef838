package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Three futures whose items have come, and which the pool completes in any order. */
class TakersTest {
    private final Window window = new Window(16);
    private final Takers takers = new Takers(window, new News(0));
    private final List<Call> calls;

    TakersTest() {
        window.startAt(1);
        calls = List.of(take(true), take(true), take(true));
        for (int seq = 1; seq <= 3; seq++) {
            complete(seq, calls.get(seq - 1));
        }
    }

    @Test
    void laterItemsMoveUpWhenOneIsGivenBack() {
        assertThat(takers.claim(calls.get(0)).seq()).isEqualTo(1);

        assertThat(takers.revoke(calls.get(1))).isTrue();

        assertThat(takers.claim(calls.get(2)).seq()).isEqualTo(2);
        assertThat(takers.claim(take(true)).seq()).isEqualTo(3);
    }

    @Test
    void noItemIsGivenBackOnceALaterFutureHasItsOwn() {
        assertThat(takers.claim(calls.get(2)).seq()).isEqualTo(3);

        assertThat(takers.revoke(calls.get(1))).isFalse();

        assertThat(takers.claim(calls.get(1)).seq()).isEqualTo(2);
    }

    @Test
    void norOnceALaterBlockingCallerHas() {
        complete(4, take(false));

        assertThat(takers.revoke(calls.get(1))).isFalse();
    }

    @Test
    void aFiltersRefusalGoesToTheNextCallerIfItsOwnHasGone() {
        Outcome refusal = new Outcome.Refused(4, "the filter failed at offset 3: no such key");
        Call gone = take(true);
        takers.abandon(gone);

        takers.onLastWord(4, gone, refusal);

        assertThat(takers.claim(take(true))).isEqualTo(refusal);
    }

    private Call take(boolean byFuture) {
        Call call = new Call(new Pending(), null, true);
        call.claimsLater = byFuture;
        takers.add(call, 1);
        return call;
    }

    private void complete(int seq, Call starter) {
        takers.onLastWord(seq, starter, new Outcome.Completed(seq, seq, false, ClientFixture.item(seq)));
    }
}
