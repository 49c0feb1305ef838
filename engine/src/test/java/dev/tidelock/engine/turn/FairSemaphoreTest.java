package dev.tidelock.engine.turn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnstileTest {
    private final Turnstile.Pool pool = new Turnstile.Pool(4);

    @Test
    void eachHasOnePlaceOfItsOwnAndBorrowsWhatThePoolHasLeft() {
        var first = new Turnstile(4, pool);
        assertThat(fill(first)).isEqualTo(4);
        assertThat(fill(new Turnstile(4, pool))).isEqualTo(2);
        assertThat(fill(new Turnstile(4, pool))).isEqualTo(1);

        first.close();
        assertThat(fill(new Turnstile(8, pool))).isEqualTo(4);
    }

    private static int fill(Turnstile turnstile) {
        return Stream.generate(() -> turnstile.new Ticket(() -> {}))
                .takeWhile(Turnstile.Ticket::enter)
                .toList()
                .size();
    }
}
