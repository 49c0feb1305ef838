package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.Store;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every shard's log as it commits, and checks at each effect what must hold between shards. It finds a breach
 * when it happens, even if no client would ever see it.
 */
final class Auditor {
    private record Round(long deployment, RoundId id) {}

    private record Share(Round round, int shard) {}

    private record Seq(String client, long seq) {}

    record Settlement(
            long step, @Nullable Value value, @Nullable String refusal) {}

    private final Map<Integer, Store> stores = new TreeMap<>();
    private final Map<Round, Integer> prefixes = new HashMap<>();
    private final Set<Share> everPrepared = new HashSet<>();
    private final Map<Seq, Settlement> settlements = new HashMap<>();
    private final Map<Long, LossyWays> lossyWays = new HashMap<>();
    private final ChunkFiles chunks;
    private long deployment;

    Auditor(ChunkFiles chunks) {
        this.chunks = chunks;
    }

    /** The shard's committed state, as a follower that never restarted has it. */
    Store saved(int shard) {
        return stores.computeIfAbsent(shard, Store::new);
    }

    /** What the shard's earlier log had settled and decided still binds it. */
    void replace(Store restored) {
        stores.put(restored.shard(), restored);
    }

    Optional<PartStore> saved(int shard, long wanted) {
        return saved(shard).parts().stream()
                .filter(part -> part.part().deployment() == wanted)
                .findFirst();
    }

    /** Whether this is the copy of its part that counts. One that has left does until the next has saved its start. */
    boolean isOwner(PartStore part) {
        return owner(part.part().shard(), part.part().deployment()).orElse(null) == part;
    }

    void apply(int shard, ByteString record, Runnable afterEachEffect) {
        Store store = saved(shard);
        List<PartStore> left = store.parts().stream()
                .filter(part -> part.stage() == Stage.LEFT)
                .toList();
        readUseByUse(record, store, effect -> {
            switch (effect) {
                case Effect.Select select -> deployment = select.deployment();
                case Effect.Install install -> {
                    deployment = install.part().deployment();
                    lossyWays().add(install.part());
                }
                case Effect.ReserveSteps _ -> {}
                case Effect.SkipTerms _ -> throw new IllegalStateException("a shard takes its terms for lost");
                default -> {
                    PartStore part = store.part(deployment);
                    if (left.contains(part)) {
                        checkState(effect instanceof Effect.Remove, "%s changes a part that has left", effect);
                        checkState(!isOwner(part), "a part was erased before its target had saved it");
                    } else if (isArriving(part)) {
                        checkArrival(shard, part, effect);
                    } else {
                        check(part, effect);
                    }
                }
            }
            store.apply(effect);
            afterEachEffect.run();
        });
        store.parts().forEach(this::checkSplitBuffers);
    }

    /** So the state with which leaders are compared owes nothing to the code that applies runs. */
    private static void readUseByUse(ByteString record, Store store, Consumer<Effect> out) {
        RecordReader.read(record, store::valueAt, effect -> {
            if (effect instanceof Effect.Run run) {
                run.uses().forEach(out);
            } else {
                out.accept(effect);
            }
        });
    }

    /** Null while no log has settled the operation. */
    @Nullable
    Settlement settlement(String client, long seq) {
        return settlements.get(new Seq(client, seq));
    }

    /** How many committed steps have yet to be applied to the end. */
    long unappliedUses(PartStore part, EndStore end) {
        return part.prepared().stream()
                .flatMap(share -> share.holds().stream()
                        .filter(held -> held.step()
                                < prefixes.getOrDefault(new Round(part.part().deployment(), share.round()), 0)))
                .filter(held -> !held.reason() && held.use().end() == end.index())
                .count();
    }

    /** Completes or removes the operations whose clients never heard an outcome, as the logs say, unless they were sent with several values. */
    void settleUnknown(List<Call> history, long nowNanos) {
        Multimaps.index(history, call -> new Seq(call.client(), call.seq()))
                .asMap()
                .forEach((seq, calls) -> {
                    if (calls.stream().anyMatch(call -> call.outcome() != Outcome.UNKNOWN)) {
                        return;
                    }
                    Settlement settled = settlements.get(seq);
                    Call last = Collections.max(calls, Comparator.comparingLong(Call::sentNs));
                    if (settled == null || settled.refusal() != null) {
                        history.removeAll(calls);
                    } else if (calls.stream().allMatch(call -> Objects.equals(call.value(), last.value()))) {
                        history.add(new Call(
                                last.op(),
                                last.port(),
                                last.client(),
                                last.seq(),
                                last.value() == null ? settled.value() : last.value(),
                                last.sentNs(),
                                nowNanos,
                                Outcome.COMPLETED,
                                Long.toHexString(settled.step())));
                    }
                });
    }

