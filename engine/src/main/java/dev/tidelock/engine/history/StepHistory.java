package dev.tidelock.engine.history;

import dev.tidelock.engine.Completion;
import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.part.Account;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HistoryBlock;
import dev.tidelock.engine.store.HistoryStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One part's history on its leader. The steps that the part decides join a page, which is logged in their own record. Its values are
 * objects that the record has anyway, so it adds only references to them. Pages fill a block, which its {@link Sealer} takes to the disk.
 */
public final class StepHistory {
    /** A page ends once its values take so much, so that the record's size is known. */
    private static final long PAGE_BYTES = 256 << 10;

    /** Steps wait while so much has yet to be sealed. */
    private static final long MOST_LOOSE_BYTES = 32L << 20;

    /** A block is at most this part of its connector's limit, since it counts in full until its last step goes. */
    private static final int LIMIT_SHARE = 16;

    /** Blocks grow with the history, so that the tail stays a small part of it. */
    private static final int BLOCKS_FOR_EACH_GROWTH = 64;

    /** The block that pages are joining. */
    private final class OpenBlock {
        final PageWriter pages = new PageWriter();
        final BlockIndex index = newIndex();
        final long beganNanos = part.context.nowNanos;
        final long mostBytes = blockBytes();
        int items;
        long heapBytes;
    }

    private record Trim(long time, Consumer<Boolean> saved) {}

    private final LivePart part;
    private final HistoryStore store;
    private final @Nullable String key;
    private final List<OwnEnd> ports;
    private final Retention retention;
    private final Sealer sealer;
    private final Joiner joiner;
    private final Weight weight;
    private final Chore endPage;
    private final List<Trim> trims = new ArrayList<>(0);
    private @Nullable OpenBlock open;
    private long nextTime;

    /** The latest step's time of day if its place is far ahead of that, and otherwise 0. */
    private long dateMillis;

    public StepHistory(LivePart part, List<OwnEnd> ends) {
        this.part = part;
        this.store = part.store.history();
        Recording recording = part.store.part().settings().history();
        this.key = recording == null ? null : recording.key();
        this.ports = ends.stream().filter(end -> end.kind().port()).toList();
        this.retention = new Retention(part, this::write, this::sealIfOld);
        this.sealer = new Sealer(part, retention, this::write);
        this.joiner = new Joiner(part, retention, this::newIndex, this::blockBytes, this::write);
        this.weight = new Weight();
        this.endPage = new Chore(part.context.reporting::add, this::endPage);
        if (recording != null) {
            part.witness.recordWith(this::record);
        }
        takeUp();
    }

    /** Whether the part needs one. */
    public static boolean concerns(PartStore part) {
        return part.part().settings().history() != null || part.hasHistory();
    }

    /** Has the steps so far logged. It must be called before the part changes its stage. */
    public void endPage() {
        OpenBlock block = open;
        if (block == null || !block.pages.hasPage()) {
            return;
        }
        block.heapBytes += block.pages.valueBytes();
        List<Value> items = block.pages.finishPage();
        items.forEach(block.index::addValue);
        block.items += items.size();
        block.heapBytes += items.getFirst().heapBytes();
        if (block.heapBytes >= block.mostBytes) {
            finish(block);
        }
        write(new Effect.RecordSteps(items));
    }

    /** It has all the steps so far, which are saved once the open record is. */
    public HistoryReader reader() {
        endPage();
        return new Excerpt(
                List.copyOf(store.blocks()),
                List.copyOf(store.tail()),
                nextTime,
                part.store.part().settings().history(),
                part.store.stage() == Stage.DISCARDED);
    }

    /** See {@link dev.tidelock.engine.Admin#trimHistory}. */
    public void trim(long epochMillis, Consumer<Boolean> saved) {
        endBlock();
        trims.add(new Trim(Math.min(Place.timeAt(epochMillis), nextTime), saved));
        int items = retention.mayDrop() ? sealer.dropBefore(trims.getLast().time) : 0;
        if (items > 0) {
            write(new Effect.TrimSteps(0, items));
        }
        finishTrims();
    }

    /** See {@link dev.tidelock.engine.Admin#keepHistory}. */
    public void keep(long millis) {
        retention.keep(millis);
    }

    /** What an earlier leader or deployment has left in the tail becomes one block. */
    private void takeUp() {
        if (!store.tail().isEmpty()) {
            BlockIndex index = newIndex();
            index.addAll(store.tail());
            nextTime = index.bounds().lastTime() + 1;
            sealer.add(store.tail().size(), index);
        }
        store.blocks()
                .forEach(block -> nextTime = Math.max(nextTime, block.bounds().lastTime() + 1));
        if (part.witness.records()) {
            // The items that it has been sent or handed were recorded elsewhere, by then.
            long knownMillis = part.store.epochMillis();
            part.witness.raiseNextTime(Math.max(nextTime, knownMillis == 0 ? 0 : Place.timeAt(knownMillis + 1)));
        }
        part.timeOfDay.raiseTo(Place.millisOf(nextTime));
        weigh();
        if (!store.isEmpty()) {
            part.context.timers.after(0, () -> {
                var _ = retention.nanos();
                if (!part.isGone()) {
                    retention.watch();
                    joiner.wake();
                }
            });
        }
    }

