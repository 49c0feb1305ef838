package dev.tidelock.sim.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import dev.tidelock.sim.semantics.World.Effect;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The planner and the automaton against the reference semantics. */
class AgreementTest {
    private static final int CASES = 5_000;
    private static final int ROUNDS = 12;
    private static final int OTHER_WORLDS = 6;
    private static final List<Value> PARTNERS = Stream.of(
                    "0", "1", "2", "1.0", "\"1\"", "[1]", "{\"n\":1}", "true", "null")
            .map(Value::json)
            .toList();

    private final Cases cases = new Cases();

    @Test
    void everyStepFiredIsAllowedAndOneFiresWheneverOneIs() {
        cases.run(CASES, this::runWithEverythingKnown);
        assertThat(cases.seen()).contains("cut", "step", "step with reasons", "idle", "refusal", "dead letter");
    }

    @Test
    void aStepIsAllowedWhateverItDidNotRelyOn() {
        cases.run(CASES, this::runWithDoubts);
        assertThat(cases.seen()).contains("step", "step with reasons", "other world");
    }

    @Test
    void aStepIsAllowedWithOrWithoutItsOptionalTakesAndWhateverItsSievesDrop() {
        cases.run(CASES, this::runWithLatitude);
        assertThat(cases.seen()).contains("optional take came", "optional take went", "sifted put came");
    }

    @Test
    void allThatHoldsWithExpressionsOfSeveralItemsOfAnyType() {
        cases.runMixed(CASES, this::runWithEverythingKnown);
        cases.runMixed(CASES, this::runWithDoubts);
        cases.runMixed(CASES, this::runWithLatitude);
        assertThat(cases.seen()).contains("cut", "step with reasons", "refusal", "dead letter");
    }

    @Test
    void aBagOrPoolGivesItsOldestItemThatCanFlow() {
        cases.runWithRacks(CASES, this::runWithEverythingKnown);
        cases.runWithRacks(CASES, this::runOnAnyContents);
        assertThat(cases.seen()).contains("an older item stays", "step with reasons", "refusal", "dead letter", "idle");
    }

    @Test
    void aTakeIsNotOptionalIfAnotherRuleWouldHaveItsFilterDropTheItem() {
        Cases.runOne(23_574, this::runWithLatitude);
    }

    private void runWithLatitude(Connector connector, Random random) {
        Deployment deployment = new Deployment(connector, random);
        World world = new World(deployment, deployment.reference.initial(), List.of());
        Step step = new Step();
        step.wantOptions(true);
        for (int round = 0; round < ROUNDS; round++) {
            for (int i = 0; i < connector.ports().size() + 1; i++) {
                world = world.disturbed(random);
            }
            for (var region : deployment.regions.entrySet()) {
                Window window = doubtfulWindow(region.getValue(), world, random);
                if (window.automaton.next(step)) {
                    checkLatitude(world, region.getKey(), window.ends, step, random);
                }
            }
        }
    }

    private void checkLatitude(World world, int region, List<End> ends, Step step, Random random) {
        Map<Request, Value> served = new HashMap<>(world.effect(step, ends).served());
        List<Request> pending = new ArrayList<>(world.pending());
        for (int end = 0; end < ends.size(); end++) {
            Value item = step.optionalItem(end);
            String port = ends.get(end).name();
            if (item == null || random.nextBoolean()) {
                continue;
            }
            if (served.keySet().removeIf(request -> request.port().equals(port))) {
                cases.count("optional take went");
                pending.removeAll(world.requests(port));
            } else {
                cases.count("optional take came");
                pending.add(new Request(port, "late", null));
                served.put(pending.getLast(), item);
            }
        }
        for (int reason = 0; reason < step.reasons(); reason++) {
            Sieve sieve = step.sieve(reason);
            String port = ends.get(step.reason(reason)).name();
            Value item = World.item(random);
            if (sieve != null && !sieve.passes(item, new Effort())) {
                cases.count("sifted put came");
                pending.removeIf(put -> put.port().equals(port) && !served.containsKey(put) && random.nextBoolean());
                pending.add(new Request(port, "late", item));
            }
        }
        World other = new World(world.deployment(), world.state(), pending);
        if (step.refusal() != null || step.fault() != null) {
            checkRestCouldFire(other, ends.get(step.end(0)));
        } else if (!pending.equals(world.pending())) {
            assertThat(allowed(other, region, false))
                    .as("planned in %s%nand fired with %s", world, pending)
                    .contains(new Effect(served, world.effect(step, ends).next()));
        }
    }

