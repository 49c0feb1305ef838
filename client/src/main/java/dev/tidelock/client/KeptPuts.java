package dev.tidelock.client;

import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Recall;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads a writer's kept outcomes on a stream of its own, which leaves the writer's window alone. Runs on the loop. */
final class KeptPuts implements Link.Listener {
    private final Servers servers;
    private final int partition;
    private final Link link;
    private final Ticker ticker;
    private final CompletableFuture<List<Outcome>> result = new CompletableFuture<>();
    private final SortedMap<Long, Outcome> outcomes = new TreeMap<>();
    private long unanswered;
    private long waitedMillis;
    private boolean everOpened;

    /** The port counts this as a session of the name. If that is unused, it says once that it leaves, and waits to be heard. */
    private boolean leaving;

    KeptPuts(Session session) {
        servers = session.servers;
        partition = session.partition;
        ticker = new Ticker(servers.loop(), this::tick);
        link = new Link(
                servers,
                Open.newBuilder()
                        .setPort(session.port)
                        .setClient(session.options.client())
                        .build(),
                this);
    }

    CompletableFuture<List<Outcome>> read() {
        servers.loop().executor().execute(() -> {
            ticker.start();
            link.start();
        });
        return result;
    }

    @Override
    public void onOpened(Opened opened) {
        outcomes.clear();
        unanswered = opened.getNextSeq() - opened.getDone() - 1;
        leaving = !everOpened && opened.getNextSeq() == 1;
        everOpened = true;
        link.send(Request.newBuilder()
                .setLeave(leaving)
                .setPing(leaving)
                .setRecall(Recall.newBuilder().setFirstSeq(opened.getDone() + 1).setCount((int) unanswered))
                .build());
    }

    @Override
    public void onResponse(Response response) {
        for (Completed run : response.getCompletedList()) {
            for (int i = 0; i < run.getStepsCount(); i++) {
                long seq = run.getFirstSeq() + i;
                outcomes.put(seq, new Outcome.Completed(seq, run.getSteps(i), run.getNegotiated(), null, partition));
            }
            unanswered -= run.getStepsCount();
        }
        // One that is rejected was released meanwhile.
        for (NotCompleted answer : response.getNotCompletedList()) {
            if (answer.hasRefused()) {
                outcomes.put(answer.getSeq(), new Outcome.Refused(answer.getSeq(), answer.getRefused(), partition));
            }
            unanswered--;
        }
        if (unanswered == 0 && !(leaving && response.hasOpened())) {
            stop();
            result.complete(List.copyOf(outcomes.values()));
        }
    }

    @Override
    public long settledThrough() {
        return 0;
    }

    @Override
    public void onWritable() {}

    @Override
    public void onFailed(TidelockException error) {
        stop();
        result.completeExceptionally(error);
    }

    private void tick() {
        waitedMillis += Loop.TICK_MILLIS;
        if (waitedMillis > servers.options().connectTimeout().toMillis()) {
            onFailed(new TidelockException(
                    TidelockException.Code.UNREACHABLE, "cannot read the kept outcomes: " + link.trouble()));
        } else {
            link.tick(true);
        }
    }

    private void stop() {
        link.stop();
        ticker.stop();
    }
}
