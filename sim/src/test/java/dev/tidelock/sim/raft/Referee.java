package dev.tidelock.sim.raft;

import static dev.tidelock.sim.raft.Invariant.NOTHING_COMMITTED_IS_LOST;
import static dev.tidelock.sim.raft.Invariant.ONE_LEADER_A_TERM;
import static dev.tidelock.sim.raft.Invariant.PREFIX_OF_EACH_TERM;
import static dev.tidelock.sim.raft.Invariant.SAME_HISTORY;

import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Judges one group by what its state machines are told and what its copies send. It looks inside no copy. */
final class Referee {
    /** A state machine after so many records, of which the last was that number in that term. */
    record State(int records, long term, long number, long hash) {
        static final State EMPTY = new State(0, 0, 0, 0);

        State after(long term, long number, int padding) {
            return new State(records + 1, term, number, ((hash * 31 + term) * 31 + number) * 31 + padding);
        }

        byte[] toBytes() {
            ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES);
            return bytes.putInt(records)
                    .putLong(term)
                    .putLong(number)
                    .putLong(hash)
                    .array();
        }

        static State of(byte[] snapshot) {
            ByteBuffer bytes = ByteBuffer.wrap(snapshot);
            return new State(bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getLong());
        }
    }

    private final World world;
    private final List<State> history = new ArrayList<>(List.of(State.EMPTY));
    private final Map<Long, Server> leaders = new HashMap<>();

    /** By term, the last entry of its own that its leader has announced as committed. */
    private final NavigableMap<Long, Long> committed = new TreeMap<>();

    /** By term, where its leader's log ended when it was elected. */
    private final Map<Long, Position> inherited = new HashMap<>();

    private long servingTerm;
    private long confirmations;

    Referee(World world) {
        this.world = world;
    }

    State latest() {
        return history.getLast();
    }

    boolean hasRecords() {
        return history.size() > 1;
    }

    long confirmations() {
        return confirmations;
    }

    void confirmed(long term) {
        confirmations += term == servingTerm ? 1 : 0;
    }

    void applied(Server server, State state) {
        if (state.records() == history.size()) {
            State last = latest();
            NOTHING_COMMITTED_IS_LOST.require(
                    state.term() >= servingTerm, "%s applies %s after term %d began", server, state, servingTerm);
            PREFIX_OF_EACH_TERM.require(
                    state.number() == (state.term() == last.term() ? last.number() + 1 : 1),
                    "%s applies %s after %s",
                    server,
                    state,
                    last);
            history.add(state);
        }
        compare(server, state);
    }

    void restored(Server server, State state) {
        world.note(state.records() == 0 ? "state is emptied" : "snapshot is restored", server);
        compare(server, state);
    }

    private void compare(Server server, State state) {
        State expected = history.get(Math.min(state.records(), history.size() - 1));
        SAME_HISTORY.require(state.equals(expected), "%s has %s, and others had %s", server, state, expected);
    }

    void serves(Server server, long term, State state) {
        leads(server, term);
        servingTerm = Math.max(servingTerm, term);
        if (state.records() + 1 < history.size()) {
            State next = history.get(state.records() + 1);
            NOTHING_COMMITTED_IS_LOST.require(next.term() > term, "%s leads in term %d without %s", server, term, next);
        }
    }

    private void leads(Server server, long term) {
        Server first = leaders.computeIfAbsent(term, _ -> server);
        ONE_LEADER_A_TERM.require(first.equals(server), "%s and %s lead in term %d", first, server, term);
    }

    void overhear(Server from, Message message) {
        switch (message) {
            case Message.Append append -> overhearAppend(from, append);
            case Message.Ballot ballot when ballot.granted() -> world.moment("ballot is granted", from);
            case Message.VoteRequest request when !request.pre() -> world.moment("votes are asked for", from);
            case Message.Saved _ -> world.moment("entries are acknowledged", from);
            case Message.Mismatch _ -> world.moment("logs differ", from);
            case Message.Reply _ -> world.moment("gate is answered", from);
            case Message.Fetch _ -> world.moment("snapshot is fetched", from);
            case Message.Resign _ -> world.moment("leader resigns", from);
            default -> {}
        }
    }

    private void overhearAppend(Server from, Message.Append append) {
        long term = append.term();
        Position previous = append.previous();
        if (!leaders.containsKey(term)) {
            leads(from, term);
            inherited.put(term, previous);
            Map.Entry<Long, Long> last = committed.lowerEntry(term);
            Position needed = last == null ? Position.EMPTY : new Position(last.getKey(), last.getValue());
            NOTHING_COMMITTED_IS_LOST.require(
                    previous.compareTo(needed) >= 0, "%s is elected at %s, below %s", from, previous, needed);
            world.moment("leader is elected", from);
            return;
        }
        leads(from, term);
        Position start = inherited.get(term);
        if (start != null && append.commitIndex() > start.index()) {
            committed.merge(term, append.commitIndex(), Math::max);
        }
        if (previous.term() == term && append.entries().stream().anyMatch(Entry::membership)) {
            world.moment("members are changing", from);
        }
    }

    /** An operator has given up the records that no survivor holds. */
    void forgetAfter(int records) {
        history.subList(records + 1, history.size()).clear();
        committed.clear();
        inherited.clear();
        // The survivors may never have heard of the latest terms.
        leaders.clear();
        servingTerm = 0;
    }
}
