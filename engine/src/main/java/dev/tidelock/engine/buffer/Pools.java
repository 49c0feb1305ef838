package dev.tidelock.engine.buffer;

import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/** Finds a part's fifos of resources: their items leave only to meet others in a step, and come back by a way within the part. */
public final class Pools {
    private final Ways ways;
    private final Map<String, Boolean> known = new HashMap<>();

    public Pools(Part part) {
        ways = new Ways(part);
    }

    public boolean contains(BufferEnd end) {
        return end.kind() == End.Kind.POP
                && known.computeIfAbsent(
                        end.buffer.name(),
                        name -> end.region.own.fragment.atoms().stream().anyMatch(Pools::pairsItems)
                                && ways.follow(ways.behind(name), new HashSet<>())
                                        .contains(ways.holder(name).entrance()));
    }

    private static boolean pairsItems(Fragment.Atom atom) {
        return atom.primitive() instanceof Primitive.SyncDrain
                || (atom.primitive() instanceof Primitive.Rules automaton
                        && automaton.rules().stream()
                                .anyMatch(rule -> rule.inputs().size() > 1));
    }
}
