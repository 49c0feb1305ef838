package dev.tidelock.verify.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Foresight} is for fifos, for one join, jobs or mailbox. The takes tell how each group or job left, and after which other. A search that
 * follows them need not try every time at which a group could have been late.
 */
final class Fates {
    private static final long MISSING = Values.key(Value.NULL);

    private static final class Fate {
        /** By their places in the entry. Of a job that had a value, only the job. */
        final List<Long> items;

        /** It left by {@code late} or {@code failed}. */
        final boolean bad;

        final Op take;

        /** The one that its reader got before it, by the same output. */
        @Nullable
        Fate previous;

        /** How many entries with this fate have their place in the output's order. */
        int queued;

        Fate(List<Long> items, boolean bad, Op take) {
            this.items = items;
            this.bad = bad;
            this.take = take;
        }
    }

    private record Start(long job, Op take) {}

    private final KeyedModel model;
    private final boolean join;
    private final boolean jobs;

    /** The port that a mailbox serves by name, or else {@link Wiring#NONE}. */
    private final int served;

    private final Map<Long, Fate> byItem = new HashMap<>();

    /** Its last output, if it can be cancelled. */
    private final int cancelled;

    /** By item, the items of the piece in which a reader of that output got it. */
    private final Map<Long, List<Long>> pieces = new HashMap<>();

    private final Map<Long, Integer> attemptsByJob = new HashMap<>();

    /** By job, the one of its key that its reader began before it. */
    private final Map<Long, Start> startedBefore = new HashMap<>();

    private final Multiset<Long> heldJobs = HashMultiset.create();
    private final Map<Value, Long> meanings = new HashMap<>();

    Fates(Wiring wiring, int channel, KeyedModel model, List<Client> clients) {
        this.model = model;
        join = wiring.primitive(channel) instanceof Primitive.Join;
        jobs = wiring.primitive(channel) instanceof Primitive.Jobs;
        served = wiring.portServedBy(wiring.wire(wiring.outputs(channel)[0]));
        int[] outputs = wiring.outputs(channel);
        cancelled = cancels(wiring.primitive(channel)) ? outputs.length - 1 : Wiring.NONE;
        BitSet reached = new BitSet();
        BitSet ofPieces = new BitSet();
        for (int output = 0; output < outputs.length; output++) {
            (output == cancelled ? ofPieces : reached)
                    .or(wiring.downstream(wiring.node(outputs[output]), next -> !Values.makes(wiring.primitive(next))));
        }
        for (Client client : clients) {
            int node = wiring.portNode(client.port);
            // Where both come, a piece looks like a group.
            if (!client.puts && reached.get(node) != ofPieces.get(node)) {
                if (ofPieces.get(node)) {
                    learnPieces(client);
                } else if (!Racks.isRack(wiring.primitive(channel))) {
                    learn(client);
                }
            }
        }
    }

    /** Whether no explanation can stray from the fates: each item has one way to a connector's only join or jobs, and is like no other. */
    static boolean areCertain(Wiring wiring, List<Client> clients) {
        return IntStream.range(0, wiring.channelCount())
                                .mapToObj(wiring::primitive)
                                .filter(Values::makes)
                                .count()
                        == 1
                && !wiring.has(Fates::cancels)
                && IntStream.range(0, wiring.nodeCount()).allMatch(node -> wiring.writers(node).length <= 1)
                && IntStream.range(0, wiring.channelCount())
                        .filter(channel -> Values.regroups(wiring.primitive(channel)))
                        .allMatch(channel -> isSeenDirectly(wiring, channel))
                && !wiring.has(primitive -> primitive instanceof Primitive.Fifo fifo
                        && !fifo.initial().isEmpty())
                && clients.stream()
                        .filter(client -> client.puts)
                        .flatMap(client -> client.live.stream())
                        .flatMap(put -> put.items.stream())
                        .allMatch(item -> item.ledger().unique() && Values.key(item.value()) != MISSING);
    }

    /** A priority merger before it gives items a second way in. A buffer behind it lets them leave before they are taken. */
    private static boolean isSeenDirectly(Wiring wiring, int channel) {
        BitSet before = new BitSet();
        IntStream.of(wiring.inputs(channel))
                .forEach(input -> before.or(wiring.upstream(wiring.node(input), _ -> true)));
        BitSet behind = new BitSet();
        IntStream.of(wiring.outputs(channel))
                .forEach(output -> behind.or(wiring.downstream(wiring.node(output), _ -> true)));
        return IntStream.range(0, wiring.channelCount())
                .noneMatch(other -> wiring.primitive(other) instanceof Primitive.PriorityMerger
                        ? before.get(wiring.node(wiring.outputs(other)[0]))
                                || (wiring.primitive(channel) instanceof Primitive.Mailbox
                                        && behind.get(wiring.node(wiring.outputs(other)[0])))
                        : other != channel
                                && wiring.isBuffer(other)
                                && behind.get(wiring.node(wiring.inputs(other)[0])));
    }

    private static boolean cancels(Primitive primitive) {
        return primitive instanceof Primitive.Keyed keyed && keyed.cancels();
    }

    private boolean isPiece(KeyedModel.Entry entry) {
        return entry.hasPlace() && entry.output() == cancelled;
    }

