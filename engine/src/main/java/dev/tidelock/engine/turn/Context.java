package dev.tidelock.engine.turn;

import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.store.Spelling;
import dev.tidelock.engine.store.Store;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** What everything in one engine shares: the time, the journal, the links, and the stages of a turn. */
public final class Context {
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final int LINGERING_BYTES = 64 << 10;

    public final Journal journal;
    public final Links links;
    public final Owner owner = new Owner();
    public final Timers timers = new Timers(owner);

    public final Firing firing;
    public final LogShares logShares = new LogShares(() -> this.host.sliceBytes(), this::openRecord);
    public final ChunkCache chunks = new ChunkCache(this);

    /** For the answers to cancelled takes, which cost far more than the takes did. */
    public final Quota cancellations = new Quota(this);

    /** For each part's searches aside beyond its first. */
    public final FairSemaphore.Pool searchesAside = new FairSemaphore.Pool(16);

    /** Lanes with work that waits until nothing more can fire, such as refusing what has timed out. */
    public final WorkQueue sweeping = new WorkQueue(owner);

    /** The deployments whose parts have come, gone or changed since they were last sampled for monitoring. */
    public final Set<Long> news = new LinkedHashSet<>();

    /** Those whose parts may need other links than were last kept for them. */
    public final Set<Long> relinking = new LinkedHashSet<>();

    /** Prepares, standings and offers, which sum up the turn. */
    public final WorkQueue reporting = new WorkQueue(owner);

    /**
     * Notices, and answers that are durable already. They follow the offers, so that a coordinator which hears that its
     * round is over has also heard what the round left behind.
     */
    public final WorkQueue closing = new WorkQueue(owner);

    private final Map<Counter, long[]> counts = new EnumMap<>(Counter.class);

    /** Far enough back that whatever has waited since before this term still has a positive ticket. */
    private final long ticketOriginNanos;

    private final long electedNanos;

    private final int shard;
    private final long term;
    private List<Runnable> afterCommit = new ArrayList<>();
    private boolean recordIsUrgent;
    private long lingerUntilNanos = Long.MAX_VALUE;
    private long recordsCut;
    private long recordsSaved;

    /** When the record was cut that has committed since the time was last read. */
    private OptionalLong untimedCutNanos = OptionalLong.empty();

    private long tickets;
    private long rounds;
    public long nowNanos;

    /** How long the last record took to commit. */
    public long commitNanos;

    /** See {@link dev.tidelock.engine.Engine#untoldAnswers}. */
    public int untoldAnswers;

    /** How many are {@linkplain dev.tidelock.engine.Engine#beginHandover under way}. */
    public int handovers;

    public Host host = Host.NONE;

    /** See {@link dev.tidelock.engine.Engine#noteVacancy}. */
    public OptionalLong vacantSinceNanos = OptionalLong.empty();

    public Context(Store store, long term, long nowNanos, Links.Listener listener) {
        this.shard = store.shard();
        this.term = term;
        this.journal = new Journal(store, term, this::openRecord);
        this.links = new Links(store.shard(), term, listener, peer -> host.suspects(peer));
        this.firing = new Firing(() -> host, journal, owner);

        this.nowNanos = nowNanos;
        this.electedNanos = nowNanos;
        this.ticketOriginNanos = nowNanos - Long.MAX_VALUE / 2;
    }

    public int shard() {
        return shard;
    }

    /** For reading and writing chunks. */
    public ChunkIo disk() {
        return new OwnedChunkIo(host.chunks(), owner);
    }

    public long term() {
        return term;
    }

    /**
     * A neighbour remembers a term of this shard that is so far ahead. If that is a successor's, this leader commits nothing
     * more. Otherwise it is of a history that was lost, and the neighbour will heed only later ones.
     */
    public void passTerm(long aheadBy) {
        if (journal.skipTerms(aheadBy + 1)) {
            afterCommit(() -> host.giveUpTerm());
        }
    }

