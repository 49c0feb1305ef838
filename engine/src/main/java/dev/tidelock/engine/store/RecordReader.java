package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.HashCode;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link RecordWriter} wrote. */
public final class RecordReader {
    private static final IntUnaryOperator AS_WRITTEN = IntUnaryOperator.identity();

    private final CodedInputStream in;
    private final IntUnaryOperator ends;
    private final List<Value> values;
    private final UnaryOperator<Value> replace;
    private @Nullable Function<HeapPlace, Value> held;
    private boolean skipsValues;
    private long lastStep;
    private @Nullable Chunk lastChunk;

    private RecordReader(ByteString record, IntUnaryOperator ends, List<Value> values, UnaryOperator<Value> replace) {
        this.in = record.newCodedInput();
        this.ends = ends;
        this.values = values;
        this.replace = replace;
    }

    /** Reads effects that were packed by themselves. A record of the log may recall values, and needs one of the next two. */
    public static void read(ByteString record, Consumer<Effect> out) {
        readInto(AS_WRITTEN, record, out);
    }

    /** Reads a record of the log. {@code held} gives the values that it recalls, as the effects before have left them. */
    public static void read(ByteString record, Function<HeapPlace, Value> held, Consumer<Effect> out) {
        RecordReader reader = new RecordReader(record, AS_WRITTEN, new ArrayList<>(), UnaryOperator.identity());
        reader.held = held;
        reader.read(out);
    }

    /** Reads any record of a log or a snapshot without the state before it. Each value is given as {@link Value#NULL}. */
    public static void scan(ByteString record, Consumer<Effect> out) {
        RecordReader reader = new RecordReader(record, AS_WRITTEN, new ArrayList<>(), UnaryOperator.identity());
        reader.held = _ -> Value.NULL;
        reader.skipsValues = true;
        reader.read(out);
    }

    /** Reads the description of one end as if it had been written for {@code end}. */
    public static void readInto(int end, ByteString record, Consumer<Effect> out) {
        readInto(_ -> end, record, out);
    }

    /** Reads each end's number as the one that {@code ends} gives for it. */
    public static void readInto(IntUnaryOperator ends, ByteString record, Consumer<Effect> out) {
        new RecordReader(record, ends, new ArrayList<>(), UnaryOperator.identity()).read(out);
    }

    /** Reads a record of {@linkplain RecordWriter#forSeries a series}, and adds to the values of those before it. */
    static void readNext(ByteString record, List<Value> values, Consumer<Effect> out) {
        new RecordReader(record, AS_WRITTEN, values, UnaryOperator.identity()).read(out);
    }

    static void readReplacing(ByteString record, UnaryOperator<Value> replace, Consumer<Effect> out) {
        new RecordReader(record, AS_WRITTEN, new ArrayList<>(), replace).read(out);
    }

