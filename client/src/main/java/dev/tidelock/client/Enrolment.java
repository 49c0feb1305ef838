package dev.tidelock.client;

import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Subscribe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has a named reader subscribe at all its partitions of a log before it takes at any, since one that was down could otherwise let
 * its items expire. Each partition then notes that, so the name's later readers wait for none. It belongs to the loop.
 */
final class Enrolment {
    private final List<Integer> indexes;
    private final Set<Integer> missing;
    private final List<Runnable> flushes = new ArrayList<>();
    private boolean begun;

    Enrolment(List<Integer> indexes) {
        this.indexes = indexes;
        missing = new HashSet<>(indexes);
    }

    /** One session's part in it, on one stream. */
    final class Member {
        private final int partition;
        private final boolean isNoted;
        private boolean asked;
        private boolean told;

        private Member(int partition, List<Integer> noted) {
            this.partition = partition;
            isNoted = Set.copyOf(noted).containsAll(indexes);
        }

        /** Whether its takes may go out. The first to ask begins the enrolment. */
        boolean mayTake() {
            if (!begun) {
                begun = true;
                flushes.forEach(Runnable::run);
            }
            return missing.isEmpty();
        }

        /** Whether the others wait for its answer. */
        boolean isAwaited() {
            return begun && missing.contains(partition);
        }

        /** What it has yet to send, if anything. */
        @Nullable
        Subscribe next() {
            if (!begun || isNoted || told || (asked && !missing.isEmpty())) {
                return null;
            }
            asked = true;
            told = missing.isEmpty();
            return Subscribe.newBuilder()
                    .addAllPartitions(told ? indexes : List.of(partition))
                    .build();
        }

        void subscribed() {
            learn(List.of(partition));
        }
    }

    /** The session flushes whenever the enrolment begins or ends. That must take no lock. */
    void watch(Runnable flush) {
        flushes.add(flush);
    }

    /** Null unless the port is a log's. */
    @Nullable
    Member join(int partition, Opened opened) {
        if (!opened.getSubscribes()) {
            return null;
        }
        learn(opened.getSubscribedAtList());
        return new Member(partition, opened.getSubscribedAtList());
    }

    private void learn(List<Integer> subscribed) {
        if (missing.removeAll(Set.copyOf(subscribed)) && missing.isEmpty()) {
            flushes.forEach(Runnable::run);
        }
    }
}
