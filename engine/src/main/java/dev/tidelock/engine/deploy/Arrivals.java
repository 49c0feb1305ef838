package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The new parts whose contents are still arriving. Only this term knows how far each has got. */
public final class Arrivals {
    private record Progress(long attempt, int next) {}

    private final Journal journal;
    private final Consumer<PartStore> start;
    private final Map<Long, PartStore> filling = new HashMap<>();
    private final Map<Long, Progress> progress = new HashMap<>();

    public Arrivals(Journal journal, Consumer<PartStore> start) {
        this.journal = journal;
        this.start = start;
    }

    /** Keeps a part that an earlier term left unfinished, until it is begun again or removed. */
    public void recover(PartStore part) {
        filling.put(part.part().deployment(), part);
    }

    public Delivery.Receipt accept(Delivery delivery) {
        long deployment = delivery.deployment();
        Progress known = progress.get(deployment);
        int expected = known != null && known.attempt() == delivery.attempt() ? known.next() : 0;
        if (delivery.number() != expected) {
            return delivery.number() < expected ? Delivery.Receipt.MORE : Delivery.Receipt.LOST;
        }
        if (expected == 0) {
            remove(deployment);
            filling.put(deployment, begin(requireNonNull(delivery.part())));
        }
        PartStore part = requireNonNull(filling.get(deployment));
        delivery.pieces().forEach(piece -> RecordReader.read(piece, effect -> journal.write(part, effect)));
        Stage stage = delivery.last() ? Stage.RUNNING : Stage.FILLING;
        if (part.stage() != stage) {
            journal.write(part, new Effect.Enter(stage));
        }
        if (!delivery.last()) {
            progress.put(deployment, new Progress(delivery.attempt(), expected + 1));
            return Delivery.Receipt.MORE;
        }
        filling.remove(deployment);
        progress.remove(deployment);
        start.accept(part);
        return Delivery.Receipt.STARTED;
    }

    public void remove(long deployment) {
        progress.remove(deployment);
        PartStore part = filling.remove(deployment);
        if (part != null) {
            journal.write(part, new Effect.Remove());
        }
    }

    /** Fills the ends as the connector says that they start. What they inherit replaces that. */
    private PartStore begin(Part definition) {
        PartStore part = journal.install(definition);
        Map<String, List<Value>> initialItems = new HashMap<>();
        definition.buffers().forEach(buffer -> initialItems.put(buffer.name(), buffer.initial()));
        part.ends().forEach(stored -> {
            End end = stored.end();
            if (end.kind() == End.Kind.CELL) {
                journal.write(part, new Effect.Use(stored.index(), 0, 0, 0, end.initial(), null));
            } else if (end.kind() == End.Kind.POP) {
                List<Value> items = requireNonNull(initialItems.get(end.name()));
                journal.write(part, new Effect.Restart(stored.index(), -items.size()));
                items.forEach(item -> journal.write(part, new Effect.Append(stored.index(), item)));
            }
        });
        return part;
    }
}