    private void read(Consumer<Effect> out) {
        try {
            readAll(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readAll(Consumer<Effect> out) throws IOException {
        if (in.isAtEnd()) {
            return;
        }
        int version = small();
        if (version < Format.FIRST_VERSION || version > Format.VERSION) {
            throw new IOException(
                    "a record has format " + version + ", and this release reads up to " + Format.VERSION);
        }
        while (!in.isAtEnd()) {
            int tag = small();
            switch (tag) {
                case Format.RECALL -> values.add(requireNonNull(held).apply(new HeapPlace(end(), number(), small())));
                case Format.CONCATENATE -> values.add(new Concatenation(list(in::readBytes), items()).join());
                default -> out.accept(effect(tag));
            }
        }
    }

    private Effect effect(int tag) throws IOException {
        return switch (tag) {
            case Format.USE -> use();
            case Format.RUN -> run();
            case Format.TAKE_SEALED -> take(chunk());
            case Format.SUBSCRIBE ->
                new Effect.Subscribe(end(), in.readString(), number(), small() != 0, number(), in.readString());
            case Format.SUBSCRIBED_AT ->
                new Effect.SubscribedAt(end(), in.readString(), ByteString.copyFrom(in.readByteArray()));
            case Format.ADVANCE -> new Effect.Advance(end(), in.readString(), number());
            case Format.UNSUBSCRIBE -> new Effect.Unsubscribe(end(), in.readString());
            case Format.LOG_GOES_BACK -> new Effect.LogGoesBack(end(), number(), number());
            case Format.LOG_TIMES -> new Effect.LogTimes(end(), number(), number());
            case Format.TAKE_QUEUED -> new Effect.TakeQueued(end(), small(), number(), end(), number(), small());
            case Format.TAKE_FROM_SAME_CHUNK -> take(requireNonNull(lastChunk));
            case Format.SEAL_OUTCOMES -> new Effect.SealOutcomes(end(), small(), small(), chunk());
            case Format.MISFITS -> new Effect.Misfits(end(), number(), in.readBytes());
            case Format.SEAL_SHARED ->
                new Effect.SealShared(
                        end(),
                        small(),
                        small(),
                        chunk(),
                        list(() -> new SealedItems(small(), small(), chunk(), small())),
                        small() == 0 ? null : chunk());
            case Format.APPEND_OUTCOMES ->
                new Effect.AppendOutcomes(
                        end(), small(), new OutcomeChunk(chunk(), small(), in.readBytes(), list(this::chunk)), small());
            case Format.RECORD_STEPS -> new Effect.RecordSteps(items());
            case Format.SEAL_STEPS -> new Effect.SealSteps(block(false));
            case Format.SEAL_DATED_STEPS -> new Effect.SealSteps(block(true));
            case Format.ADD_DATED_BLOCK -> new Effect.AddBlock(block(true));
            case Format.JOIN_BLOCKS -> new Effect.JoinBlocks(small(), small(), block(true), items());
            case Format.ADD_BLOCK -> new Effect.AddBlock(block(false));
            case Format.SEAL_INDEXES -> new Effect.SealIndexes(chunk());
            case Format.HISTORY_CLOCK -> new Effect.HistoryClock(number(), number());
            case Format.EXPIRE_STEPS -> new Effect.ExpireSteps();
            case Format.KEEP_STEPS -> new Effect.KeepSteps(number());
            case Format.TRIM_STEPS -> new Effect.TrimSteps(number(), small());
            case Format.SELECT -> new Effect.Select(number());
            case Format.SAVE_AT -> new Effect.SaveAt(list(in::readString));
            case Format.SAVE_FOR_SUCCESSOR -> new Effect.SaveForSuccessor(list(in::readString));
            case Format.STEPS -> new Effect.Steps(number());
            case Format.RETURNS -> new Effect.Returns(small() != 0);
            case Format.DONE -> new Effect.Done(end(), small(), number());
            case Format.SKIP_TAKES -> new Effect.SkipTakes(end(), small(), number());
            case Format.AWAIT, Format.AWAIT_WITH_TOKEN, Format.AWAIT_WITH_OPTIONS ->
                new Effect.Await(end(), small(), number(), number(), terms(tag));
            case Format.SINCE, Format.SINCE_ARRIVAL ->
                new Effect.Since(end(), small(), number(), number(), tag == Format.SINCE_ARRIVAL);
            case Format.TIME -> new Effect.Time(number());
            case Format.TIME_OF_DAY -> new Effect.TimeOfDay(number());
            case Format.WITHDRAW -> new Effect.Withdraw(end(), small(), number(), number());
            case Format.APPEND -> new Effect.Append(end(), requireNonNull(value()));
            case Format.UNSEAL -> new Effect.Unseal(end(), number(), list(() -> requireNonNull(value())));
            case Format.SEAL -> new Effect.Seal(end(), number(), chunk());
            case Format.APPEND_CHUNK -> new Effect.AppendChunk(end(), chunk(), small(), small());
            case Format.STAMP -> new Effect.Stamp(end(), number(), number());
            case Format.ROW -> new Effect.Row(end(), row(), small());
            case Format.PAGE_OUT -> new Effect.PageOut(end(), number());
            case Format.OPEN_QUEUE -> new Effect.OpenQueue(end(), number(), in.readString());
            case Format.ENQUEUE -> new Effect.Enqueue(end(), number(), number(), requireNonNull(value()));
            case Format.DEQUEUE -> new Effect.Dequeue(end(), number(), number());
            case Format.PAGE_QUEUE -> new Effect.PageQueue(end(), number(), small());
            case Format.ADD_EXTENT -> new Effect.AddExtent(end(), number(), number(), small(), small(), number());
            case Format.JOIN_EXTENTS -> new Effect.JoinExtents(end(), number(), number(), small(), small());
            case Format.DROP_ROW -> new Effect.DropRow(end(), number());
            case Format.DROP_ROWS -> new Effect.DropRows(end());
            case Format.ARRIVAL -> new Effect.Arrival(end(), small());
            case Format.CANCEL_MARK -> new Effect.CancelMark(end(), number(), list(this::number));
            case Format.DROP_ARRIVALS -> new Effect.DropArrivals(end(), small());
            case Format.ARREARS ->
                new Effect.Arrears(end(), ImmutableSortedMap.copyOf(list(() -> Map.entry(number(), number()))));
            case Format.CONFIRMING_PORT -> new Effect.ConfirmingPort(end(), in.readString());
            case Format.LATE_ITEMS -> new Effect.LateItems(end(), number());
            case Format.TALLY -> new Effect.Tally(end(), number(), number(), number());
            case Format.DELIVERED -> new Effect.Delivered(end(), number());
            case Format.CREDIT -> new Effect.Credit(end(), number(), number(), number());
            case Format.REVISION -> new Effect.Revision(small(), number(), number(), number());
            case Format.PEER_RECOVERY -> new Effect.PeerRecovery(end(), number());
            case Format.BLOCKAGE ->
                new Effect.Blockage(
                        end(),
                        list(() -> new Effect.Blockage.Holder(in.readString(), number(), number())),
                        in.readString(),
                        in.readString());
            case Format.PREPARE -> new Effect.Prepare(round(), route(), list(this::held));
            case Format.RESOLVE -> new Effect.Resolve(round(), small());
            case Format.COMMIT -> new Effect.Commit(round(), small(), list(this::route));
            case Format.PREPARE_COPY -> new Effect.PrepareCopy(round(), small(), list(this::held));
            case Format.PLEDGE -> {
                RoundId round = round();
                yield new Effect.Pledge(end(), round, route());
            }
            case Format.UNPLEDGE -> new Effect.Unpledge(end());
            case Format.SETTLE -> new Effect.Settle(round());
            case Format.MARK -> new Effect.Mark(round());
            case Format.ADD_CLIENT -> new Effect.AddClient(end(), small(), in.readString(), number());
            case Format.FORGET_CLIENT -> new Effect.ForgetClient(end(), small());
            case Format.GENERATION -> new Effect.Generation(end(), small(), number(), 0);
            case Format.PINNED_GENERATION -> new Effect.Generation(end(), small(), number(), 1);
            case Format.SHARED_GENERATION -> new Effect.Generation(end(), small(), number(), number());
            case Format.TOMBSTONE -> new Effect.Tombstone(end(), number(), number());
            case Format.TENANCY -> new Effect.Tenancy(end(), small(), number(), number());
            case Format.EPHEMERAL -> new Effect.Ephemeral(end(), small());
            case Format.EXPIRY -> OldExpiries.read(end(), number(), number());
            case Format.KEEP_EXPIRIES -> new Effect.KeepExpiries(end(), (int) number(), Spelling.OWN_TAG);
            case Format.AWAITED -> new Effect.Awaited(end(), (int) number(), number(), Spelling.OWN_TAG);
            case Format.PARKED -> new Effect.Parked(end(), (int) number(), number(), Spelling.OWN_TAG);
            case Format.NAMES_PAGE -> new Effect.NamesPage(end(), number(), number(), false, in.readBytes());
            case Format.EXACT_NAMES_PAGE -> new Effect.NamesPage(end(), number(), number(), true, in.readBytes());
            case Format.RETIRE, Format.RETIRE_WITH_EARLIER_NUMBERS ->
                new Effect.Retire(end(), in.readString(), number(), number(), number(), number(), tag != Format.RETIRE);
            case Format.EARLIER_NUMBERS -> new Effect.EarlierNumbers(end(), small());
            case Format.ERA -> new Effect.Era(end(), number());
            case Format.NAMES_RUN -> new Effect.NamesRun(end(), number(), chunk(), value());
            case Format.DROP_NAMES -> new Effect.DropNames(end(), number(), small());
            case Format.RESTART -> new Effect.Restart(end(), number());
            case Format.RESERVE_STEPS -> new Effect.ReserveSteps(number());
            case Format.SKIP_TERMS -> new Effect.SkipTerms(number());
            case Format.INSTALL -> {
                ByteString json = in.readBytes();
                yield new Effect.Install(Json.read(json, Part.class), json);
            }
            case Format.ENTER -> new Effect.Enter(Stage.valueOf(in.readString()));
            case Format.LOCATE -> new Effect.Locate(small(), small(), small(), small());
            case Format.REMOVE -> new Effect.Remove();
            case Format.BUNDLE ->
                new Effect.Bundle(end(), small(), number(), number(), number(), number(), requireNonNull(value()));
            case Format.ORPHAN, Format.ORPHAN_WITH_CHUNKS ->
                new Effect.Orphan(
                        End.Kind.valueOf(in.readString()),
                        in.readString(),
                        number(),
                        in.readBytes(),
                        tag == Format.ORPHAN ? List.of() : list(this::chunk));
            default -> throw new IOException("a record has the unknown effect " + tag);
        };
    }

    private Effect.Run run() throws IOException {
        lastStep += number();
        int count = small();
        int stride = small();
        int fields = small();
        Effect.Leg source = (fields & Format.SOURCE) == 0 ? null : leg();
        List<Effect.Leg> sinks = list(this::leg);
        int puts = (fields & Format.FINGERPRINT) == 0 ? 0 : count;
        ImmutableLongArray.Builder fingerprints = ImmutableLongArray.builder(puts);
        for (int place = 0; place < puts; place++) {
            fingerprints.add(in.readFixed64());
        }
        Value[] items = new Value[sinks.isEmpty() ? 0 : count];
        for (int place = 0; place < items.length; place++) {
            items[place] = requireNonNull(value());
        }
        return new Effect.Run(lastStep, count, stride, source, sinks, fingerprints.build(), Arrays.asList(items));
    }

    private HistoryBlock block(boolean withDates) throws IOException {
        Chunk chunk = chunk();
        var bounds = new HistoryBlock.Bounds(number(), number(), number(), number(), small());
        bounds = withDates ? bounds.dated(number(), number()) : bounds;
        long sealedNanos = number();
        long keepMillis = number();
        Value index = value();
        return new HistoryBlock(
                chunk,
                bounds,
                sealedNanos,
                keepMillis,
                index,
                index == null ? new ChunkIo.Place(chunk(), small()) : null);
    }

    private Effect.Leg leg() throws IOException {
        return new Effect.Leg(end(), small());
    }

    private Effect.TakeSealed take(Chunk chunk) throws IOException {
        var take = new Effect.TakeSealed(end(), small(), lastStep + number(), chunk, small());
        lastChunk = chunk;
        lastStep = take.step();
        return take;
    }

    private Chunk chunk() throws IOException {
        return new Chunk(HashCode.fromBytes(in.readRawBytes(Format.HASH_BYTES)), small(), small());
    }

    private Effect.Held held() throws IOException {
        int step = small();
        long indexOrLegs = number();
        int kind = small();
        if (kind != Format.HELD_RUN) {
            return new Effect.SavedHold(step, indexOrLegs, kind == Format.HELD_REASON, use());
        }
        ImmutableLongArray.Builder indexes = ImmutableLongArray.builder(Math.toIntExact(indexOrLegs));
        for (long leg = 0; leg < indexOrLegs; leg++) {
            indexes.add(number());
        }
        return new Effect.SavedRun(step, indexes.build(), run());
    }

    private Effect.Use use() throws IOException {
        int usedEnd = end();
        int lane = small();
        int fields = small();
        lastStep += (fields & Format.OTHER_STEP) == 0 ? 0 : number();
        long fingerprint = (fields & Format.FINGERPRINT) == 0 ? 0 : in.readFixed64();
        String refusal = (fields & Format.REFUSAL) == 0 ? null : in.readString();
        return new Effect.Use(usedEnd, lane, lastStep, fingerprint, value(), refusal);
    }

    private @Nullable Value value() throws IOException {
        int form = small();
        if (form == Format.NO_VALUE) {
            return null;
        }
        if (skipsValues) {
            if (form < Format.FIRST_EARLIER_VALUE) {
                in.skipRawBytes(in.readRawVarint32());
            }
            return Value.NULL;
        }
        if (form >= Format.FIRST_EARLIER_VALUE) {
            Value earlier = values.get(form - Format.FIRST_EARLIER_VALUE);
            earlier.markShared();
            return earlier;
        }
        in.enableAliasing(true);
        ByteString bytes = in.readBytes();
        in.enableAliasing(false);
        Value value = replace.apply(Value.copyOf(bytes, form == Format.NEW_OPAQUE));
        values.add(value);
        return value;
    }

    private TableRow row() throws IOException {
        return new TableRow(number(), in.readString(), number(), numbers(), small(), List.copyOf(items()));
    }

    private long[] numbers() throws IOException {
        long[] numbers = new long[small()];
        for (int place = 0; place < numbers.length; place++) {
            numbers[place] = number();
        }
        return numbers;
    }

    private List<Value> items() throws IOException {
        return list(() -> requireNonNull(value()));
    }

    private RoundId round() throws IOException {
        return new RoundId(small(), small(), number(), number());
    }

    private List<Integer> route() throws IOException {
        return list(this::small);
    }

    private <T> List<T> list(Element<T> element) throws IOException {
        List<T> list = new ArrayList<>();
        for (int left = small(); left > 0; left--) {
            list.add(element.read());
        }
        return list;
    }

    private int end() throws IOException {
        return ends.applyAsInt(small());
    }

    private int small() throws IOException {
        return Math.toIntExact(number());
    }

    private Effect.Terms terms(int tag) throws IOException {
        int options = tag == Format.AWAIT_WITH_OPTIONS ? small() : tag == Format.AWAIT ? 0 : Format.WITH_TOKEN;
        return new Effect.Terms(
                number(),
                number(),
                value(),
                (options & Format.WITH_TOKEN) != 0 ? new Bearer(number(), number()) : null,
                (options & Format.STAYS) != 0,
                (options & Format.CONFIRMS) != 0);
    }

    private long number() throws IOException {
        return in.readSInt64();
    }

    private interface Element<T> {
        T read() throws IOException;
    }
}
