package dev.tidelock.verify.search;

import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Which of a history's steps have been placed so far, and which may come next by real time and by seq. */
final class Schedule {
    private static final Comparator<Firing> BY_EARLIEST =
            Comparator.<Firing>comparingLong(firing -> firing.earliestNs).thenComparingInt(firing -> firing.number);

    private final List<Firing> byLatest = new ArrayList<>();
    /** By region: the steps that follow no unplaced step of any client. */
    private final List<TreeSet<Firing>> ready = new ArrayList<>();

    private final BitSet regionsWithReady = new BitSet();
    private final List<List<Client>> clients = new ArrayList<>();
    private final List<List<Client>> unsureClients = new ArrayList<>();
    /** The first step in {@link #byLatest} that is not placed. */
    private int overdue;

    private int placed;
    private long hash;

    Schedule(Wiring wiring, List<Client> all, long arrivalBoundNs) {
        IntStream.range(0, wiring.regionCount()).forEach(_ -> ready.add(new TreeSet<>(BY_EARLIEST)));
        for (int port = 0; port < wiring.portCount(); port++) {
            clients.add(new ArrayList<>());
            unsureClients.add(new ArrayList<>());
        }
        for (Client client : all) {
            client.prepare(arrivalBoundNs);
            clients.get(client.port).add(client);
            if (client.live.size() > client.completed.size()) {
                unsureClients.get(client.port).add(client);
            }
            client.live.forEach(op -> enter(op, wiring));
        }
        byLatest.sort(
                Comparator.<Firing>comparingLong(firing -> firing.latestNs).thenComparing(BY_EARLIEST));
        byLatest.stream().filter(firing -> firing.waitingFor == 0).forEach(firing -> setReady(firing, true));
    }

    private void enter(Op op, Wiring wiring) {
        for (Item item : op.items) {
            if (op.client.puts) {
                item.ledger().puts++;
                item.ledger().outstanding++;
            } else {
                item.ledger().takes.add(op);
            }
        }
        Firing firing = op.firing;
        if (firing != null && firing.ops.getFirst().equals(op)) {
            firing.earliestNs = firing.lastSentNs();
            firing.latestNs = firing.firstAnsweredNs();
            firing.region = wiring.region(wiring.portNode(op.client.port));
            byLatest.add(firing);
        }
    }

    long hash() {
        return hash;
    }

    int placed() {
        return placed;
    }

    int total() {
        return byLatest.size();
    }

    /** The unplaced step that was answered first. */
    Firing mostOverdue() {
        return byLatest.get(overdue);
    }

    /** Whatever happens next happens no later than this. */
    long deadlineNs() {
        return overdue < byLatest.size() ? mostOverdue().latestNs : Long.MAX_VALUE;
    }

    List<Client> clients(int port) {
        return clients.get(port);
    }

    /** The clients of a port that have uncertain operations. */
    List<Client> unsureClients(int port) {
        return unsureClients.get(port);
    }

    /** The ready steps of a region, by their earliest time. */
    Collection<Firing> ready(int region) {
        return ready.get(region);
    }

    BitSet regionsWithReady() {
        return regionsWithReady;
    }

    /** The steps of a region that can be placed next. */
    List<Firing> due(int region) {
        return ready.get(region).stream()
                .takeWhile(firing -> firing.earliestNs <= deadlineNs())
                .toList();
    }

    boolean inTime(Move move) {
        return move.earliestNs() <= deadlineNs();
    }

    void apply(Move move) {
        move.served().forEach(served -> moveCursor(served, served.op().index + 1, -1));
        Firing firing = move.firing();
        if (firing != null) {
            mark(firing, true);
            while (overdue < byLatest.size() && mostOverdue().fired) {
                overdue++;
            }
        }
    }

    /** Takes back the latest move, before which {@link #position} was {@code positionBefore}. */
    void undo(Move move, int positionBefore) {
        move.served().forEach(served -> moveCursor(served, served.cursorBefore(), 1));
        if (move.firing() != null) {
            mark(move.firing(), false);
        }
        overdue = positionBefore;
    }

    int position() {
        return overdue;
    }

    private void moveCursor(Move.Served served, int cursor, int outstanding) {
        Client client = served.op().client;
        long identity = Values.mix(client.port, client.nameHash);
        hash += Values.mix(identity, cursor) - Values.mix(identity, client.cursor);
        client.cursor = cursor;
        served.item().ledger().outstanding += client.puts ? outstanding : 0;
    }

    private void mark(Firing firing, boolean fired) {
        firing.fired = fired;
        placed += fired ? 1 : -1;
        setReady(firing, !fired);
        for (Op op : firing.ops) {
            if (op.nextCompleted != null) {
                Firing next = op.nextCompleted.step();
                next.waitingFor += fired ? -1 : 1;
                setReady(next, next.waitingFor == 0);
            }
        }
    }

    private void setReady(Firing firing, boolean isReady) {
        TreeSet<Firing> inRegion = ready.get(firing.region);
        if (isReady) {
            inRegion.add(firing);
        } else {
            inRegion.remove(firing);
        }
        regionsWithReady.set(firing.region, !inRegion.isEmpty());
    }
}
