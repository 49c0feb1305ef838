package dev.tidelock.engine.store;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the stored samples under {@code formats/} hold. A sample is never rewritten: when a format gets a new version,
 * run this with the new version's folder as its argument.
 */
final class Samples {
    static final Value ORDER = Value.json("{\"order\": \"é\"}");
    static final Value BYTES = new Value(ByteString.copyFrom(new byte[] {0, -1, 7}), true);
    static final int SHARD = 3;

    private static final int IN = 0;
    private static final int OUT = 1;
    private static final int PUSH = 2;
    private static final int POP = 3;
    private static final int CELL = 4;

    private Samples() {}

    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createDirectories(Path.of(arguments[0]));
        RecordWriter record = new RecordWriter();
        effects(Format.VERSION).forEach(record::write);
        Files.write(folder.resolve("record"), record.finish().toByteArray());
        try (OutputStream out = Files.newOutputStream(folder.resolve("snapshot"))) {
            store(Format.VERSION).writeTo(out);
        }
    }

    static Store store(int version) {
        Store store = new Store(SHARD);
        effects(version).forEach(effect -> store.apply(effect, (_, _) -> {}));
        return store;
    }

    /** A history with every effect that the version has. */
    static List<Effect> effects(int version) {
        return Stream.of(
                        firstEffects(),
                        pledgeEffects(),
                        waitingEffects(),
                        generationEffects(),
                        Stream.concat(pauseEffects().stream(), runEffects().stream())
                                .toList())
                .limit(version)
                .flatMap(List::stream)
                .toList();
    }

    private static List<Effect> runEffects() {
        var writer = new Effect.Leg(IN, 30);
        var reader = new Effect.Leg(OUT, 30);
        var buffer = new Effect.Leg(PUSH, 0);
        var fingerprints = ImmutableLongArray.of(ORDER.fingerprint(), BYTES.fingerprint());
        var round = new RoundId(0, 9, 1, 1);
        var held = new Effect.SavedRun(
                4,
                ImmutableLongArray.of(4),
                new Effect.Run(311, 2, 1, null, List.of(reader), ImmutableLongArray.of(), List.of(ORDER, BYTES)));
        return List.of(
                new Effect.Select(2),
                new Effect.AddClient(IN, 30, "streamer", 0),
                new Effect.AddClient(OUT, 30, "streamer", 0),
                new Effect.Run(300, 2, 1, writer, List.of(reader, buffer), fingerprints, List.of(ORDER, BYTES)),
                new Effect.Run(304, 2, 3, writer, List.of(), fingerprints, List.of()),
                new Effect.Run(
                        308, 1, 1, new Effect.Leg(POP, 0), List.of(reader), ImmutableLongArray.of(), List.of(BYTES)),
                new Effect.Prepare(round, List.of(9, SHARD), List.of(held)),
                new Effect.Resolve(round, 5),
                new Effect.PrepareCopy(new RoundId(0, SHARD, 9, 9), 9, List.of(held)));
    }

    private static List<Effect> pauseEffects() {
        List<Value> sealed = List.of(ORDER, BYTES);
        Chunk chunk = ChunkFormat.describe(sealed, ChunkFormat.encode(sealed));
        return List.of(
                new Effect.Append(POP, ORDER),
                new Effect.Append(POP, BYTES),
                new Effect.Seal(POP, 0, chunk),
                new Effect.Unseal(POP, 0, sealed),
                new Effect.Seal(POP, 0, chunk),
                new Effect.AppendChunk(POP, chunk, 1, 1),
                new Effect.Stamp(POP, 1, 1_800_000_000_000L),
                new Effect.AddClient(OUT, 20, "hoarder", 4),
                new Effect.AppendOutcomes(
                        OUT, 20, new OutcomeChunk(chunk, 3, ByteString.copyFrom(new byte[] {5}), List.of(chunk)), 1),
                new Effect.TakeSealed(OUT, 20, 200, chunk, 0),
                new Effect.TakeSealed(OUT, 20, 202, chunk, 1),
                new Effect.SealOutcomes(OUT, 20, 1, chunk),
                new Effect.Orphan(End.Kind.TAKE, "removed", 0, ByteString.EMPTY, List.of(chunk)),
                new Effect.Since(IN, 0, 43, -7_000_000_000L, true),
                new Effect.Time(9_000_000_000L),
                new Effect.Credit(PUSH, 9, 2, -1),
                new Effect.Ephemeral(OUT, 0),
                new Effect.Expiry(OUT, Long.MIN_VALUE, 3),
                new Effect.NamesPage(OUT, 1, 2, false, ByteString.copyFrom(new byte[] {5, -1})),
                new Effect.PeerRecovery(PUSH, 12),
                new Effect.Revision(5, 3, 70, 12),
                new Effect.SaveAt(List.of("in", "out")),
                new Effect.Enter(Stage.STOCKED),
                new Effect.Enter(Stage.PAUSED),
                installKeyed(3),
                new Effect.Row(1, new TableRow(4, "\"é\"", 5_000_000_000L, new long[] {0}, List.of(ORDER)), 0),
                new Effect.DropRows(1),
                new Effect.Row(1, new TableRow(5, "", 0, new long[] {}, List.of()), 0),
                new Effect.DropRow(1, 5),
                new Effect.Row(1, new TableRow(6, "7", 6, new long[] {0}, List.of(ORDER)), 0),
                new Effect.PageOut(1, 6),
                new Effect.Arrival(1, 1),
                new Effect.DropArrivals(1, 0),
                new Effect.Row(1, new TableRow(6, "7", 6, new long[] {0, 2}, List.of(Value.NULL)), 1),
                new Effect.Tally(1, 6_000_000_000L, -1, 7),
                new Effect.SkipTerms(32_000_000));
    }

    private static List<Effect> generationEffects() {
        RecordWriter bundled = new RecordWriter();
        bundled.write(new Effect.Use(OUT, 9, 15, 0, BYTES, null));
        // Release 0.3.0 wrote this inner record in format 1.
        ByteString packed =
                ByteString.copyFrom(new byte[] {2}).concat(bundled.finish().substring(1));
        return List.of(
                new Effect.AddClient(OUT, 9, "gone", 7),
                new Effect.Bundle(OUT, 9, 7, 7, 1, 91, new Value(packed, true)),
                new Effect.Generation(IN, 0, Long.MAX_VALUE, 0),
                new Effect.Generation(OUT, 9, 12, 1),
                new Effect.Generation(OUT, 0, 13, 3),
                new Effect.Tombstone(OUT, Long.MIN_VALUE, -12),
                new Effect.Since(OUT, 0, 2, 1_800_000_000_000_000_000L, false),
                new Effect.Steps(5_000_000_000L),
                new Effect.Returns(true));
    }

    private static List<Effect> waitingEffects() {
        return List.of(
                new Effect.Await(IN, 0, 43, 43, new Effect.Terms(30_000_000_000L, -7, ORDER)),
                new Effect.Await(OUT, 0, 2, 1000, new Effect.Terms(Long.MAX_VALUE, 0, null)),
                new Effect.Withdraw(OUT, 0, 10, 20),
                new Effect.Locate(5, 2, 7, 8));
    }

    private static List<Effect> pledgeEffects() {
        RoundId pledged = new RoundId(0, 5, 2, 10);
        return List.of(
                new Effect.Pledge(IN, pledged, List.of(5, SHARD)),
                new Effect.Pledge(OUT, pledged, List.of(5, SHARD)),
                new Effect.Unpledge(OUT),
                new Effect.PrepareCopy(
                        new RoundId(0, SHARD, 4, 2),
                        4,
                        List.of(new Effect.SavedHold(3, 17, false, new Effect.Use(1, 2, 13, 0, ORDER, null)))));
    }

    /** It leaves outcomes, items, a share in doubt and a kept commit behind. */
    private static List<Effect> firstEffects() {
        RoundId resolved = new RoundId(0, 5, 2, 9);
        RoundId inDoubt = new RoundId(0, 5, 2, 10);
        RoundId settled = new RoundId(0, SHARD, 4, 1);
        return List.of(
                new Effect.ReserveSteps(1 << 20),
                install(1),
                new Effect.Remove(),
                install(2),
                new Effect.Select(2),
                new Effect.AddClient(IN, 0, "crane", 40),
                new Effect.AddClient(OUT, 0, "customs", 0),
                new Effect.AddClient(OUT, 1, "passer-by", 0),
                new Effect.ForgetClient(OUT, 1),
                new Effect.Use(IN, 0, 100, ORDER.fingerprint(), null, null),
                new Effect.Use(OUT, 0, 100, 0, ORDER, null),
                new Effect.Use(PUSH, 0, 100, 0, ORDER, null),
                new Effect.Use(IN, 0, 0, BYTES.fingerprint(), null, "timeout"),
                new Effect.Use(CELL, 0, 102, 0, BYTES, null),
                new Effect.Done(IN, 0, 41),
                new Effect.Delivered(PUSH, 1),
                new Effect.Restart(POP, -1),
                new Effect.Append(POP, BYTES),
                new Effect.Prepare(
                        resolved,
                        List.of(5, 4, SHARD),
                        List.of(new Effect.SavedHold(0, 1, false, new Effect.Use(PUSH, 0, 7, 0, Value.NULL, null)))),
                new Effect.Resolve(resolved, Integer.MAX_VALUE),
                new Effect.Prepare(
                        inDoubt,
                        List.of(5, SHARD),
                        List.of(
                                new Effect.SavedHold(
                                        0, 43, false, new Effect.Use(IN, 0, 9, ORDER.fingerprint(), null, null)),
                                new Effect.SavedHold(1, 0, true, new Effect.Use(OUT, 0, 11, 0, null, null)))),
                new Effect.Mark(new RoundId(0, 6, 1, 77)),
                new Effect.Commit(settled, 1, List.of(List.of(SHARD, 4))),
                new Effect.Settle(settled),
                new Effect.Commit(settled.sibling(2), 12, List.of(List.of(SHARD, 4), List.of(SHARD, 4, 6))),
                new Effect.Orphan(End.Kind.TAKE, "retired", 0, ByteString.EMPTY, List.of()),
                new Effect.Enter(Stage.FROZEN));
    }

    /** A part with every kind of keyed buffer, one of which has ends. */
    private static Effect.Install installKeyed(long deployment) {
        List<Fragment.Atom> atoms = Stream.of(new Primitive.Join("value", 5, 8, 3), new Primitive.Jobs("", 5, 2, 8))
                .map(buffer ->
                        new Fragment.Atom(new Primitive.InletCheck(buffer, 1), List.of(0), List.of(1), List.of()))
                .toList();
        List<End> ends =
                List.of(new End(End.Kind.PUSH, "a->b", 0, false, null), new End(End.Kind.POP, "a->b", 1, false, null));
        Part part = new Part(
                "keyed",
                deployment,
                SHARD,
                List.of(new Fragment(0, SHARD, 0, List.of("a", "b"), atoms, ends, List.of())),
                List.of(new Buffer("a->b", 8, List.of(), SHARD, SHARD, new Primitive.Delay(5, 8))),
                List.of());
        return new Effect.Install(part, Json.write(part));
    }

    /** A part with every kind of end, channel, term and guard. It is stored, but never run. */
    private static Effect.Install install(long deployment) {
        Term sum = new Term.Cel("a + b", List.of("a", "b"), List.of(new Term.Input(0), new Term.Memory(0)));
        Rule rule = new Rule(
                List.of(0),
                List.of(new Rule.Assignment(0, new Term.Constant(ORDER))),
                List.of(new Guard.Not(List.of(new Guard.Equal(new Term.Memory(0), new Term.Empty())))),
                List.of(new Rule.Assignment(0, sum)));
        List<Fragment.Atom> atoms = Stream.of(
                        new Primitive.Sync(),
                        new Primitive.SyncDrain(),
                        new Primitive.AsyncDrain(),
                        new Primitive.SyncSpout(),
                        new Primitive.Lossy(),
                        new Primitive.Filter("value > 1"),
                        new Primitive.Transformer("value * 2"),
                        new Primitive.Router(),
                        new Primitive.PriorityMerger(),
                        new Primitive.Rules(List.of(new Primitive.Cell("sum", Value.json("0"))), List.of(rule)))
                .map(primitive -> new Fragment.Atom(primitive, List.of(0), List.of(1), List.of(CELL)))
                .toList();
        List<End> ends = List.of(
                new End(End.Kind.PUT, "in", 0, false, null),
                new End(End.Kind.TAKE, "out", 1, true, null),
                new End(End.Kind.PUSH, "out->far", 1, false, null),
                new End(End.Kind.POP, "far->in", 0, false, null),
                new End(End.Kind.CELL, "sum", End.NO_NODE, false, Value.json("0")));
        Part part = new Part(
                "sample",
                deployment,
                SHARD,
                List.of(new Fragment(0, SHARD, 1, List.of("in", "out"), atoms, ends, List.of(new Cut(0, 1, true, 4)))),
                List.of(
                        new Buffer("out->far", 8, List.of(), SHARD, 4),
                        new Buffer("far->in", 1, List.of(Value.NULL), 4, SHARD)),
                null);
        return new Effect.Install(part, Json.write(part));
    }
}
