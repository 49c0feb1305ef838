package dev.tidelock.cluster.control.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.replication.Group;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RolloutRowTest {
    private static final Changing FILLING =
            new Changing.Filling(Catalogs.layout(1, 1), Catalogs.layout(2, 1), Heirs.NONE);
    private static final Changing STRANDED = new Changing.Stranded(FILLING, "why");

    private final CatalogMachine machine = Catalogs.machine();
    private final Group log = Reflection.newProxy(Group.class, (_, _, appended) -> {
        machine.apply(ByteBuffer.wrap((byte[]) appended[1]));
        ((Group.Completion) appended[2]).completed(true);
        return true;
    });
    private final CatalogWriter writer = new CatalogWriter(machine, () -> log, 1);

    @Test
    void aSuccessorKnowsWhatWasLearntFromLevel3On() {
        RolloutRow row = changing(3);
        var _ = row.amend(STRANDED);

        assertThat(new RolloutRow("c", writer).read().state()).isEqualTo(STRANDED);
    }

    @Test
    void beforeThatOnlyItsOwnLeaderDoes() {
        RolloutRow row = changing(2);
        var _ = row.amend(STRANDED);

        assertThat(row.read().state()).isEqualTo(STRANDED);
        assertThat(new RolloutRow("c", writer).read().state())
                .isEqualTo(new Changing.Filling(FILLING.old(), FILLING.next(), null));
    }

    @Test
    void anInterimStampLiesBetweenThoseOfEarlierAndLaterLeaders() {
        RolloutRow row = changing(2);
        long earlier = row.stamp();

        long interim = row.interimStamp();

        assertThat(interim).isStrictlyBetween(earlier, new RolloutRow("c", writer).stamp());
    }

    @Test
    void nothingIsWrittenOverWhatAnotherHasWritten() {
        RolloutRow row = changing(3);
        var abandoning = new Deploying.Abandoning(FILLING.next(), FILLING.old(), null);
        writer.update(edit -> edit.put(new Deployment("c", abandoning)));

        assertThatThrownBy(row::interimStamp).isInstanceOf(ClusterException.class);
        assertThat(row.read().state()).isEqualTo(abandoning);
    }

    private RolloutRow changing(int level) {
        writer.update(edit -> edit.raiseLevel(level));
        writer.update(edit -> edit.put(new Deployment("c", new Changing.Freezing(FILLING.old(), FILLING.next()))));
        return new RolloutRow("c", writer);
    }
}
