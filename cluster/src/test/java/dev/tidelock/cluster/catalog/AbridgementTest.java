package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Layout.FragmentPlace;
import dev.tidelock.cluster.catalog.Layout.Place;
import dev.tidelock.cluster.catalog.Layout.PortPlace;
import dev.tidelock.model.Operation;
import dev.tidelock.net.Levels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AbridgementTest {
    private static final String PORT = "berth[77]";

    private final CatalogMachine machine = Catalogs.machine();
    private final Layout old = wide(1, 100);
    private final Layout next = wide(2, 101);

    @Test
    void aChangeLogsEachLayoutsPortsOnce() {
        log(edit -> edit.raiseLevel(Levels.TYPED));
        enter(new State.Running(old));

        assertThat(enter(new Changing.Freezing(old, next))).containsOnlyOnce(PORT);
        assertThat(enter(new Changing.Filling(old, next.withDigest("other"), Heirs.NONE)))
                .doesNotContain(PORT);
        assertThat(enter(new Changing.Switching(old, next, Fetch.BEGUN))).doesNotContain(PORT);
    }

    @Test
    void aLayoutThatDiffersUnderItsIdIsLoggedWhole() {
        log(edit -> edit.raiseLevel(Levels.TYPED));
        enter(new Changing.Freezing(old, next));

        assertThat(enter(new Changing.Freezing(old.moved(1, 5), next))).containsOnlyOnce(PORT);
    }

    @Test
    void theReleaseBeforeGetsWholeRows() {
        enter(new Changing.Freezing(old, next));

        assertThat(enter(new Changing.Switching(old, next, Fetch.BEGUN)).split("berth\\[77]"))
                .hasSize(3);
    }

    /** Returns the record's text, once the copy is seen to have that state. */
    private String enter(State state) {
        String record = log(edit -> edit.put(new Deployment("quay", state)));
        assertThat(machine.catalog().requireDeployed("quay").state()).isEqualTo(state);
        return record;
    }

    private String log(Consumer<Edit> change) {
        var edit = new Edit(machine.catalog());
        change.accept(edit);
        ByteString record = edit.entry().recordAfter(machine.catalog());
        machine.apply(record.asReadOnlyByteBuffer());
        return record.toStringUtf8();
    }

    private static Layout wide(long id, int berths) {
        Map<String, PortPlace> ports = new LinkedHashMap<>();
        for (int berth = 1; berth <= berths; berth++) {
            ports.put("berth[" + berth + "]", new PortPlace(Operation.PUT, new Place(1, berth)));
        }
        var fragments =
                List.of(new FragmentPlace(1, List.of("in"), List.of(0)), new FragmentPlace(1, List.of(), List.of(1)));
        return Catalogs.layout(id, 1).withShape(ports, fragments, List.of());
    }
}
