import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The writers of {@code benchmarks/sessions}. Its arguments are those of that script: the way, size, rate and seconds. */
final class SessionLoad {
    private static final int CONNECTIONS = 200;
    private static final int QUEUES = 30;

    private final List<Tidelock> connections =
            Stream.generate(Tidelock::connect).limit(CONNECTIONS).toList();
    private final AtomicLong completed = new AtomicLong();
    private final AtomicLong longestMillis = new AtomicLong();
    private final AtomicLong longestInSecondMillis = new AtomicLong();

    public static void main(String[] args) throws InterruptedException {
        var load = new SessionLoad();
        int size = Integer.parseInt(args[1]);
        long puts = args[0].equals("idle")
                ? load.putAtRandom(size, Integer.parseInt(args[2]), Integer.parseInt(args[3]))
                : load.putOnceEach(size);
        System.out.println(puts + " " + load.completed + " " + load.longestMillis);
        Runtime.getRuntime().halt(0);
    }

    private long putOnceEach(int size) {
        forEach(size, number -> {
            try (PortWriter writer = connections.get(number % CONNECTIONS).writer("q0/in", "w" + number)) {
                long beganNanos = System.nanoTime();
                note(writer.put(Payload.json(Integer.toString(number))), beganNanos);
            }
        });
        return size;
    }

    private long putAtRandom(int size, int rate, int seconds) throws InterruptedException {
        var writers = new PortWriter[size];
        forEach(size, number -> {
            String port = "q" + number / CONNECTIONS % QUEUES + "/in";
            writers[number] = connections.get(number % CONNECTIONS).writer(port, "w" + number);
        });
        long puts = (long) rate * seconds;
        long startNanos = System.nanoTime();
        for (long number = 0; number < puts; number++) {
            long dueNanos = startNanos + number * 1_000_000_000 / rate;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            var _ = writers[ThreadLocalRandom.current().nextInt(size)]
                    .putAsync(Payload.json(Long.toString(number)))
                    .whenComplete((outcome, error) -> {
                        if (error == null) {
                            note(outcome, dueNanos);
                        } else {
                            System.err.println(error);
                        }
                    });
            if (number % rate == rate - 1) {
                System.out.println("second " + longestInSecondMillis.getAndSet(0));
            }
        }
        for (int waited = 0; waited < 400 && completed.get() < puts; waited++) {
            Thread.sleep(100);
        }
        return puts;
    }

    private static void forEach(int size, IntConsumer work) {
        long beganNanos = System.nanoTime();
        try (var pool = Executors.newFixedThreadPool(CONNECTIONS)) {
            IntStream.range(0, size).forEach(number -> pool.execute(() -> work.accept(number)));
        }
        System.out.println("opened in " + (System.nanoTime() - beganNanos) / 1_000_000 + " ms");
    }

    private void note(Outcome outcome, long dueNanos) {
        long millis = (System.nanoTime() - dueNanos) / 1_000_000;
        longestMillis.accumulateAndGet(millis, Math::max);
        longestInSecondMillis.accumulateAndGet(millis, Math::max);
        completed.addAndGet(outcome instanceof Outcome.Completed ? 1 : 0);
    }
}
