package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.engine.FirstItem.State;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.RackLane;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's orders about the first item of a buffer, or a cell's. To set it aside is a step of the fragment that stores it,
 * whoever has borrowed the end: a round that was planned on the item falls short, as after any stale offer.
 */
final class FirstItems {
    private final AssembledPart part;
    private final OwnEnd end;

    private FirstItems(AssembledPart part, OwnEnd end) {
        this.part = part;
        this.end = end;
    }

    /** Shows the item, and with an id sets it aside. */
    static void order(
            Context context,
            @Nullable AssembledPart part,
            String holder,
            @Nullable String id,
            Consumer<FirstItem> saved) {
        Consumer<FirstItem> answer = found -> context.afterCommit(() -> saved.accept(found));
        OwnEnd end = part == null
                ? null
                : part.ends().stream()
                        .filter(own -> own.kind() == End.Kind.POP || own.kind() == End.Kind.CELL)
                        .filter(own -> own.definition.name().equals(holder))
                        .findFirst()
                        .orElse(null);
        if (part == null || end == null) {
            answer.accept(FirstItem.none(State.NOT_RUNNING));
            return;
        }
        FirstItems items = new FirstItems(part, end);
        part.run(() -> {
            if (id == null) {
                items.persist(items::look, answer);
            } else {
                end.removals++;
                items.persist(() -> items.setAside(id), found -> {
                    end.removals--;
                    end.needMet();
                    end.changed();
                    answer.accept(found);
                });
            }
            // This also brings back an item that was put on disk because nothing could take it.
            end.changed();
        });
    }

    /** Whatever an attempt waits for has the region run when it is over. */
    private void persist(Supplier<Optional<FirstItem>> attempt, Consumer<FirstItem> answer) {
        attempt.get().ifPresentOrElse(answer, () -> end.region.afterNextRun(_ -> persist(attempt, answer)));
    }

    private Optional<FirstItem> look() {
        if (!part.live.isRunning()) {
            return Optional.of(FirstItem.none(State.NOT_RUNNING));
        }
        if (end.kind() == End.Kind.CELL) {
            return Optional.of(found(end.store.content(), end.store.contentStep()));
        }
        RackLane rack = end.rackLane();
        Rack.Held front = rack == null ? null : rack.front();
        if (front != null) {
            return Optional.of(found(front.item, front.number));
        }
        var items = end.store.items();
        if (items.loadedEnd() > items.start()) {
            return Optional.of(found(items.at(items.start()), items.start()));
        }
        return end.awaitsDisk() ? Optional.empty() : Optional.of(FirstItem.none(State.ABSENT));
    }

    private FirstItem found(@Nullable Value item, long number) {
        if (item == null) {
            return FirstItem.none(State.ABSENT);
        }
        long id = Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(part.live.deployment())
                .putLong(number)
                .putLong(item.fingerprint())
                .putUnencodedChars(end.definition.name())
                .hash()
                .asLong();
        return new FirstItem(State.THERE, HexFormat.of().toHexDigits(id), item);
    }

    private Optional<FirstItem> setAside(String id) {
        Optional<FirstItem> first = look();
        if (first.isEmpty() || first.get().state() != State.THERE) {
            return first;
        }
        if (!first.get().id().equals(id)) {
            return Optional.of(FirstItem.none(State.ABSENT));
        }
        OwnEnd letters = (OwnEnd) end.region.own.ends.stream()
                .filter(own -> own.kind() == End.Kind.PUSH && own.definition.node() == End.NO_NODE)
                .findFirst()
                .orElse(null);
        if (letters == null) {
            return Optional.of(FirstItem.none(State.NO_DEAD_LETTERS));
        }
        if (!isFree(end) || !isFree(letters)) {
            end.needRefused();
            return Optional.empty();
        }
        if (letters.first() == null) {
            return Optional.of(FirstItem.none(State.NO_ROOM));
        }
        Value item = requireNonNull(first.get().value());
        fire(item, id, letters);
        return Optional.of(new FirstItem(State.SET_ASIDE, id, item));
    }

    private static boolean isFree(LiveEnd some) {
        return !some.isHeld() && some.reserved == 0 && !some.isOutOfService();
    }

    private void fire(Value item, String id, OwnEnd letters) {
        Optional<PartReport.Blockage> blockage = part.region(end.region.id).blockages().stream()
                .filter(met -> met.holders().contains(end.definition.name()))
                .findFirst();
        long stepId = end.region.context.journal.newStepIds(1, false);
        Value letter = end.letter(
                item,
                blockage.map(PartReport.Blockage::expression).orElse(""),
                DeadLetter.byOperator(id)
                        + blockage.map(met -> ", after " + met.error()).orElse(""),
                stepId);
        RackLane rack = end.rackLane();
        if (rack != null) {
            rack.choose(requireNonNull(rack.front()));
        }
        end.region.fire(List.of(
                Hold.use(end, end.first(), 0, stepId, end.kind() == End.Kind.CELL ? null : item, null),
                letters.sink(0, stepId, letter)));
        letters.changed();
    }
}
