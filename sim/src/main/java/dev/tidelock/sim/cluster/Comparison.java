package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Store;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares a leader's own state, at one point of its log, with what a follower makes of that log. */
final class Comparison {
    private final long deployment;
    private final int inDoubt;
    private final List<Effect> follower = new ArrayList<>();
    private final List<Move> moves = new ArrayList<>();

    /** To be made between turns. The leader's side arrives with its next commit. */
    Comparison(Admin leader, PartReport part, World world) {
        this.deployment = part.deployment();
        this.inDoubt = part.inDoubt();
        List<Shipment> shipments = new ArrayList<>();
        for (int index = 0; index < part.ends().size(); index++) {
            PartReport.EndReport end = part.ends().get(index);
            if (end.kind() == End.Kind.POP
                    ? Buffer.nameAt(end.name()).equals(end.name())
                    : end.kind() != End.Kind.PUSH) {
                Move move = Move.whole(new Stock(end.kind(), end.name(), end.waiting(), 0, 0), index);
                moves.add(move);
                checkState(
                        leader.export(deployment, List.of(move), Portion.ALL, shipments::add),
                        "%s is not there",
                        end.name());
            }
        }
        leader.count(deployment, _ -> {
            compare(shipments);
            world.count("leader is compared with a follower");
        });
    }

    /** To be called when the log has committed up to that point, and no further. */
    void readFollower(Store store) {
        PartStore part = store.part(deployment);
        checkState(part.prepared().size() == inDoubt, "a follower has other rounds in doubt than its leader");
        for (EndStore end : part.ends()) {
            if (end.isBehindFace()) {
                continue;
            }
            if (end.keyed() != null) {
                end.keyed().describeFor(end.index()).forEach(follower::add);
            } else if (end.end().kind() != End.Kind.PUSH) {
                end.describe(-end.items().size(), follower::add);
            }
        }
        for (Move move : part.blockages().isEmpty() ? List.<Move>of() : moves) {
            Shipment shipment = requireNonNull(Stocks.export(part, List.of(move), Portion.ALL));
            RecordReader.read(shipment.next(Integer.MAX_VALUE), effect -> {
                if (effect instanceof Effect.Blockage) {
                    follower.add(effect);
                }
            });
        }
    }

    private void compare(List<Shipment> shipments) {
        List<Effect> leader = new ArrayList<>();
        shipments.forEach(shipment -> RecordReader.read(shipment.next(Integer.MAX_VALUE), leader::add));
        // Each shipment begins with the part's time, which belongs to no end.
        leader.removeIf(effect -> effect instanceof Effect.TimeOfDay);
        checkState(byClient(leader).equals(byClient(follower)), "a part is %s, but at a follower %s", leader, follower);
    }

    /** A shipment has the outcomes of a port's clients side by side. Each client's keep their order, and so does all else. */
    private static Map<List<Integer>, List<Effect>> byClient(List<Effect> effects) {
        return effects.stream().collect(Collectors.groupingBy(effect -> switch (effect) {
            case Effect.Blockage _ -> List.of(-1);
            case Effect.Use use -> List.of(use.end(), use.lane());
            case Effect.TakeSealed take -> List.of(take.end(), take.lane());
            case Effect.AppendOutcomes run -> List.of(run.end(), run.lane());
            default -> List.<Integer>of();
        }));
    }
}
