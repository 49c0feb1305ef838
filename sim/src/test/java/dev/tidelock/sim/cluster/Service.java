package dev.tidelock.sim.cluster;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A scripted client's session. It notes what it hears as text, such as {@code "2 completed"}. */
final class Service implements Caller {
    final Session session;
    final List<Value> taken = new ArrayList<>();
    String lastRefusal = "";
    final List<Long> steps = new ArrayList<>();
    boolean congested;
    long generation;
    long erasedAt;
    long receipt;

    private final Lockstep cluster;
    private final List<Long> completedMillis = new ArrayList<>();
    private final List<String> heard = new ArrayList<>();
    private final Map<Long, Long> askedMillis = new HashMap<>();
    private long longestWaitMillis;
    private long sent;
    private long settled;
    private @Nullable Operation operation;

    Service(Lockstep cluster, String port, String client, boolean resume) {
        this.cluster = cluster;
        this.session = cluster.hostOf(port).engine.open(World.NAME, port, client, resume, this);
    }

    /** A library's reader without a name. */
    Service(Lockstep cluster, String port) {
        this(cluster, port, "unnamed", asWorker(Opening.ANY_GENERATION));
    }

    Service(Lockstep cluster, String port, String client, Opening opening) {
        this.cluster = cluster;
        this.session = cluster.hostOf(port).engine.open(World.NAME, port, client, opening, this);
    }

    /** The port's usual client, on a port that runs no more. */
    Service(Lockstep cluster, String port, Operation operation, long deployment) {
        this.cluster = cluster;
        Opening opening = new Opening(false, Opening.ANY_GENERATION);
        this.session = cluster.hostOf(port)
                .engine
                .admin()
                .openClosed(deployment, port, operation, port + "-client", opening, this);
    }

    static Opening asWorker(long generation) {
        return new Opening(Opening.Kind.EPHEMERAL_STREAM, false, generation, Opening.ANY_GENERATION, 0);
    }

    static Value item(long number) {
        return Value.json(Long.toString(number));
    }

    /** Sends the next put, with no timeout. */
    void put(Value item) {
        session.put(++sent, item, Session.NO_TIMEOUT);
    }

    void take() {
        session.take(++sent, Session.NO_TIMEOUT);
    }

    void putAll(List<Value> items) {
        session.putAll(sent + 1, items, Session.NO_TIMEOUT);
        sent += items.size();
    }

    void takeAll(int count) {
        session.takeAll(sent + 1, count, Session.NO_TIMEOUT);
        sent += count;
    }

    void keepOpen(int window) {
        keepOpen(window, item(0));
    }

    /** Says done for what has completed, and sends more until so many operations are open. */
    void keepOpen(int window, Value item) {
        if (operation != null && sent - settled < window) {
            session.done(settled);
            while (sent - settled < window) {
                if (operation == Operation.PUT) {
                    put(item);
                } else {
                    take();
                }
            }
        }
    }

    /** Sends a request with a timeout, unless one is open. */
    void poll(long timeoutMillis) {
        poll(timeoutMillis, item(0));
    }

    void poll(long timeoutMillis, Value item) {
        if (sent == settled) {
            ask(timeoutMillis, item);
        }
    }

    /** Sends a request with a timeout. */
    void ask(long timeoutMillis, Value item) {
        if (operation != null) {
            session.done(settled);
            askedMillis.put(++sent, cluster.millis());
            if (operation == Operation.PUT) {
                session.put(sent, item, timeoutMillis * Clock.MILLISECOND);
            } else {
                session.take(sent, timeoutMillis * Clock.MILLISECOND);
            }
        }
    }

    long unsettled() {
        return sent - settled;
    }

    /** Of the requests with a timeout that are settled. */
    long longestWaitMillis() {
        return longestWaitMillis;
    }

    private void settle(long seq) {
        settled++;
        Long asked = askedMillis.remove(seq);
        longestWaitMillis = Math.max(longestWaitMillis, asked == null ? 0 : cluster.millis() - asked);
    }

    int completions() {
        return completedMillis.size();
    }

    long refusals() {
        return settled - completions();
    }

    /** The longest time without a completion, from then until now. */
    long longestGapMillis(long fromMillis) {
        long longest = 0;
        long last = fromMillis;
        for (long millis : completedMillis) {
            longest = Math.max(longest, millis - last);
            last = Math.max(last, millis);
        }
        return Math.max(longest, cluster.millis() - last);
    }

    /** Lets 50 ms pass, and returns what was heard since the last call. */
    List<String> hears() {
        cluster.run(50);
        List<String> news = List.copyOf(heard);
        heard.clear();
        return news;
    }

    @Override
    public boolean isCongested() {
        return congested;
    }

    @Override
    public void joined(long current) {
        generation = current;
    }

    @Override
    public void savedThrough(long seq) {
        receipt = seq;
    }

    @Override
    public void erased(long nextSeq) {
        erasedAt = nextSeq;
    }

    @Override
    public void opened(Operation opened, long nextSeq, long done) {
        operation = opened;
        if (nextSeq > 1) {
            heard.add("opened at " + nextSeq + " after done " + done);
        }
    }

    @Override
    public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
        settle(seq);
        completedMillis.add(cluster.millis());
        steps.add(step);
        heard.add(seq + " completed");
        if (value != null) {
            taken.add(value);
        }
    }

    @Override
    public void refused(long seq, String reason) {
        settle(seq);
        lastRefusal = reason;
        heard.add(seq + " refused");
    }

    @Override
    public void unknown(long seq, String reason) {
        heard.add(seq + " unknown");
        receipt = Math.min(receipt, seq - 1);
    }

    @Override
    public void rejected(long seq, Problem problem, String message) {
        heard.add(seq + " " + problem);
    }

    @Override
    public void doneSaved(long seq) {}

    @Override
    public void failed(Problem problem, String message) {
        heard.add(problem.name());
    }
}
