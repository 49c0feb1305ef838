package dev.tidelock.sim.servers.judge;

import static dev.tidelock.sim.servers.world.World.require;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * What clients saw of the {@code jobs}, the {@code join} and the {@code delay} in a connector's partitions. Items are objects whose
 * {@code n} rises with each put, and whose {@code k} is their key. Each must leave once, from the partition that it was put in.
 */
public final class KeyedLedger {
    public static final String JOB = "job";
    public static final String WORK = "work";
    public static final String RESULT = "result";
    public static final String DONE = "done";
    public static final String LEFT = "left";
    public static final String RIGHT = "right";
    public static final String PAIR = "pair";
    public static final String SLOW = "slow";
    public static final String DUE = "due";
    public static final long DELAY_MILLIS = 300;

    /** By input, the port by which its items leave. */
    public static final ImmutableMap<String, String> EXITS =
            ImmutableMap.of(JOB, DONE, LEFT, PAIR, RIGHT, PAIR, SLOW, DUE);

    private static final Pattern ITEM = Pattern.compile("\\{\"n\":(\\d+),(?:\"j\":\"\\w\",)?\"k\":\"(\\w)\"}");
    private static final Pattern ANSWER = Pattern.compile("\"value\":(\\d+)");

    /** An item in a completed operation. */
    private record Sighting(long item, String key, int partition, String port, Span span, String json) {}

    private final List<Sighting> puts = new ArrayList<>();
    private final List<Sighting> takes = new ArrayList<>();

    /** Of the forced undeploys. */
    private final List<Span> drops = new ArrayList<>();

    public static boolean has(String port) {
        return port.equals(WORK) || port.equals(RESULT) || EXITS.containsKey(port) || EXITS.containsValue(port);
    }

    /** Of the first item in that text. */
    public static long itemIn(String json) {
        return Long.parseLong(
                ITEM.matcher(json).results().findFirst().orElseThrow().group(1));
    }

    public void add(int partition, String port, Span span, String json) {
        ITEM.matcher(json)
                .results()
                .forEach(item -> (EXITS.containsKey(port) ? puts : takes)
                        .add(new Sighting(Long.parseLong(item.group(1)), item.group(2), partition, port, span, json)));
    }

    public void addDrop(Span call) {
        drops.add(call);
    }

    /** Once all three buffers are empty. */
    public void balance() {
        Map<Long, Sighting> exits = checkTakes(takes);
        puts.forEach(put ->
                require(exits.containsKey(put.item()) || mayBeDropped(put, Span.NEVER), "an item is lost: " + put));
    }

    /** What has left a restored connector must be what was in it at one moment of the backup's cut. */
    public void checkRestored(Span cut, KeyedLedger restored) {
        Map<Long, Sighting> before = checkTakes(takes);
        Map<Long, Sighting> after = checkTakes(restored.takes);
        for (Sighting put : puts) {
            Sighting take = before.get(put.item());
            if (after.containsKey(put.item())) {
                require(
                        !cut.precedes(put.span())
                                && (take == null || !take.span().precedes(cut)),
                        "a restored item was not there at the cut: " + put);
            } else {
                require(
                        !put.span().precedes(cut)
                                || (take != null && !cut.precedes(take.span()))
                                || mayBeDropped(put, cut.answeredNanos()),
                        "a backup lacks an item: " + put + ", cut at " + cut);
            }
        }
    }

    private boolean mayBeDropped(Sighting put, long byNanos) {
        return drops.stream().anyMatch(new Span(put.span().sentNanos(), byNanos)::overlaps);
    }

    /** Returns, by item, the take in which it left. */
    private Map<Long, Sighting> checkTakes(List<Sighting> all) {
        Map<Long, Sighting> sources = Maps.uniqueIndex(puts, Sighting::item);
        Map<Long, Sighting> exits = new HashMap<>();
        Map<List<?>, Long> latest = new HashMap<>();
        Map<String, String> keysOfGroups = new HashMap<>();
        for (Sighting take : all) {
            Sighting put = sources.get(take.item());
            if (put == null || put.partition() != take.partition()) {
                throw new AssertionError("an item is invented, or has left its partition: " + take + " after " + put);
            }
            if (take.port().equals(WORK)) {
                continue;
            }
            require(
                    take.port().equals(EXITS.get(put.port())) && exits.put(take.item(), take) == null,
                    "an item is doubled or astray: " + take);
            if (take.port().equals(PAIR)) {
                require(
                        keysOfGroups
                                .computeIfAbsent(take.json(), _ -> take.key())
                                .equals(take.key()),
                        "a group has two keys: " + take);
                continue;
            }
            Long earlier = latest.put(
                    List.of(take.partition(), take.port(), take.port().equals(DONE) ? take.key() : ""), take.item());
            require(earlier == null || earlier < take.item(), "an item overtakes " + earlier + ": " + take);
            require(
                    !take.port().equals(DUE)
                            || take.span().answeredNanos() - put.span().sentNanos() >= DELAY_MILLIS * 1_000_000,
                    "a delay is early: " + take + " after " + put);
            require(
                    ANSWER.matcher(take.json())
                            .results()
                            .allMatch(answer -> Long.parseLong(answer.group(1)) == take.item()),
                    "a job has another's result: " + take);
        }
        return exits;
    }
}
