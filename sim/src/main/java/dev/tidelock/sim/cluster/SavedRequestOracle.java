package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Watches requests at the ports that save them. From the first commit after it arrived, a request must be in the log
 * until it is settled, or its client has given a cause to withdraw it. It also notes how long each was sure to wait, so
 * that the history checker can hold a lossy or a priority to exactly that. A close is no cause if the request was to stay.
 * A receipt must be true as it leaves, and from then on no gap may open before its requests unless their client makes one.
 */
final class SavedRequestOracle {
    private static final long LEASE_NANOS = 10_000 * Clock.MILLISECOND;

    private record Key(String client, long seq) {}

    /** One arrival of a request at a leader. */
    private static final class Ask {
        final Connection connection;
        final long deadlineNanos;
        final Call call;
        final long arrivedNanos;
        boolean givenUp;

        Ask(Connection connection, Call call, long arrivedNanos, long deadlineNanos) {
            this.arrivedNanos = arrivedNanos;
            this.call = call;
            this.connection = connection;
            this.deadlineNanos = deadlineNanos;
        }

        boolean mayHaveEnded(long nowNanos) {
            return givenUp
                    || (deadlineNanos == Call.NEVER
                            ? connection.lostNanos() <= nowNanos - LEASE_NANOS
                            : deadlineNanos <= nowNanos);
        }
    }

    private static final class Watch {
        final String port;
        final List<Ask> asks = new ArrayList<>();
        Call call;

        /** Since when no step may have passed it over. Null unless it has to be in the log. */
        @Nullable
        Long sinceNanos;

        boolean stays;
        boolean hasReceipt;

        Watch(String port, Call call) {
            this.port = port;
            this.call = call;
        }

        void count(Ask ask, long nowNanos) {
            asks.subList(0, asks.indexOf(ask)).clear();
            call = ask.call;
            stays |= ask.connection.stays;
            sinceNanos = requireNonNullElse(sinceNanos, nowNanos);
        }
    }

    private final World world;
    private final Map<Key, Watch> open = new LinkedHashMap<>();
    private final Map<Key, Call> served = new LinkedHashMap<>();

    /** When each client last did what may withdraw a request. */
    private final Map<String, Long> withdrewNanos = new HashMap<>();

    SavedRequestOracle(World world) {
        this.world = world;
    }

    /** The result is to be called once the leader's next record has committed, unless the session has ended by then. */
    Runnable arrived(Connection connection, String port, Call call, long timeoutNanos) {
        Key key = new Key(call.client(), call.seq());
        if (!world.savesRequestsAt(port) || world.auditor.settlement(key.client, key.seq) != null) {
            return () -> {};
        }
        Watch watch = open.computeIfAbsent(key, _ -> new Watch(port, call));
        long nowNanos = world.clock.nanos();
        Ask ask = new Ask(
                connection, call, nowNanos, timeoutNanos == Session.NO_TIMEOUT ? Call.NEVER : nowNanos + timeoutNanos);
        watch.asks.add(ask);
        return () -> {
            review();
            if (watch.asks.contains(ask) && world.savesRequestsAt(port)) {
                watch.count(ask, world.clock.nanos());
                review();
            }
        };
    }

    /** A leader has heard a cancel on the connection. */
    void givenUp(Connection connection) {
        noteWithdrawal(connection.name);
        open.values().forEach(watch -> giveUp(watch, ask -> ask.connection == connection));
    }

    /** A leader has heard that the connection has closed. */
    void closed(Connection connection) {
        if (!connection.stays) {
            noteWithdrawal(connection.name);
        }
        for (Watch watch : open.values()) {
            boolean spared = (connection.stays || watch.stays) && world.savesRequestsAt(watch.port);
            if (spared && watch.asks.stream().anyMatch(ask -> ask.connection == connection)) {
                world.count("saved request stays through a close");
            }
            giveUp(watch, ask -> ask.connection == connection && !spared);
        }
    }

    /** A receipt is leaving a leader. */
    void receipted(String port, String client, long lastSeq) {
        open.forEach((key, watch) -> {
            if (key.client.equals(client) && key.seq <= lastSeq && world.savesRequestsAt(port) && counts(watch)) {
                checkState(hasNoGapThrough(key, port), "%s has a receipt that the log belies", key);
                world.count("saved request has its receipt");
                watch.hasReceipt = true;
            }
        });
    }

    /** Whether the connection's request and all before it have been in the log for so long, and it has asked for each. */
    boolean owesReceipt(Connection connection, Call call, long forNanos) {
        long dueNanos = world.clock.nanos() - forNanos;
        Watch own = open.get(new Key(call.client(), call.seq()));
        return own != null
                && unsettledThrough(new Key(call.client(), call.seq()), own.port)
                        .mapToObj(seq -> open.get(new Key(call.client(), seq)))
                        .allMatch(watch -> watch != null
                                && watch.sinceNanos != null
                                && watch.asks.stream()
                                        .anyMatch(ask -> ask.connection == connection && ask.arrivedNanos < dueNanos));
    }

    /** Whether it has to be in the log, and its client has withdrawn nothing since it came. */
    private boolean counts(Watch watch) {
        return watch.sinceNanos != null
                && watch.asks.getFirst().arrivedNanos > withdrewNanos.getOrDefault(watch.call.client(), Long.MIN_VALUE);
    }

