package dev.tidelock.cluster.control.carry;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.control.carry.Reenactment.Exit;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One random {@link Career} of a {@link Sketch}, and its judgement. All that befell a held item needs a <i>witness</i>: a run of
 * one of its connectors, never changed, in which the same befalls it.
 */
final class Ordeal {
    static final int EDITS = 4;

    private static final int STEPS_TO_REST = 60;
    private static final int USUAL_WITNESSES = 1000;

    /** Some fates are rare, such as six laps of a loop. */
    private static final int MOST_WITNESSES = 30_000;

    /** @param era the first connector that it, or an item that it found there, was put to */
    private record Item(char name, int kind, String port, int era) {
        Request put() {
            return Request.put(port, "writer", Sighting.item(kind, name));
        }
    }

    /** @param items those that a witness must be given */
    private record Claim(List<Item> items, Predicate<List<Sighting>> isShownBy) {}

    /** How many accepted changes found items held, and how many letters went back. */
    int carried;

    int retried;

    private final Random random;
    private final StringBuilder story = new StringBuilder();
    private final Career career;
    private final int morePlaces;
    private final List<Reenactment> eras = new ArrayList<>();
    private final List<Reenactment> roomyEras = new ArrayList<>();
    private final List<Item> items = new ArrayList<>();
    private final Set<Character> judged = new TreeSet<>();
    private final Set<Reenactment> heard = new HashSet<>();
    private final Set<Reenactment> delivering = new HashSet<>();
    private final Map<String, Claim> claims = new LinkedHashMap<>();

    /** The items of the witness that is being heard, in the order of their puts. */
    private List<Item> cast = List.of();

    /** The era of that witness. */
    private int witnessEra;

    private Set<Meeting> witnessed = Set.of();

    /** @param morePlaces for each fifo of the later witnesses, where full lanes often jam what a larger buffer sets free */
    Ordeal(long seed, Function<Random, Sketch> first, int morePlaces) {
        this.morePlaces = morePlaces;
        random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
        Sketch sketch = first.apply(random);
        career = new Career(Bequest.define(sketch.connector()), random);
        begin(sketch);
        for (int edit = 0; edit < EDITS; edit++) {
            feed(edit == 0 ? 2 + random.nextInt(3) : random.nextInt(2));
            Sketch next = sketch.edited();
            Set<Character> held = names(career.held());
            String before = career.toString();
            if (career.change(Bequest.define(next.connector()))) {
                story.append("\n  held " + before);
                sketch = next;
                begin(sketch);
                judged.addAll(held);
                carried += held.isEmpty() ? 0 : 1;
            }
            if (random.nextInt(3) == 0 || edit == EDITS - 1) {
                int count = career.retry();
                retried += count;
                story.append(count == 0 ? "" : "\n  retried " + career);
            }
        }
        // Only later items show that a held one has no partner of its own.
        if (career.run().hasChannelWithTwoInputs()) {
            feed(2);
        }
        boolean rests = drain(career.run(), new ArrayDeque<>());
        List<Sighting> seen = sightings(career.taken());
        items.stream().filter(item -> judged.contains(item.name)).forEach(item -> claim(item, seen, rests));
        career.meetings().forEach(this::claim);
        for (int tries = 0; tries < (isJammed() ? USUAL_WITNESSES : MOST_WITNESSES) && !claims.isEmpty(); tries++) {
            hearWitnesses(tries);
        }
    }

    /** What no witness showed. A connector that lets no item through at all has no witnesses. */
    Set<String> unexplained() {
        return isJammed() ? Set.of() : claims.keySet();
    }

    private boolean isJammed() {
        return eras.stream()
                .anyMatch(
                        era -> !era.ports(Operation.PUT).isEmpty() && heard.contains(era) && !delivering.contains(era));
    }

    @Override
    public String toString() {
        return story + "\n  took " + Lists.transform(career.taken(), exit -> exit.place() + exit.value());
    }

    private void begin(Sketch sketch) {
        eras.add(new Reenactment(career.running().connector(), random));
        roomyEras.add(new Reenactment(career.running().connector(), random, morePlaces));
        story.append("\n").append(sketch);
    }

