package dev.tidelock.engine.buffer;

import dev.tidelock.engine.link.Windows;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import java.util.function.IntFunction;

/**
 * One half of a buffer that is split between two shards. Items are numbered, so that each is handed over exactly once,
 * and both items and credits are sent only once they are saved.
 */
abstract sealed class BufferHalf {
    private static final int MESSAGE_BYTES = 1 << 20;

    final BufferEnd end;
    final int peer;
    final Context context;
    final Chore report;

    private BufferHalf(BufferEnd end, int peer) {
        this.end = end;
        this.peer = peer;
        this.context = end.region.context;
        this.report = new Chore(context.reporting::add, this::report);
    }

    static BufferHalf of(BufferEnd end, IntFunction<ItemWindow> windowTo) {
        return end.kind() == End.Kind.PUSH
                ? new Writing(end, windowTo.apply(end.buffer.readerShard()))
                : new Reading(end);
    }

    /** The link to the other half is new, or this half is. */
    abstract void greet();

    /** Arranges to tell the other half the state of this turn, once that is saved. */
    abstract void report();

    /** Whether an item that is written now would leave the shard. */
    boolean hasWayOut() {
        return false;
    }

    /** Whether the other half last spoke of items that this one never sent, or lacked some that it had confirmed. */
    boolean isOutOfStep() {
        return false;
    }

    void changed() {
        report.schedule();
    }

    void send(Messages.Message.Builder message) {
        end.region.send(peer, message);
    }

    /**
     * Keeps each item until the reading half has saved it. Its credit is saved, so a new leader takes items before it has
     * heard that half. Those become sendable only once the halves agree: if this shard was put back from a backup, they
     * may have the numbers of others that the reading half got long ago.
     */
    static final class Writing extends BufferHalf {
        private static final long BYTES_IN_FLIGHT = 8L << 20;

        /** Items go an eighth of the buffer at a time, or a full one would move as a lump, with one stage working at a time. */
        private static final int LEAST_AT_A_TIME = 128;

        private final Chore sendRest = new Chore(context.timers.afterMillis(2), this::sendSaved);
        private final Runnable sendWithRoom = this::sendSaved;
        private final ItemWindow window;
        private long bytesInWindow;
        private boolean paused;
        private long saved;
        private long sent;
        private boolean heard;
        private boolean outOfStep;

        private Writing(BufferEnd end, ItemWindow window) {
            super(end, end.buffer.readerShard());
            this.window = window;
            saved = end.store.credit().sendable();
        }

        @Override
        void greet() {
            heard = false;
            addToWindow(-bytesInWindow);
            send(Messages.Message.newBuilder().setItems(items()));
        }

        @Override
        void report() {
            if (heard && end.region.part.isAlive()) {
                save(end.store.credit().limit(), end.store.items().end());
            }
            long sendable = end.store.credit().sendable();
            context.afterCommit(() -> {
                saved = sendable;
                context.closing.add(this::sendSaved);
            });
        }

        @Override
        boolean isOutOfStep() {
            return outOfStep;
        }

        @Override
        boolean hasWayOut() {
            return heard
                    && !paused
                    && end.store.credit().limit() > end.store.items().end();
        }

        void receive(Messages.Credit credit) {
            Effect.Credit known = end.store.credit();
            outOfStep = credit.getReceived() > known.sendable()
                    || credit.getReceived() < end.store.items().start();
            if (outOfStep) {
                // One of the two leaders is deposed and has yet to hear of it, or its shard has lost what it had saved.
                save(0, known.sendable());
                end.lane.refresh();
                return;
            }
            if (credit.getReceived() > end.store.items().start()) {
                long bytesBefore = end.store.items().heapBytes();
                end.region.part.write(new Effect.Delivered(end.store.index(), credit.getReceived()));
                addToWindow(
                        -Math.min(bytesInWindow, bytesBefore - end.store.items().heapBytes()));
            }
            if (!heard) {
                heard = true;
                sent = credit.getReceived();
                if (known.sendable() < end.store.items().end()) {
                    changed();
                }
            } else if (credit.getLimit() > known.limit()) {
                end.noteFreed(credit.getLimit() - known.limit());
            }
            save(credit.getLimit(), known.sendable());
            paused = credit.getPaused();
            end.region.roomChanged();
            end.weigh();
            end.lane.refresh();
            end.region.part.noteActivity();
            window.offerRoom();
            sendSaved();
        }

        private void save(long limit, long sendable) {
            Effect.Credit credit = new Effect.Credit(end.store.index(), limit, sendable);
            if (!credit.equals(end.store.credit())) {
                end.region.part.write(credit);
            }
        }

        private void sendSaved() {
            if (!heard || paused) {
                return;
            }
            var items = end.store.items();
            sent = Math.max(sent, items.start());
            long stop = Math.min(saved, sent + Math.max(LEAST_AT_A_TIME, end.buffer.capacity() / 8));
            if (stop < saved) {
                sendRest.schedule();
            }
            while (sent < stop
                    && Windows.admits(sent - items.start(), items.at(sent), BYTES_IN_FLIGHT)
                    && window.hasRoomFor(sendWithRoom)) {
                Messages.Items.Builder message = items().setFirst(sent);
                long bytes = 0;
                for (; sent < stop && bytes < MESSAGE_BYTES; sent++) {
                    message.addItems(Wire.item(items.at(sent)));
                    bytes += items.heapBytesAt(sent);
                }
                addToWindow(bytes);
                send(Messages.Message.newBuilder().setItems(message));
            }
        }

        private void addToWindow(long bytes) {
            bytesInWindow += bytes;
            window.add(bytes);
        }

        private Messages.Items.Builder items() {
            return Messages.Items.newBuilder().setBuffer(end.buffer.name());
        }
    }

    /** Has the buffer's items, and grants its free places as credit. */
    static final class Reading extends BufferHalf {
        private final Chore endPause = new Chore(context.timers.afterMillis(100), this::endPause);

        private Reading(BufferEnd end) {
            super(end, end.buffer.writerShard());
        }

        @Override
        void greet() {
            changed();
        }

        @Override
        void report() {
            Messages.Credit.Builder credit = Messages.Credit.newBuilder()
                    .setBuffer(end.buffer.name())
                    .setReceived(end.store.items().end())
                    .setLimit(end.placesLimit())
                    .setPaused(isSwamped());
            if (credit.getPaused()) {
                endPause.schedule();
            }
            context.afterCommit(() ->
                    context.closing.add(() -> send(Messages.Message.newBuilder().setCredit(credit))));
        }

        void receive(Messages.Items message) {
            long index = message.getFirst();
            for (Messages.Item item : message.getItemsList()) {
                if (index++ == end.store.items().end()) {
                    end.region.part.write(new Effect.Append(end.store.index(), Wire.value(item)));
                }
            }
            end.weigh();
            end.lane.refresh();
            end.region.part.noteActivity();
            changed();
        }

        private boolean isSwamped() {
            return end.isOverLimit() && end.region.part.budget.isSwamped();
        }

        private void endPause() {
            if (end.region.part.isAlive()) {
                (isSwamped() ? endPause : report).schedule();
            }
        }
    }
}
