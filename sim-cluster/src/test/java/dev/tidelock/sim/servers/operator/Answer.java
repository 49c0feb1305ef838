package dev.tidelock.sim.servers.operator;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.sim.servers.judge.Span;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How an admin call ended for its caller: with a reply, with a refusal that says that nothing changed, or unknown. */
record Answer<T>(Span span, Optional<T> reply, @Nullable ClusterException failure) {
    boolean isUnknown() {
        return span.answeredNanos() == Span.NEVER;
    }

    boolean isRefused() {
        return failure != null && !isUnknown();
    }

    boolean isNotFound() {
        return failure != null && failure.kind() == ClusterException.Kind.NOT_FOUND;
    }

    /** For a call that must work. */
    T require(String what) {
        return reply.orElseThrow(() -> new AssertionError(what + " fails in a healthy cluster: " + this));
    }

    @Override
    public String toString() {
        return failure == null ? reply.map(String::valueOf).orElse("") : failure.kind() + " " + failure.getMessage();
    }
}
