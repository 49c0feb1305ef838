package dev.tidelock.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.tidelock.replication.storage.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One server of a {@link Stage}: a {@link Raft} whose disk is a few fields. */
final class Actor implements Host {
    final String id;

    // The disk.
    final NavigableMap<Long, Entry> entries = new TreeMap<>();
    Write.Vote vote = new Write.Vote(0, "");
    Position committed = Position.EMPTY;

    @Nullable
    Checkpoint snapshot;

    boolean disputed;
    boolean stalled;

    private final Stage stage;
    private final Queue<Write> unsaved = new ArrayDeque<>();
    private final Queue<Runnable> reads = new ArrayDeque<>();
    private @Nullable Raft raft;
    private @Nullable String fetchingFrom;
    private boolean stray;
    private boolean restarting;
    private Backup backup = new Backup(Map.of(), vote, committed);

    private record Backup(Map<Long, Entry> entries, Write.Vote vote, Position committed) {}

    Actor(Stage stage, String id) {
        this.stage = stage;
        this.id = id;
    }

    boolean isUp() {
        return raft != null;
    }

    Raft raft() {
        return requireNonNull(raft, id + " is down");
    }

    Leader leader() {
        return requireNonNull(raft().leading(), id + " does not lead");
    }

    void start(Raft.Plan plan) {
        var stored = new Stored();
        entries.tailMap(snapshot == null ? 0 : snapshot.index(), false).values().forEach(stored::add);
        stored.setVote(vote.term(), vote.votedFor());
        stored.setCommitted(committed);
        stored.setDisputed(disputed);
        if (snapshot != null) {
            stored.setSnapshot(snapshot);
        }
        raft = new Raft(id, plan, stored, this);
        raft.tick();
    }

    void crash() {
        raft = null;
        stalled = false;
        unsaved.clear();
        reads.clear();
    }

    void wipe() {
        crash();
        entries.clear();
        vote = new Write.Vote(0, "");
        committed = Position.EMPTY;
        snapshot = null;
        disputed = false;
    }

    /** For a disk without a snapshot. */
    void backUp() {
        backup = new Backup(Map.copyOf(entries), vote, committed);
    }

    void rollBack() {
        wipe();
        entries.putAll(backup.entries());
        vote = backup.vote();
        committed = backup.committed();
    }

    void takeSnapshot() {
        keep(raft().checkpointAt(raft().commitIndex()));
    }

    /** The source sends whatever is its latest by now. */
    void finishFetch() {
        keep(requireNonNull(stage.actor(requireNonNull(fetchingFrom, id + " fetches nothing")).snapshot));
        fetchingFrom = null;
    }

    private void keep(Checkpoint saved) {
        snapshot = saved;
        raft().snapshotSaved(saved);
    }

    /** Lets the disk do all that it has been asked. */
    void work() {
        if (stray) {
            stray = false;
            Raft.Plan plan = raft().plan;
            wipe();
            start(plan);
        }
        while (!stalled && !(unsaved.isEmpty() && reads.isEmpty())) {
            if (unsaved.isEmpty()) {
                reads.remove().run();
            } else {
                save(unsaved.remove());
                raft().saved(1);
            }
        }
        if (restarting) {
            restarting = false;
            Raft.Plan plan = raft().plan;
            crash();
            start(plan);
        }
    }

    private void save(Write write) {
        switch (write) {
            case Write.Vote cast -> vote = cast;
            case Write.Entries more -> {
                entries.tailMap(more.entries().getFirst().index()).clear();
                more.entries().forEach(entry -> entries.put(entry.index(), entry));
            }
            case Write.Restart _ -> entries.clear();
            case Write.Release release -> entries.headMap(release.firstIndex()).clear();
            case Write.Committed known -> committed = known.position();
            case Write.Disputed(var stands) -> disputed = stands;
            case Write.Shrink _, Write.Complete _, Write.Hollow _ -> {}
        }
    }

    @Override
    public long nowNanos() {
        return stage.nowNanos();
    }

    @Override
    public void setAside(String reason) {
        stage.tell(id + " is set aside: " + reason);
        stray = true;
    }

    @Override
    public void restart(String reason) {
        stage.tell(id + " restarts: " + reason);
        restarting = true;
    }

    @Override
    public long randomLong() {
        return stage.nextNonce();
    }

    @Override
    public long suspectedFromNanos(String server) {
        return stage.isSuspected(server, id) ? 0 : Long.MAX_VALUE;
    }

    @Override
    public void send(String to, Message message) {
        stage.post(id, to, message);
    }

    @Override
    public void write(Write write) {
        unsaved.add(write);
    }

    @Override
    public void read(long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> then) {
        reads.add(() -> then.accept(
                List.copyOf(entries.subMap(firstIndex, lastIndex + 1).values())));
    }

    @Override
    public void fetchSnapshot(String leader) {
        fetchingFrom = leader;
        stage.tell(id + " fetches the snapshot of " + leader);
    }

    @Override
    public Optional<Runnable> earlyInstall(long index) {
        return Optional.empty();
    }

    @Override
    public void dropDraftBefore(long index) {}

    @Override
    public List<String> witnesses(String partner, String third) {
        return List.copyOf(stage.witnesses.keySet());
    }

    @Override
    public boolean hasNoEarlierRelease() {
        return true;
    }

    @Override
    public boolean hadRecords() {
        return false;
    }

    @Override
    public void lostLeader(String leader, String reason) {}

    @Override
    public void stoppedLeading(String reason) {
        stage.tell(id + " steps down: " + reason);
    }

    @Override
    public void mayBeReplaced(List<String> others) {}
}
