package dev.tidelock.verify;

import static dev.tidelock.verify.Violation.Kind.CORRUPTED;
import static dev.tidelock.verify.Violation.Kind.DOUBLED;
import static dev.tidelock.verify.Violation.Kind.LOST;
import static dev.tidelock.verify.Violation.Kind.NOT_ALLOWED;
import static dev.tidelock.verify.Violation.Kind.REORDERED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Wiring;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connector's delays, joins, jobs and bags under load, beside its {@link LiveChecker} and with that one's ids. In bounded memory it finds items that
 * leave twice, never, changed or early, groups of several keys, results of other jobs, and jobs of one key out of order. Any thread may call.
 */
public final class KeyedChecker {
    private static final Pattern PICKS_A_FIELD = Pattern.compile("value\\.(\\w+)");
    private static final int KEYS_KEPT = 1 << 16;

    /** A run waits for what is due so soon. */
    private static final long AWAITED_MILLIS = 20_000;

    /**
     * What an item says of itself.
     *
     * @param id see {@link LiveChecker.Reader#took}, and likewise for {@code intact}
     * @param dueNs it was put no sooner
     */
    public record Item(long id, boolean intact, long dueNs) {}

    /** A client that puts. */
    public interface Writer {
        void put(long id, Outcome outcome);
    }

    private record Saved(Map<String, Sum> sums, List<Violation> found, long buffered) {}

    private final String name;
    private final List<KeyedPorts> buffers;
    private final long clockErrorNs;
    private final Map<String, Sum> sums = new ConcurrentHashMap<>();
    private final Report found = new Report();
    private volatile long buffered;

    /** @param clockError between the clients that put and those that take */
    public KeyedChecker(String name, Connector connector, Duration clockError) {
        this.name = name;
        buffers = KeyedPorts.all(new Wiring(connector));
        clockErrorNs = clockError.toNanos();
    }

    /** Null if the port feeds none of the buffers. */
    public @Nullable Writer writer(String port) {
        if (buffers.stream().noneMatch(buffer -> buffer.sources().containsValue(port))) {
            return null;
        }
        Sum completed = sum("put", port);
        return (id, outcome) -> {
            if (outcome != Outcome.REFUSED) {
                add(outcome == Outcome.COMPLETED ? completed : sum("unknown", port), id);
            }
        };
    }

    /** Null if none of the buffers feeds the port. */
    public @Nullable Reader reader(String port, Function<byte[], Item> decoder) {
        return buffers.stream()
                .filter(buffer -> buffer.outputs().containsKey(port))
                .findFirst()
                .map(buffer -> new Reader(buffer, port, decoder))
                .orElse(null);
    }

    /** See {@link LiveChecker#buffered}. */
    public void buffered(Map<String, Long> fills) {
        buffered = fills.values().stream().mapToLong(Long::longValue).sum();
    }

    public byte[] digest() {
        return Json.write(new Saved(sums, found.findings().violations(), buffered))
                .toByteArray();
    }

    public synchronized void merge(byte[] digest) {
        Saved saved = Json.read(ByteString.copyFrom(digest), Saved.class);
        saved.sums().forEach((what, sum) -> sums.merge(what, sum, (own, more) -> own.add(more, 1)));
        saved.found().forEach(found::add);
        buffered = Math.max(buffered, saved.buffered());
    }

    /** See {@link LiveChecker#finish(java.util.Collection, boolean)}. Undecided are only items that should leave soon. */
    public Findings finish(boolean drained) {
        Report report = new Report();
        report.add(found.findings());
        for (KeyedPorts buffer : buffers) {
            for (int input : buffer.sources().keySet()) {
                buffer.exits().forEach(exits -> balance(buffer, input, exits, drained, report));
            }
        }
        return report.findings();
    }