    /** The automata live through the whole run, so a seed that they fail to wake shows as a missing step. */
    private void runWithEverythingKnown(Connector connector, Random random) {
        Deployment deployment = new Deployment(connector, random);
        World world = new World(deployment, deployment.reference.initial(), List.of());
        Map<Integer, Window> windows = new TreeMap<>();
        for (var region : deployment.regions.entrySet()) {
            windows.put(region.getKey(), new Window(region.getValue(), world));
            cases.count(region.getValue().size() > 1 ? "cut" : "whole");
        }
        Step step = new Step();
        for (int round = 0; round < ROUNDS; round++) {
            for (Connector.Port port : connector.ports()) {
                if (random.nextInt(round % 3 == 0 ? 1 : 3) == 0) {
                    world = show(world.stirred(port, random), windows, -1, new BitSet());
                }
            }
            for (var entry : windows.entrySet()) {
                if (entry.getValue().automaton.next(step)) {
                    Effect effect = checkAllowed(world, entry.getKey(), entry.getValue().ends, step);
                    world = show(world.after(effect), windows, entry.getKey(), used(step));
                } else {
                    checkIdle(world, entry.getKey());
                }
            }
        }
    }

    private void runOnAnyContents(Connector connector, Random random) {
        Deployment deployment = new Deployment(connector, random);
        World world = new World(deployment, deployment.reference.initial(), List.of());
        Step step = new Step();
        for (int round = 0; round < ROUNDS / 2; round++) {
            for (int i = 0; i < 2 * connector.ports().size(); i++) {
                world = world.disturbed(random);
            }
            for (var region : deployment.regions.entrySet()) {
                Window window = new Window(region.getValue(), world);
                if (window.automaton.next(step)) {
                    checkAllowed(world, region.getKey(), window.ends, step);
                } else {
                    checkIdle(world, region.getKey());
                }
            }
        }
    }

    private static World show(World world, Map<Integer, Window> windows, int firedRegion, BitSet used) {
        windows.forEach((region, window) -> window.show(world, region == firedRegion ? used : new BitSet()));
        return world;
    }

    private void runWithDoubts(Connector connector, Random random) {
        Deployment deployment = new Deployment(connector, random);
        World world = new World(deployment, deployment.reference.initial(), List.of());
        Step step = new Step();
        for (int round = 0; round < ROUNDS / 2; round++) {
            for (int i = 0; i < connector.ports().size() + 1; i++) {
                world = world.disturbed(random);
            }
            for (var region : deployment.regions.entrySet()) {
                Window window = doubtfulWindow(region.getValue(), world, random);
                if (window.automaton.next(step)) {
                    checkAllowed(world, region.getKey(), window.ends, step);
                    checkOtherWorlds(world, region.getKey(), window, step, random);
                }
            }
        }
    }

    private static Window doubtfulWindow(List<Fragment> all, World world, Random random) {
        List<Fragment> fragments = new ArrayList<>(all);
        Collections.shuffle(fragments, random);
        Window window = new Window(
                fragments.subList(random.nextInt(3) == 0 ? random.nextInt(all.size()) : 0, all.size()), world);
        boolean doubts = random.nextBoolean();
        for (int end = 0; doubts && end < window.ends.size(); end++) {
            window.uncertain.set(end, random.nextInt(4) == 0);
            window.hidden.set(end, window.uncertain.get(end) && random.nextBoolean());
        }
        return window;
    }

    private void checkOtherWorlds(World world, int region, Window window, Step step, Random random) {
        Map<Integer, Integer> choices = new TreeMap<>();
        IntStream.range(0, step.uses()).forEach(use -> choices.put(step.end(use), step.choice(use)));
        IntStream.range(0, step.partners()).forEach(i -> choices.put(step.partner(i), step.partnerChoice(i)));
        BitSet reasons = new BitSet();
        for (int i = 0; i < step.reasons(); i++) {
            int end = step.reason(i);
            assertThat(window.certain(end)
                            && !reasons.get(end)
                            && (!choices.containsKey(end)
                                    || window.ends.get(end).kind() == End.Kind.PUT))
                    .as("a reason is certain, given once, and unused unless it is a put port")
                    .isTrue();
            reasons.set(end);
        }
        World other = world;
        for (int i = 0; i < OTHER_WORLDS; i++) {
            World next = other.disturbed(random);
            if (reasons.stream().allMatch(end -> alike(world, next, window.ends.get(end)))
                    && choices.entrySet().stream()
                            .allMatch(use -> stillHas(world, next, window.ends.get(use.getKey()), use.getValue()))) {
                other = next;
                cases.count("other world");
                checkAllowed(other, region, window.ends, step);
            }
        }
    }

