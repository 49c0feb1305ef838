package dev.tidelock.cluster.control.term;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.replication.Group;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CatalogWriterTest {
    private final CatalogMachine machine = Catalogs.machine();
    private final BlockingQueue<Runnable> commits = new LinkedBlockingQueue<>();
    private final Group log = Reflection.newProxy(
            Group.class,
            (_, _, appended) -> commits.add(() -> {
                machine.apply(ByteBuffer.wrap((byte[]) appended[1]));
                ((Group.Completion) appended[2]).completed(true);
            }));
    private final CatalogWriter writer = new CatalogWriter(machine, () -> log, 1);

    @Test
    @Timeout(60)
    void aLeaderKeepsItsOwnRowsOnlyUntilAllEditsHaveCommitted() throws InterruptedException {
        Thread first = Thread.startVirtualThread(() -> writer.update(edit -> edit.setBalancing(true)));
        Runnable commitFirst = commits.take();
        Thread second = Thread.startVirtualThread(() -> writer.update(edit -> edit.setBalancing(false)));
        Runnable commitSecond = commits.take();

        commitFirst.run();
        first.join();
        assertThat(writer.ahead().balancing()).isFalse();

        commitSecond.run();
        second.join();
        // The rows are shared in a turn of their own, which this one follows.
        writer.update(_ -> {});
        assertThat(writer.ahead()).isSameAs(machine.catalog());
    }
}
