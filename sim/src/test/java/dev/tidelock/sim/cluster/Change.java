package dev.tidelock.sim.cluster;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Changes a {@link Lockstep}'s connector in the stages that {@link Admin} describes. A test can act between any two. */
final class Change {
    /** What has last been done. */
    enum Step {
        NOTHING,
        PAUSE,
        STOCK,
        REDIRECT,
        FREEZE,
        CLIENTS,
        RUN
    }

    private static final int ANSWER_MILLIS = 2000;

    private final Lockstep cluster;
    private final Plan before;
    private final Plan after;
    private Step done = Step.NOTHING;
    private long attempts;

    Change(Lockstep cluster, Plan before, Plan after) {
        this.cluster = cluster;
        this.before = before;
        this.after = after;
    }

    Change through(Step last) {
        for (Step step : Step.values()) {
            if (step.compareTo(done) > 0 && step.compareTo(last) <= 0) {
                perform(step);
                done = step;
            }
        }
        return this;
    }

    void finish() {
        through(Step.RUN);
    }

    void callOff() {
        thaw(before);
    }

    /** Sends all of the clients' state but the word that it is complete. */
    void sendClientsInPart() {
        send(Portion.CLIENTS, false);
    }

    private void perform(Step step) {
        switch (step) {
            case NOTHING -> {}
            case PAUSE -> {
                before.parts().forEach(part -> admin(part).pause(part.deployment(), () -> {}));
                cluster.runUntil(
                        ANSWER_MILLIS,
                        () -> before.parts().stream()
                                .flatMap(part -> admin(part).report().stream())
                                .allMatch(PartReport::drained));
                for (Part part : before.parts()) {
                    cluster.runUntil(
                            ANSWER_MILLIS,
                            () -> admin(part).beginSavingAt(part.deployment(), Operator.savingPorts(after)));
                }
                cluster.run(5);
            }
            case STOCK -> send(Portion.STOCK, true);
            case REDIRECT -> cluster.follow(after);
            case FREEZE -> {
                for (Part part : before.parts()) {
                    cluster.runUntil(
                            ANSWER_MILLIS,
                            () -> admin(part).saveRequestsAt(part.deployment(), Operator.savingPorts(after)));
                    admin(part).freeze(part.deployment(), true, () -> {});
                }
                cluster.run(5);
            }
            case CLIENTS -> send(Portion.CLIENTS, true);
            case RUN -> {
                before.parts().forEach(part -> admin(part).remove(part.deployment(), () -> {}));
                thaw(after);
            }
        }
    }

    private void thaw(Plan plan) {
        plan.parts().forEach(part -> admin(part).freeze(part.deployment(), false, () -> {}));
        cluster.run(5);
    }

    private void send(Portion portion, boolean last) {
        for (Part heir : after.parts()) {
            List<Shipment> shipments = new ArrayList<>();
            Map<Part, List<Stock>> counts = Maps.toMap(
                    before.parts(), part -> ask(part, (admin, answer) -> admin.count(part.deployment(), answer)));
            List<Stock> all = counts.values().stream().flatMap(List::stream).toList();
            for (boolean uncrossed : List.of(false, true)) {
                counts.forEach((part, own) -> shipments.add(ask(
                        part,
                        (admin, answer) -> admin.export(
                                part.deployment(),
                                Operator.moves(own, all, heir, portion, uncrossed),
                                portion,
                                answer))));
            }
            List<ByteString> pieces = Operator.records(shipments);
            var delivery = new Delivery(heir.deployment(), ++attempts, 0, heir, portion, pieces, last);
            this.<Delivery.Receipt>ask(heir, (admin, answer) -> admin.install(delivery, answer));
        }
    }

    private <T> T ask(Part part, BiConsumer<Admin, Consumer<T>> question) {
        List<T> answers = new ArrayList<>();
        question.accept(admin(part), answers::add);
        cluster.runUntil(ANSWER_MILLIS, () -> !answers.isEmpty());
        return answers.getFirst();
    }

    private Admin admin(Part part) {
        return cluster.host(part.shard()).engine.admin();
    }
}
