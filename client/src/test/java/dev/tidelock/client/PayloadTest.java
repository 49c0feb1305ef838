package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PayloadTest {
    @Test
    void aTextTravelsWholeOrIsRefused() {
        String ship = "\"" + Character.toString(0x1F6A2) + "\"";
        assertThat(Payload.json(ship).text()).isEqualTo(ship);
        assertThatThrownBy(() -> Payload.json(ship.substring(0, 2) + "\"")).hasMessageContaining("surrogate");
    }
}