    private boolean hasNoGapThrough(Key key, String port) {
        Optional<Ledger> ledger = ledger(port, key.client);
        return ledger.isPresent()
                && unsettledThrough(key, port).allMatch(seq -> ledger.get().savedTerms(seq) != null);
    }

    private LongStream unsettledThrough(Key key, String port) {
        long nextSeq = ledger(port, key.client).map(Ledger::nextSeq).orElse(1L);
        return LongStream.rangeClosed(nextSeq, key.seq)
                .filter(seq -> world.auditor.settlement(key.client, seq) == null);
    }

    /** A leader has heard that the client has restarted, or is to be forgotten. */
    void givenUp(String client) {
        noteWithdrawal(client);
        open.forEach((key, watch) -> giveUp(watch, _ -> key.client.equals(client)));
    }

    /** A restore withdraws every saved request. */
    void allGivenUp() {
        open.values().forEach(watch -> giveUp(watch, _ -> true));
    }

    /** To be called after each commit. */
    void review() {
        open.entrySet().removeIf(entry -> isOver(entry.getKey(), entry.getValue()));
    }

    /**
     * The history, for a checker that holds each answered call to have waited from when it was sent. It also has the
     * saved requests that completed while their clients were away.
     */
    List<Call> withExactWaits(List<Call> history) {
        List<Call> calls = new ArrayList<>(served.values());
        for (Call call : history) {
            calls.add(retimed(call, call.sentNs(), Call.NEVER, Outcome.UNKNOWN, null));
            if (call.outcome() != Outcome.UNKNOWN && !served.containsKey(new Key(call.client(), call.seq()))) {
                calls.add(retimed(call, call.answeredNs(), call.answeredNs(), call.outcome(), call.step()));
            }
        }
        return calls;
    }

    private static Call retimed(Call call, long sentNs, long answeredNs, Outcome outcome, @Nullable String step) {
        return new Call(
                call.op(), call.port(), call.client(), call.seq(), call.value(), sentNs, answeredNs, outcome, step);
    }

    private static void giveUp(Watch watch, Predicate<Ask> meant) {
        watch.asks.stream().filter(meant).forEach(ask -> ask.givenUp = true);
    }

    /** The client has given a cause to withdraw something, which may leave its other requests behind a gap. */
    private void noteWithdrawal(String client) {
        withdrewNanos.put(client, world.clock.nanos());
        open.forEach((key, watch) -> watch.hasReceipt &= !key.client.equals(client));
    }

    private boolean isOver(Key key, Watch watch) {
        for (int index = watch.asks.size() - 1; index >= 0; index--) {
            if (watch.asks.get(index).mayHaveEnded(world.clock.nanos())) {
                watch.asks.subList(0, index + 1).clear();
                watch.sinceNanos = null;
                watch.stays = false;
                watch.hasReceipt = false;
                break;
            }
        }
        Auditor.Settlement settlement = world.auditor.settlement(key.client, key.seq);
        if (watch.sinceNanos != null) {
            if (settlement == null) {
                checkState(
                        !world.savesRequestsAt(watch.port) || isSaved(key, watch.port, watch.call),
                        "%s is not in the log, though nothing has withdrawn it",
                        key);
                checkState(
                        !watch.hasReceipt || !world.savesRequestsAt(watch.port) || hasNoGapThrough(key, watch.port),
                        "%s has its receipt, and is behind a gap",
                        key);
            } else if (settlement.refusal() == null) {
                noteServed(key, watch.call, watch.sinceNanos, settlement);
            }
        }
        return settlement != null || watch.asks.isEmpty();
    }

    private void noteServed(Key key, Call asked, long sinceNanos, Auditor.Settlement settlement) {
        world.count("saved request is served");
        Value value = settlement.value() == null ? asked.value() : settlement.value();
        served.put(
                key,
                new Call(
                        asked.op(),
                        asked.port(),
                        key.client,
                        key.seq,
                        value,
                        sinceNanos,
                        world.clock.nanos(),
                        Outcome.COMPLETED,
                        Long.toHexString(settlement.step())));
    }

    private boolean isSaved(Key key, String port, Call call) {
        return ledger(port, key.client)
                .map(ledger -> ledger.savedTerms(key.seq))
                .filter(terms -> Objects.equals(terms.value(), call.value()))
                .isPresent();
    }

    private Optional<Ledger> ledger(String port, String client) {
        return holder(port).stream()
                .flatMap(part -> end(part, port).stream())
                .flatMap(end -> end.ledgers().stream())
                .filter(ledger -> ledger.client().equals(client))
                .findFirst();
    }

    /** In the latest deployment that has the port, once that has all its stocks. */
    private Optional<PartStore> holder(String port) {
        return world.shards.keySet().stream()
                .flatMap(shard -> world.auditor.saved(shard).parts().stream())
                .filter(part -> !part.stage().isIncomplete() && world.auditor.isOwner(part))
                .filter(part -> end(part, port).isPresent())
                .max(Comparator.comparingLong(part -> part.part().deployment()));
    }

    private static Optional<EndStore> end(PartStore part, String port) {
        return part.ends().stream()
                .filter(end -> end.end().kind().port() && end.end().name().equals(port))
                .findFirst();
    }
}
