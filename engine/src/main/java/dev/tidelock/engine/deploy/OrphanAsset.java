package dev.tidelock.engine.deploy;

import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.OrphanedClient;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.List;

/** What is kept of the clients of a port that the part no longer has. */
record OrphanAsset(Effect.Orphan orphan) implements Asset {
    @Override
    public Stock stock() {
        return new Stock(
                orphan.kind(), orphan.name(), orphan.items(), orphan.packed().size(), 0);
    }

    @Override
    public List<Stake> stakes() {
        return orphan.kind() == End.Kind.PUT || orphan.items() == 0
                ? List.of()
                : PortAsset.unacknowledged(OrphanedClient.in(orphan, _ -> true).stream()
                        .filter(client -> PortAsset.takesAhead(client.ledger, client.wasResumed()))
                        .map(client -> client.ledger));
    }

    @Override
    public Iterable<Effect> handOn(Move move, Portion portion) {
        if (portion == Portion.CLIENTS) {
            return List.of();
        }
        if (move.end() == Move.NO_END) {
            return List.of(orphan);
        }
        List<Effect> effects = new ArrayList<>();
        RecordReader.readInto(move.end(), orphan.state(), effects::add);
        return effects;
    }
}