    /** An answer is leaving a shard. It must be what the logs have settled. */
    void checkSaved(String client, long seq, long step, @Nullable Value value, @Nullable String refusal) {
        Settlement told = new Settlement(step, value, refusal);
        Settlement saved = settlement(client, seq);
        checkState(told.equals(saved), "%s was told %s of seq %s, but the logs have %s", client, told, seq, saved);
    }

    private Optional<PartStore> owner(int origin, long of) {
        return copies(of)
                .filter(part -> part.part().shard() == origin)
                .max(Comparator.comparingInt(part -> part.location().moves()));
    }

    private Stream<PartStore> copies(long of) {
        return stores.keySet().stream()
                .flatMap(shard -> saved(shard, of).stream())
                .filter(part -> !isArriving(part));
    }

    private static boolean isArriving(PartStore part) {
        return part.stage() == Stage.FILLING && part.location().moves() > 0;
    }

    /** A part that starts on its new shard must have left the old one for this, and hold exactly what it left with. */
    private void checkArrival(int shard, PartStore part, Effect effect) {
        if (effect instanceof Effect.Enter) {
            PartStore before = owner(part.part().shard(), deployment).orElseThrow();
            checkState(
                    before.stage() == Stage.LEFT
                            && before.location().other() == shard
                            && before.location().moves() + 1 == part.location().moves(),
                    "a part has two owners");
            checkState(
                    contents(before).equals(contents(part)),
                    "a part left with %s, and came with %s",
                    contents(before),
                    contents(part));
        }
    }

    /** Only the marks have no order. */
    private static List<Object> contents(PartStore part) {
        List<Object> effects = new ArrayList<>();
        Set<Object> marks = new HashSet<>();
        part.describeContents(() -> effect -> (effect instanceof Effect.Mark ? marks : effects).add(effect));
        effects.add(marks);
        return effects;
    }

    private void check(PartStore part, Effect effect) {
        switch (effect) {
            case Effect.Use use -> {
                EndStore end = part.ends().get(use.end());
                if (end.end().kind().port()) {
                    settle(end, use, end.ledger(use.lane()).nextSeq());
                }
            }
            case Effect.SkipTakes skip -> {
                var ledger = part.ends().get(skip.end()).ledger(skip.lane());
                for (long seq = ledger.nextSeq(); seq <= skip.seq(); seq++) {
                    checkState(settlement(ledger.client(), seq) != null, "%s passes %s, which no log has", skip, seq);
                }
            }
            case Effect.TakeSealed take ->
                check(
                        part,
                        new Effect.Use(
                                take.end(),
                                take.lane(),
                                take.step(),
                                0,
                                chunks.read(take.chunk()).get(take.index()),
                                null));
            case Effect.TakeQueued take -> {
                EndStore port = part.ends().get(take.end());
                Items queue = part.ends().get(take.queue()).items();
                for (int place = 0; place < take.count(); place++) {
                    Items.InChunk sealed = queue.inChunk(take.firstIndex() + place);
                    Value item = sealed == null
                            ? queue.at(take.firstIndex() + place)
                            : chunks.read(sealed.chunk()).get(sealed.index());
                    settle(
                            port,
                            new Effect.Use(
                                    take.end(), take.lane(), Effect.Run.step(take.firstStep(), place), 0, item, null),
                            port.ledger(take.lane()).nextSeq() + place);
                }
            }
            case Effect.Prepare prepare -> {
                Share share = new Share(round(prepare.round()), part.part().shard());
                checkState(everPrepared.add(share) || onlyBindsTakes(part, prepare), "%s was prepared twice", share);
            }
            case Effect.Commit commit -> {
                decide(commit.round(), commit.prefix());
                forEachShare(commit.round(), (participant, share) -> settle(participant, share, commit.prefix()));
            }
            case Effect.PrepareCopy copy ->
                owner(copy.shard(), deployment).ifPresent(participant -> settle(participant, copy));
            case Effect.Resolve resolve -> {
                checkState(
                        resolve.prefix() == 0 || prefixes.containsKey(round(resolve.round())),
                        "%s came before its decision was saved",
                        resolve);
                decide(resolve.round(), resolve.prefix());
            }
            case Effect.Settle settle -> {
                forEachShare(settle.round(), (participant, _) -> {
                    throw new IllegalStateException(
                            settle + " came while shard " + participant.part().shard() + " was in doubt");
                });
                part.prepareCopies().stream()
                        .filter(copy -> copy.round().equals(settle.round()))
                        .forEach(copy -> checkState(
                                owner(copy.shard(), deployment).stream()
                                        .noneMatch(participant -> participant.isAboveMark(copy.round())),
                                "%s was forgotten before its participant had saved it",
                                copy));
            }
            default -> {}
        }
    }

