package dev.tidelock.engine.negotiate;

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
import org.jspecify.annotations.Nullable;

/**
 * The {@link Step.Blockage}s that a view's searches have met. Each stands until one of its items has left, or a like step has fired with
 * them all. None is logged: a new leader's search meets it again.
 */
final class Blockages {
    /** An end's item. A buffer's has that number. */
    private record Item(LiveEnd end, long index, long fingerprint, Rack.@Nullable Held held) {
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

    private record Note(List<Item> items, boolean refusedPut, Step.Fault fault) {
        boolean stands() {
            return items.stream().allMatch(Item::stays);
        }
    }

    /** By their ends. */
    private final Map<List<Integer>, Note> notes = new LinkedHashMap<>(0);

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
                met.picks()
                        .forEach((end, held) ->
                                requireNonNull(view.end(end).rackLane()).suspect(held));
                items.getFirst().end().region.part.noteNews();
            }
        }
    }

    /** The step is about to fire. A cell's item stays when it is read, so only this shows that it suits some puts. */
    void noteStep(View view, Step step) {
        if (notes.isEmpty() || step.refusal() != null) {
            return;
        }
        Set<Integer> used = IntStream.range(0, step.uses()).mapToObj(step::end).collect(Collectors.toSet());
        boolean hasPut = used.stream().anyMatch(end -> view.end(end).kind() == End.Kind.PUT);
        notes.entrySet().removeIf(note -> hasPut && note.getValue().refusedPut() && used.containsAll(note.getKey()));
    }

    List<PartReport.Blockage> standing() {
        notes.values().removeIf(note -> !note.stands());
        return notes.values().stream()
                .map(note -> new PartReport.Blockage(
                        note.items().getFirst().end().region.id,
                        note.items().stream()
                                .map(item -> item.end().definition.name())
                                .toList(),
                        note.fault().expression(),
                        note.fault().error(),
                        note.refusedPut()))
                .toList();
    }
}
