package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import java.util.List;

/** Checks that each pool has its {@linkplain Primitive.Pool#picker picker}, and that no other channel is one. */
final class Pickers {
    static final String ONLY_POOLS = "only a pool can test whether items fit";

    private Pickers() {}

    static void check(Connector connector) {
        long pickers = connector.channels().stream().filter(Pickers::testsFit).count();
        List<Channel> pools = connector.channels().stream()
                .filter(channel -> channel.primitive() instanceof Primitive.Pool)
                .toList();
        if (pickers > pools.size()) {
            throw new PlanException(ONLY_POOLS);
        }
        if (pools.isEmpty()) {
            return;
        }
        Wiring wiring = new Wiring(connector);
        for (Channel pool : pools) {
            int held = pool.outputs().getFirst();
            Channel reader = wiring.isPlain(held) ? wiring.channel(wiring.soleReader(held)) : pool;
            if (!reader.primitive().equals(((Primitive.Pool) pool.primitive()).picker())
                    || reader.inputs().indexOf(held) != Primitive.Pool.HELD
                    || reader.inputs().size() != 2
                    || reader.outputs().size() != 1) {
                throw new PlanException(pool.origin() + ": only its own test of fit may read a pool");
            }
        }
        try {
            var _ = Racks.turns(connector);
        } catch (IllegalArgumentException e) {
            throw new PlanException(String.valueOf(e.getMessage()));
        }
    }

    private static boolean testsFit(Channel channel) {
        return channel.primitive() instanceof Primitive.Rules automaton && automaton.picksFromPool();
    }
}
