package dev.tidelock.sim.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.deadlock.Deadlocks;
import dev.tidelock.automaton.deadlock.Deadlocks.Verdict;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The deadlock analysis against a walk through the reference's states. */
class DeadlockAgreementTest {
    private static final int CASES = 600;
    private static final int MOST_STATES = 60;
    private static final long BUDGET = 200_000;
    /** One of each kind that the random connectors' expressions tell apart. */
    private static final List<String> ITEMS = List.of("-2", "-1", "0", "1", "2", "3", "6", "null");

    private final Cases cases = new Cases();

    @Test
    void verdictsAgreeWithTheReference() {
        cases.run(CASES, this::check);
        assertThat(cases.seen()).contains("NONE", "PROVEN and confirmed", "port that never fires");
    }

    private void check(Connector connector, Random random) {
        // The reference leaves out the steps in which an expression fails.
        if (connector.toString().contains("6 / ")) {
            return;
        }
        Deployment deployment = new Deployment(connector, random);
        Deadlocks.Report report = Deadlocks.analyse(DeadlocksTest.plan(connector), BUDGET);
        cases.count(report.verdict().name());
        report.neverFire().forEach(_ -> cases.count("port that never fires"));
        Reference reference = deployment.reference;
        List<Request> all = connector.ports().stream()
                .flatMap(DeadlockAgreementTest::requests)
                .toList();
        Set<State> seen = new HashSet<>(List.of(reference.initial()));
        Deque<State> open = new ArrayDeque<>(seen);
        boolean stuck = false;
        for (int visits = 0; !open.isEmpty() && visits < MOST_STATES; visits++) {
            State state = open.remove();
            List<Step> candidates = reference.candidates(state, all);
            stuck |= candidates.stream().noneMatch(step -> isRun(reference, state, step));
            for (Step step : candidates) {
                assertThat(step.served().keySet())
                        .as("%s", deployment)
                        .noneMatch(request ->
                                report.neverFire().contains(request.port()) && allowed(reference, state, step));
                if (step.connected() && !seen.contains(step.next()) && allowed(reference, state, step)) {
                    seen.add(step.next());
                    open.add(step.next());
                }
            }
        }
        if (stuck) {
            assertThat(report.verdict()).as("%s", deployment).isNotEqualTo(Verdict.NONE);
            cases.count(report.verdict() + " and confirmed");
        } else if (open.isEmpty()) {
            assertThat(report.verdict()).as("%s %s", deployment, report).isNotEqualTo(Verdict.PROVEN);
        }
    }

    /** A step that uses no port or buffer and changes no cell is not run. */
    private static boolean isRun(Reference reference, State state, Step step) {
        Wiring wiring = reference.wiring();
        return !step.served().isEmpty()
                || !step.next().equals(state)
                || step.wires().stream()
                        .map(wire -> wiring.wire(wire).channel())
                        .anyMatch(channel -> channel != Wiring.NONE && wiring.isBuffer(channel));
    }

    private static boolean allowed(Reference reference, State state, Step step) {
        return reference.steps(state, step.served().keySet()).contains(step);
    }

    private static Stream<Request> requests(Connector.Port port) {
        return port.operation() == Operation.TAKE
                ? Stream.of(Request.take(port.name(), "c"))
                : ITEMS.stream().map(item -> Request.put(port.name(), item, Value.json(item)));
    }
}
