package dev.tidelock.cluster.control.carry;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Heirs.Entrance;
import dev.tidelock.cluster.catalog.Heirs.Heir;
import dev.tidelock.cluster.catalog.Heirs.Holding;
import dev.tidelock.cluster.catalog.Heirs.Share;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Slot;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Draws up {@link Heirs}, once each holder has its heir: which of its items go to which buffer of that. */
public final class Allotment {
    private final List<Holding> held;
    private final Map<String, Buffer> buffers;
    private final Map<String, Long> fronts = new HashMap<>();
    private final Map<String, List<Share>> shares = new LinkedHashMap<>();
    private final Map<String, String> purposes = new HashMap<>();

    /** The new cells that are spoken for, with the number of their items. */
    private final Map<String, Long> cells = new HashMap<>();

    Allotment(List<Stock> stocks, Definition after) {
        held = Holding.among(stocks);
        held.forEach(holding -> fronts.put(holding.name(), holding.front()));
        buffers = new TreeMap<>(after.buffers());
    }

    /** For a change whose heirs an earlier release has chosen. What has none starts afresh. */
    public static Heirs of(List<Stock> stocks, Map<Holder, Holder> heirs, Definition after) {
        var allotment = new Allotment(stocks, after);
        heirs.forEach((holder, heir) -> {
            List<Stock> sources = holder.slots().stream()
                    .flatMap(slot -> stocks.stream()
                            .filter(stock -> stock.kind() == holder.kind()
                                    && stock.name().equals(slot.name())))
                    .toList();
            var _ = allotment.hand(sources, heir, Map.of());
        });
        return allotment.heirs();
    }

    /**
     * Packs the items towards the reader, as the buffers' own moves would, but for those whose buffer is named.
     *
     * @param sources the one that is read first leading
     * @param named by old buffer, the one that is to get all its items
     * @return one whose items have no place, since they would overfill theirs or pass older ones
     */
    Optional<Stock> hand(List<Stock> sources, Holder heir, Map<String, String> named) {
        if (heir.kind() == End.Kind.CELL) {
            handCell(sources, heir);
            return Optional.empty();
        }
        List<Slot> slots = heir.slots();
        int place = 0;
        // A keyed buffer goes whole, also with lists at `cancelled`, which take no places.
        long room =
                isKeyed(slots.getFirst()) ? Long.MAX_VALUE : slots.getFirst().capacity();
        for (Stock source : sources) {
            String wanted = named.get(source.name());
            for (long skip = 0; skip < source.items(); ) {
                Slot slot = slots.get(place);
                if (room > 0 && (wanted == null || wanted.equals(slot.name()))) {
                    long count = Math.min(room, source.items() - skip);
                    sharesOf(slot).add(new Share(source.name(), skip, count));
                    room -= count;
                    skip += count;
                } else if (++place < slots.size()) {
                    room = slots.get(place).capacity();
                } else {
                    return Optional.of(source);
                }
            }
        }
        for (Slot slot : slots) {
            // Moving nothing into it takes out the item that it would start with, or hands on what outlives its items.
            if (sharesOf(slot).isEmpty() && (slot.initial() > 0 || isKeyed(slot)) && !sources.isEmpty()) {
                sharesOf(slot).add(new Share(sources.getFirst().name(), 0, 0));
            }
        }
        return Optional.empty();
    }

    private boolean isKeyed(Slot slot) {
        Buffer buffer = buffers.get(slot.name());
        return buffer != null && buffer.keyed() != null;
    }

    private void handCell(List<Stock> sources, Holder heir) {
        Slot cell = heir.slots().getFirst();
        long items = sources.isEmpty() ? heir.initial() : sources.getFirst().front() == 0 ? 0 : 1;
        cells.put(cell.name(), items);
        sources.forEach(source -> sharesOf(cell).add(new Share(source.name(), 0, items)));
    }

    /** See {@link Heir#purpose}. */
    void notePurpose(Slot heir, String purpose) {
        purposes.put(heir.name(), purpose);
    }

