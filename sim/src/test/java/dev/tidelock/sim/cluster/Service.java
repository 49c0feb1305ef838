package dev.tidelock.sim.cluster;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scripted client's session. It notes what it hears as text, such as {@code "2 completed"}. */
final class Service implements Caller {
    final Session session;
    final List<Value> taken = new ArrayList<>();
    /** When each completion was heard. */
    final List<Long> completedMillis = new ArrayList<>();

    private final Lockstep cluster;
    private final List<String> heard = new ArrayList<>();
    private long sent;
    private long settled;
    private @Nullable Operation operation;

    Service(Lockstep cluster, String port, String client, boolean resume) {
        this.cluster = cluster;
        this.session = cluster.hostOf(port).engine.open(World.NAME, port, client, resume, this);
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

    /** Says done for what has completed, and sends more until so many operations are open. */
    void keepOpen(int window) {
        if (operation != null && sent - settled < window) {
            session.done(settled);
            while (sent - settled < window) {
                if (operation == Operation.PUT) {
                    put(item(sent + 1));
                } else {
                    take();
                }
            }
        }
    }

    int completions() {
        return completedMillis.size();
    }

    /** Lets 50 ms pass, and returns what was heard since the last call. */
    List<String> hears() {
        cluster.run(50);
        List<String> news = List.copyOf(heard);
        heard.clear();
        return news;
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
        settled++;
        completedMillis.add(cluster.millis());
        heard.add(seq + " completed");
        if (value != null) {
            taken.add(value);
        }
    }

    @Override
    public void refused(long seq, String reason) {
        settled++;
        heard.add(seq + " refused");
    }

    @Override
    public void unknown(long seq, String reason) {
        heard.add(seq + " unknown");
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
