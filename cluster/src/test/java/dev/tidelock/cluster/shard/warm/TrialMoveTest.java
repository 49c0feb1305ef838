package dev.tidelock.cluster.shard.warm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Part;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.treo.Treo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrialMoveTest {
    private static final List<PlacementRule> RULES =
            List.of(new PlacementRule("in", "a", null, false), new PlacementRule("out", "b", null, false));

    private final List<Part> parts = Planner.plan(
                    "wire",
                    1,
                    Treo.compileText("main", "import reo.sync; main(in, out) { sync(in, out) }", Map.of()),
                    RULES,
                    ShardSlot.madeUp(RULES))
            .parts();

    @Test
    void aPartArrivesOnlyWhereItHearsItsNeighbours() {
        assertThat(TrialMove.run(parts.getFirst(), List.of(parts.getLast()))).isTrue();
        assertThat(TrialMove.run(parts.getFirst(), List.of())).isFalse();
    }
}
