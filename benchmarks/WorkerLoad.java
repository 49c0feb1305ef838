import dev.tidelock.client.Tidelock;
import dev.tidelock.client.Worker;
import java.util.stream.IntStream;

/** The workers of the load {@code library-jobs} of {@code benchmarks/keyed}. Its argument is each one's concurrency. It runs until it is killed. */
final class WorkerLoad {
    private static final int WORKERS = 16;
    private static final int CONNECTORS = 3;

    private WorkerLoad() {}

    public static void main(String[] args) {
        IntStream.range(0, WORKERS)
                .mapToObj(worker -> "jobs-" + (1 + worker % CONNECTORS))
                .map(name -> Tidelock.connect()
                        .worker(name + "/work", name + "/result", Integer.parseInt(args[0]), _ -> null))
                .toList()
                .forEach(Worker::await);
    }
}
