package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.RackLane;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A view's ends at one instant, for a search on another thread. Like an offer it grows stale, so its steps are checked. */
final class Snapshot implements Ends {
    /** The first free item of a lane. */
    private record Head(Lane lane, long index, Value item, long since) {
        @SuppressWarnings("ReferenceEquality")
        boolean waits() {
            return lane.isFree() && lane.cursor == index && lane.item(index) == item;
        }
    }

    private record State(
            boolean ready,
            boolean certain,
            boolean unstable,
            boolean free,
            long since,
            List<Head> heads,
            int awake,
            @Nullable Rack rack,
            @Nullable Value cell,
            int cellRoom) {}

    private final View view;
    private final List<State> states;
    private final int overdueSink;
    private final Map<Map.Entry<Integer, Value>, Integer> scarceRoom = new HashMap<>(0);

    /** By end and fingerprint. The items are not kept, since transformers may have made very many. */
    private final Map<Map.Entry<Integer, Long>, IntSupplier> turnedDown = new HashMap<>(0);

    Snapshot(View view) {
        this.view = view;
        this.states = IntStream.range(0, view.size()).mapToObj(this::now).toList();
        this.overdueSink = view.overdueSink();
    }

    @Override
    public boolean ready(int end) {
        return states.get(end).ready();
    }

    @Override
    public int cellRoom(int end) {
        return states.get(end).cellRoom();
    }

    /** A join's table is too large to copy, so the answers are checked afterwards. */
    @Override
    public int groupRoom(int end, Value item) {
        int room = view.groupRoom(end, item);
        if (room == 0) {
            turnedDown.computeIfAbsent(
                    Map.entry(end, item.fingerprint()), _ -> view.end(end).groupGauge(item));
        } else if (room != AMPLE) {
            scarceRoom.put(Map.entry(end, item), room);
        }
        return room;
    }

    /** A wrong guess lets one step more past a limit, or is followed by a wake. */
    @Override
    public boolean keepsOut(int sink, int origin, @Nullable Value item) {
        return view.keepsOut(sink, origin, item);
    }

    @Override
    public boolean drops(int end) {
        return !states.get(end).free();
    }

    @Override
    public boolean certain(int end) {
        return states.get(end).certain();
    }

    @Override
    public boolean unstable(int end) {
        return states.get(end).unstable();
    }

    @Override
    public int overdueSink() {
        return overdueSink;
    }

    @Override
    public long since(int end) {
        return states.get(end).since();
    }

    @Override
    public long since(int end, int choice) {
        return head(end, choice).since();
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        List<Head> heads = states.get(end).heads();
        return choice < heads.size() ? heads.get(choice).item() : null;
    }

    @Override
    public @Nullable Value cell(int end) {
        return states.get(end).cell();
    }

    @Override
    public @Nullable Rack rack(int end) {
        return states.get(end).rack();
    }

    @Override
    public int awake(int end) {
        return states.get(end).awake();
    }

    Lane lane(int source, int choice) {
        return head(source, choice).lane();
    }

    /** Whether the source still has that item. */
    boolean stillHas(int source, int choice, Rack.@Nullable Held held) {
        return held == null
                ? head(source, choice).waits()
                : requireNonNull(view.rack(source)).contains(held);
    }

    private Head head(int source, int choice) {
        return states.get(source).heads().get(rack(source) == null ? choice : 0);
    }

    /** Whether all that the step uses or relies on is still as it was. */
    boolean stillAllows(Step step) {
        for (int use = 0; use < step.uses(); use++) {
            Value item = step.value(use);
            if (!stillTakesPart(step, step.end(use), step.choice(use))
                    || (item != null && !hasKeptRoom(step.end(use), item))) {
                return false;
            }
        }
        if (step.reasons() > 0
                && (turnedDown.values().stream().anyMatch(room -> room.getAsInt() > 0)
                        || scarceRoom.entrySet().stream().anyMatch(this::hasGainedRoom))) {
            return false;
        }
        return IntStream.range(0, step.reasons()).map(step::reason).allMatch(this::isUnchanged)
                && IntStream.range(0, step.partners())
                        .allMatch(index -> stillTakesPart(step, step.partner(index), step.partnerChoice(index)));
    }

    private boolean hasKeptRoom(int end, Value item) {
        int room = view.groupRoom(end, item);
        return room == AMPLE || room >= scarceRoom.getOrDefault(Map.entry(end, item), AMPLE);
    }

    private boolean hasGainedRoom(Map.Entry<Map.Entry<Integer, Value>, Integer> answer) {
        return view.groupRoom(answer.getKey().getKey(), answer.getKey().getValue()) > answer.getValue();
    }

    private boolean stillTakesPart(Step step, int end, int choice) {
        State then = states.get(end);
        boolean same = view.end(end).kind().source()
                ? stillHas(end, choice, step.pick(end))
                : Objects.equals(then.cell(), content(end)) && then.cellRoom() <= view.cellRoom(end);
        return same && view.ready(end);
    }

    /** Whether it had items, and none of them waits any more. */
    boolean isDeserted() {
        List<Head> heads =
                states.stream().flatMap(state -> state.heads().stream()).toList();
        return !heads.isEmpty()
                && heads.stream()
                        .noneMatch(head ->
                                head.lane() instanceof RackLane ? head.lane().isFree() : head.waits());
    }

    private boolean isUnchanged(int end) {
        State then = states.get(end);
        State now = now(end);
        return then.ready() == now.ready()
                && then.certain() == now.certain()
                && then.free() == now.free()
                && Objects.equals(then.cell(), now.cell())
                && changes(then) == changes(now)
                && then.heads().size() == now.heads().size()
                && then.heads().stream().allMatch(Head::waits);
    }

    private static long changes(State state) {
        return state.rack() == null ? 0 : state.rack().changes();
    }

    private State now(int index) {
        Rack rack = view.rack(index);
        LiveEnd end = view.end(index);
        List<Head> heads = new ArrayList<>(0);
        for (Lane lane; end.kind().source() && (lane = end.choice(heads.size())) != null; ) {
            heads.add(new Head(lane, lane.cursor, lane.item(lane.cursor), lane.since));
        }
        return new State(
                view.ready(index),
                view.certain(index),
                view.unstable(index),
                !view.drops(index),
                view.since(index),
                heads,
                view.awake(index),
                rack == null ? null : rack.snapshot(),
                content(index),
                view.cellRoom(index));
    }

    private @Nullable Value content(int end) {
        return view.end(end).kind() == End.Kind.CELL ? view.cell(end) : null;
    }
}
