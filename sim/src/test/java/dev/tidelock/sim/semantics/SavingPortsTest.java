package dev.tidelock.sim.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.Step;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which ports save their requests. */
class SavingPortsTest {
    private static final int CASES = 5_000;
    private static final int WORLDS = 8;

    private final Cases cases = new Cases();

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "(in, x, y) { xrouter(in, l, r) sync(l, x) fifo1(r, y) };''",
                "(in, out, spy) { sync(in, out) lossy(in, spy) };spy",
                "(in, out) { lossy(in, m) fifo1(m, out) };''",
                "(in, b, x, y) { lossy(in, m) sync(b, m) sync(m, x) sync(m, y) };x y",
                "(in, gate) { lossy(in, m) syncdrain(m, gate) };gate",
                "(hi, lo, out) { prioritymerger(hi, lo, out) };hi",
                "(hi, lo, out) { fifo1(hi, h) prioritymerger(h, lo, out) };''",
                "(hi, lo, out, copy) { prioritymerger(hi, lo, out) sync(hi, copy) };copy hi",
                "(hi, b, lo, x, out) { prioritymerger(hi, lo, out) sync(hi, m) sync(b, m) filter<\"value > 0\">(m, x) };b hi out x",
                "(a, b, c, x, y, z) { prioritymerger(a, b, x) prioritymerger(b, a, y) sync(c, x) sync(x2, z) sync(a, x2) };a b c x y z"
            })
    void thoseThatARivalCanReachWhereverTheCutsAre(String definition, String ports) {
        Connector connector = Treo.compileText("shape", Treo.libraryImports() + "shape" + definition, Map.of());
        Random random = new Random(1);
        for (int placement = 0; placement < 30; placement++) {
            assertThat(String.join(" ", new Deployment(connector, random).savingPorts))
                    .isEqualTo(ports);
        }
    }

    @Test
    void aRequestAtAnyOtherPortRulesOutNoStep() {
        cases.run(CASES, this::eraseUnsavedRequests);
        assertThat(cases.seen()).contains("no port saves", "some ports save");
    }

    private void eraseUnsavedRequests(Connector connector, Random random) {
        Deployment deployment = new Deployment(connector, random);
        World world = new World(deployment, deployment.reference.initial(), List.of());
        for (int round = 0; round < WORLDS; round++) {
            for (int i = 0; i <= connector.ports().size(); i++) {
                world = world.disturbed(random);
            }
            List<Request> left = world.pending().stream()
                    .filter(request -> deployment.savingPorts.contains(request.port()) || random.nextBoolean())
                    .toList();
            if (left.size() < world.pending().size()) {
                cases.count(deployment.savingPorts.isEmpty() ? "no port saves" : "some ports save");
                List<Step> allowed = deployment.reference.steps(world.state(), world.pending());
                assertThat(deployment.reference.steps(world.state(), left))
                        .as("%s%nsaving %s%nwith only %s", world, deployment.savingPorts, left)
                        .isSubsetOf(allowed);
            }
        }
    }
}