    private static Set<Character> names(Stream<Value> values) {
        return values.flatMap(value -> Sighting.in("", value).stream())
                .map(Sighting::item)
                .collect(Collectors.toSet());
    }

    private void feed(int count) {
        int era = names(career.held()).stream()
                .mapToInt(name -> items.get(name - 'A').era)
                .min()
                .orElse(eras.size() - 1);
        List<Item> more = draw(career.run(), count, (char) ('A' + items.size()), era);
        items.addAll(more);
        story.append(
                more.isEmpty()
                        ? ""
                        : "\n  put " + Lists.transform(more, item -> item.port + ":" + item.kind + item.name));
        stir(career.run(), new ArrayDeque<>(Lists.transform(more, Item::put)));
    }

    private List<Item> draw(Reenactment run, int count, char firstName, int era) {
        List<String> ports = run.ports(Operation.PUT);
        List<Item> drawn = new ArrayList<>();
        while (drawn.size() < count && !ports.isEmpty()) {
            String port = ports.get(random.nextInt(ports.size()));
            drawn.add(new Item((char) (firstName + drawn.size()), random.nextInt(3), port, era));
        }
        return drawn;
    }

    /** Some readers stay away, and it stops at any point, which leaves uneven backlogs. */
    private void stir(Reenactment run, Queue<Request> puts) {
        List<String> readers = new ArrayList<>(run.ports(Operation.TAKE));
        readers.removeIf(_ -> random.nextBoolean());
        var _ = run.run(puts, readers, puts.size() + random.nextInt(3 + 3 * puts.size()));
    }

    private static boolean drain(Reenactment run, Queue<Request> puts) {
        return run.run(puts, run.ports(Operation.TAKE), STEPS_TO_REST);
    }

    private void claim(Item item, List<Sighting> seen, boolean rests) {
        List<Sighting> own = of(item, seen);
        // Even with no change, items find other partners once a letter has gone back.
        boolean skewed = retried > 0 && eras.stream().anyMatch(Reenactment::hasChannelWithTwoInputs);
        Set<String> excused = excusedPorts(item, own, item.era);
        // A variable gives its item again in every connector.
        boolean ends = rests && eras.stream().noneMatch(Reenactment::hasVariable);
        // A dead letter has not ended, nor has what a connector holds back that no witness can enter.
        Stream<Value> undecided = career.run().ports(Operation.PUT).isEmpty() ? career.held() : career.deadLetters();
        if (ends && !skewed && !names(undecided).contains(item.name)) {
            claims.put(item.name + " ends as " + fate(own, Set.of()), new Claim(List.of(item), run -> {
                Set<String> apart = excusedPorts(item, own, witnessEra);
                return fate(own, apart).equals(fate(of(item, run), apart));
            }));
        }
        for (Sighting sighting : own.subList(0, Math.min(own.size(), 2))) {
            claims.put(
                    sighting.toString(),
                    new Claim(
                            List.of(item),
                            run -> of(item, run).stream()
                                    .anyMatch(other -> other.port().equals(sighting.port())
                                            && other.marks().containsAll(sighting.marks()))));
            claims.put(
                    item.name + " reaches " + sighting.port() + " after " + sighting.waited() + " s",
                    new Claim(
                            List.of(item),
                            run -> of(item, run).stream()
                                    .anyMatch(other -> other.port().equals(sighting.port())
                                            && other.waited() <= sighting.waited())));
            // A letter goes back to the tail of its buffer.
            for (Item later : retried > 0 ? List.<Item>of() : items) {
                String port = sighting.port();
                if (later.name > item.name && later.port.equals(item.port) && passes(later, item, port, seen, false)) {
                    claims.put(
                            later.name + " passes " + item.name + " at " + port,
                            new Claim(List.of(item, later), run -> isOutOfOrder(port, run, excused.contains(port))));
                }
            }
        }
    }

    /** A witness may have any other items around the two, so this rules out only partners that no connector gives each other. */
    private void claim(Meeting meeting) {
        List<Item> partners = items.stream()
                .filter(item -> item.name == meeting.first() || item.name == meeting.second())
                .toList();
        if (retried == 0 && partners.stream().anyMatch(item -> judged.contains(item.name))) {
            claims.put(meeting.toString(), new Claim(partners, _ -> witnessed.contains(meeting)));
        }
    }

