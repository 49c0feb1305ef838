package dev.tidelock.bench;

import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.bench.Workload.Role;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.client.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Before the load, each idle caller makes one call under a durable name and leaves. So both the port and the mailbox have to keep it. */
final class IdleCallers {
    private static final int AT_ONCE = 1024;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private IdleCallers() {}

    /** A port's are the task of the process that has its first caller. */
    static void comeAndGo(Workload workload, List<Member> members, BenchOptions options) throws InterruptedException {
        for (Member member : members) {
            Workload.Callers callers = member.entry().callers();
            int count = callers == null ? 0 : callers.idle();
            if (count > 0 && member.client() == 0) {
                Port ask = member.port().whole();
                options.say(count + " idle callers call " + ask);
                try (Tidelock cluster = Tidelock.connect(options.cluster.withConnectTimeout(PATIENCE))) {
                    Semaphore served = new Semaphore(0);
                    List<Worker> workers = startWorkers(cluster, workload, ask, served);
                    call(cluster, ask, count);
                    if (!workers.isEmpty() && !served.tryAcquire(count, PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
                        throw new TidelockException(
                                TidelockException.Code.INTERNAL, "the idle callers' requests did not reach a worker");
                    }
                }
            }
        }
    }

    private static List<Worker> startWorkers(Tidelock cluster, Workload workload, Port ask, Semaphore served) {
        List<Worker> workers = new ArrayList<>();
        for (Entry entry : workload.load()) {
            for (Port work : entry.role() == Role.WORK ? entry.ports() : List.<Port>of()) {
                if (work.connector().equals(ask.connector())) {
                    String result = new Port(work.connector(), entry.to()).toString();
                    workers.add(cluster.worker(work.toString(), result, AT_ONCE, _ -> {
                        served.release();
                        return Payload.json("null");
                    }));
                }
            }
        }
        return workers;
    }

    private static void call(Tidelock cluster, Port ask, int count) throws InterruptedException {
        String prefix = "bench-idle-" + Long.toUnsignedString(new SplittableRandom().nextLong(), 36) + "-";
        Semaphore places = new Semaphore(AT_ONCE);
        AtomicReference<Throwable> failure = new AtomicReference<>();
        for (int number = 0; number < count && failure.get() == null; number++) {
            places.acquire();
            var _ = cluster.writerAsync(ask.toString(), SessionOptions.named(prefix + number))
                    .thenCompose(IdleCallers::callOnce)
                    .whenComplete((_, error) -> {
                        failure.compareAndSet(null, error);
                        places.release();
                    });
        }
        places.acquire(AT_ONCE);
        if (failure.get() != null) {
            throw new TidelockException(TidelockException.Code.INTERNAL, "an idle caller failed: " + failure.get());
        }
    }

    private static CompletableFuture<Void> callOnce(PortWriter writer) {
        return writer.putAsync(Payload.json("{\"idle\":true}"), PATIENCE)
                .thenCompose(outcome -> outcome instanceof Outcome.Completed
                        ? writer.closeAsync()
                        : CompletableFuture.failedFuture(new IllegalStateException(outcome.toString())));
    }
}
