package dev.tidelock.engine.move;

import dev.tidelock.engine.Stock;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.part.PartLocations;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Part;
import java.util.stream.Stream;

/**
 * The target's side of a move. It logs what the source sends, and starts the part when the source says that it has left.
 * Nothing about its progress is saved, so a failover at either end begins the copy again.
 */
final class Arrival {
    /** Weighing takes a look at every end and client, so it is done once for so many bytes of records. */
    private static final int STRIDE_BYTES = 256 << 10;

    private final Moves moves;
    private final Context context;
    private PartStore part;
    private PartLocations partLocations;
    private long attempt;
    private long heapBytes;
    private long unweighedBytes;

    Arrival(Moves moves, PartStore part) {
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
            attempt = transfer.getAttempt();
            erase();
            part = install(context, part.part(), part.location());
            partLocations = new PartLocations(part);
            part.countSharing();
            heapBytes = 0;
        } else if (transfer.getAttempt() != attempt) {
            return;
        }
        RecordReader.read(transfer.getRecord(), effect -> {
            context.journal.write(part, effect);
            if (effect instanceof Effect.Tally tally) {
                part.noteReceived(tally, context.nowNanos);
            }
        });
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
        if (unweighedBytes >= STRIDE_BYTES) {
            unweighedBytes = 0;
            heapBytes = Stocks.count(part).stream().mapToLong(Stock::bytes).sum() - part.sharedBytes();
        }
        Messages.Receipt.Builder receipt = Messages.Receipt.newBuilder()
                .setAttempt(attempt)
                .setNumber(transfer.getNumber())
                .setFull(heapBytes > 0 && moves.isFull());
        long deployment = message.getDeployment();
        context.afterCommit(() -> answer(
                context, source, deployment, receipt.setLinked(isLinked()).build()));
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
