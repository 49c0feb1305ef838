package dev.tidelock.cluster.slow;

import dev.tidelock.cluster.slow.Report.Standing;
import dev.tidelock.cluster.slow.Symptom.Cause;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one server is slow, from its own figures and its peers' reports. Every test compares it with its peers,
 * so trouble that all share makes nobody slow. It has no thread or clock: {@link SlowWatch} calls it a few times a second.
 */
final class Judge {
    private static final int WORSE_FACTOR = 3;
    private static final long WORSE_BY_MILLIS = 50;

    /** A thin link's queue grows on its busiest connection, and the others wait only a little. */
    private static final long NOTICEABLE_MILLIS = 20;

    private static final double BUSY_CORES = 0.5;
    private static final double BUSIER_FACTOR = 1.25;

    /** Peers that are later than this are overloaded themselves, and a handover would only add to their work. */
    private static final long OVERLOADED_MILLIS = 100;

    /** A single pause stays in the figures for a second. */
    private static final long LASTING_MILLIS = 2000;

    /** After so long without a review the server has been paused, and what it saw before has not lasted. */
    private static final long PAUSE_MILLIS = 1500;

    /** A client that waits for an answer pings each second. */
    private static final long UNREACHED_MILLIS = 2000;

    /** For so long after it has caught up, a server that has started may be late from compiling its code. */
    private static final long COLD_MILLIS = 30_000;

    private static final long CALM_MILLIS = 10_000;

    /** Clients miss only a leader, so calm shows nothing about the way to them. Unless one gets through, it takes this long. */
    private static final long UNPROVEN_CALM_MILLIS = 60_000;

    private static final long RELAPSE_MILLIS = 300_000;
    private static final int MAX_DOUBLINGS = 5;

    /**
     * What the server has measured of itself in the last second.
     *
     * @param lateMillis how late its loop woke up
     * @param cores the processor time that it uses
     * @param unvisitedMillis since any client's bytes arrived
     * @param leading whether it leads a shard that clients could want
     * @param caughtUp whether its copies have caught up since it started. Until then they fill its links and its disk.
     */
    record Own(
            long syncMillis, long lateMillis, double cores, long unvisitedMillis, boolean leading, boolean caughtUp) {}

    private @Nullable Symptom latest;
    private @Nullable Symptom verdict;
    private long reviewedMillis;
    private long leadingSinceMillis;
    private long coldUntilMillis = Long.MIN_VALUE;
    private long onsetMillis;
    private long calmSinceMillis;
    private long relapseUntilMillis = Long.MIN_VALUE;
    private int doublings;

    /** Why the server is slow; null if it is not. */
    @Nullable
    Symptom verdict() {
        return verdict;
    }

    Standing standing() {
        return verdict != null ? Standing.SLOW : latest != null ? Standing.SUSPECT : Standing.SOUND;
    }

    void review(Own own, List<Report> peers, long nowMillis) {
        boolean paused = nowMillis - reviewedMillis > PAUSE_MILLIS;
        reviewedMillis = nowMillis;
        leadingSinceMillis = paused || !own.leading() ? nowMillis : leadingSinceMillis;
        Symptom symptom = unreached(own, peers, nowMillis - leadingSinceMillis)
                .or(() -> delayed(own, peers))
                .or(() -> slowDisk(own, peers))
                .orElse(null);
        if (paused || latest == null) {
            // A disk that hangs shows only once the last second has no fsync that ended.
            boolean hangs = !paused && symptom != null && symptom.cause() == Cause.DISK;
            onsetMillis = nowMillis - (hangs ? Math.min(own.syncMillis(), Samples.PRESENT.toMillis()) : 0);
        }
        coldUntilMillis = own.caughtUp() ? coldUntilMillis : nowMillis + COLD_MILLIS;
        latest = symptom;
        // Without reports nothing shows calm: they may be stuck on the slow link.
        if (symptom == null && !peers.isEmpty()) {
            restoreIfCalm(own, nowMillis);
            return;
        }
        calmSinceMillis = nowMillis;
        if (symptom != null && isOfStart(symptom, own, nowMillis)) {
            onsetMillis = nowMillis;
        } else if (symptom != null && (symptom.cause() == Cause.CLIENTS || nowMillis - onsetMillis >= LASTING_MILLIS)) {
            convict(symptom, peers, nowMillis);
        }
    }

    /** Such a server stays suspect, and so gets no lead. */
    private boolean isOfStart(Symptom symptom, Own own, long nowMillis) {
        return !own.leading()
                && (!own.caughtUp() || (symptom.cause() == Cause.PROCESSOR && nowMillis < coldUntilMillis));
    }

