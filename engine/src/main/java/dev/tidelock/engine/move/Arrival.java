package dev.tidelock.engine.move;

import dev.tidelock.engine.PartId;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.part.PartLocations;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.Weight;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Part;
import java.util.stream.Stream;

/**
 * The target's side of a move. It logs what the source sends, and starts the part when the source says that it has left.
 * Nothing about its progress is saved, so a failover at either end begins the copy again.
 *
 * <p>A piece may end between any two effects, so the part is only weighed until it has arrived. If it is halted, it is not even that.
 * The source is then asked to keep it, and one that has left already arrives halted.
 */
final class Arrival {

    final PartId id;
    private final Moves moves;
    private final Context context;
    private PartStore part;
    private PartLocations partLocations;
    private long attempt;
    private long heapBytes;
    private long unweighedBytes;

    Arrival(Moves moves, PartStore part) {
        this.id = PartId.of(part.part());
        this.moves = moves;
        this.context = moves.context;
        this.part = part;
        this.partLocations = new PartLocations(part);
    }

    static PartStore install(Context context, Part definition, Effect.Locate location) {
        PartStore part = context.journal.install(definition);
        context.journal.write(part, new Effect.Enter(Stage.FILLING));
        context.journal.write(part, location);
        return part;
    }

    /** Tells the source at once that the part runs, so that it sends the clients over, and again when that is saved. */
    static void confirm(Context context, int source, Messages.Message transfer) {
        Messages.Receipt running = Messages.Receipt.newBuilder()
                .setAttempt(transfer.getTransfer().getAttempt())
                .setRunning(true)
                .build();
        answer(context, source, transfer.getDeployment(), running);
        long deployment = transfer.getDeployment();
        context.afterCommit(() -> answer(
                context, source, deployment, running.toBuilder().setSaved(true).build()));
    }

    boolean isFor(Effect.Locate location) {
        return part.location().equals(location);
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Where the neighbours are comes with the copy. */
    Stream<Integer> peers() {
        return attempt == 0 ? Stream.of(part.location().other()) : partLocations.peers();
    }

    void receive(int source, Messages.Message message) {
        if (!partLocations.isAddressee(message)) {
            return;
        }
        Messages.Transfer transfer = message.getTransfer();
        if (transfer.getFirst()) {
            beginAfresh(transfer.getAttempt());
        } else if (transfer.getAttempt() != attempt) {
            return;
        }
        if (!store(transfer)) {
            answer(
                    context,
                    source,
                    id.deployment(),
                    Messages.Receipt.newBuilder()
                            .setAttempt(transfer.getAttempt())
                            .setFull(true)
                            .build());
            return;
        }
        if (transfer.getLast()) {
            context.journal.write(part, new Effect.Enter(Stage.RUNNING));
            moves.start(part);
            confirm(context, source, message);
            return;
        }
        if (transfer.getFirst()) {
            moves.residents.keepLinks();
        }
        unweighedBytes += transfer.getRecord().size();
        boolean halted = moves.isHalted(part);
        // Weighing takes a look at every end and client, so it is not done for each small record.
        if (unweighedBytes >= context.host.pieceBytes() && !halted) {
            unweighedBytes = 0;
            heapBytes = Weight.ofArriving(part);
        }
        Messages.Receipt.Builder receipt = Messages.Receipt.newBuilder()
                .setAttempt(attempt)
                .setNumber(transfer.getNumber())
                .setFull(halted || (heapBytes > 0 && moves.isFull()));
        long deployment = message.getDeployment();
        context.afterCommit(() -> answer(
                context, source, deployment, receipt.setLinked(isLinked()).build()));
    }

    /** Returns false if that threw. Nothing else knows the part yet, so to drop it undoes all. */
    private boolean store(Messages.Transfer transfer) {
        try {
            RecordReader.read(transfer.getRecord(), effect -> {
                context.journal.write(part, effect);
                if (effect instanceof Effect.Tally tally) {
                    part.noteReceived(tally, context.nowNanos);
                }
            });
            return true;
        } catch (RuntimeException e) {
            context.host.reportBug("Shard " + context.shard() + " could not take in " + id.connector(), e);
            beginAfresh(0);
            return false;
        }
    }

    private void beginAfresh(long newAttempt) {
        attempt = newAttempt;
        Effect.Locate location = part.location();
        erase();
        part = install(context, part.part(), location);
        partLocations = new PartLocations(part);
        part.countSharing();
        heapBytes = 0;
    }

    void erase() {
        context.journal.write(part, new Effect.Remove());
    }

    private boolean isLinked() {
        return partLocations.neighbours().stream().map(partLocations::shardOf).allMatch(context.links::isUp);
    }

    private static void answer(Context context, int source, long deployment, Messages.Receipt receipt) {
        Messages.Message message = Messages.Message.newBuilder()
                .setDeployment(deployment)
                .setReceipt(receipt)
                .build();
        context.closing.add(() -> context.links.send(source, message, Urgency.NOW));
    }
}
