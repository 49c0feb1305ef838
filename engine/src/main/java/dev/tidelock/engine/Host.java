package dev.tidelock.engine;

import dev.tidelock.automaton.Patience;
import dev.tidelock.model.Release;
import java.util.concurrent.TimeUnit;

/** What an engine borrows from its host, having no clock, thread or failure detector of its own. */
public interface Host {
    /** Time stands still within a turn, jobs run at once, and no shard ever fails. */
    Host NONE = new Host() {
        @Override
        public long nanos() {
            return 0;
        }

        @Override
        public void runAside(long deployment, Job job) {
            job.run(Patience.ENDLESS);
            job.finish();
        }

        @Override
        public boolean suspects(int shard) {
            return false;
        }
    };

    /** Work that is too long for a turn. */
    interface Job {
        /** Any thread. It asks often whether it must stop, and the question may block to let other jobs run. */
        void run(Patience patience);

        /** An input to the engine, once {@link #run} has returned. */
        void finish();
    }

    /** A clock that goes on within a turn. It only shares out the processor. Jobs read it too. */
    long nanos();

    /** The time of day, in the turn of that time. It only dates items for reports and ends tokens, so it may jump. */
    default long epochMillis(long nowNanos) {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    /** Whether most of the cluster's clocks agree with {@link #epochMillis}. */
    default boolean isTimeConfirmed() {
        return true;
    }

    default Door door() {
        return Door.OPEN;
    }

    /** The {@linkplain Release#newestLevel level of formats} that every server reads. It may rise at any moment. */
    default int level() {
        return Release.newestLevel();
    }

    /** About how long a turn may fire, and a search may go on within it. With 0, every search is made aside. */
    default long turnNanos() {
        return 2_000_000;
    }

    /** How much the puts of one part may add to each record, however crowded the log is. */
    default int sliceBytes() {
        return 64 << 10;
    }

    /** Items that cross a cut to one reader are a stream from so many bytes in 100 ms. Its shard then leaves them to their coordinator's log. Puts in a stream go on ballots. */
    default long streamBytes() {
        return 16 << 10;
    }

    /** About the size of each record in which a moving part is sent, and after which it is weighed. */
    default int pieceBytes() {
        return 256 << 10;
    }

    /** Runs a job while turns go on. Deployments get equal shares, however many jobs they have. */
    void runAside(long deployment, Job job);

    /** It is asked for with each item, so it must be at hand. */
    default ChunkIo chunks() {
        return ChunkIo.NONE;
    }

    /** Names the last time that an operator had this shard go on after a loss. It never falls, and is 0 until the first. */
    default long recovery() {
        return 0;
    }

    /**
     * A neighbour has proved that this shard lost records of the connector, which it had saved under that {@link #recovery}.
     * Returns whether there has been a later one. If not, the host stops the shard.
     */
    default boolean acceptsRollback(String connector, long recovery) {
        return false;
    }

    /** Asks for another engine in a later term, since neighbours remember this one's from a history that the shard has lost. */
    default void giveUpTerm() {}

    /** The engine has met a bug in work that it could undo, and goes on. */
    default void reportBug(String what, RuntimeException thrown) {
        throw thrown;
    }

    /** Whether any server that has a copy of the shard seems to be out of reach. */
    default boolean missesCopyOf(int shard) {
        return true;
    }

    /** Whether the shard, which is being sent frames and has not answered lately, seems to have no reachable leader. */
    boolean suspects(int shard);
}