    /**
     * Readers that have gone, or came after that era, are judged each by itself. That is no excuse for reaching nobody, or readers
     * that no connector had together.
     */
    private Set<String> excusedPorts(Item item, List<Sighting> own, int since) {
        List<List<String>> readers =
                Lists.transform(eras.subList(item.era, eras.size()), era -> era.ports(Operation.TAKE));
        boolean excusable = !own.isEmpty()
                && readers.stream().anyMatch(ports -> ports.containsAll(Lists.transform(own, Sighting::port)));
        List<List<String>> later = readers.subList(since - item.era, readers.size());
        return readers.stream()
                .flatMap(List::stream)
                .filter(port -> excusable && !later.stream().allMatch(ports -> ports.contains(port)))
                .collect(Collectors.toSet());
    }

    /** Each connector runs once more: with the same items at first, and then with others around those of a claim. */
    private void hearWitnesses(int tries) {
        List<Item> needed = List.copyOf(claims.values()).get(tries % claims.size()).items;
        for (int era = needed.getFirst().era; era < eras.size() && !claims.isEmpty(); era++) {
            Reenactment witness = (morePlaces > 0 && tries >= USUAL_WITNESSES / 2 ? roomyEras : eras).get(era);
            cast = new ArrayList<>(items);
            if (tries > 2 && random.nextBoolean()) {
                cast.removeIf(item -> !needed.contains(item) && random.nextBoolean());
                draw(witness, random.nextInt(8), 'N', era)
                        .forEach(extra -> cast.add(random.nextInt(cast.size() + 1), extra));
            }
            cast.removeIf(item -> !witness.ports(Operation.PUT).contains(item.port));
            List<Sighting> run = perform(witness);
            heard.add(witness);
            if (!run.isEmpty()) {
                delivering.add(witness);
            }
            witnessEra = era;
            witnessed = witness.meetings;
            claims.values()
                    .removeIf(claim -> claim.items.getFirst().era <= witnessEra
                            && cast.containsAll(claim.items)
                            && claim.isShownBy.test(run));
        }
    }

    /** Leaves only those in the cast that were put. */
    private List<Sighting> perform(Reenactment witness) {
        witness.restart();
        Queue<Request> puts = new ArrayDeque<>();
        for (Item item : cast) {
            puts.add(item.put());
            if (random.nextInt(3) == 0) {
                stir(witness, puts);
            }
        }
        stir(witness, puts);
        while (drain(witness, puts) && puts.poll() != null) {}
        cast.removeIf(item -> !witness.acknowledged.contains(item.put()));
        return sightings(witness.taken);
    }

    /** A port that was not always there may have missed the first copies of an item. */
    private boolean isOutOfOrder(String port, List<Sighting> run, boolean anyCopy) {
        return cast.stream()
                .anyMatch(item -> cast.subList(cast.indexOf(item) + 1, cast.size()).stream()
                        .anyMatch(later -> later.port.equals(item.port) && passes(later, item, port, run, anyCopy)));
    }

    private static boolean passes(Item later, Item item, String port, List<Sighting> run, boolean anyCopy) {
        List<Character> order = run.stream()
                .filter(sighting -> sighting.port().equals(port))
                .map(Sighting::item)
                .toList();
        return order.contains(later.name)
                && order.indexOf(later.name) < (anyCopy ? order.lastIndexOf(item.name) : order.indexOf(item.name));
    }

    /** How often each port got each value of it. A cell may give it any number of times, so the count stops at two. */
    private static Map<String, Integer> fate(List<Sighting> own, Set<String> excused) {
        Map<String, Integer> fate = new HashMap<>();
        own.stream()
                .filter(sighting -> !excused.contains(sighting.port()))
                .forEach(sighting -> fate.merge(sighting.port() + sighting.marks(), 1, (_, _) -> 2));
        return fate;
    }

    private static List<Sighting> of(Item item, List<Sighting> run) {
        return run.stream().filter(sighting -> sighting.item() == item.name).toList();
    }

    private static List<Sighting> sightings(List<Exit> taken) {
        return taken.stream()
                .flatMap(exit -> Sighting.in(exit.place(), exit.value()).stream())
                .toList();
    }
}
