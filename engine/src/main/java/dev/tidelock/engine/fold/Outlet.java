package dev.tidelock.engine.fold;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.model.Fragment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A take port, or a replicator or router with all that lies behind it. It counts how many items its waiting takes have room for. */
final class Outlet {
    /** How often replicators and routers may alternate. The methods here recurse so deep. */
    private static final int MOST_LEVELS = 32;

    private static final long UNCOUNTED = -1;

    enum Kind {
        PORT,
        REPLICATOR,
        ROUTER
    }

    final Kind kind;

    /** For a port, its index in the fragment. */
    final int end;

    private final List<Outlet> children = new ArrayList<>(0);
    private @Nullable Outlet parent;
    private int levels;
    private long room = UNCOUNTED;
    private long since;

    private Outlet(Kind kind, int end) {
        this.kind = kind;
        this.end = end;
    }

    static boolean fits(Branch branch) {
        return of(branch).levels <= MOST_LEVELS;
    }

    /** The outlets of which an item on the wire goes to exactly one. */
    static List<Outlet> choicesOf(Branch branch) {
        Outlet whole = of(branch);
        List<Outlet> choices = whole.kind == Kind.ROUTER ? whole.children : List.of(whole);
        choices.forEach(choice -> choice.parent = null);
        return choices;
    }

    Stream<Outlet> ports() {
        return kind == Kind.PORT ? Stream.of(this) : children.stream().flatMap(Outlet::ports);
    }

    /** Takes have come to this port or left it. */
    void noteChange() {
        for (Outlet outlet = this; outlet != null; outlet = outlet.parent) {
            outlet.room = UNCOUNTED;
        }
    }

    long room(List<LiveEnd> ends) {
        if (room == UNCOUNTED) {
            count(ends);
        }
        return room;
    }

    /** Its room if those ports had so many takes fewer. */
    long roomWithout(Map<LiveEnd, Long> takes, List<LiveEnd> ends) {
        if (kind == Kind.PORT) {
            return Math.max(0, room(ends) - takes.getOrDefault(ends.get(end), 0L));
        }
        LongStream rooms = children.stream().mapToLong(child -> child.roomWithout(takes, ends));
        return kind == Kind.ROUTER ? rooms.sum() : rooms.min().orElseThrow();
    }

    /** Since when the oldest take has waited that an item could reach. */
    long since(List<LiveEnd> ends) {
        return room(ends) == 0 ? Long.MAX_VALUE : since;
    }

    /** Whether an item on the wire could get here. */
    boolean isReachable(List<LiveEnd> ends) {
        return room(ends) > 0 && (parent == null || parent.isReachable(ends));
    }

    /** Whether neither it nor any outlet on the way to it has room. */
    boolean isLacking(List<LiveEnd> ends) {
        return room(ends) == 0 && (parent == null || parent.isLacking(ends));
    }

    /** The ports that keep an item from getting here, since it must reach them too. */
    Stream<LiveEnd> lacksBeside(List<LiveEnd> ends) {
        if (parent == null) {
            return Stream.empty();
        }
        Stream<Outlet> partners = parent.kind == Kind.REPLICATOR
                ? parent.children.stream().filter(other -> !equals(other))
                : Stream.empty();
        return Stream.concat(partners.flatMap(other -> other.lacks(ends)), parent.lacksBeside(ends));
    }

    private Stream<LiveEnd> lacks(List<LiveEnd> ends) {
        if (room(ends) > 0) {
            return Stream.empty();
        }
        return kind == Kind.PORT ? Stream.of(ends.get(end)) : children.stream().flatMap(child -> child.lacks(ends));
    }

    /** Adds a hold like that one for each take that the next item reaches. There must be room. */
    void bind(Hold hold, List<LiveEnd> ends, List<Hold> bound) {
        switch (kind) {
            case PORT -> {
                Lane first = requireNonNull(ends.get(end).first());
                bound.add(hold.at(first, first.cursor));
            }
            case REPLICATOR -> children.forEach(child -> child.bind(hold, ends, bound));
            case ROUTER -> {
                long oldest = since(ends);
                children.stream()
                        .filter(child -> child.since(ends) == oldest)
                        .findFirst()
                        .orElseThrow()
                        .bind(hold, ends, bound);
            }
        }
    }

    private void count(List<LiveEnd> ends) {
        if (kind == Kind.PORT) {
            LiveEnd port = ends.get(end);
            Lane first = port.first();
            room = port.isOutOfService() ? 0 : port.free;
            since = first == null ? Long.MAX_VALUE : first.since;
            return;
        }
        room = kind == Kind.ROUTER ? 0 : Long.MAX_VALUE;
        since = Long.MAX_VALUE;
        for (Outlet child : children) {
            room = kind == Kind.ROUTER ? room + child.room(ends) : Math.min(room, child.room(ends));
            since = Math.min(since, child.since(ends));
        }
    }

    private static Outlet of(Branch branch) {
        Map<Integer, Outlet> byNode = new HashMap<>();
        for (Branch.Node node : branch.nodes().reversed()) {
            List<Outlet> readers = new ArrayList<>();
            node.ends.forEach(end -> readers.add(new Outlet(Kind.PORT, end)));
            for (Fragment.Atom reader : node.readers) {
                readers.add(join(
                        Kind.ROUTER,
                        reader.outputs().stream().map(byNode::remove).toList()));
            }
            byNode.put(node.index, join(Kind.REPLICATOR, readers));
        }
        return requireNonNull(byNode.get(branch.cut().node()));
    }

    /** Those of the same kind are merged into the largest, so that a chain has one level. */
    private static Outlet join(Kind kind, List<Outlet> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        Outlet joined = new Outlet(kind, -1);
        for (Outlet part : parts) {
            joined = part.kind == kind && part.children.size() > joined.children.size() ? part : joined;
        }
        for (Outlet part : parts) {
            if (!part.equals(joined)) {
                (part.kind == kind ? part.children : List.of(part)).forEach(joined::adopt);
            }
        }
        return joined;
    }

    private void adopt(Outlet child) {
        children.add(child);
        child.parent = this;
        levels = Math.max(levels, child.levels + 1);
    }
}