    /** In words, what the connector's shape hides from this check. */
    public List<String> gaps() {
        return buffers.stream()
                .filter(buffer -> !buffer.isInSight()
                        || (keyField(buffer).isEmpty()
                                && !buffer.definition().key().isEmpty()))
                .map(buffer -> name + ": " + buffer.definition().source()
                        + " was checked only in part, since its key is computed or other channels than syncs and fifos part it from the ports;"
                        + " --history and `verify` check all")
                .toList();
    }

    /** Each item of that input is given once by those outputs together. */
    private void balance(KeyedPorts buffer, int input, List<Integer> outputs, boolean drained, Report report) {
        List<String> ports = outputs.stream()
                .flatMap(output -> buffer.portsOf(output).filter(this::isRead).limit(1))
                .toList();
        Sum put = total("put", buffer.sources().get(input));
        Sum taken = total("input " + input, ports);
        long unknownPuts = total("unknown", buffer.sources().get(input)).count;
        long missing = put.count - taken.count - total("unknown", ports).count;
        String place = name + "/" + String.join(" and ", ports);
        report.add(
                DOUBLED,
                taken.count - put.count - unknownPuts,
                "%s got %d items for %d that were put",
                place,
                taken.count,
                put.count);
        if (unknownPuts == 0 && taken.count == put.count && !taken.sameItems(put)) {
            report.add(LOST, 1, "%s got the right number of items, but one in place of another", place);
        } else if (drained && ports.size() == outputs.size() && missing > buffered) {
            report.add(LOST, missing - buffered, "%s got %d items for %d that were put", place, taken.count, put.count);
        } else if (missing > 0
                && buffer.millis() <= AWAITED_MILLIS
                && buffer.isInSight()
                && buffer.outputs().keySet().stream().allMatch(this::isRead)) {
            report.undecided(place + " has yet to get " + missing + " acknowledged items");
        }
    }

    private boolean isRead(String port) {
        return sums.containsKey("unknown at " + port);
    }

    private Sum total(String what, List<String> ports) {
        Sum total = new Sum();
        for (String port : ports) {
            Sum sum = sum(what, port);
            synchronized (sum) {
                total.add(sum, 1);
            }
        }
        return total;
    }

    private Sum sum(String what, String port) {
        return sums.computeIfAbsent(what + " at " + port, _ -> new Sum());
    }

    private static void add(Sum sum, long id) {
        synchronized (sum) {
            sum.add(id, 0);
        }
    }

    private static String keyField(KeyedPorts buffer) {
        Matcher key = PICKS_A_FIELD.matcher(buffer.definition().key());
        return key.matches() ? key.group(1) : "";
    }

    /** A client that takes. One thread reports its takes, in their order. */
    public final class Reader {
        private record Line(long writer, String key) {}

        private final Primitive.Keyed definition;
        private final int output;
        private final long waitNs;
        private final String keyField;
        private final String port;
        private final Function<byte[], Item> decoder;
        private final Sum unknown;
        private final Sum[] byInput;
        private final Map<Line, Long> latestJobs = new HashMap<>();

        private Reader(KeyedPorts buffer, String port, Function<byte[], Item> decoder) {
            this.port = port;
            this.decoder = decoder;
            definition = buffer.definition();
            output = requireNonNull(buffer.outputs().get(port));
            waitNs = TimeUnit.MILLISECONDS.toNanos(buffer.millis()) - clockErrorNs;
            keyField = keyField(buffer);
            unknown = sum("unknown", port);
            byInput = new Sum[definition.inputNames().size() - (definition.cancels() ? 1 : 0)];
            Arrays.setAll(byInput, input -> sum("input " + buffer.countedAs(input), port));
        }

