package dev.tidelock.cluster.shard.warm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.shard.host.Tally;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpsTest {
    @Test
    @SuppressWarnings("NullAway") // A drill for a move needs neither copies nor calls.
    void aServerWithLoadOfItsOwnEndsItsDrillAndBeginsNoOther() {
        var tally = new Tally();
        var warmUps = new WarmUps(null, null, tally);
        List<Boolean> toldToStop = new ArrayList<>();
        warmUps.setDrill(mustStop -> {
            toldToStop.add(mustStop.getAsBoolean());
            tally.records.add(10);
            tally.recordBytes.add(10 << 20);
            toldToStop.add(mustStop.getAsBoolean());
        });

        warmUps.drillIfCold();
        warmUps.drillIfCold();

        assertThat(toldToStop).containsExactly(false, true);
    }
}