    private void convict(Symptom symptom, List<Report> peers, long nowMillis) {
        if (verdict == null) {
            if (2
                            * peers.stream()
                                    .filter(peer -> peer.standing() == Standing.SLOW)
                                    .count()
                    >= peers.size()) {
                return;
            }
            doublings = nowMillis < relapseUntilMillis ? Math.min(doublings + 1, MAX_DOUBLINGS) : 0;
        }
        verdict = symptom;
    }

    private void restoreIfCalm(Own own, long nowMillis) {
        if (verdict == null) {
            return;
        }
        long calmMillis = nowMillis - calmSinceMillis;
        boolean unproven = verdict.cause() == Cause.CLIENTS && own.unvisitedMillis() > calmMillis;
        if (calmMillis >= (unproven ? UNPROVEN_CALM_MILLIS : CALM_MILLIS) << doublings) {
            verdict = null;
            relapseUntilMillis = nowMillis + RELAPSE_MILLIS;
        }
    }

    /** If clients do not reach most of its peers either, the fault is on their side. They are then relayed. */
    private static Optional<Symptom> unreached(Own own, List<Report> peers, long leadingMillis) {
        return leadingMillis >= UNREACHED_MILLIS
                        && own.unvisitedMillis() >= UNREACHED_MILLIS
                        && areMost(
                                peers.stream()
                                        .filter(peer -> peer.missedMillis() != Samples.NONE)
                                        .toList(),
                                peers)
                        && peers.stream().anyMatch(peer -> peer.missedMillis() >= UNREACHED_MILLIS)
                ? Optional.of(new Symptom(Cause.CLIENTS, own.unvisitedMillis(), 0))
                : Optional.empty();
    }

    /** Most peers must agree, since either end may be the cause of one link's delay. */
    private static Optional<Symptom> delayed(Own own, List<Report> peers) {
        List<Report> accusers = peers.stream()
                .filter(peer -> peer.othersDelayMillis() <= OVERLOADED_MILLIS)
                .filter(peer -> isWorse(peer.delayMillis(), peer.othersDelayMillis(), NOTICEABLE_MILLIS))
                .toList();
        if (!areMost(accusers, peers)) {
            return Optional.empty();
        }
        long delay = accusers.stream().mapToLong(Report::delayMillis).sum() / accusers.size();
        long usual = median(accusers, Report::othersDelayMillis);
        Cause cause = isFarWorse(delay, own.lateMillis()) ? Cause.LINKS : Cause.PROCESSOR;
        // Where all are late, none may get half a core however hard it works.
        boolean worksHard = (cause == Cause.PROCESSOR && own.cores() > BUSY_CORES)
                || Math.min(own.lateMillis(), usual) >= NOTICEABLE_MILLIS;
        return !isFarWorse(delay, usual) || (worksHard && isBusier(own, peers))
                ? Optional.empty()
                : Optional.of(new Symptom(cause, delay, usual));
    }

    /** Its work would make any successor as late, or is the compiling that follows a start. That is for the balancer. */
    private static boolean isBusier(Own own, List<Report> peers) {
        return areMost(
                peers.stream()
                        .filter(peer -> own.cores() > BUSIER_FACTOR * peer.cores())
                        .toList(),
                peers);
    }

    /** An fsync's time includes its thread's wait for the processor. */
    private static Optional<Symptom> slowDisk(Own own, List<Report> peers) {
        List<Report> quicker = peers.stream()
                .filter(peer -> isFarWorse(own.syncMillis(), peer.syncMillis()))
                .toList();
        return areMost(quicker, peers) && isFarWorse(own.syncMillis(), own.lateMillis())
                ? Optional.of(new Symptom(Cause.DISK, own.syncMillis(), median(quicker, Report::syncMillis)))
                : Optional.empty();
    }

    private static boolean isFarWorse(long millis, long thanMillis) {
        return isWorse(millis, thanMillis, WORSE_BY_MILLIS);
    }

    private static boolean isWorse(long millis, long thanMillis, long byMillis) {
        return thanMillis != Samples.NONE && millis >= Math.max(WORSE_FACTOR * thanMillis, thanMillis + byMillis);
    }

    private static boolean areMost(List<Report> some, List<Report> all) {
        return some.size() >= 2 && 2 * some.size() > all.size();
    }

    private static long median(List<Report> reports, ToLongFunction<Report> figure) {
        return Samples.quantile(reports.stream().mapToLong(figure), 0.5);
    }
}
