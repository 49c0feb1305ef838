package dev.tidelock.engine.port;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Withdraws a port's saved requests once their token has expired or been revoked. The server that took them may be gone by then. After
 * an expiry the client is {@linkplain AwaitedClients awaited}, so it loses no item while it fetches its next token.
 */
final class Bearers {
    private static final long PERIOD_MILLIS = 200;

    private record Use(ClientLane lane, Bearer bearer) {}

    private final Context context;
    private final Set<Use> uses = new LinkedHashSet<>(0);
    private final Chore checkNow;
    private final Chore checkLater;

    Bearers(Context context) {
        this.context = context;
        this.checkNow = new Chore(context.timers.afterMillis(0), this::check);
        this.checkLater = new Chore(context.timers.afterMillis(PERIOD_MILLIS), this::check);
    }

    /** The session has a request that may be saved. One from the log is checked before the first step. */
    void watch(ClientLane lane, PortSession session) {
        Bearer bearer = session.bearer();
        if (bearer != null) {
            uses.add(new Use(lane, bearer));
            (session.isRestored() ? checkNow : checkLater).schedule();
        }
    }

    void checkBeforeNextStep() {
        if (!uses.isEmpty()) {
            checkNow.schedule();
        }
    }

    private void check() {
        uses.removeIf(use -> use.lane().waiting.count() == 0 || !use.lane().part.isOpen());
        long nowMillis = context.host.epochMillis(context.nowNanos);
        for (Use use : List.copyOf(uses)) {
            boolean revoked = context.host.door().isRevoked(use.bearer().id());
            if (revoked || nowMillis >= use.bearer().expiresMillis()) {
                long lastSeq = withdraw(use, revoked ? "was revoked" : "expired");
                if (lastSeq > 0 && !revoked && !AwaitedClients.isBack(use.lane(), lastSeq)) {
                    use.lane().port.awaited.await(use.lane(), lastSeq);
                }
            }
        }
        if (!uses.isEmpty()) {
            checkLater.schedule();
        }
    }

    /** Returns the last seq, or 0 if there was none. An open stream is at this server, which is about to end it. */
    private long withdraw(Use use, String fate) {
        ClientLane lane = use.lane();
        Predicate<PortSession> bears = session -> use.bearer().equals(session.bearer());
        Predicate<PortSession> due = bears.and(session -> session.isDetached() || !session.isStream());
        if (lane.sessions.stream().noneMatch(bears)) {
            uses.remove(use);
        }
        List<Request> requests = lane.waiting.of(due, 0, Long.MAX_VALUE);
        for (Request request : requests) {
            for (PortSession session : request.sessions().stream().filter(due).toList()) {
                session.giveUp(request, "while the request waited, the token " + fate);
                lane.withdraw(session, request);
            }
        }
        return requests.stream().mapToLong(request -> request.seq).max().orElse(0);
    }
}
