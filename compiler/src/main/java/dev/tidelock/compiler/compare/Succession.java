package dev.tidelock.compiler.compare;

import com.google.common.collect.Sets;
import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
     * @param register a cell that no rule empties, so that its content is a value and no token
     */
    public record Holder(End.Kind kind, String name, List<Slot> slots, boolean register) {
        public long capacity() {
            return slots.stream().mapToLong(Slot::capacity).sum();
        }

        /** How many items it starts with. */
        public long initial() {
            return slots.stream().mapToLong(Slot::initial).sum();
        }

        public boolean hasSlotIn(Set<String> names) {
            return slots.stream().anyMatch(slot -> names.contains(slot.name()));
        }

        /** Its own and its slots'. Another change may group those otherwise, since it has other {@link Taps}. */
        public List<String> names() {
            return Stream.concat(Stream.of(name), slots.stream().map(Slot::name))
                    .distinct()
                    .toList();
        }

        /** Operators name buffers and cells, never a row, whose name another buffer may have. */
        public boolean hasSlot(String buffer) {
            return slots.stream().anyMatch(slot -> slot.name().equals(buffer));
        }

        public boolean startsWithTokens() {
            return !register && initial() > 0;
        }
    }

    /** A buffer or a cell by its name in the plan. It starts with {@code initial} items. */
    public record Slot(String name, int capacity, int initial) {}

    /**
     * What becomes of one holder. Only those of dead letters can have the same heir.
     *
     * @param remark whom the heir serves, or why there is none, as the end of a sentence about {@code before}
     * @param circuit the same for all holders among which the connector's own tokens go round
     * @param sameTotal whether it is a running total, and only ports that come or go change the way out
     * @param newPort whether the heir serves a port that the old connector lacks
     * @param sameStart whether the heir starts with the same contents
     * @param spentOtherwise whether it starts with credits, which nobody reads, and the change alters what uses them up
     */
    public record Match(
            Holder before,
            @Nullable Holder heir,
            String remark,
            int circuit,
            boolean sameTotal,
            boolean newPort,
            boolean sameStart,
            boolean spentOtherwise,
            Position position) {
        /** Whether it can hold anything but the connector's own tokens, if those places may have items from a port that is gone. */
        public boolean mayHoldItems(Set<String> stranded) {
            return circuit == NO_CIRCUIT || before.hasSlotIn(stranded);
        }

        /** With an heir that an operator has chosen, of whose ways nothing is known to be the same. */
        public Match withHeir(Holder chosen) {
            return new Match(before, chosen, "as --keep says", circuit, false, false, false, false, Position.WITHIN);
        }

        private static Match ofDeadLetters(Holder before, @Nullable Holder heir, String remark) {
            return new Match(before, heir, remark, NO_CIRCUIT, false, false, true, false, Position.APART);
        }
    }

    private final Holders old;
    private final Holders next;
    private final Pairing pairing;
    private final EditZone zone;
    private final DisjointSets circuits;
    private final List<Match> matches = new ArrayList<>();
    private final Map<Holder, Profile> profiles = new HashMap<>();
    private final BitSet reseeded = new BitSet();

    /** The old holders whose items meet a ring of tokens. */
    private final Set<Holder> takingTurns;

    private final Set<Holder> keyedHeirs;

    /** For the new buffers of a row that has a tap, whom each serves. */
    private final Map<String, String> purposes = new HashMap<>();

    public Succession(Connector before, Plan oldPlan, Connector after, Plan newPlan) {
        this(before, oldPlan, after, newPlan, false);
    }

    private Succession(Connector before, Plan oldPlan, Connector after, Plan newPlan, boolean early) {
        Set<String> commonPorts = Set.copyOf(Sets.intersection(portNames(before), portNames(after)));
        old = new Holders(early ? before : Taps.movedAside(before, commonPorts), oldPlan, commonPorts, early);
        Connector untapped = early ? after : Taps.movedAside(after, commonPorts);
        next = new Holders(untapped, newPlan, commonPorts, early);
        pairing = new Pairing(old.profiles, next.profiles);
        circuits = new DisjointSets(old.circuitLimit + next.circuitLimit);
        for (Profile profile : next.profiles) {
            Profile forebear = pairing.partner(profile);
            if (forebear != null && forebear.circuit() != NO_CIRCUIT && profile.circuit() != NO_CIRCUIT) {
                circuits.join(forebear.circuit(), old.circuitLimit + profile.circuit());
            }
        }
        findReseeded();
        takingTurns = holders(old.steeredBy(_ -> true));
        keyedHeirs = holders(next.profiles.stream()
                .filter(profile -> profile.keyed() != null)
                .toList());
        zone = new EditZone(old, next, pairing);
        Map<Long, String> ports = commonPorts.stream().collect(Collectors.toMap(Hashes::of, name -> name, (a, _) -> a));
        for (Profile profile : old.profiles) {
            Profile heir = pairing.partner(profile);
            profiles.put(profile.holder(), profile);
            matches.add(new Match(
                    profile.holder(),
                    heir == null ? null : heir.holder(),
                    heir == null ? pairing.whyAlone(profile) : heir.takes().describe(ports),
                    profile.circuit() == NO_CIRCUIT ? NO_CIRCUIT : circuits.find(profile.circuit()),
                    heir != null && zone.keepsTotal(profile, heir),
                    heir != null && heir.takes().hasStranger,
                    heir != null && profile.tokens() == heir.tokens(),
                    profile.holder().startsWithTokens() && profile.takes().isEmpty() && zone.isLeftOtherwise(profile),
                    heir == null ? Position.WITHIN : zone.of(profile, heir)));
        }
        matchDeadLetters(old.deadLetters, next.deadLetters);
        if (!untapped.equals(after)) {
            for (Profile profile : new Holders(after, newPlan, commonPorts, false).profiles) {
                String purpose = profile.takes().describe(ports);
                profile.holder().slots().forEach(slot -> purposes.put(slot.name(), purpose));
            }
        }
    }

    /** With the very heirs that release 0.2 chose. */
    public static Succession asInRelease02(Connector before, Plan oldPlan, Connector after, Plan newPlan) {
        return new Succession(before, oldPlan, after, newPlan, true);
    }

    /** The buffers and cells that can hold only what they have inherited, since nothing in the connector feeds them. */
    public static List<String> unfed(Connector connector, Plan plan) {
        return slotNames(new Holders(connector, plan, Set.of(), false).unfed());
    }

    public List<Match> matches() {
        return matches;
    }

    /** Whom one buffer of a match's heir serves. Those behind a tap do not serve its readers. */
    public String purpose(Match match, Slot slot) {
        return purposes.getOrDefault(slot.name(), match.remark());
    }

    /** Whether a holder of either connector is called so, and has no such buffer. */
    public boolean namesRow(String name) {
        return Stream.concat(old.profiles.stream(), next.profiles.stream())
                .map(Profile::holder)
                .anyMatch(holder -> holder.name().equals(name) && !holder.hasSlot(name));
    }

    /** Whether that buffer of the new connector is one of several in a holder. */
    public boolean isPartOfNewRow(String name) {
        return next.profiles.stream()
                .map(Profile::holder)
                .anyMatch(holder -> holder.slots().size() > 1 && holder.hasSlot(name));
    }

    /** Whether later items of a holder's writers, or else of new ones, could reach one of its readers before its own. */
    public boolean canBePassed(Holder holder, boolean byNewWriter) {
        Profile profile = Objects.requireNonNull(profiles.get(holder));
        Profile heir = pairing.partner(profile);
        return heir != null
                && (byNewWriter
                        ? zone.canBePassedByNewWriter(heir)
                        : zone.canBePassed(profile, heir, takingTurns.contains(holder)));
    }

    /** Whether its items would have to meet copies of themselves that the old connector may not have made. */
    public boolean lacksPartners(Match match) {
        if (match.position().equals(Position.APART) || match.before().register()) {
            return false;
        }
        Profile profile = Objects.requireNonNull(profiles.get(match.before()));
        Profile heir = pairing.partner(profile);
        return heir != null && zone.lacksPartners(profile, heir);
    }

    /** Whether a holder with so many items is as its heir would start, for all that either connector can tell. */
    public boolean hasAllCredits(Match match, long count) {
        Profile profile = profiles.get(match.before());
        if (profile == null || count != match.before().initial()) {
            return false;
        }
        Profile heir = pairing.partner(profile);
        return heir != null
                && heir.holder().equals(match.heir())
                && count == heir.holder().initial()
                && old.countsOnly(profile)
                && next.countsOnly(heir);
    }

    public boolean isKeyedHeir(Holder holder) {
        return keyedHeirs.contains(holder);
    }

    /** Whether the circuit starts with other tokens than before, so that keeping the old ones would be wrong. */
    public boolean isReseeded(int circuit) {
        return reseeded.get(circuit);
    }

    /** Whether the new connector has tokens where puts can reach, in a holder that takes over from none. */
    public boolean addsTokensAmongItems() {
        return next.profiles.stream()
                .anyMatch(profile -> profile.circuit() == NO_CIRCUIT
                        && pairing.partner(profile) == null
                        && profile.holder().startsWithTokens());
    }

    /** Whether the new connector may have something in the place of a holder that has no heir. */
    public static boolean isContested(Match match) {
        return match.heir() == null && !match.remark().equals(Pairing.GONE);
    }

    /** The old holders whose items have met the tokens of these circuits, or will. */
    public Set<Holder> steeredBy(Set<Integer> chosen) {
        return holders(old.steeredBy(circuit -> chosen.contains(circuits.find(circuit))));
    }

    /** The old holders into which the contents of the chosen ones can get once they have left them. */
    public Set<Holder> beyond(Predicate<Holder> chosen) {
        return holders(old.beyond(oldProfiles(chosen)));
    }

    /** The new holder with that buffer or cell, if it can hold what the old one does, puts can reach it or it is a log, and it takes over from none. */
    public Optional<Holder> vacant(Holder before, String name) {
        return vacant(before).filter(holder -> holder.hasSlot(name)).findAny();
    }

    /** Whether it is a keyed buffer, and no free one of the new connector has its kind, key and ends. */
    public boolean lacksItsSort(Holder before) {
        return profiles.containsKey(before)
                && profiles.get(before).keyed() != null
                && vacant(before).findAny().isEmpty();
    }

    private Stream<Holder> vacant(Holder before) {
        List<String> sorts =
                oldProfiles(before::equals).stream().map(Profile::sort).toList();
        return next.profiles.stream()
                .filter(profile -> before.kind() == End.Kind.CELL || sorts.contains(profile.sort()))
                .filter(profile -> profile.circuit() == NO_CIRCUIT || profile.keyed() instanceof Primitive.Log)
                .filter(profile -> pairing.partner(profile) == null)
                .map(Profile::holder)
                .filter(holder -> holder.kind() == before.kind());
    }

    /** The chosen old holders, and all that are upstream or downstream of them. */
    public Set<Holder> inLineWith(Predicate<Holder> chosen) {
        return holders(old.inLineWith(oldProfiles(chosen)));
    }

    /** The new holders whose items can reach one of these take ports. */
    public Set<Holder> heirsThatFeed(Set<String> readers) {
        return holders(next.feeding(readers));
    }

    /** The take ports that go, and those former ones that do not come back. */
    public Set<String> lostReaders(List<String> former) {
        return Sets.difference(Sets.union(old.readers.keySet(), Set.copyOf(former)), next.readers.keySet());
    }

    /** As {@link #beyond}, among the new holders. */
    public Set<Holder> beyondHeirs(Predicate<Holder> chosen) {
        return holders(next.beyond(next.profiles.stream()
                .filter(profile -> chosen.test(profile.holder()))
                .toList()));
    }

    /**
     * For the new fifos and delays whose items all come in order through one row of queues, how many that row starts with.
     *
     * @param counts how many items each new holder starts with
     */
    public Map<Holder, Long> backlogsBefore(ToLongFunction<Holder> counts) {
        return next.backlogsBefore(counts);
    }

    /** The new buffers and cells that no put can reach, but the contents of the chosen old holders can. */
    public List<String> stranded(Predicate<Holder> chosen) {
        List<Profile> heirs = oldProfiles(chosen).stream()
                .map(pairing::partner)
                .filter(Objects::nonNull)
                .toList();
        return slotNames(next.downstreamOf(heirs).stream()
                .filter(profile -> profile.circuit() != NO_CIRCUIT)
                .toList());
    }

    private List<Profile> oldProfiles(Predicate<Holder> chosen) {
        return old.profiles.stream()
                .filter(profile -> chosen.test(profile.holder()))
                .toList();
    }

    private static Set<Holder> holders(List<Profile> profiles) {
        return profiles.stream().map(Profile::holder).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private void findReseeded() {
        Map<Integer, Long> gains = new HashMap<>();
        for (Profile profile : old.profiles) {
            Profile heir = pairing.partner(profile);
            if (profile.circuit() != NO_CIRCUIT && !profile.holder().register()) {
                long gain = (heir == null ? 0 : heir.tokens()) - profile.tokens();
                gains.merge(circuits.find(profile.circuit()), gain, Long::sum);
            }
        }
        gains.forEach((circuit, gain) -> reseeded.set(circuit, gain != 0));
        for (Profile profile : next.profiles) {
            if (profile.circuit() != NO_CIRCUIT
                    && pairing.partner(profile) == null
                    && profile.holder().initial() > 0) {
                reseeded.set(circuits.find(old.circuitLimit + profile.circuit()));
            }
        }
    }

    private static List<String> slotNames(List<Profile> profiles) {
        return profiles.stream()
                .flatMap(profile -> profile.holder().slots().stream())
                .map(Slot::name)
                .toList();
    }

    /** Each fragment has a buffer of its own for these, and all lead to one port. So any will do, even overfull. */
    private void matchDeadLetters(List<Holder> old, List<Holder> next) {
        Map<String, Holder> byName = new HashMap<>();
        next.forEach(holder -> byName.put(holder.name(), holder));
        for (int index = 0; index < old.size(); index++) {
            Holder holder = old.get(index);
            matches.add(
                    next.isEmpty()
                            ? Match.ofDeadLetters(holder, null, Pairing.GONE)
                            : Match.ofDeadLetters(
                                    holder,
                                    byName.getOrDefault(holder.name(), next.get(index % next.size())),
                                    "for " + Connector.DEAD_LETTER));
        }
    }

    private static Set<String> portNames(Connector connector) {
        return connector.ports().stream().map(Connector.Port::name).collect(Collectors.toSet());
    }
}