    /** A round checks only the chosen client of a port that it uses. */
    private static boolean stillHas(World world, World other, End end, int choice) {
        return end.kind() == End.Kind.PUT
                ? other.requests(end.name()).indexOf(world.requests(end.name()).get(choice)) == choice
                : alike(world, other, end);
    }

    private static boolean alike(World world, World other, End end) {
        return (end.lossy() || world.waiting(end) == other.waiting(end))
                && world.offers(end).equals(other.offers(end));
    }

    private Effect checkAllowed(World world, int region, List<End> ends, Step step) {
        Reference reference = world.deployment().reference;
        Effect effect = world.effect(step, ends);
        assertThat(used(step).cardinality()).isEqualTo(step.uses());
        for (int end = 0; end < ends.size(); end++) {
            Rack.Held held = step.pick(end);
            if (held != null && held.number > world.entries(ends.get(end)).firstKey()) {
                cases.count("an older item stays");
            }
        }
        End first = ends.get(step.end(0));
        End last = ends.get(step.end(step.uses() - 1));
        if (step.refusal() != null) {
            cases.count("refusal");
            assertThat(effect.served().keySet())
                    .as("%s", world)
                    .singleElement()
                    .matches(put -> reference.mayFail(world.state(), put));
            checkRestCouldFire(world, first);
        } else if (last.kind() == End.Kind.PUSH && last.node() == End.NO_NODE) {
            cases.count("dead letter");
            assertThat(step.value(1)).isIn(world.offers(first));
            if (first.kind() == End.Kind.POP && !first.isRack()) {
                assertThat(reference.deadLetters(world.state()))
                        .as("%s", world)
                        .contains(world.deployment().buffer(first.name()));
                assertThat(reference.failsBesideEveryPartner(
                                world.state(),
                                world.pending(),
                                world.deployment().buffer(first.name()),
                                PARTNERS))
                        .as("the letter's item is at fault by itself in %s", world)
                        .isTrue();
            }
            checkRestCouldFire(world, first);
        } else {
            cases.count(step.reasons() > 0 ? "step with reasons" : "step");
            if (!allowed(world, region, true).contains(effect)) {
                // Firings that share no wire may be one step only if none of them is allowed alone.
                if (onlyNothing(allowed(world, region, true), world)
                        && allowed(world, region, false).contains(effect)) {
                    cases.count("firings that need each other");
                    return effect;
                }
                throw new AssertionError(
                        "fired %s%nin %s%nwhich allows %s".formatted(effect, world, allowed(world, region, true)));
            }
        }
        return effect;
    }

    private static void checkRestCouldFire(World world, End blamed) {
        if (blamed.kind() == End.Kind.CELL) {
            return;
        }
        var wiring = world.deployment().reference.wiring();
        int node = blamed.kind() == End.Kind.PUT
                ? wiring.portNode(wiring.port(blamed.name()))
                : wiring.node(wiring.outputs(world.deployment().buffer(blamed.name()))[0]);
        assertThat(world.deployment().reference.failsInAReadyFlow(world.state(), world.pending(), node))
                .as("the rest of the step could fire in %s", world)
                .isTrue();
    }

    /** The automaton need not fire a step that has no effect at all. */
    private void checkIdle(World world, int region) {
        cases.count("idle");
        List<Effect> connected = allowed(world, region, true);
        if (!onlyNothing(due(world, region, true), world)
                || (connected.isEmpty() && !onlyNothing(due(world, region, false), world))) {
            throw new AssertionError("idle in %s%nwhich allows %s".formatted(world, allowed(world, region, false)));
        }
    }

    private static boolean onlyNothing(List<Effect> effects, World world) {
        return effects.stream().allMatch(new Effect(Map.of(), world.state())::equals);
    }

    private static List<Effect> allowed(World world, int region, boolean connectedOnly) {
        return world.deployment().reference.steps(world.state(), world.pending()).stream()
                .filter(step -> step.region() == region && (step.connected() || !connectedOnly))
                .map(step -> new Effect(step.served(), step.next()))
                .toList();
    }

    /** Those that are allowed, and lose nothing to a failure. */
    private static List<Effect> due(World world, int region, boolean connectedOnly) {
        Reference reference = world.deployment().reference;
        return reference.steps(world.state(), world.pending()).stream()
                .filter(step -> step.region() == region && (step.connected() || !connectedOnly))
                .filter(step -> !reference.losesToAFailure(world.state(), world.pending(), step))
                .map(step -> new Effect(step.served(), step.next()))
                .toList();
    }

    private static BitSet used(Step step) {
        BitSet used = new BitSet();
        IntStream.range(0, step.uses()).forEach(use -> used.set(step.end(use)));
        return used;
    }
}
