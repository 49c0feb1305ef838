package dev.tidelock.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.ClusterException.Kind;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.net.NoBugs;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ControllerTest {
    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void onlyARemovalRefusesAHeartbeat() {
        assertThat(failure(Roster.BEAT, new IllegalStateException("a bug"))).isEqualTo(Kind.UNAVAILABLE);
        assertThat(failure(Roster.BEAT, new ClusterException(Kind.REFUSED, "removed")))
                .isEqualTo(Kind.REFUSED);
    }

    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void aDeployThatMeetsABugIsNotRepeated() {
        assertThat(failure(Controller.DEPLOY, new IllegalStateException("a bug")))
                .isEqualTo(Kind.REFUSED);
    }

    private static Kind failure(Method<?, ?> method, RuntimeException thrown) {
        return catchThrowableOfType(
                        ClusterException.class,
                        () -> Controller.answer(method, () -> {
                            throw thrown;
                        }))
                .kind();
    }
}