    /** Whether it is a share that is held and not committed, with takes in place of some of its losses. */
    private boolean onlyBindsTakes(PartStore part, Effect.Prepare again) {
        if (prefixes.getOrDefault(round(again.round()), 0) > 0) {
            return false;
        }
        return part.prepared().stream()
                .filter(share -> share.round().equals(again.round())
                        && !share.equals(again)
                        && share.holds().size() == again.holds().size())
                .anyMatch(share -> Streams.zip(
                                share.holds().stream(),
                                again.holds().stream(),
                                (before, after) -> isSameOrBound(part, before, after))
                        .allMatch(Boolean::booleanValue));
    }

    private LossyWays lossyWays() {
        return lossyWays.computeIfAbsent(deployment, _ -> new LossyWays());
    }

    private boolean isSameOrBound(PartStore part, Effect.SavedHold before, Effect.SavedHold after) {
        End end = part.ends().get(before.use().end()).end();
        return before.equals(after)
                || (before.reason()
                        && !after.reason()
                        && end.kind() == End.Kind.TAKE
                        && (end.lossy()
                                || part.part().savingPorts() == null
                                || part.part().savingPorts().contains(end.name()))
                        && lossyWays().leadTo(end)
                        && before.step() == after.step()
                        && after.use().value() != null
                        && before.use().end() == after.use().end()
                        && before.use().step() == after.use().step());
    }

    private void decide(RoundId id, int prefix) {
        int first = prefixes.computeIfAbsent(round(id), _ -> prefix);
        checkState(first == prefix, "%s ended with %s steps at one shard, and %s at another", id, first, prefix);
    }

    private void settle(PartStore participant, Effect.Prepare share, int prefix) {
        for (Effect.SavedHold held : share.holds()) {
            EndStore end = participant.ends().get(held.use().end());
            if (held.step() < prefix && !held.reason() && end.end().kind().port()) {
                settle(end, held.use(), held.index());
            }
        }
    }

    /** A share that only its coordinator has saved must be one that the participant's next leader would ask for. */
    private void settle(PartStore participant, Effect.PrepareCopy copy) {
        int firstEnd = participant.part().fragments().stream()
                .takeWhile(fragment -> fragment.region() != copy.round().region())
                .mapToInt(fragment -> fragment.ends().size())
                .sum();
        for (Effect.SavedHold held : copy.holds()) {
            int end = firstEnd + held.use().end();
            checkState(
                    !participant.isAboveMark(copy.round())
                            || participant.pledges().stream()
                                    .anyMatch(pledge -> pledge.end() == end
                                            && pledge.round().shard()
                                                    == copy.round().shard()),
                    "%s was committed without a pledge",
                    copy);
            settle(participant.ends().get(end), held.use(), held.index());
        }
    }

    /** A redeploy writes kept outcomes again, so the same settlement may come twice. */
    private void settle(EndStore port, Effect.Use use, long number) {
        Seq seq = new Seq(port.ledger(use.lane()).client(), number);
        Settlement now = new Settlement(use.refusal() == null ? use.step() : 0, use.value(), use.refusal());
        Settlement first = settlements.computeIfAbsent(seq, _ -> now);
        checkState(first.equals(now), "%s was settled as %s, and again as %s", seq, first, now);
    }

    private void forEachShare(RoundId round, BiConsumer<PartStore, Effect.Prepare> visitor) {
        copies(deployment)
                .forEach(part -> part.prepared().stream()
                        .filter(share -> share.round().equals(round) && isOwner(part))
                        .forEach(share -> visitor.accept(part, share)));
    }

    private void checkSplitBuffers(PartStore part) {
        long of = part.part().deployment();
        for (Buffer buffer : part.part().buffers()) {
            if (buffer.writerShard() != buffer.readerShard()) {
                items(buffer.writerShard(), of, buffer)
                        .ifPresent(written -> items(buffer.readerShard(), of, buffer)
                                .ifPresent(received -> checkHalves(buffer, written, received)));
            }
        }
    }

    private void checkHalves(Buffer buffer, Items written, Items received) {
        checkState(written.start() <= received.end(), "%s let go of an item that its reader has not saved", buffer);
        checkState(received.end() <= written.end(), "%s passed on an item that its writer has not saved", buffer);
        checkState(written.end() - received.start() <= buffer.capacity(), "%s is over its capacity", buffer);
        for (long index = Math.max(written.start(), received.start()); index < received.end(); index++) {
            checkState(
                    chunks.item(written, index).equals(chunks.item(received, index)),
                    "the halves of %s differ at %s",
                    buffer,
                    index);
        }
    }

    private Optional<Items> items(int shard, long of, Buffer buffer) {
        return owner(shard, of)
                .filter(part -> part.stage() != Stage.DISCARDED && part.stage() != Stage.FILLING)
                .stream()
                .flatMap(part -> part.ends().stream())
                .filter(end -> !end.end().kind().port() && end.end().name().equals(buffer.name()))
                .map(EndStore::items)
                .findFirst();
    }

    private Round round(RoundId id) {
        return new Round(deployment, id);
    }
}
