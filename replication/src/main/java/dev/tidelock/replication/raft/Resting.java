package dev.tidelock.replication.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps an idle group cheap. The library's heartbeat wakes six threads, and it sends the next one only after the reply
 * to the last. So once a follower has everything, and knows that it is committed, that reply is held back. Pulses take
 * over: all of a server's go out in one write to each peer, and network threads answer them. A new record, or a pulse
 * that fails, lets the reply through again.
 */
final class Resting {
    private final Run run;
    private final Map<String, Rest> rests = new HashMap<>();

    private record Rest(String serverId, long term, Progress.Sent heartbeat, Runnable resume) {}

    Resting(Run run) {
        this.run = run;
    }

    /** Takes the reply to an accepted heartbeat. False if it is not held, and should be delivered now. */
    boolean hold(String serverId, long term, Progress.Sent heartbeat, Runnable deliver) {
        if (heartbeat.committedIndex() != heartbeat.lastIndex()) {
            return false;
        }
        synchronized (this) {
            if (rests.putIfAbsent(serverId, new Rest(serverId, term, heartbeat, deliver)) != null) {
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

    /** Never blocks. */
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are handled.
    void pulse() {
        List<Rest> resting;
        synchronized (this) {
            resting = List.copyOf(rests.values());
        }
        for (Rest rest : resting) {
            if (!run.node.leads() || run.node.term() != rest.term() || run.health.failed()) {
                end(rest.serverId());
                continue;
            }
            run.wire.pulse(rest.serverId(), rest.term()).whenComplete((_, failure) -> {
                if (failure == null) {
                    run.progress.heardFrom(rest.serverId());
                    run.progress.replied(rest.serverId(), rest.heartbeat(), true);
                } else {
                    end(rest.serverId());
                }
            });
        }
    }
}
