package dev.tidelock.sim.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.search.Obstacle;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.verify.reference.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What the automaton says that an end waits for, against the reference semantics. */
class ExplanationsTest {
    private static final int CASES = 4_000;
    private static final int WORLDS = 6;

    private final Cases cases = new Cases();

    @Test
    void theCausesThatAreNamedAreTrue() {
        cases.run(CASES, this::askEverywhere);
        assertThat(cases.seen()).contains("waiting request", "take that would be served", "take that would wait");
    }

    private void askEverywhere(Connector connector, Random random) {
        Deployment deployment = new Deployment(connector, random);
        World world = new World(deployment, deployment.reference.initial(), List.of());
        for (int round = 0; round < WORLDS; round++) {
            for (int i = 0; i < connector.ports().size(); i++) {
                world = world.disturbed(random);
            }
            for (List<Fragment> region : deployment.regions.values()) {
                askInRegion(world, region, random);
            }
        }
    }

    private void askInRegion(World world, List<Fragment> region, Random random) {
        Window window = new Window(region, world);
        boolean atRest = !window.automaton.next(new Step());
        for (int index = 0; index < window.ends.size(); index++) {
            End end = window.ends.get(index);
            List<Obstacle> obstacles = ask(window, index, world);
            if (atRest && end.kind().port() && world.waiting(end)) {
                cases.count("waiting request");
                assertThat(obstacles).as("%s waits in %s", end.name(), world).isNotEmpty();
            } else if (atRest && end.kind() == End.Kind.TAKE) {
                boolean served = wouldBeServed(world, end);
                cases.count(served ? "take that would be served" : "take that would wait");
                assertThat(obstacles.isEmpty())
                        .as("%s has the obstacles %s in %s", end.name(), obstacles, world)
                        .isEqualTo(served);
            }
        }
        for (int index = 0; index < window.ends.size(); index++) {
            window.uncertain.set(index, random.nextInt(4) == 0);
            window.hidden.set(index, window.uncertain.get(index) && random.nextBoolean());
        }
        for (int index = 0; index < window.ends.size(); index++) {
            ask(window, index, world);
        }
    }

    private static List<Obstacle> ask(Window window, int end, World world) {
        List<Obstacle> obstacles = window.automaton.explain(end);
        for (Obstacle obstacle : obstacles) {
            boolean untrue = obstacle.kind() == Obstacle.Kind.END
                    ? world.waiting(window.ends.get(obstacle.end())) && window.certain(obstacle.end())
                    : obstacle.detail().contains("a bug");
            assertThat(untrue)
                    .as("%s for %s in %s", obstacle, window.ends.get(end).name(), world)
                    .isFalse();
        }
        return obstacles;
    }

    private static boolean wouldBeServed(World world, End port) {
        Request take = new Request(port.name(), "asker", null);
        List<Request> pending = new ArrayList<>(world.pending());
        pending.add(take);
        return world.deployment().reference.steps(world.state(), pending).stream()
                .anyMatch(step -> step.served().containsKey(take));
    }
}
