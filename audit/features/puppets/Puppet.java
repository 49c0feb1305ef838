import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Puts and takes through the Java library, as features/libraries.py tells it. */
public final class Puppet {
    private final Tidelock cluster = Tidelock.connect();
    private final Map<String, PortWriter> writers = new ConcurrentHashMap<>();
    private final Map<String, PortReader> readers = new ConcurrentHashMap<>();

    void main() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        for (String line; (line = IO.readln()) != null; ) {
            List<String> command = List.of(line.split("\t"));
            Thread.startVirtualThread(() -> obey(command));
        }
        Runtime.getRuntime().halt(0);
    }

    private void obey(List<String> command) {
        String number = command.get(0);
        String port = command.get(2);
        String client = command.get(3);
        String name = port + " " + client;
        switch (command.get(1)) {
            case "put" -> {
                if (!writers.containsKey(name)) {
                    writers.put(name, open(() -> cluster.writer(port, client)));
                }
                PortWriter writer = writers.get(name);
                List<String> values = command.subList(4, command.size());
                for (var put : values.stream().map(Payload::json).map(writer::putAsync).toList()) {
                    tell(number, put.join(), null);
                }
            }
            case "take" -> {
                if (!readers.containsKey(name)) {
                    readers.put(name, open(() -> cluster.reader(port, client)));
                }
                PortReader reader = readers.get(name);
                List<CompletableFuture<Outcome>> takes = IntStream.range(0, Integer.parseInt(command.get(4)))
                        .mapToObj(index -> reader.takeAsync(Duration.ofSeconds(1)))
                        .toList();
                takes.forEach(take -> tell(number, take.join(), reader));
            }
            default -> {
                try {
                    (writers.containsKey(name) ? writers.remove(name) : readers.remove(name)).close();
                } catch (TidelockException unsaved) {
                    // In an outage, `done` may not be saved.
                    unsaved.printStackTrace();
                }
            }
        }
        IO.println(number + "\tend");
    }

    private static <T> T open(Supplier<T> opening) {
        while (true) {
            try {
                return opening.get();
            } catch (TidelockException failure) {
                if (failure.code() != TidelockException.Code.UNREACHABLE) {
                    throw failure;
                }
            }
        }
    }

    private static void tell(String number, Outcome outcome, PortReader reader) {
        String place = outcome.partition() + "\t" + outcome.seq();
        if (outcome instanceof Outcome.Completed done) {
            String item = reader == null ? "" : done.item().text();
            IO.println(String.join("\t", number, "completed", place, done.stepId(), item));
            if (reader != null) {
                reader.acknowledge(done);
            }
        } else if (outcome instanceof Outcome.Refused refused) {
            IO.println(String.join("\t", number, "refused", place, "", refused.reason()));
        }
    }
}
