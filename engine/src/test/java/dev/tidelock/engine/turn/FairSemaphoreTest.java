package dev.tidelock.engine.turn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairSemaphoreTest {
    private final FairSemaphore.Pool pool = new FairSemaphore.Pool(4);

    @Test
    void eachHasOnePlaceOfItsOwnAndBorrowsWhatThePoolHasLeft() {
        var first = new FairSemaphore(4, pool);
        assertThat(fill(first)).isEqualTo(4);
        assertThat(fill(new FairSemaphore(4, pool))).isEqualTo(2);
        assertThat(fill(new FairSemaphore(4, pool))).isEqualTo(1);

        first.close();
        assertThat(fill(new FairSemaphore(8, pool))).isEqualTo(4);
    }

    private static int fill(FairSemaphore fairSemaphore) {
        return Stream.generate(() -> fairSemaphore.new Ticket(() -> {}))
                .takeWhile(FairSemaphore.Ticket::enter)
                .toList()
                .size();
    }
}