    /**
     * Drops a dead letter, or moves it to the tail of its buffer or into its cell. It stays if that is full or gone.
     *
     * @return whether it left
     */
    boolean release(Intent.Letter letter) {
        String end = letter.origin();
        Buffer origin = end == null ? null : buffers.get(Buffer.nameAt(end));
        if (end == null || (origin != null && isLease(origin, end))) {
            return cutOut(letter);
        }
        boolean intoCell = cells.containsKey(end);
        boolean fits = intoCell ? cells.getOrDefault(end, 0L) == 0 : origin != null && hasRoom(origin, end);
        if (!fits || !cutOut(letter)) {
            return false;
        }
        Entrance entrance = null;
        if (origin != null && origin.keyed() != null) {
            // The letters of a delay or a bag come in by its input, and so wait afresh.
            boolean byInput =
                    origin.keyed() instanceof Primitive.Delay || (origin.keyed().isRack() && end.equals(origin.name()));
            entrance = new Entrance(byInput ? End.Kind.PUSH : End.Kind.POP, end);
        }
        cells.replace(end, 1L);
        shares.computeIfAbsent(intoCell ? end : Buffer.nameAt(end), _ -> new ArrayList<>())
                .add(new Share(letter.buffer(), 0, 0, new Heirs.Letter(letter.number(), entrance)));
        return true;
    }

    private boolean hasRoom(Buffer buffer, String end) {
        List<Share> filling = shares.get(buffer.name());
        Primitive.Keyed keyed = buffer.keyed();
        // A pool may have another item with that id by now, which only a put at its input can find out.
        return filling != null
                && total(filling) < buffer.capacity()
                && !(keyed instanceof Primitive.Pool)
                && (keyed == null
                        ? end.equals(buffer.name())
                        : buffer.endNames().lastIndexOf(end)
                                >= keyed.inputNames().size());
    }

    /** Its job never left the buffer, so nothing has to go back. */
    private static boolean isLease(Buffer buffer, String end) {
        return buffer.keyed() instanceof Primitive.Jobs jobs
                && jobs.plainEnd(buffer.endNames().lastIndexOf(end)) == Primitive.Jobs.WORK;
    }

    /** False if it has been taken meanwhile. */
    private boolean cutOut(Intent.Letter letter) {
        long place = letter.number() - fronts.getOrDefault(letter.buffer(), 0L);
        for (List<Share> filling : letters()) {
            int index = Iterables.indexOf(
                    filling,
                    share -> share.from().equals(letter.buffer())
                            && place >= share.skip()
                            && place < share.skip() + share.count());
            if (index >= 0) {
                Share share = filling.remove(index);
                filling.addAll(
                        index,
                        Stream.of(
                                        new Share(share.from(), share.skip(), place - share.skip()),
                                        new Share(share.from(), place + 1, share.skip() + share.count() - place - 1))
                                .filter(rest -> rest.count() > 0)
                                .toList());
                return true;
            }
        }
        return false;
    }

    boolean hasLetters() {
        return letters().stream().anyMatch(filling -> total(filling) > 0);
    }

    private Collection<List<Share>> letters() {
        return Maps.filterKeys(shares, Layout.BufferPlace::isForDeadLetters).values();
    }

    Heirs heirs() {
        List<Heir> heirs = new ArrayList<>();
        Maps.filterValues(shares, filling -> !filling.isEmpty()).forEach((name, filling) -> {
            Long cell = cells.get(name);
            heirs.add(new Heir(
                    cell == null ? End.Kind.POP : End.Kind.CELL,
                    name,
                    cell == null ? total(filling) : cell,
                    List.copyOf(filling),
                    purposes.get(name)));
        });
        buffers.forEach((name, buffer) -> {
            if (!buffer.initial().isEmpty()
                    && shares.getOrDefault(name, List.of()).isEmpty()) {
                heirs.add(new Heir(End.Kind.POP, name, buffer.initial().size(), List.of(), null));
            }
        });
        return new Heirs(held, heirs);
    }

    private List<Share> sharesOf(Slot slot) {
        return shares.computeIfAbsent(slot.name(), _ -> new ArrayList<>(0));
    }

    private static long total(List<Share> filling) {
        return filling.stream().mapToLong(Share::items).sum();
    }
}
