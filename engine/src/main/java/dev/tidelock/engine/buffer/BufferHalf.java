package dev.tidelock.engine.buffer;

import dev.tidelock.engine.link.Windows;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import java.util.OptionalLong;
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
    final Questions questions = new Questions(this);

    /** Whether the other half has said in this term how far it is. */
    boolean compared;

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

    /** Whether the other half last spoke of items that this one never wrote, or lacked some that it had confirmed. */
    boolean isOutOfStep() {
        return false;
    }

    /** Whether it has items, and does not know that the other half numbers them alike. */
    boolean isUnsettled() {
        return false;
    }

    /** Has the other half told of the {@link #questions} as they stand. */
    abstract void speak();

    void answer() {
        speak();
    }

    /** Whether the last answer named items that have not come. */
    boolean lacksAnnounced() {
        return false;
    }

    boolean isPeerSilent() {
        return context.links.isSilent(end.region.part.partLocations.shardOf(peer));
    }

    /** The part runs again. */
    void resume() {}

    void changed() {
        report.schedule();
    }

    long peerRecovery() {
        return end.region.part.store.peerRecovery(end.store.index());
    }

    void notePeerRecovery(long recovery) {
        if (recovery > peerRecovery()) {
            end.region.part.write(new Effect.PeerRecovery(end.store.index(), recovery));
        }
    }

    void send(Messages.Message.Builder message) {
        end.region.send(peer, message);
    }

    /**
     * Keeps each item until the reading half has saved it. It saves its credit, so that a new leader fills the free places
     * without having heard that half. It also saves where those items begin: if this shard was put back, the reading half
     * has other items of their numbers.
     */
    static final class Writing extends BufferHalf {
        private static final long BYTES_IN_FLIGHT = 8L << 20;

        /** Items go an eighth of the buffer at a time, or a full one would move as a lump, with one stage working at a time. */
        private static final int LEAST_AT_A_TIME = 128;

        private final Chore sendRest = new Chore(context.timers.afterMillis(2), this::sendSaved);
        private final Runnable sendWithRoom = this::sendSaved;
        private final Runnable allowRenumbering = this::allowRenumbering;
        private final ItemWindow window;
        private long bytesInWindow;
        private boolean paused;
        private long saved;
        private long sent;

        /** No leader has sent an item from here on. It is known until the halves first agree in this term. */
        private long unsentFrom;

        /** No item may leave until this record is saved, since it says what their numbers mean. */
        private long numberingRecord;

        /** While the reading half takes only items of a backlog, it has places for those below this index. */
        private OptionalLong backlogLimit = OptionalLong.empty();

        boolean otherAwaitsShare;

        final RoomQuestions roomQuestions = new RoomQuestions(this);

        private boolean mayRenumber;
        private boolean trustsCredit;
        private boolean heard;
        private boolean outOfStep;
        private long writtenWhenAsked;

        private Writing(BufferEnd end, ItemWindow window) {
            super(end, end.buffer.readerShard());
            this.window = window;
            saved = end.store.items().end();
            long marked = end.store.credit().unsentFrom();
            unsentFrom = marked == Effect.Credit.UNMARKED ? saved : marked;
        }

        @Override
        void greet() {
            heard = false;
            addToWindow(-bytesInWindow);
            questions.forgetPeer();
            speak();
            roomQuestions.forgetPeer();
        }

        @Override
        void speak() {
            send(Messages.Message.newBuilder()
                    .setItems(items(end.store.items().start()).setYourRecovery(peerRecovery())));
        }

        @Override
        void report() {
            if (unsentFrom != Effect.Credit.UNMARKED && end.region.part.isAlive()) {
                save(end.store.credit().limit(), end.store.credit().offset());
            }
            long written = end.store.items().end();
            context.afterCommit(() -> {
                saved = written;
                context.closing.add(this::sendSaved);
            });
        }

        @Override
        boolean isOutOfStep() {
            return outOfStep;
        }

        @Override
        boolean isUnsettled() {
            return end.store.items().size() > 0 && (!heard || outOfStep);
        }

        /** Whether it knows by which numbers the reading half speaks of its items. */
        boolean isInStep() {
            return heard && !outOfStep;
        }

        /** Whether the reading half takes items now. */
        boolean isAwaited() {
            return heard && !paused;
        }

        /** It has places for the items below this index. */
        long limit() {
            return trustsCredit ? backlogLimit.orElse(end.store.credit().limit()) : 0;
        }

        boolean isOtherClosed() {
            return backlogLimit.isPresent();
        }

        /** Whether it has places that it may not fill until it has heard the reading half. */
        boolean doubtsCredit() {
            return limit() < end.store.credit().limit();
        }

        long sent() {
            return sent;
        }

        void trustSavedCredit() {
            if (!trustsCredit) {
                trustsCredit = true;
                end.region.roomChanged();
                end.lane.refresh();
                end.region.part.noteActivity();
            }
        }

        /** Returns whether it had any. */
        boolean cancelCredit() {
            boolean had = end.store.credit().limit() > 0;
            save(0, end.store.credit().offset());
            backlogLimit = OptionalLong.empty();
            end.lane.refresh();
            return had;
        }

        void receive(Messages.Credit credit) {
            var _ = questions.hear(credit.getQuestion(), credit.getAnswer());
            takeIn(credit);
            questions.answerIfDue();
        }

        @Override
        void answer() {
            writtenWhenAsked = end.store.items().end();
            speak();
        }

        private void takeIn(Messages.Credit credit) {
            Effect.Credit before = end.store.credit();
            long claimed = credit.getReceived() - before.offset();
            long mostSent =
                    unsentFrom == Effect.Credit.UNMARKED ? end.store.items().end() : unsentFrom;
            long received = Math.max(end.store.items().start(), Math.min(claimed, mostSent));
            boolean wasInStep = !outOfStep;
            outOfStep = (claimed > received && !mayRenumber) || (claimed < received && !credit.getRewinds());
            mayRenumber = false;
            compared = true;
            if (outOfStep) {
                // One of the two leaders is deposed and has yet to hear of it, or its shard has lost what it had saved.
                var _ = cancelCredit();
                if (claimed > received) {
                    end.region.part.revisions.noteRollback(credit.getYourRecovery(), allowRenumbering);
                } else if (wasInStep) {
                    // A reading half that was made afresh has missed the greeting, and cannot tell that it is behind.
                    speak();
                }
                return;
            }
            long offset = credit.getReceived() - received;
            long limit = credit.getLimit() - offset;
            unsentFrom = Effect.Credit.UNMARKED;
            trustsCredit = true;
            save(limit, offset);
            backlogLimit = credit.getBacklogPlaces() > 0
                    ? OptionalLong.of(limit + credit.getBacklogPlaces())
                    : OptionalLong.empty();
            otherAwaitsShare = credit.getAwaitsShare();
            end.judgeStorage();
            notePeerRecovery(credit.getOwnRecovery());
            if (offset != before.offset() || before.unsentFrom() != Effect.Credit.UNMARKED) {
                numberingRecord = context.openRecord();
                changed();
            }
            if (received > end.store.items().start()) {
                long bytesBefore = end.store.items().heapBytes();
                end.region.part.write(new Effect.Delivered(end.store.index(), received));
                addToWindow(
                        -Math.min(bytesInWindow, bytesBefore - end.store.items().heapBytes()));
            }
            if (!heard) {
                heard = true;
                sent = received;
            } else if (limit > before.limit()) {
                end.noteFreed(limit - before.limit());
            }
            paused = credit.getPaused();
            if (credit.getSkipped()) {
                sent = received;
                addToWindow(-bytesInWindow);
            }
            end.region.roomChanged();
            end.weigh();
            end.lane.refresh();
            end.region.part.noteActivity();
            window.offerRoom();
            sendSaved();
        }

        private void allowRenumbering() {
            mayRenumber = true;
            greet();
        }

        private void save(long limit, long offset) {
            Effect.Credit credit = new Effect.Credit(end.store.index(), limit, unsentFrom, offset);
            if (!credit.equals(end.store.credit())) {
                end.region.part.write(credit);
            }
        }

        private void sendSaved() {
            if (!heard || paused || !context.isSaved(numberingRecord)) {
                return;
            }
            var items = end.store.items();
            sent = Math.max(sent, items.start());
            long ready = Math.min(saved, items.loadedEnd());
            long stop = Math.min(ready, sent + Math.max(LEAST_AT_A_TIME, end.buffer.capacity() / 8));
            if (stop < ready) {
                sendRest.schedule();
            }
            while (sent < stop
                    && Windows.admits(sent - items.start(), items.at(sent), BYTES_IN_FLIGHT)
                    && window.hasRoomFor(sendWithRoom)) {
                Messages.Items.Builder message = items(sent).setOwnRecovery(context.host.recovery());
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

        private Messages.Items.Builder items(long first) {
            return Messages.Items.newBuilder()
                    .setBuffer(end.buffer.name())
                    .setFirst(first + end.store.credit().offset())
                    .setQuestion(questions.open())
                    .setAnswer(questions.heard())
                    .setWritten(
                            outOfStep
                                    ? Long.MIN_VALUE
                                    : writtenWhenAsked + end.store.credit().offset());
        }
    }

    /**
     * Has the buffer's items, and grants its free places as credit. It takes none while its part does not run, so a change can
     * count both halves without waiting for the items to cross.
     */
    static final class Reading extends BufferHalf {

        private final Chore reportAgain = new Chore(context.timers.afterMillis(100), report::schedule);
        private final Runnable rewind = this::rewind;
        final RoomAnswers roomAnswers = new RoomAnswers(this);
        private boolean rewinds;

        /** It has turned items away since it last said so. */
        private boolean skipped;

        private boolean awaitsThaw;
        private long announced = Long.MIN_VALUE;

        private Reading(BufferEnd end) {
            super(end, end.buffer.writerShard());
        }

        @Override
        void greet() {
            questions.forgetPeer();
            changed();
        }

        @Override
        void speak() {
            changed();
        }

        @Override
        boolean lacksAnnounced() {
            return end.store.items().end() < announced;
        }

        @Override
        void report() {
            awaitsThaw = (awaitsThaw || skipped) && !end.region.part.isRunning();
            long limit = end.holdsWritersBack() ? end.store.items().end() : end.placesLimit();
            Messages.Credit.Builder credit = Messages.Credit.newBuilder()
                    .setBuffer(end.buffer.name())
                    .setReceived(end.store.items().end())
                    .setLimit(limit)
                    .setBacklogPlaces(Math.max(0, end.placesLimit() - limit))
                    .setAwaitsShare(end.awaitsShare)
                    .setPaused(end.refusesCrossing() || awaitsThaw)
                    .setSkipped(skipped)
                    .setRewinds(rewinds)
                    .setQuestion(questions.open())
                    .setAnswer(questions.heard())
                    .setOwnRecovery(context.host.recovery())
                    .setYourRecovery(peerRecovery());
            rewinds = false;
            skipped = false;
            if (credit.getPaused() && end.storageLimit() != null && end.region.part.isAlive()) {
                // The end may stay over its limit when the pause is over, and so hear of no change.
                reportAgain.schedule();
            }

            context.afterCommit(() ->
                    context.closing.add(() -> send(Messages.Message.newBuilder().setCredit(credit))));
        }

        void receive(Messages.Items message) {
            if (questions.hear(message.getQuestion(), message.getAnswer())) {
                announced = message.getWritten();
            }
            questions.answerIfDue();
            long index = message.getFirst();
            if (message.getItemsCount() == 0
                    && index > Math.max(0, end.store.items().end())) {
                end.region.part.revisions.noteRollback(message.getYourRecovery(), rewind);
            }
            compared = true;
            notePeerRecovery(message.getOwnRecovery());
            if (message.getItemsCount() > 0 && !end.region.part.isRunning()) {
                skipped = true;
                changed();
                return;
            }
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

        @Override
        void resume() {
            if (awaitsThaw) {
                changed();
            }
        }

        private void rewind() {
            rewinds = true;
            changed();
        }
    }
}
