package dev.tidelock.compiler;

import com.google.common.collect.Sets;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which buffer or cell of a changed connector takes over from each of the one before. Names cannot tell, since
 * instances and loops number them by position. If only the placement differs, everything has an heir with room enough.
 */
public final class Succession {
    /** As a {@link Match#circuit}: a put's item can get here. */
    public static final int NO_CIRCUIT = -1;

    /**
     * A cell, or fifos in a row, which are one queue however a plan cuts them into buffers.
     *
     * @param kind {@code CELL} or {@code POP}
     * @param slots the cell or the buffers, the one that is read first leading
     */
    public record Holder(End.Kind kind, String name, List<Slot> slots) {
        public long capacity() {
            return slots.stream().mapToLong(Slot::capacity).sum();
        }
    }

    /** A buffer or a cell by its name in the plan. {@code prefilled} if it does not start empty. */
    public record Slot(String name, int capacity, boolean prefilled) {}

    /**
     * What becomes of one holder. Only those of dead letters can have the same heir.
     *
     * @param remark whom the heir serves, or why there is none, as the end of a sentence about {@code before}
     * @param circuit the same for all buffers among which the connector's own tokens go round
     */
    public record Match(Holder before, @Nullable Holder heir, String remark, int circuit) {}

    private final List<Match> matches = new ArrayList<>();
    private final BitSet reseeded = new BitSet();

    public Succession(Connector before, Plan oldPlan, Connector after, Plan newPlan) {
        Set<String> commonPorts = Set.copyOf(Sets.intersection(portNames(before), portNames(after)));
        Holders old = new Holders(before, oldPlan, commonPorts);
        Holders next = new Holders(after, newPlan, commonPorts);
        Pairing pairing = new Pairing(old.profiles, next.profiles);
        DisjointSets circuits = new DisjointSets(old.circuits + next.circuits);
        for (Profile profile : next.profiles) {
            Profile forebear = pairing.partner(profile);
            if (forebear != null && forebear.circuit() != NO_CIRCUIT && profile.circuit() != NO_CIRCUIT) {
                circuits.join(forebear.circuit(), old.circuits + profile.circuit());
            }
        }
        for (Profile profile : next.profiles) {
            if (profile.circuit() != NO_CIRCUIT
                    && pairing.partner(profile) == null
                    && profile.holder().slots().stream().anyMatch(Slot::prefilled)) {
                reseeded.set(circuits.find(old.circuits + profile.circuit()));
            }
        }
        Map<Long, String> ports = commonPorts.stream().collect(Collectors.toMap(Hashes::of, name -> name, (a, _) -> a));
        for (Profile profile : old.profiles) {
            Profile heir = pairing.partner(profile);
            matches.add(new Match(
                    profile.holder(),
                    heir == null ? null : heir.holder(),
                    heir == null ? pairing.whyAlone(profile) : heir.takes().describe(ports),
                    profile.circuit() == NO_CIRCUIT ? NO_CIRCUIT : circuits.find(profile.circuit())));
        }
        matchDeadLetters(old.deadLetters, next.deadLetters);
    }

    public List<Match> matches() {
        return matches;
    }

    /** Whether the circuit gains a buffer that starts with a token, which would be one too many beside the old ones. */
    public boolean isReseeded(int circuit) {
        return reseeded.get(circuit);
    }

    /** Each fragment has a buffer of its own for these, and all lead to one port. So any will do, even overfull. */
    private void matchDeadLetters(List<Holder> old, List<Holder> next) {
        Map<String, Holder> byName = new HashMap<>();
        next.forEach(holder -> byName.put(holder.name(), holder));
        for (int index = 0; index < old.size(); index++) {
            Holder holder = old.get(index);
            matches.add(
                    next.isEmpty()
                            ? new Match(holder, null, Pairing.GONE, NO_CIRCUIT)
                            : new Match(
                                    holder,
                                    byName.getOrDefault(holder.name(), next.get(index % next.size())),
                                    "for " + Connector.DEAD_LETTER,
                                    NO_CIRCUIT));
        }
    }

    private static Set<String> portNames(Connector connector) {
        return connector.ports().stream().map(Connector.Port::name).collect(Collectors.toSet());
    }
}