        public void took(byte[] text, long answeredNs) {
            try {
                if (definition.cancels() && output == definition.outputNames().size() - 1) {
                    checkCancelled(text, new Envelope(text, keyField));
                    return;
                }
                switch (definition) {
                    case Primitive.Bag _ -> {
                        var _ = count(0, decoder.apply(text));
                    }
                    case Primitive.Log _ -> throw new IllegalStateException("a log has a checker of its own");
                    case Primitive.Delay _ -> requireDue(count(0, decoder.apply(text)), answeredNs);
                    case Primitive.Join _ -> checkGroup(text, new Envelope(text, keyField), answeredNs);
                    case Primitive.Jobs jobs -> checkJob(text, new Envelope(text, keyField), jobs.tries());
                    default -> throw new IllegalStateException("the clients of a port by name are checked apart");
                }
            } catch (IOException e) {
                require(false, CORRUPTED, "a value that is not JSON");
            }
        }

        /** Reports a take that may have completed although its answer never came. */
        public void unknown() {
            add(unknown, 0);
        }

        private void checkGroup(byte[] text, Envelope group, long answeredNs) {
            boolean late = output == 1;
            boolean fits = group.members.size() == byInput.length && group.members.contains(null) == late;
            require(fits, NOT_ALLOWED, late ? "a group that is not incomplete" : "a group that is not complete");
            long openedNs = Long.MAX_VALUE;
            for (int input = 0; input < Math.min(byInput.length, group.members.size()); input++) {
                Envelope.Member member = group.members.get(input);
                if (member != null) {
                    openedNs = Math.min(openedNs, count(input, decode(text, member)));
                    require(
                            keyField.isEmpty() || Objects.equals(group.key, member.field()),
                            NOT_ALLOWED,
                            "a group with an item of another key");
                }
            }
            if (late) {
                requireDue(openedNs, answeredNs);
            }
        }

        private void checkCancelled(byte[] text, Envelope piece) {
            for (Envelope.Member member : piece.members) {
                require(member != null, CORRUPTED, "a list that lacks an item");
                if (member != null) {
                    var _ = count(0, decode(text, member));
                    require(
                            keyField.isEmpty() || Objects.equals(piece.key, member.field()),
                            NOT_ALLOWED,
                            "a list with an item of another key");
                }
            }
        }

        private void checkJob(byte[] text, Envelope given, int tries) {
            Envelope.Member job = given.members.size() == 1 ? given.members.getFirst() : null;
            require(job != null, CORRUPTED, "a value without a job");
            if (job == null) {
                return;
            }
            Item item = decode(text, job);
            int end = Primitive.Jobs.WORK + output;
            if (end == Primitive.Jobs.OUT) {
                require(
                        given.answeredJob == null || given.answeredJob.equals(job.id()),
                        NOT_ALLOWED,
                        "a job with the result of another");
            } else {
                long attempts = end == Primitive.Jobs.WORK ? given.attempt : given.errors;
                require(attempts >= 1 && attempts <= tries, NOT_ALLOWED, "a job with no attempt, or too many");
            }
            if (end != Primitive.Jobs.WORK || given.attempt == 1) {
                var _ = count(0, item);
            }
            if (job.field() != null && item.id() >= 0 && item.intact()) {
                if (latestJobs.size() == KEYS_KEPT) {
                    latestJobs.clear();
                }
                long number = ItemId.number(item.id());
                Long before = latestJobs.put(new Line(ItemId.stream(item.id()) / ItemId.KINDS, job.field()), number);
                require(before == null || before <= number, REORDERED, "jobs of one key out of order");
            }
        }

        private Item decode(byte[] text, Envelope.Member member) {
            return decoder.apply(Arrays.copyOfRange(text, member.from(), member.to()));
        }

        /** Returns a time before which it was not put. */
        private long count(int input, Item item) {
            if (item.id() < 0) {
                return Long.MIN_VALUE;
            }
            require(item.intact(), CORRUPTED, "a changed item");
            add(byInput[input], item.id());
            return item.dueNs();
        }

        private void requireDue(long cameNs, long answeredNs) {
            require(cameNs <= answeredNs - waitNs, NOT_ALLOWED, "an item before its time");
        }

        private void require(boolean holds, Violation.Kind otherwise, String got) {
            if (!holds) {
                found.add(otherwise, 1, "%s/%s got %s", name, port, got);
            }
        }
    }
}