    /** Whether this leader has begun a round with that number. */
    public boolean hasBegun(long round) {
        return round <= rounds;
    }

    public void advanceTo(long nanos) {
        nowNanos = nanos;
        logShares.advanceTo(nanos);
        if (untimedCutNanos.isPresent()) {
            commitNanos = nanos - untimedCutNanos.getAsLong();
            untimedCutNanos = OptionalLong.empty();
        }
    }

    /** The clock by which requests are served longest-waiting first. It follows the time, and never gives a tie. */
    public long ticket() {
        tickets = Math.max(tickets + 1, nowNanos - ticketOriginNanos);
        return tickets;
    }

    /** The latest time at which anything can have been saved that was found in the log at this one. */
    public long savedBy(long foundNanos) {
        return foundNanos == electedNanos ? vacantSinceNanos.orElse(foundNanos) : foundNanos;
    }

    /** Whether no later leader can draw a step id that this one has. */
    public boolean areStepIdsSaved() {
        return isSaved(journal.reservingRecord);
    }

    /** See {@link Host#epochMillis}. */
    public long epochMillis() {
        return host.epochMillis(nowNanos);
    }

    public RoundId newRound(int region, Chain self) {
        return new RoundId(region, self.shard(), self.term(), ++rounds);
    }

    /** Runs once everything that this engine has done so far is committed. Whatever states an outcome waits here. */
    public void afterCommit(Runnable work) {
        afterCommit(true, work);
    }

    /** What is not urgent waits a little for a record that is cut anyway, since each costs three fsyncs. */
    public void afterCommit(boolean urgent, Runnable work) {
        afterCommit.add(owner.bind(work));
        recordIsUrgent |= urgent;
    }

    public Spelling spelling() {
        return Spelling.at(host.level());
    }

    /** Has the record cut as soon as may be, though nobody waits to hear of it. */
    public void hurryRecord() {
        recordIsUrgent = true;
    }

    /** The number of the record that effects are joining now. */
    public long openRecord() {
        return recordsCut + 1;
    }

    public boolean isSaved(long record) {
        return record <= recordsSaved;
    }

    /** When the next record should be cut; never, if there is nothing to save. */
    public long recordDueNanos() {
        if (recordIsUrgent || journal.size() > LINGERING_BYTES || logShares.awaitRecord()) {
            return nowNanos;
        }
        if (!afterCommit.isEmpty() || !journal.isEmpty()) {
            lingerUntilNanos = Math.min(lingerUntilNanos, nowNanos + LINGER_NANOS);
        }
        return lingerUntilNanos;
    }

    /** Takes the work that waits for the record that is being cut. */
    public List<Runnable> takeAfterCommit() {
        recordsCut++;
        recordIsUrgent = false;
        lingerUntilNanos = Long.MAX_VALUE;
        long cutNanos = nowNanos;
        logShares.window.recordCut(cutNanos);
        afterCommit.add(() -> {
            recordsSaved++;
            logShares.window.recordCommitted();
            untimedCutNanos = OptionalLong.of(cutNanos);
        });
        List<Runnable> taken = afterCommit;
        afterCommit = new ArrayList<>();
        return taken;
    }

    public boolean hasWork() {
        return firing.hasWork()
                || logShares.hasWork()
                || !(sweeping.isEmpty() && reporting.isEmpty() && closing.isEmpty() && !timers.hasUnstarted());
    }

    public void count(Counter counter) {
        count(counter, 1);
    }

    public void count(Counter counter, int times) {
        counts.computeIfAbsent(counter, absent -> new long[1])[0] += times;
    }

    public Map<String, Long> counters() {
        Map<String, Long> counters = new TreeMap<>();
        for (Counter counter : Counter.values()) {
            counters.put(counter.name().toLowerCase(Locale.ROOT), counts.getOrDefault(counter, new long[1])[0]);
        }
        return counters;
    }
}
