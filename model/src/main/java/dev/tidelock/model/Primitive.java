package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The behaviour of a channel. Inputs and outputs are numbered from 0, each on their own. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Primitive {
    /** The {@linkplain Release#newestLevel level of formats} from which on servers know it. */
    default int level() {
        return 1;
    }

    /** Passes its input to its output. */
    record Sync() implements Primitive {}

    /** A sync from a put port, which gives its item {@link Stamped}. In a plan, the port {@linkplain End#stamps does that}. */
    record Stamp() implements Primitive {
        @Override
        public int level() {
            return 3;
        }
    }

    /** Takes from both inputs in one step. */
    record SyncDrain() implements Primitive {}

    /** Takes from exactly one of its two inputs. */
    record AsyncDrain() implements Primitive {}

    /** Gives JSON {@code null} to both outputs in one step. */
    record SyncSpout() implements Primitive {}

    /** Passes its input, and loses it only if it cannot be passed. */
    record Lossy() implements Primitive {}

    /** Passes an item for which the CEL expression over {@code value} holds, and takes and drops any other. */
    record Filter(String expression) implements Primitive {}

    /** Gives the result of the CEL expression over {@code value}. */
    record Transformer(String expression) implements Primitive {}

    /** Passes its input to exactly one of its outputs. */
    record Router() implements Primitive {}

    /** Passes input 0, or input 1 when input 0 cannot flow. */
    record PriorityMerger() implements Primitive {}

    /** A buffer. It takes if not full and gives if not empty, both judged before the step. */
    record Fifo(int capacity, List<Value> initial) implements Primitive {}

    /**
     * A buffer with keys or time. Like a fifo it parts regions. Its <i>ends</i> are numbered through its inputs and then its outputs.
     */
    sealed interface Keyed extends Primitive {
        int capacity();

        /** The CEL expression over {@code value} that gives an item's key. Empty if items have none. */
        default String key() {
            return "";
        }

        List<String> inputNames();

        List<String> outputNames();

        /** Whether what enters or leaves by that end is one of the things that {@link #capacity} counts. */
        default boolean counts(int end) {
            return true;
        }

        /** Whether each client at its first output gets items of its own. That output must then be a take port, and nothing else. */
        default boolean servesByName() {
            return false;
        }

        /** Whether its first output gives the oldest item that can flow, and not just the oldest. Such a buffer is a <i>rack</i>. */
        @JsonIgnore
        default boolean isRack() {
            return false;
        }

        /** Whether an item may fail at one of its inputs. */
        default boolean checksItems() {
            return !(this instanceof Delay || this instanceof Log || (this instanceof Bag && !cancels()));
        }

        /** Whether it has a last input {@code cancel}, which takes a key, and a last output {@code cancelled}, by which that key's items then leave. */
        default boolean cancels() {
            return false;
        }

        default boolean isCancel(int input) {
            return cancels() && input == inputNames().size() - 1;
        }

        /** Whether an item at that input is itself a key, as at {@code cancel} and at a pool's {@code remove}. */
        default boolean takesKey(int input) {
            return isCancel(input) || (this instanceof Pool && input == Pool.REMOVE);
        }

        /** The number that the end would have without those two, which get -1. */
        default int plainEnd(int end) {
            int cancel = inputNames().size() - 1;
            if (!cancels() || end < cancel) {
                return end;
            }
            return end == cancel || end == cancel + outputNames().size() ? -1 : end - 1;
        }

        /** As it is written in Treo, without its nodes. */
        String source();
    }

    private static List<String> andIf(boolean cancels, List<String> ends, String last) {
        return cancels ? Stream.concat(ends.stream(), Stream.of(last)).toList() : ends;
    }

    private static String named(boolean cancels, String plain) {
        return cancels ? "cancellable" + plain : plain;
    }

    /** A fifo that gives each item no sooner than so long after it came. */
    record Delay(long millis, int capacity) implements Keyed {
        @Override
        public List<String> inputNames() {
            return List.of("a");
        }

        @Override
        public List<String> outputNames() {
            return List.of("b");
        }

        @Override
        public String source() {
            return "delay<\"%s\", %s>".formatted(Times.format(millis), capacity);
        }
    }

    /** Numbers its items, and keeps each for at least so long and until every subscriber has taken it. Each client of its output is one. */
    record Log(long millis, int capacity) implements Keyed {
        public static final int IN = 0;
        public static final int OUT = 1;

        @Override
        public int level() {
            return 3;
        }

        @Override
        public List<String> inputNames() {
            return List.of("in");
        }

        @Override
        public List<String> outputNames() {
            return List.of("out");
        }

        @Override
        public boolean servesByName() {
            return true;
        }

        @Override
        public String source() {
            return "log<\"%s\", %s>".formatted(Times.format(millis), capacity);
        }
    }

    /** Gathers one item from each of its inputs, by key. A group that is still open after so long leaves incomplete. */
    record Join(
            String key,
            long millis,
            int capacity,
            int inputs,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cancels)
            implements Keyed {
        public Join(String key, long millis, int capacity, int inputs) {
            this(key, millis, capacity, inputs, false);
        }

        @Override
        public int level() {
            return cancels ? 3 : 1;
        }

        @Override
        public List<String> inputNames() {
            return andIf(
                    cancels,
                    IntStream.rangeClosed(1, inputs)
                            .mapToObj(number -> "in[" + number + "]")
                            .toList(),
                    "cancel");
        }

        @Override
        public List<String> outputNames() {
            return andIf(cancels, List.of("out", "late"), "cancelled");
        }

        @Override
        public String source() {
            return named(cancels, "join<\"%s\", \"%s\", %s>".formatted(key, Times.format(millis), capacity));
        }
    }

    /** Leases jobs to workers, one of each key at a time, until each has a result or has used up its tries. */
    record Jobs(
            String key,
            long leaseMillis,
            int tries,
            int capacity,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cancels)
            implements Keyed {
        // These are plain ends.
        public static final int IN = 0;
        public static final int RESULT = 1;
        public static final int WORK = 2;
        public static final int OUT = 3;
        public static final int FAILED = 4;

        public Jobs(String key, long leaseMillis, int tries, int capacity) {
            this(key, leaseMillis, tries, capacity, false);
        }

        @Override
        public int level() {
            return cancels ? 3 : 1;
        }

        @Override
        public List<String> inputNames() {
            return andIf(cancels, List.of("in", "result"), "cancel");
        }

        @Override
        public List<String> outputNames() {
            return andIf(cancels, List.of("work", "out", "failed"), "cancelled");
        }

        @Override
        public boolean counts(int end) {
            return plainEnd(end) != RESULT && plainEnd(end) != WORK;
        }

        @Override
        public String source() {
            return named(
                    cancels, "jobs<\"%s\", \"%s\", %s, %s>".formatted(key, Times.format(leaseMillis), tries, capacity));
        }
    }

    /**
     * Keeps each item for the client that its key names, for up to so long. One that finds so many {@code places} of its name full is
     * unclaimed at once. It is never full itself.
     */
    record Mailbox(String key, long millis, int places) implements Keyed {
        public static final int IN = 0;
        public static final int OUT = 1;
        public static final int UNCLAIMED = 2;

        @Override
        public int level() {
            return 3;
        }

        @Override
        public int capacity() {
            return ConnectorLimits.FIFO_PLACES;
        }

        @Override
        public boolean servesByName() {
            return true;
        }

        @Override
        public List<String> inputNames() {
            return List.of("in");
        }

        @Override
        public List<String> outputNames() {
            return List.of("out", "unclaimed");
        }

        @Override
        public String source() {
            return "mailbox<\"%s\", \"%s\", %s>".formatted(key, Times.format(millis), places);
        }
    }

    /** A fifo that gives its oldest item that can flow. Only one that can be cancelled has a key. */
    record Bag(String key, int capacity) implements Keyed {
        public Bag(int capacity) {
            this("", capacity);
        }

        @Override
        public boolean cancels() {
            return !"".equals(key);
        }

        @Override
        public int level() {
            return 3;
        }

        @Override
        public boolean isRack() {
            return true;
        }

        @Override
        public List<String> inputNames() {
            return andIf(cancels(), List.of("a"), "cancel");
        }

        @Override
        public List<String> outputNames() {
            return andIf(cancels(), List.of("b"), "cancelled");
        }

        @Override
        public String source() {
            return cancels() ? "cancellablebag<\"%s\", %s>".formatted(key, capacity) : "bag<%s>".formatted(capacity);
        }
    }

    /**
     * The items of a pool, which differ in their keys. It gives the oldest that can flow, like a bag. Only its {@link #picker} reads its
     * output, and together the two channels are Treo's {@code pool}.
     */
    record Pool(String key, String fits, int capacity) implements Keyed {
        public static final int ADD = 0;
        public static final int REMOVE = 1;

        /** The inputs of its picker. */
        public static final int ASK = 0;

        public static final int HELD = 1;

        /** Gives the pool's item, if that fits the asking one. */
        public Rules picker() {
            var got = new Rule.Assignment(0, new Term.Input(HELD));
            return new Rules(
                    List.of(),
                    List.of(new Rule(List.of(ASK, HELD), List.of(got), List.of(new Guard.Fits(fits)), List.of())));
        }

        @Override
        public int level() {
            return 3;
        }

        @Override
        public boolean isRack() {
            return true;
        }

        @Override
        public List<String> inputNames() {
            return List.of("add", "remove");
        }

        @Override
        public List<String> outputNames() {
            return List.of("got");
        }

        @Override
        public boolean counts(int end) {
            return end != REMOVE;
        }

        @Override
        public String source() {
            return "pool<\"%s\", \"%s\", %s>".formatted(key, fits, capacity);
        }
    }

    /** Passes an item that the buffer can use at that input, and fails like an expression on any other. Only plans have it. */
    record InletCheck(Keyed buffer, int input) implements Primitive {}

    /** Stands for transformers that another shard has run: it fails on {@link #FAILED}, and passes any other item. Only offers have it. */
    record ResultCheck() implements Primitive {
        /** No item is like it, since it is not JSON. */
        public static final Value FAILED = Value.json("");
    }

    /** A rule-based automaton: in a step, at most one of its rules fires. */
    record Rules(List<Cell> cells, List<Rule> rules) implements Primitive {
        /** Whether it is the {@linkplain Pool#picker picker} of a pool. */
        public boolean picksFromPool() {
            return rules.stream().flatMap(rule -> rule.guards().stream()).anyMatch(Guard.Fits.class::isInstance);
        }
    }

    /** Memory of a rule-based automaton; it starts empty if {@code initial} is null. */
    record Cell(String name, @Nullable Value initial) {}
}
