package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Explanation;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A priority feeds a {@code join} whose only place is taken. */
class FullJoinTest {
    private final Lockstep cluster = new Lockstep("""
            (high, low, other, out, late) {
              transformer<"value + 1">(high, m) prioritymerger(m, low, x[1]) sync(other, x[2])
              join<"value", "1h", 1>(x[1..2], out, late)
            }""", "");

    @BeforeEach
    void fill() {
        cluster.open("other").put(item(0));
        cluster.run(20);
    }

    @Test
    void thePartnerGetsInPastACrowdThatIsTurnedDown() {
        for (int key = 0; key < 1100; key++) {
            cluster.open("high", "writer" + key).put(item(key));
        }
        cluster.run(20);
        cluster.host(0).nanosPerReading = 3_000_000;

        Service partner = cluster.open("low");
        partner.put(item(0));
        cluster.run(100);

        assertThat(cluster.count("searches_aside")).isPositive();
        assertThat(partner.completions()).isOne();
    }

    @Test
    void whyNamesTheJoinAndNotTheHighPutThatItBlocks() {
        cluster.open("high").put(item(1));
        cluster.run(20);
        Admin admin = cluster.host(0).engine.admin();
        List<Explanation> answers = new ArrayList<>();

        admin.report().getFirst().ends().stream()
                .filter(end -> end.name().equals("low"))
                .forEach(end -> admin.why(1, end.region(), 0, End.Kind.PUT, "low", answers::add));
        cluster.run(20);

        assertThat(answers.getFirst().causes())
                .extracting(Explanation.Cause::kind)
                .contains(Explanation.Kind.BUFFER_FULL)
                .doesNotContain(Explanation.Kind.STRUCTURE);
    }
}