    private void learnPieces(Client reader) {
        for (Op take : reader.completed) {
            List<Long> items = Values.exactTree(take.item().value())
                    .path("items")
                    .valueStream()
                    .map(item -> Values.key(Values.of(item)))
                    .toList();
            items.forEach(item -> pieces.put(item, items));
        }
    }

    /** An item that a reader got in a piece leaves in just that one, and one that left otherwise in none. */
    private boolean agreesWithPieces(KeyedModel.Entry entry) {
        List<Long> items = entry.items().stream()
                .limit(jobs && !isPiece(entry) ? 1 : Long.MAX_VALUE)
                .flatMap(Optional::stream)
                .map(this::meaning)
                .toList();
        if (!isPiece(entry)) {
            return entry.isInside() || items.stream().noneMatch(pieces::containsKey);
        }
        return items.stream()
                .allMatch(item -> pieces.containsKey(item)
                        ? items.equals(pieces.get(item))
                        : !byItem.containsKey(Values.mix(0, item)));
    }

    /** The entry has come or gone. */
    void count(KeyedModel.@Nullable Entry entry, int change) {
        if (entry != null && isPiece(entry)) {
            return;
        }
        if (entry != null && jobs) {
            heldJobs.setCount(job(entry), heldJobs.count(job(entry)) + change);
        }
        Fate fate = entry == null ? null : of(entry);
        if (entry != null && fate != null && isQueued(entry, fate)) {
            fate.queued += change;
        }
    }

    boolean allow(KeyedModel.Entry entry) {
        if (cancelled != Wiring.NONE && (!agreesWithPieces(entry) || isPiece(entry))) {
            return agreesWithPieces(entry);
        }
        Start earlier = jobs ? startedBefore.get(job(entry)) : null;
        if (earlier != null
                && !heldJobs.contains(earlier.job())
                && !earlier.take().step().fired) {
            return false;
        }
        Fate fate = of(entry);
        if (fate == null) {
            return true;
        }
        int exit = (jobs ? 1 : 0) + (fate.bad ? 1 : 0);
        if (!entry.isInside() && entry.exit() != exit) {
            return false;
        }
        if (jobs && !fate.bad) {
            // A job has an error for each attempt but its last.
            int attempts = attemptsByJob.getOrDefault(fate.items.getFirst(), 1);
            if (entry.isInside()
                    ? entry.items().size() > attempts
                    : entry.items().size() <= attempts) {
                return false;
            }
        }
        for (int place = 0; place < Math.min(fate.items.size(), entry.items().size()); place++) {
            Optional<Value> item = entry.items().get(place);
            if ((item.isPresent() || entry.hasPlace()) && meaning(item.orElse(Value.NULL)) != fate.items.get(place)) {
                return false;
            }
        }
        return !isQueued(entry, fate)
                || fate.previous == null
                || fate.previous.queued > 0
                || fate.previous.take.step().fired;
    }

    /** Groups are late in the order in which they were opened. */
    private boolean isQueued(KeyedModel.Entry entry, Fate fate) {
        return entry.hasPlace() || (join && fate.bad);
    }

    private @Nullable Fate of(KeyedModel.Entry entry) {
        Fate fate = null;
        for (int place = 0; fate == null && place < entry.items().size(); place++) {
            fate = byItem.get(Values.mix(place, meaning(entry.items().get(place).orElse(Value.NULL))));
        }
        return fate;
    }

    private long job(KeyedModel.Entry entry) {
        return meaning(entry.items().getFirst().orElseThrow());
    }

    private long meaning(Value item) {
        return meanings.computeIfAbsent(item, Values::key);
    }

    private void learn(Client reader) {
        Map<Boolean, Fate> latest = new HashMap<>();
        Map<Value, Start> latestByKey = new HashMap<>();
        for (Op take : reader.completed) {
            JsonNode taken = Values.exactTree(take.item().value());
            if (served != Wiring.NONE) {
                Fate fate = new Fate(List.of(Values.key(take.item().value())), reader.port != served, take);
                fate.previous = latest.put(fate.bad, fate);
                byItem.put(Values.mix(0, fate.items.getFirst()), fate);
            } else if (taken.has("ticket") && taken.has("job")) {
                Value job = Values.of(taken.path("job"));
                int attempt = taken.path("attempt").asInt();
                attemptsByJob.merge(Values.key(job), attempt, Math::max);
                Start earlier =
                        attempt == 1 ? latestByKey.put(model.keyOf(job), new Start(Values.key(job), take)) : null;
                if (earlier != null) {
                    startedBefore.put(Values.key(job), earlier);
                }
            } else if (taken.has(join ? "items" : "job")) {
                List<Long> items = (join
                                ? taken.path("items").valueStream()
                                : Stream.concat(
                                        Stream.of(taken.path("job")),
                                        taken.path("errors").valueStream()))
                        .map(item -> Values.key(Values.of(item)))
                        .toList();
                Fate fate = new Fate(items, join ? items.contains(MISSING) : taken.has("errors"), take);
                fate.previous = latest.put(fate.bad, fate);
                IntStream.range(0, join ? items.size() : 1)
                        .filter(place -> items.get(place) != MISSING)
                        .forEach(place -> byItem.put(Values.mix(place, items.get(place)), fate));
            }
        }
    }
}
