package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Encodes effects as records, one record after another. */
public final class RecordWriter {
    private final RecordBuffer bytes = new RecordBuffer();
    private final CodedOutputStream out = bytes.out;
    private ValueTable values = new ValueTable(false);
    private boolean series;
    private long lastStep;
    private @Nullable Chunk lastChunk;
    private boolean empty = true;

    /** A writer whose records refer to the {@linkplain Value#isShared shared} values of those before them. */
    static RecordWriter forSeries() {
        RecordWriter writer = new RecordWriter();
        writer.series = true;
        writer.values = new ValueTable(true);
        return writer;
    }

    public boolean isEmpty() {
        return empty;
    }

    /** The length of the record so far. */
    public int size() {
        return bytes.size();
    }

    public void write(Effect effect) {
        try {
            if (empty) {
                number(Format.VERSION);
                empty = false;
            }
            encode(effect);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Those of the record so far. */
    ValueTable values() {
        return values;
    }

    /** Whether the value is large enough for {@link #forEachPlaced}. */
    public static boolean isPlaced(Value value) {
        return RecordBuffer.defers(value);
    }

    /** Gives the values whose bytes are in the record so far, in their order and with their offsets. */
    public void forEachPlaced(ObjIntConsumer<Value> action) {
        bytes.forEachDeferred(action);
    }

    /** Lets the rest of the record refer to a value that its readers have there by now. The record must have begun. */
    public void recall(Value value, HeapPlace place) {
        try {
            if (values.add(value) == ValueTable.NEW) {
                numbers(Format.RECALL, place.end(), place.number(), place.item());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes a value to which the rest of the record can refer. The record must have begun. */
    public Value concatenate(Concatenation pieces) {
        try {
            numbers(Format.CONCATENATE, pieces.texts().size());
            for (ByteString text : pieces.texts()) {
                out.writeBytesNoTag(text);
            }
            number(pieces.items().size());
            for (Value item : pieces.items()) {
                value(item);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Value whole = pieces.join();
        var _ = values.add(whole);
        return whole;
    }

    /** Returns the record, and begins the next. */
    public ByteString finish() {
        return UnsafeByteOperations.unsafeWrap(finish(0));
    }

    /** As {@link #finish()}, with so many free bytes before the record. */
    public byte[] finish(int headroom) {
        byte[] record = bytes.finish(headroom);
        if (!series) {
            values = new ValueTable(false);
        }
        lastStep = 0;
        lastChunk = null;
        empty = true;
        return record;
    }

    private void encode(Effect effect) throws IOException {
        switch (effect) {
            case Effect.Use use -> {
                number(Format.USE);
                use(use);
            }
            case Effect.Run run -> {
                number(Format.RUN);
                run(run);
            }
            case Effect.TakeSealed take -> take(take);
            case Effect.SubscribedAt known -> {
                numbers(Format.SUBSCRIBED_AT, known.end());
                out.writeStringNoTag(known.client());
                out.writeBytesNoTag(known.partitions());
            }
            case Effect.Subscribe cursor -> {
                numbers(Format.SUBSCRIBE, cursor.end());
                out.writeStringNoTag(cursor.client());
                numbers(cursor.offset(), cursor.holds() ? 1 : 0, cursor.since());
                out.writeStringNoTag(cursor.where());
            }
            case Effect.Advance advance -> {
                numbers(Format.ADVANCE, advance.end());
                out.writeStringNoTag(advance.client());
                number(advance.offset());
            }
            case Effect.Unsubscribe gone -> {
                numbers(Format.UNSUBSCRIBE, gone.end());
                out.writeStringNoTag(gone.client());
            }
            case Effect.LogGoesBack back ->
                numbers(Format.LOG_GOES_BACK, back.end(), back.offset(), back.epochMillis());
            case Effect.LogTimes times ->
                numbers(Format.LOG_TIMES, times.end(), times.droppedMillis(), times.newestMillis());
            case Effect.TakeQueued take -> {
                numbers(Format.TAKE_QUEUED, take.end(), take.lane(), take.firstStep());
                numbers(take.queue(), take.firstIndex(), take.count());
            }
            case Effect.SealOutcomes seal -> {
                numbers(Format.SEAL_OUTCOMES, seal.end(), seal.lane(), seal.count());
                chunk(seal.chunk());
            }
            case Effect.Misfits known -> {
                numbers(Format.MISFITS, known.end(), known.belowRow());
                bytes.writeBytes(known.digests());
            }
            case Effect.SealShared seal -> sealShared(seal);
            case Effect.AppendOutcomes(int end, int lane, OutcomeChunk outcomes, int skip) -> {
                numbers(Format.APPEND_OUTCOMES, end, lane);
                chunk(outcomes.chunk());
                numbers(outcomes.count());
                bytes.writeBytes(outcomes.withItems());
                chunks(outcomes.sources());
                numbers(skip);
            }
            case Effect.OnHistory change -> history(change);
            case Effect.Select select -> numbers(Format.SELECT, select.deployment());
            case Effect.SaveAt saving -> ports(Format.SAVE_AT, saving.ports());
            case Effect.SaveForSuccessor saving -> ports(Format.SAVE_FOR_SUCCESSOR, saving.ports());
            case Effect.Steps steps -> {
                number(Format.STEPS);
                number(steps.count());
            }
            case Effect.Returns returns -> numbers(Format.RETURNS, returns.awaited() ? 1 : 0);
            case Effect.Time time -> numbers(Format.TIME, time.nanos());
            case Effect.TimeOfDay time -> numbers(Format.TIME_OF_DAY, time.epochMillis());
            case Effect.Done done -> numbers(Format.DONE, done.end(), done.lane(), done.seq());
            case Effect.SkipTakes skip -> numbers(Format.SKIP_TAKES, skip.end(), skip.lane(), skip.seq());
            case Effect.Await await -> await(await);
            case Effect.Since since -> {
                numbers(since.onArrival() ? Format.SINCE_ARRIVAL : Format.SINCE, since.end(), since.lane());
                numbers(since.seq(), since.timeNanos());
            }
            case Effect.Withdraw withdraw ->
                numbers(Format.WITHDRAW, withdraw.end(), withdraw.lane(), withdraw.firstSeq(), withdraw.lastSeq());
            case Effect.Append append -> {
                numbers(Format.APPEND, append.end());
                value(append.value());
            }
            case Effect.Unseal unseal -> {
                numbers(
                        Format.UNSEAL,
                        unseal.end(),
                        unseal.first(),
                        unseal.items().size());
                for (Value item : unseal.items()) {
                    value(item);
                }
            }
            case Effect.Seal seal -> {
                numbers(Format.SEAL, seal.end(), seal.first());
                chunk(seal.chunk());
            }
            case Effect.AppendChunk append -> {
                numbers(Format.APPEND_CHUNK, append.end());
                chunk(append.chunk());
                numbers(append.skip(), append.count());
            }
            case Effect.Stamp stamp -> numbers(Format.STAMP, stamp.end(), stamp.newer(), stamp.epochMillis());
            case Effect.Row change -> row(change.end(), change.row(), change.keptItems());
            case Effect.OpenQueue open -> {
                numbers(Format.OPEN_QUEUE, open.end(), open.queue());
                out.writeStringNoTag(open.key());
            }
            case Effect.Enqueue add -> {
                numbers(Format.ENQUEUE, add.end(), add.queue(), add.tag());
                value(add.item());
            }
            case Effect.Dequeue drop -> numbers(Format.DEQUEUE, drop.end(), drop.queue(), drop.count());
            case Effect.PageQueue page -> numbers(Format.PAGE_QUEUE, page.end(), page.queue(), page.count());
            case Effect.AddExtent add ->
                numbers(Format.ADD_EXTENT, add.end(), add.queue(), add.endIndex(), add.count(), add.bytes(), add.tag());
            case Effect.JoinExtents join ->
                numbers(
                        Format.JOIN_EXTENTS,
                        join.end(),
                        join.queue(),
                        join.firstEndIndex(),
                        join.extents(),
                        join.bytes());
            case Effect.PageOut page -> numbers(Format.PAGE_OUT, page.end(), page.id());
            case Effect.DropRow drop -> numbers(Format.DROP_ROW, drop.end(), drop.id());
            case Effect.DropRows drop -> numbers(Format.DROP_ROWS, drop.end());
            case Effect.Arrival arrival -> numbers(Format.ARRIVAL, arrival.end(), arrival.input());
            case Effect.CancelMark mark -> {
                numbers(
                        Format.CANCEL_MARK,
                        mark.end(),
                        mark.index(),
                        mark.inletEnds().size());
                for (long inletEnd : mark.inletEnds()) {
                    numbers(inletEnd);
                }
            }
            case Effect.DropArrivals drop -> numbers(Format.DROP_ARRIVALS, drop.end(), drop.kept());
            case Effect.ConfirmingPort(int end, String port) -> {
                numbers(Format.CONFIRMING_PORT, end);
                out.writeStringNoTag(port);
            }
            case Effect.LateItems late -> numbers(Format.LATE_ITEMS, late.end(), late.further());
            case Effect.Tally tally ->
                numbers(Format.TALLY, tally.end(), tally.timeNanos(), tally.surplus(), tally.cursor());
            case Effect.Arrears arrears -> {
                numbers(Format.ARREARS, arrears.end(), arrears.nanos().size());
                for (var step : arrears.nanos().entrySet()) {
                    numbers(step.getKey(), step.getValue());
                }
            }
            case Effect.Delivered delivered -> numbers(Format.DELIVERED, delivered.end(), delivered.index());
            case Effect.Credit credit ->
                numbers(Format.CREDIT, credit.end(), credit.limit(), credit.unsentFrom(), credit.offset());
            case Effect.Revision revision ->
                numbers(
                        Format.REVISION,
                        revision.neighbour(),
                        revision.own(),
                        revision.theirs(),
                        revision.theirRecovery());
            case Effect.PeerRecovery peer -> numbers(Format.PEER_RECOVERY, peer.end(), peer.recovery());
            case Effect.Blockage blockage -> {
                numbers(Format.BLOCKAGE, blockage.end(), blockage.holders().size());
                for (Effect.Blockage.Holder holder : blockage.holders()) {
                    out.writeStringNoTag(holder.name());
                    numbers(holder.index(), holder.fingerprint());
                }
                out.writeStringNoTag(blockage.expression());
                out.writeStringNoTag(blockage.error());
            }
            case Effect.Prepare prepare -> prepare(prepare);
            case Effect.Resolve resolve -> {
                round(Format.RESOLVE, resolve.round());
                numbers(resolve.prefix());
            }
            case Effect.Commit commit -> {
                round(Format.COMMIT, commit.round());
                numbers(commit.prefix(), commit.routes().size());
                for (List<Integer> route : commit.routes()) {
                    route(route);
                }
            }
            case Effect.PrepareCopy copy -> {
                round(Format.PREPARE_COPY, copy.round());
                numbers(copy.shard());
                share(copy.held());
            }
            case Effect.Pledge pledge -> {
                round(Format.PLEDGE, pledge.round());
                numbers(pledge.end());
                route(pledge.route());
            }
            case Effect.Unpledge unpledge -> numbers(Format.UNPLEDGE, unpledge.end());
            case Effect.Settle settle -> round(Format.SETTLE, settle.round());
            case Effect.Mark mark -> round(Format.MARK, mark.round());
            case Effect.AddClient add -> {
                numbers(Format.ADD_CLIENT, add.end(), add.lane());
                out.writeStringNoTag(add.name());
                numbers(add.done());
            }
            case Effect.ForgetClient forget -> numbers(Format.FORGET_CLIENT, forget.end(), forget.lane());
            case Effect.Generation next -> {
                if (next.pins() == 0) {
                    numbers(Format.GENERATION, next.end(), next.lane(), next.generation());
                } else if (next.pins() == 1) {
                    numbers(Format.PINNED_GENERATION, next.end(), next.lane(), next.generation());
                } else {
                    numbers(Format.SHARED_GENERATION, next.end(), next.lane(), next.generation(), next.pins());
                }
            }
            case Effect.Tombstone stone -> numbers(Format.TOMBSTONE, stone.end(), stone.key(), stone.generation());
            case Effect.Tenancy name -> numbers(Format.TENANCY, name.end(), name.lane(), name.tenant(), name.session());
            case Effect.Ephemeral name -> numbers(Format.EPHEMERAL, name.end(), name.lane());
            case Effect.Expiry expiry -> numbers(Format.EXPIRY, expiry.end(), expiry.key(), expiry.nextSeq());
            case Effect.KeepExpiries keep
            when keep.spelling() == Spelling.OWN_TAG -> numbers(Format.KEEP_EXPIRIES, keep.end(), keep.count());
            case Effect.Awaited note
            when note.spelling() == Spelling.OWN_TAG ->
                numbers(Format.AWAITED, note.end(), note.lane(), note.lastSeq());
            case Effect.Parked note
            when note.spelling() == Spelling.OWN_TAG ->
                numbers(Format.PARKED, note.end(), note.clientHash(), note.lastSeq());
            case Effect.KeepExpiries keep -> encode(OldExpiries.of(keep));
            case Effect.Note note -> encode(OldExpiries.of(note));
            case Effect.NamesPage page -> {
                numbers(
                        page.exact() ? Format.EXACT_NAMES_PAGE : Format.NAMES_PAGE,
                        page.end(),
                        page.number(),
                        page.keys());
                bytes.writeBytes(page.bits());
            }
            case Effect.Retire row -> {
                numbers(row.earlierNumbers() ? Format.RETIRE_WITH_EARLIER_NUMBERS : Format.RETIRE, row.end());
                out.writeStringNoTag(row.name());
                numbers(row.done(), row.generation(), row.pins(), row.era());
            }
            case Effect.EarlierNumbers name -> numbers(Format.EARLIER_NUMBERS, name.end(), name.lane());
            case Effect.Era era -> numbers(Format.ERA, era.end(), era.generation());
            case Effect.NamesRun run -> {
                numbers(Format.NAMES_RUN, run.end(), run.node());
                chunk(run.chunk());
                value(run.rows());
            }
            case Effect.DropNames drop -> numbers(Format.DROP_NAMES, drop.end(), drop.node(), drop.count());
            case Effect.Restart restart -> numbers(Format.RESTART, restart.end(), restart.index());
            case Effect.ReserveSteps reserve -> numbers(Format.RESERVE_STEPS, reserve.limit());
            case Effect.SkipTerms skip -> numbers(Format.SKIP_TERMS, skip.count());
            case Effect.Install install -> {
                numbers(Format.INSTALL);
                bytes.writeBytes(install.json());
            }
            case Effect.Enter enter -> {
                numbers(Format.ENTER);
                out.writeStringNoTag(enter.stage().name());
            }
            case Effect.Locate at -> numbers(Format.LOCATE, at.origin(), at.moves(), at.shard(), at.other());
            case Effect.Remove _ -> numbers(Format.REMOVE);
            case Effect.Bundle bundle -> {
                numbers(Format.BUNDLE, bundle.end(), bundle.lane(), bundle.firstSeq(), bundle.lastSeq());
                numbers(bundle.items(), bundle.heapBytes());
                value(bundle.packed());
            }
            case Effect.Orphan orphan -> {
                numbers(orphan.chunks().isEmpty() ? Format.ORPHAN : Format.ORPHAN_WITH_CHUNKS);
                out.writeStringNoTag(orphan.kind().name());
                out.writeStringNoTag(orphan.name());
                numbers(orphan.items());
                bytes.writeBytes(orphan.state());
                if (!orphan.chunks().isEmpty()) {
                    chunks(orphan.chunks());
                }
            }
        }
    }

    private void history(Effect.OnHistory change) throws IOException {
        switch (change) {
            case Effect.RecordSteps(List<Value> items) -> {
                numbers(Format.RECORD_STEPS, items.size());
                for (Value item : items) {
                    value(item);
                }
            }
            case Effect.SealSteps seal -> block(Format.SEAL_STEPS, Format.SEAL_DATED_STEPS, seal.block());
            case Effect.AddBlock add -> block(Format.ADD_BLOCK, Format.ADD_DATED_BLOCK, add.block());
            case Effect.JoinBlocks join -> {
                numbers(Format.JOIN_BLOCKS, join.first(), join.count());
                block(join.block(), true);
                number(join.items().size());
                for (Value item : join.items()) {
                    value(item);
                }
            }
            case Effect.SealIndexes seal -> {
                number(Format.SEAL_INDEXES);
                chunk(seal.chunk());
            }
            case Effect.HistoryClock clock -> numbers(Format.HISTORY_CLOCK, clock.nanos(), clock.keepMillis());
            case Effect.ExpireSteps _ -> number(Format.EXPIRE_STEPS);
            case Effect.KeepSteps keep -> numbers(Format.KEEP_STEPS, keep.millis());
            case Effect.TrimSteps trim -> numbers(Format.TRIM_STEPS, trim.time(), trim.tailItems());
        }
    }

    private void block(int tag, int datedTag, HistoryBlock block) throws IOException {
        number(block.bounds().hasOwnDates() ? datedTag : tag);
        block(block, block.bounds().hasOwnDates());
    }

    private void block(HistoryBlock block, boolean withDates) throws IOException {
        chunk(block.chunk());
        HistoryBlock.Bounds bounds = block.bounds();
        numbers(bounds.firstTime(), bounds.lastTime(), bounds.leastStep(), bounds.mostStep(), bounds.fields());
        if (withDates) {
            numbers(bounds.firstMillis(), bounds.lastMillis());
        }
        numbers(block.sealedNanos(), block.keepMillis());
        value(block.looseIndex());
        if (block.sealedIndex() != null) {
            chunk(block.sealedIndex().chunk());
            number(block.sealedIndex().index());
        }
    }

    private void run(Effect.Run run) throws IOException {
        numbers(run.firstStep() - lastStep, run.count(), run.stride());
        lastStep = run.firstStep();
        Effect.Leg source = run.source();
        number((source == null ? 0 : Format.SOURCE) | (run.fingerprints().isEmpty() ? 0 : Format.FINGERPRINT));
        if (source != null) {
            numbers(source.end(), source.lane());
        }
        number(run.sinks().size());
        for (Effect.Leg sink : run.sinks()) {
            numbers(sink.end(), sink.lane());
        }
        for (int place = 0; place < run.fingerprints().length(); place++) {
            out.writeFixed64NoTag(run.fingerprints().get(place));
        }
        for (Value item : run.items()) {
            value(item);
        }
    }

    private void take(Effect.TakeSealed take) throws IOException {
        if (take.chunk().equals(lastChunk)) {
            number(Format.TAKE_FROM_SAME_CHUNK);
        } else {
            number(Format.TAKE_SEALED);
            chunk(take.chunk());
            lastChunk = take.chunk();
        }
        number(take.end());
        number(take.lane());
        number(take.step() - lastStep);
        number(take.index());
        lastStep = take.step();
    }

    private void chunks(List<Chunk> chunks) throws IOException {
        number(chunks.size());
        for (Chunk chunk : chunks) {
            chunk(chunk);
        }
    }

    private void sealShared(Effect.SealShared seal) throws IOException {
        numbers(Format.SEAL_SHARED, seal.end(), seal.lane(), seal.count());
        chunk(seal.chunk());
        numbers(seal.references().size());
        for (SealedItems run : seal.references()) {
            numbers(run.first(), run.count());
            chunk(run.chunk());
            numbers(run.index());
        }
        numbers(seal.newItems() == null ? 0 : 1);
        if (seal.newItems() != null) {
            chunk(seal.newItems());
        }
    }

    private void chunk(Chunk chunk) throws IOException {
        out.writeRawBytes(chunk.hash().asBytes());
        numbers(chunk.count(), chunk.itemBytes());
    }

    private void row(int end, TableRow row, int keptItems) throws IOException {
        numbers(Format.ROW, end, row.id);
        out.writeStringNoTag(row.key);
        numbers(row.timeNanos, row.numbers.length);
        numbers(row.numbers);
        numbers(row.markCount, row.heapItems.size());
        for (Value item : row.heapItems) {
            value(item);
        }
        number(keptItems);
    }

    private void prepare(Effect.Prepare prepare) throws IOException {
        round(Format.PREPARE, prepare.round());
        route(prepare.route());
        share(prepare.held());
    }

    private void share(List<Effect.Held> share) throws IOException {
        number(share.size());
        for (Effect.Held held : share) {
            switch (held) {
                case Effect.SavedHold hold -> {
                    numbers(hold.step(), hold.index(), hold.reason() ? Format.HELD_REASON : Format.HELD_USE);
                    use(hold.use());
                }
                case Effect.SavedRun saved -> {
                    numbers(saved.step(), saved.indexes().length(), Format.HELD_RUN);
                    numbers(saved.indexes().toArray());
                    run(saved.run());
                }
            }
        }
    }

    private void use(Effect.Use use) throws IOException {
        String refusal = use.refusal();
        int fields = (use.step() == lastStep ? 0 : Format.OTHER_STEP)
                | (use.fingerprint() == 0 ? 0 : Format.FINGERPRINT)
                | (refusal == null ? 0 : Format.REFUSAL);
        number(use.end());
        number(use.lane());
        number(fields);
        if (use.step() != lastStep) {
            number(use.step() - lastStep);
            lastStep = use.step();
        }
        if (use.fingerprint() != 0) {
            out.writeFixed64NoTag(use.fingerprint());
        }
        if (refusal != null) {
            out.writeStringNoTag(refusal);
        }
        value(use.value());
    }

    private void value(@Nullable Value value) throws IOException {
        if (value == null) {
            number(Format.NO_VALUE);
            return;
        }
        int earlier = values.add(value);
        if (earlier != ValueTable.NEW) {
            value.markShared();
            number(Format.FIRST_EARLIER_VALUE + (long) earlier);
        } else {
            number(value.opaque() ? Format.NEW_OPAQUE : Format.NEW_JSON);
            bytes.write(value);
        }
    }

    private void round(int tag, RoundId round) throws IOException {
        numbers(tag, round.region(), round.shard(), round.term(), round.number());
    }

    private void route(List<Integer> route) throws IOException {
        numbers(route.size());
        for (int shard : route) {
            numbers(shard);
        }
    }

    private void ports(int tag, List<String> ports) throws IOException {
        numbers(tag, ports.size());
        for (String port : ports) {
            out.writeStringNoTag(port);
        }
    }

    private void await(Effect.Await await) throws IOException {
        Effect.Terms terms = await.terms();
        Bearer bearer = terms.bearer();
        int options = (terms.stays() ? Format.STAYS : 0) | (terms.confirms() ? Format.CONFIRMS : 0);
        int tag = options != 0 ? Format.AWAIT_WITH_OPTIONS : bearer == null ? Format.AWAIT : Format.AWAIT_WITH_TOKEN;
        numbers(tag, await.end(), await.lane(), await.firstSeq(), await.lastSeq());
        if (options != 0) {
            numbers(bearer == null ? options : options | Format.WITH_TOKEN);
        }
        numbers(terms.timeoutNanos(), terms.ticket());
        value(terms.value());
        if (bearer != null) {
            numbers(bearer.id(), bearer.expiresMillis());
        }
    }

    private void numbers(long... numbers) throws IOException {
        for (long number : numbers) {
            number(number);
        }
    }

    private void number(long number) throws IOException {
        out.writeSInt64NoTag(number);
    }
}
