package dev.tidelock.replication.raft;

import dev.tidelock.replication.storage.Entry;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** All that a {@link Raft} can reach. No method may block, or call it back before returning. */
public interface Host {
    long nowNanos();

    long randomLong();

    /** When the failure detector gives a server up, unless more is heard from it. */
    long suspectedFromNanos(String server);

    void send(String to, Message message);

    /** Writes are made in order, and {@link Raft#saved} is told how many have become durable. */
    void write(Write write);

    /** Reads saved entries: at least one, unless the disk no longer has the first. */
    void read(long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> then);

    /** Called at each of the leader's heartbeats until {@link Raft#snapshotSaved} says that it has arrived. */
    void fetchSnapshot(String leader);

    /**
     * If the snapshot that ends there has arrived, and waits only for its chunks: what installs it without them. The host must then get them, and call
     * {@link Hollow#fill}.
     */
    Optional<Runnable> earlyInstall(long index);

    /** Gives up a snapshot that waits for its chunks, if it ends before that index. */
    void dropDraftBefore(long index);

    /** This copy is of another history than its group. The run must end, its files be kept apart, and the next start empty. */
    void setAside(String reason);

    /** The run must end, and the next go through the {@link Gate} with the same files. */
    void restart(String reason);

    /** Whether something beside the copies says that the group has held records. */
    boolean hadRecords();

    /** See {@link dev.tidelock.replication.Replication#ruleOutEarlierReleases}. */
    boolean hasNoEarlierRelease();

    /** See {@link dev.tidelock.replication.Witnesses#beside}. */
    List<String> witnesses(String partner, String third);

    /** The reason completes a sentence that begins with the leader's name. */
    void lostLeader(String leader, String reason);

    void stoppedLeading(String reason);

    /** This leader is close to giving up its majority. The likeliest successor comes first. */
    void mayBeReplaced(List<String> others);
}