    private void record(long firstStep, int count, List<Completion> completions) {
        long nowMillis = part.timeOfDay.use();
        long time = Math.max(part.witness.nextTime(), Place.timeAt(nowMillis));
        long placeMillis = Place.millisOf(time);
        boolean isDated = placeMillis > nowMillis && (dateMillis != 0 || part.timeOfDay.isFarAhead(placeMillis));
        if (time != nextTime || dateMillis != (isDated ? nowMillis : 0)) {
            endPage();
        }
        dateMillis = isDated ? nowMillis : 0;
        OpenBlock block = open == null ? new OpenBlock() : open;
        open = block;
        block.pages.add(time, dateMillis, firstStep, count, completions);
        // The steps between these have their ids from the same shard, which is this one unless there is only one.
        block.index.addStep(time, isDated ? nowMillis : placeMillis, firstStep);
        if (count > 1) {
            long lastTime = time + count - 1;
            block.index.addStep(
                    lastTime, isDated ? nowMillis : Place.millisOf(lastTime), Effect.Run.step(firstStep, count - 1));
        }
        nextTime = time + count;
        part.witness.raiseNextTime(nextTime);
        if (block.pages.valueBytes() >= Math.min(PAGE_BYTES, block.mostBytes)) {
            endPage();
        } else {
            endPage.schedule();
        }
    }

    private BlockIndex newIndex() {
        return new BlockIndex(key, part.context.shard());
    }

    private long blockBytes() {
        var disk = part.context.disk();
        long growth = Math.clamp(store.diskBytes() / BLOCKS_FOR_EACH_GROWTH / disk.chunkBytes(), 1, disk.chunkGrowth());
        return Math.min(disk.chunkBytes() * growth, part.backlog.maxBytes() / LIMIT_SHARE);
    }

    private void sealIfOld() {
        if (open != null && part.context.nowNanos - open.beganNanos >= retention.longestBlockNanos()) {
            endBlock();
        }
        finishTrims();
        joiner.wake();
    }

    private void endBlock() {
        endPage();
        if (open != null) {
            finish(open);
        }
    }

    private void finish(OpenBlock block) {
        sealer.add(block.items, block.index);
        open = null;
    }

    /** Only a sealed block can lose a part of its steps. */
    private void finishTrims() {
        while (!trims.isEmpty() && !(retention.mayDrop() && sealer.hasStepBefore(trims.getFirst().time))) {
            Trim trim = trims.removeFirst();
            boolean trimmed = retention.mayDrop();
            if (trimmed) {
                part.write(new Effect.TrimSteps(trim.time, 0));
                weigh();
            }
            part.context.afterCommit(() -> trim.saved.accept(trimmed));
        }
    }

    private void write(Effect.OnHistory effect) {
        part.write(effect);
        weigh();
        if (effect instanceof Effect.RecordSteps) {
            retention.watch();
        } else if (effect instanceof Effect.SealSteps) {
            finishTrims();
            joiner.wake();
        }
    }

    private void weigh() {
        weight.weigh();
        if (part.backlog.setHistory(
                store.bytes(), store.diskBytes(), weight.hasRoomForBlocks(), weight.lists.isOverdrawn())) {
            ports.forEach(OwnEnd::limitsChanged);
        }
    }

    /** The history's place in the shard's memory. */
    private final class Weight extends Occupant.Paged {
        private final Account.Use lists = part.account.of(Budget.Kind.CHUNK_LISTS);
        private long listBytes;

        Weight() {
            super(part, Budget.Kind.LOOSE_ITEMS);
        }

        void weigh() {
            long newListBytes = (long) HistoryBlock.HEAP_BYTES * store.blocks().size();
            lists.add(newListBytes - listBytes);
            listBytes = newListBytes;
            if (weigh(store.tailHeapBytes() + store.looseIndexBytes())) {
                reviewed();
            }
        }

        boolean hasRoomForBlocks() {
            return listBytes == 0 || lists.allows(listBytes);
        }

        /** It can always take one more page, since the steps that it would hold back may be those that free memory. */
        @Override
        protected boolean hasRoom() {
            return heapBytes() == 0 || isSmall() || (super.hasRoom() && heapBytes() <= MOST_LOOSE_BYTES);
        }

        private boolean isSmall() {
            return heapBytes() < sealer.leastBytes();
        }

        @Override
        protected void reviewed() {
            part.holdSteps(isOverLimit());
        }

        @Override
        public long evict() {
            if (isSmall()) {
                return 0;
            }
            endBlock();
            sealer.evictIndexes();
            return heapBytes();
        }
    }
}
