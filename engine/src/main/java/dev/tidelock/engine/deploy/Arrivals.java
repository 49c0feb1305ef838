package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The new parts whose contents are still arriving. Only this term knows how far each has got. */
public final class Arrivals {
    private record Progress(long attempt, int next) {}

    private final Context context;
    private final Journal journal;
    private final Consumer<PartStore> start;
    private final Map<Long, PartStore> filling = new HashMap<>();
    private final Map<Long, Progress> progress = new HashMap<>();

    public Arrivals(Context context, Consumer<PartStore> start) {
        this.context = context;
        this.journal = context.journal;
        this.start = start;
    }

    /** Keeps a part that an earlier term left unfinished, until it is begun again or removed. */
    public void recover(PartStore part) {
        filling.put(part.part().deployment(), part);
    }

    public Delivery.Receipt accept(Delivery delivery) {
        long deployment = delivery.deployment();
        boolean clients = delivery.portion() == Portion.CLIENTS;
        PartStore present = filling.get(deployment);
        if (clients != (present != null && present.stage() == Stage.STOCKED)) {
            // It has its stock already, or it is lost, and so has no use for its clients.
            return Delivery.Receipt.STARTED;
        }
        Progress known = progress.get(deployment);
        int expected = known != null && known.attempt() == delivery.attempt() ? known.next() : 0;
        if (delivery.number() != expected) {
            return delivery.number() < expected ? Delivery.Receipt.MORE : Delivery.Receipt.LOST;
        }
        if (expected == 0 && !clients) {
            remove(deployment);
            filling.put(deployment, begin(requireNonNull(delivery.part()), delivery.partJson()));
        }
        PartStore part = requireNonNull(filling.get(deployment));
        Consumer<Effect> write = clients ? effect -> updateClient(part, effect) : effect -> fill(part, effect);
        delivery.pieces().forEach(piece -> RecordReader.readInto(part::resolve, piece, write));
        Stage stage = switch (delivery.portion()) {
            case ALL -> delivery.last() ? Stage.RUNNING : Stage.FILLING;
            case STOCK -> delivery.last() ? Stage.STOCKED : Stage.FILLING;
            case CLIENTS -> delivery.last() ? Stage.PAUSED : Stage.STOCKED;
        };
        if (part.stage() != stage) {
            journal.write(part, new Effect.Enter(stage));
        }
        if (!delivery.last()) {
            progress.put(deployment, new Progress(delivery.attempt(), expected + 1));
            return Delivery.Receipt.MORE;
        }
        progress.remove(deployment);
        if (stage != Stage.STOCKED) {
            filling.remove(deployment);
            start.accept(part);
        }
        return Delivery.Receipt.STARTED;
    }

    /** The part with that port which has its stock, and waits for its clients' state. */
    public Optional<PartStore> awaitingClients(String connector, String port) {
        return filling.values().stream()
                .filter(part ->
                        part.stage() == Stage.STOCKED && part.part().connector().equals(connector))
                .filter(part -> part.port(port).isPresent())
                .findAny();
    }

    /** The part, if it has its stock and waits for its clients' state. */
    public Optional<PartStore> stocked(long deployment) {
        return Optional.ofNullable(filling.get(deployment)).filter(part -> part.stage() == Stage.STOCKED);
    }

    public Optional<Part> definition(long deployment) {
        return Optional.ofNullable(filling.get(deployment)).map(PartStore::part);
    }

    public void remove(long deployment) {
        progress.remove(deployment);
        PartStore part = filling.remove(deployment);
        if (part != null) {
            journal.write(part, new Effect.Remove());
        }
    }

    private void fill(PartStore part, Effect effect) {
        if (effect instanceof Effect.TimeOfDay(long millis) && millis < part.epochMillis()) {
            // Another of its predecessors has come further.
            return;
        }
        journal.write(part, effect);
        if (effect instanceof Effect.Tally tally) {
            // The time is known only in a turn.
            context.timers.after(0, () -> part.noteReceived(tally, context.nowNanos));
        }
    }

    /**
     * The stock has brought the clients that have settled anything, and an earlier attempt may have brought more. What contradicts the
     * stock is left out: it can only come from a shard that has been put back since.
     */
    private void updateClient(PartStore part, Effect effect) {
        Effect update = switch (effect) {
            case Effect.AddClient add
            when part.ends().get(add.end()).hasLedger(add.lane()) -> {
                Ledger ledger = part.ends().get(add.end()).ledger(add.lane());
                boolean raises = add.done() > ledger.done() && add.done() < ledger.nextSeq();
                yield raises ? new Effect.Done(add.end(), add.lane(), add.done()) : null;
            }
            case Effect.Await run
            when run.firstSeq() < part.ends().get(run.end()).ledger(run.lane()).nextSeq() -> null;
            case Effect.Since place
            when part.ends().get(place.end()).ledger(place.lane()).nextSeq() != place.seq() -> null;
            case Effect.Orphan orphan
            when part.orphans().stream()
                    .anyMatch(
                            kept -> kept.kind() == orphan.kind() && kept.name().equals(orphan.name())) -> null;
            default -> effect;
        };
        if (update != null) {
            journal.write(part, update);
        }
    }

    /** Fills the ends as the connector says that they start. What they inherit replaces that. */
    private PartStore begin(Part definition, ByteString json) {
        PartStore part = journal.install(definition, json);
        Map<String, List<Value>> initialItems = new HashMap<>();
        definition.buffers().forEach(buffer -> initialItems.put(buffer.name(), buffer.initial()));
        part.ends().forEach(stored -> {
            End end = stored.end();
            if (end.kind() == End.Kind.CELL) {
                journal.write(part, new Effect.Use(stored.index(), 0, 0, 0, end.initial(), null));
            } else if (end.kind() == End.Kind.POP && stored.keyed() == null) {
                List<Value> items = requireNonNull(initialItems.get(end.name()));
                if (!items.isEmpty()) {
                    journal.write(part, new Effect.Restart(stored.index(), -items.size()));
                }
                items.forEach(item -> journal.write(part, new Effect.Append(stored.index(), item)));
            }
        });
        return part;
    }
}
