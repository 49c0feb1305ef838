package dev.tidelock.engine.negotiate;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Step.Blockage}s that a view's searches have met. Each stands until one of its items has left, or a like step has fired with
 * them all. A new leader's search meets them again, apart from those that are {@linkplain SavedBlockages saved}.
 */
final class Blockages {
    /** An end's item. A buffer's has that number. */
    record Item(LiveEnd end, long index, long fingerprint, Rack.@Nullable Held held) {
        /** Makes it the one that an operator sets aside. */
        void suspect() {
            if (held != null) {
                requireNonNull(end.rackLane()).suspect(held);
            }
        }

        boolean stays() {
            if (held != null) {
                return requireNonNull(end.rackLane()).rack().contains(held);
            }
            if (end.kind() == End.Kind.CELL) {
                return LiveEnd.fingerprint(end.content()) == fingerprint;
            }
            return end.lanes().stream()
                    .anyMatch(lane -> lane.position() <= index
                            && (index < lane.limit() ? lane.item(index).fingerprint() == fingerprint : lane.hasMore()));
        }
    }

    record Note(List<Item> items, boolean refusedPut, Step.Fault fault) {
        boolean stands() {
            return items.stream().allMatch(Item::stays);
        }
    }

    /** By their ends. */
    private final Map<List<Integer>, Note> notes = new LinkedHashMap<>(0);

    private final SavedBlockages saved;

    Blockages(SavedBlockages saved) {
        this.saved = saved;
    }

    /** Takes in what a search of those ends has met. They may be a stale copy of the view's. */
    void collect(View view, Ends searched, Step step) {
        for (Step.Blockage met : step.takeBlockages()) {
            List<Item> items = new ArrayList<>();
            for (int index : met.ends()) {
                LiveEnd end = view.end(index);
                Lane lane = end.first();
                Value item = end.kind() == End.Kind.CELL ? searched.cell(index) : searched.item(index, 0);
                items.add(new Item(
                        end,
                        lane == null ? -1 : lane.cursor,
                        LiveEnd.fingerprint(item),
                        met.picks().get(index)));
            }
            Note note = new Note(items, met.refusedPut(), met.fault());
            if (note.stands()) {
                notes.put(met.ends(), note);
                items.forEach(Item::suspect);
                if (note.refusedPut()) {
                    saved.save(note);
                }
                items.getFirst().end().region.part.noteNews();
            }
        }
    }

    /** The step is about to fire. A cell's item stays when it is read, so only this shows that it suits some puts. */
    void noteStep(View view, Step step) {
        if ((notes.isEmpty() && saved.isEmpty() && !usesBlamedCell(view, step)) || step.refusal() != null) {
            return;
        }
        Set<Integer> used = IntStream.range(0, step.uses()).mapToObj(step::end).collect(Collectors.toSet());
        boolean hasPut = used.stream().anyMatch(end -> view.end(end).kind() == End.Kind.PUT);
        notes.entrySet().removeIf(note -> hasPut && note.getValue().refusedPut() && used.containsAll(note.getKey()));
        saved.noteStep(view, hasPut ? used.stream().map(view::end).collect(toImmutableSet()) : Set.of());
    }

    private static boolean usesBlamedCell(View view, Step step) {
        return view.hasFarCells
                && IntStream.range(0, step.uses())
                        .anyMatch(use -> view.end(step.end(use)) instanceof MirrorEnd far && far.blamed);
    }

    Stream<PartReport.Blockage> standing() {
        notes.values().removeIf(note -> !note.stands());
        return notes.values().stream()
                .map(note -> report(
                        note.items(), note.fault().expression(), note.fault().error(), note.refusedPut()));
    }

    static PartReport.Blockage report(List<Item> items, String expression, String error, boolean refusedPut) {
        return new PartReport.Blockage(
                items.getFirst().end().region.id,
                items.stream().map(item -> item.end().definition.name()).toList(),
                expression,
                error,
                refusedPut);
    }
}
