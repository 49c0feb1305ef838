package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidelock.cluster.AdminModel.Shape;
import dev.tidelock.cluster.api.Balance;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Enrolment;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A call's answer and effect are those of a calm run, whichever of its writes was the last of the catalog's leader. */
class DeposedCallsTest {
    private static final Shape FREE = new Shape(8, List.of());

    enum Call {
        DEPLOY,
        CHANGE,
        REFUSED_CHANGE,
        PURGE,
        MOVE,
        RETRY,
        FORCE,
        FORGET,
        DRAIN,
        REMOVE,
        DEMOTE,
        BALANCE
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void theLeaderCrashesAfterEachWrite(Call call) {
        try (Operator operator = new Operator(directory)) {
            int writes = 0;
            do {
                var model = new AdminModel(operator, "c" + ++writes, new HashSet<>());
                String server = "d" + (call == Call.REMOVE ? writes : 1);
                prepare(call, operator, model, server);
                operator.crashAfter(writes);
                assertThatCode(() -> make(call, operator, model, server))
                        .as("after write %s", writes)
                        .doesNotThrowAnyException();
            } while (operator.crashed());
            assertThat(writes).isGreaterThan(2);
        }
    }

    private static void prepare(Call call, Operator operator, AdminModel model, String server) {
        if (operator.catalog().memberIds().contains(server)) {
            operator.ask(admin -> admin.drain(new Membership.Drain(server, true)));
        } else if (call == Call.DRAIN || call == Call.REMOVE) {
            operator.cluster().start(server);
        }
        if (call == Call.REMOVE) {
            operator.ask(admin -> admin.drain(new Membership.Drain(server, false)));
            operator.cluster().stop(server);
        }
        if (call != Call.DEPLOY) {
            model.deploy(FREE, false);
            model.move("c1");
        }
        if (call != Call.DEPLOY && call != Call.FORGET) {
            model.put();
            model.put();
            model.putBad();
        }
    }

    private static void make(Call call, Operator operator, AdminModel model, String server) {
        switch (call) {
            case DEPLOY, CHANGE -> model.deploy(new Shape(9, List.of("a", "b")), false);
            case REFUSED_CHANGE -> model.deploy(new Shape(1, List.of()), false);
            case PURGE -> model.purge();
            case MOVE -> model.move("b1");
            case RETRY -> model.release(true);
            case FORCE, FORGET -> model.undeploy(call == Call.FORCE, call == Call.FORGET);
            case DRAIN -> {
                operator.ask(admin -> admin.drain(new Membership.Drain(server, false)));
                assertThat(operator.catalog().shards().stream())
                        .noneMatch(shard -> shard.holders().contains(server));
            }
            case REMOVE -> {
                operator.ask(admin -> admin.remove(new Membership.Remove(server)));
                assertThat(operator.catalog().requireServer(server).state()).isEqualTo(Enrolment.State.REMOVED);
            }
            case DEMOTE -> {
                boolean undo = operator.catalog().isDemoted("a1");
                operator.ask(admin -> admin.demote(new Membership.Demote("a1", undo)));
                assertThat(operator.catalog().isDemoted("a1")).isEqualTo(!undo);
            }
            case BALANCE -> {
                boolean on = !operator.catalog().balancing();
                assertThat(operator.ask(admin -> admin.balance(new Balance(on))).on())
                        .isEqualTo(on);
                assertThat(operator.catalog().balancing()).isEqualTo(on);
            }
        }
        model.check();
        if (model.runs()) {
            model.meet();
            model.empty();
        }
    }
}
