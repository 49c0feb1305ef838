package dev.tidelock.replication.jraft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps an idle group cheap. The library's heartbeat wakes six threads, and it sends the next one only after the reply
 * to the last. So once a follower has everything, and knows that it is committed, that reply is held back. Pulses take
 * over: all of a server's go out in one write to each peer, and network threads answer them. A new record, or a pulse
 * that fails, lets the reply through again.
 *
 * <p>After a long rest the group dozes: a follower that agrees gets only every fourth pulse, and waits that much longer.
 */
final class Resting {
    /** A dozing follower gets one pulse in this many. */
    static final int DOZING_PULSES = 4;

    private static final int TIMEOUTS_BEFORE_DOZING = 20;

    private final Run run;
    private final Map<String, Rest> rests = new HashMap<>();

    private record Rest(
            String serverId,
            long term,
            Progress.Sent heartbeat,
            Runnable resume,
            long sinceNanos,
            AtomicBoolean dozing) {}

    /** How much further apart pulses are while a group dozes. */
    static long dozeNanos(long timeoutNanos) {
        return timeoutNanos * (DOZING_PULSES - 1) / JRaftSetup.HEARTBEATS_PER_TIMEOUT;
    }

    Resting(Run run) {
        this.run = run;
    }

    /** Takes the reply to an accepted heartbeat. False if it is not held, and should be delivered now. */
    boolean hold(String serverId, long term, Progress.Sent heartbeat, Runnable deliver) {
        if (heartbeat.committedIndex() != heartbeat.lastIndex()) {
            return false;
        }
        synchronized (this) {
            if (rests.putIfAbsent(
                            serverId,
                            new Rest(serverId, term, heartbeat, deliver, System.nanoTime(), new AtomicBoolean()))
                    != null) {
                return false;
            }
        }
        // Checked last: a record appended after this is sent after the rest began, and so ends it.
        if (run.node.position().index() != heartbeat.lastIndex()) {
            end(serverId);
        }
        return true;
    }

    void end(String serverId) {
        Rest rest;
        synchronized (this) {
            rest = rests.remove(serverId);
        }
        if (rest != null) {
            run.wire.lane(serverId).execute(rest.resume());
        }
    }

    /** Never blocks. The server counts its pulses, so that all its dozing groups wake together. */
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are handled.
    void pulse(long number) {
        List<Rest> resting;
        synchronized (this) {
            resting = List.copyOf(rests.values());
        }
        for (Rest rest : resting) {
            if (!run.node.leads() || run.node.term() != rest.term() || run.health.failed()) {
                end(rest.serverId());
                continue;
            }
            if (rest.dozing().get() && number % DOZING_PULSES != 0) {
                continue;
            }
            boolean drowsy = System.nanoTime() - rest.sinceNanos() > TIMEOUTS_BEFORE_DOZING * run.timeoutNanos;
            run.wire.pulse(rest.serverId(), rest.term(), drowsy).whenComplete((dozes, failure) -> {
                if (failure == null) {
                    rest.dozing().set(dozes);
                    run.progress.heardFrom(rest.serverId(), dozes ? dozeNanos(run.timeoutNanos) : 0);
                    run.progress.replied(rest.serverId(), rest.heartbeat(), true);
                } else {
                    end(rest.serverId());
                }
            });
        }
    }
}
