package dev.tidelock.cluster.control.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Part;
import dev.tidelock.net.NoBugs;
import dev.tidelock.treo.Treo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class TrialInstallTest {
    private final Part part = Planner.plan(
                    "queue",
                    1,
                    Treo.compileText("main", "import reo.fifo; main(in, out) { fifo<8>(in, out) }", Map.of()),
                    List.of(),
                    ShardSlot.madeUp(List.of()))
            .parts()
            .getFirst();

    @Test
    void aSoundPartPasses() {
        assertThatCode(() -> TrialInstall.requireInstallable(part)).doesNotThrowAnyException();
    }

    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void aPartOnWhichTheEngineThrowsIsRefused() {
        Part withoutBuffers = new Part("queue", 1, part.shard(), part.fragments(), List.of(), List.of());

        assertThatThrownBy(() -> TrialInstall.requireInstallable(withoutBuffers))
                .hasMessageContaining("nothing changed")
                .isInstanceOfSatisfying(
                        ClusterException.class, e -> assertThat(e.kind()).isEqualTo(ClusterException.Kind.REFUSED));
    }
}
