package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CatalogMachineTest {
    private final CatalogMachine machine = Catalogs.machine();

    @Test
    void aDefinitionIsKeptWhileItsConnectorNamesIt() throws IOException {
        apply(new Deployment("a", new State.Running(layout(1))), 1);
        apply(new Deployment("b", new State.Running(layout(2))), 2);
        apply(new Deployment("a", new Changing.Filling(layout(1), layout(3), null)), 3);
        assertThat(defined()).containsExactlyInAnyOrder(1L, 2L, 3L);

        apply(new Deployment("a", new State.Running(layout(3))), 3);
        assertThat(defined()).containsExactlyInAnyOrder(2L, 3L);

        apply(new Deployment("b", new State.Stopped(layout(2), 0, null)), 2);
        assertThat(defined()).containsExactly(3L);
    }

    @Test
    void aRetiredLayoutOwnsNoDefinition() throws IOException {
        apply(new Deployment("restored", new State.Running(layout(1))), 1);
        apply(
                new Deployment(
                        "smoke", new Deploying.Installing(layout(2), layout(1).erased())),
                2);
        apply(new Deployment("smoke", new State.Running(layout(2))), 2);

        assertThat(defined()).containsExactlyInAnyOrder(1L, 2L);
    }

    /** It takes seconds. Copying the table for each record would take a quarter of an hour. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRecordCostsNoMoreInALargeCatalog() {
        for (int id = 1; id <= 100_000; id++) {
            apply(new Deployment("c" + id, new State.Running(layout(id))), id);
        }
        assertThat(machine.catalog().deployments().rows()).hasSize(100_000);
    }

    private void apply(Deployment deployment, long defined) {
        Edit edit = new Edit(machine.catalog());
        edit.put(deployment);
        var entry = new CatalogMachine.Entry(edit.entry().delta(), Map.of(defined, ByteString.EMPTY));
        machine.apply(Codec.write(entry).asReadOnlyByteBuffer());
    }

    private Set<Long> defined() throws IOException {
        ByteString.Output saved = ByteString.newOutput();
        machine.snapshot().writeTo(saved);
        return Codec.read(saved.toByteString(), CatalogMachine.Entry.class)
                .definitions()
                .keySet();
    }

    private static Layout layout(long id) {
        var fragments = List.of(new Layout.FragmentPlace(1, List.of(), List.of(0)));
        var size = new Layout.Size(1, 1, 1, 0);
        return new Layout(
                id,
                "",
                size,
                List.of(),
                Map.of(),
                Map.of(),
                fragments,
                List.of(),
                Lineage.NONE,
                null,
                Layout.FORMAT,
                null);
    }
}
