package dev.tidelock.compiler.compare;

import com.google.common.collect.Sets;
import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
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

        public boolean isNamed(String other) {
            return name.equals(other) || hasSlotIn(Set.of(other));
        }

        public boolean startsWithTokens() {
            return !register && initial() > 0;
        }
    }

    /** A buffer or a cell by its name in the plan. It starts with {@code initial} items. */
    public record Slot(String name, int capacity, int initial) {}

    /**
     * Where a holder's items are against all that differs between the connectors.
     *
     * @param editBehind whether one of them, or a copy of it, may have passed some of that
     * @param editAhead whether one of them may yet pass some
     * @param editBeforePartners whether some lies on the way of the items that they will meet
     * @param anyBehind as {@code editBehind}, which leaves out the branches that only serve new ports, but with those
     * @param anyAhead likewise for {@code editAhead}
     */
    public record Position(
            boolean editBehind, boolean editAhead, boolean editBeforePartners, boolean anyBehind, boolean anyAhead) {
        static final Position APART = new Position(false, false, false, false, false);
        static final Position WITHIN = new Position(true, true, true, true, true);

        public Position {
            anyBehind |= editBehind;
            anyAhead |= editAhead;
        }

        /** Whether the items could end as in no one connector. Between new readers alone, they end as before at all old ports. */
        public boolean isPartway() {
            return (editBehind && anyAhead) || (anyBehind && editAhead);
        }

        /** The same for items that are behind an earlier change, even one that only added readers. */
        public boolean isPartwayAfterChange() {
            return isPartway() || editAhead || editBeforePartners;
        }
    }

    /**
     * What becomes of one holder. Only those of dead letters can have the same heir.
     *
     * @param remark whom the heir serves, or why there is none, as the end of a sentence about {@code before}
     * @param circuit the same for all holders among which the connector's own tokens go round
     * @param objection why items that went to the heir would end as in neither connector, as the end of a sentence
     * @param sameWayIn whether an item that was put to the old connector could have come to the heir as it is, and its partners to theirs
     * @param sameWayOut whether the heir's items pass the same expressions to the same readers
     * @param harderWayIn whether an expression that could fail is added to the steps that bring items to it
     * @param easierWayOut whether one is gone from those that take them on
     * @param sameTotal whether it is a running total, and only ports that come or go change the way out
     * @param newPort whether the heir serves a port that the old connector lacks
     * @param sameStart whether the heir starts with the same contents
     */
    public record Match(
            Holder before,
            @Nullable Holder heir,
            String remark,
            int circuit,
            @Nullable String objection,
            boolean sameWayIn,
            boolean sameWayOut,
            boolean harderWayIn,
            boolean easierWayOut,
            boolean sameTotal,
            boolean newPort,
            boolean sameStart,
            Position position) {
        /** Whether it can hold anything but the connector's own tokens, if those places may have items from a port that is gone. */
        public boolean mayHoldItems(Set<String> stranded) {
            return circuit == NO_CIRCUIT || before.hasSlotIn(stranded);
        }

        /** With an heir that an operator has chosen, of whose ways nothing is known to be the same. */
        public Match withHeir(Holder chosen) {
            return new Match(
                    before,
                    chosen,
                    "as --keep says",
                    circuit,
                    null,
                    false,
                    false,
                    true,
                    false,
                    false,
                    false,
                    false,
                    Position.WITHIN);
        }

        private static Match ofDeadLetters(Holder before, @Nullable Holder heir, String remark) {
            return new Match(
                    before,
                    heir,
                    remark,
                    NO_CIRCUIT,
                    null,
                    true,
                    true,
                    false,
                    false,
                    false,
                    false,
                    true,
                    Position.APART);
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

    /** The old holders whose items have partners that could not have come to their heirs as they are. */
    private final Set<Holder> withOldPartners;

    public Succession(Connector before, Plan oldPlan, Connector after, Plan newPlan) {
        Set<String> commonPorts = Set.copyOf(Sets.intersection(portNames(before), portNames(after)));
        old = new Holders(before, oldPlan, commonPorts);
        next = new Holders(after, newPlan, commonPorts);
        pairing = new Pairing(old.profiles, next.profiles);
        circuits = new DisjointSets(old.circuitLimit + next.circuitLimit);
        for (Profile profile : next.profiles) {
            Profile forebear = pairing.partner(profile);
            if (forebear != null && forebear.circuit() != NO_CIRCUIT && profile.circuit() != NO_CIRCUIT) {
                circuits.join(forebear.circuit(), old.circuitLimit + profile.circuit());
            }
        }
        findReseeded();
        withOldPartners = holders(old.partnersOf(profile -> {
            Profile heir = pairing.partner(profile);
            return heir != null && !profile.treatment().sameWayIn(heir.treatment());
        }));
        takingTurns = holders(old.steeredBy(_ -> true));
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
                    heir == null ? null : objection(profile, heir),
                    heir != null
                            && profile.treatment().sameWayIn(heir.treatment())
                            && !withOldPartners.contains(profile.holder()),
                    heir != null && profile.treatment().sameWayOut(heir.treatment()),
                    heir != null && profile.course().growsIn(heir.course()),
                    heir != null && profile.course().isEasedIn(heir.course()),
                    heir != null && profile.sameTotalIn(heir),
                    heir != null && heir.takes().hasStranger,
                    heir != null && profile.tokens() == heir.tokens(),
                    heir == null ? Position.WITHIN : zone.of(profile, heir)));
        }
        matchDeadLetters(old.deadLetters, next.deadLetters);
    }

    /** The buffers and cells that can hold only what they have inherited, since nothing in the connector feeds them. */
    public static List<String> unfed(Connector connector, Plan plan) {
        return slotNames(new Holders(connector, plan, Set.of()).unfed());
    }

    public List<Match> matches() {
        return matches;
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

    /** The new holder of that name, if it can hold what the old one does, puts can reach it and it takes over from none. */
    public Optional<Holder> vacant(Holder before, String name) {
        List<String> sorts =
                oldProfiles(before::equals).stream().map(Profile::sort).toList();
        return next.profiles.stream()
                .filter(profile -> before.kind() == End.Kind.CELL || sorts.contains(profile.sort()))
                .filter(profile -> profile.circuit() == NO_CIRCUIT && pairing.partner(profile) == null)
                .map(Profile::holder)
                .filter(holder -> holder.kind() == before.kind() && holder.isNamed(name))
                .findAny();
    }

    /** The chosen old holders, and all that are upstream or downstream of them. */
    public Set<Holder> inLineWith(Predicate<Holder> chosen) {
        return holders(old.inLineWith(oldProfiles(chosen)));
    }

    /** The new holders whose items can reach one of these take ports. */
    public Set<Holder> heirsThatFeed(Set<String> readers) {
        return holders(next.feeding(readers));
    }

    /** The take ports that go, or that the items of some put port may reach no longer. */
    public List<String> readersThatLoseWriters() {
        return old.readersWithFewerWritersIn(next);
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

    private @Nullable String objection(Profile profile, Profile heir) {
        if (!profile.goesOnIn(heir)) {
            return "the way to it and the way from it both change";
        }
        if (!profile.holder().register()
                && heir.treatment().debts().exceed(profile.treatment().debts())) {
            return "would lie before a new join, for which its items have no partners or credits";
        }
        if (!profile.holder().register()
                && profile.treatment().debts().areLeftBy(heir.treatment().debts())) {
            return "would no longer lie between a fork and its join, though its items have left partners or taken credits";
        }
        if (withOldPartners.contains(profile.holder())
                && !profile.treatment().sameWayOut(heir.treatment())
                && !profile.sameTotalIn(heir)) {
            return "the way from it changes, and so does the way to the partners that its items wait for";
        }
        if (profile.course().isShortOf(heir.course()) && profile.course().isEasedIn(heir.course())) {
            return "an expression behind it goes, moves or changes, and its items have not met a new expression beside the way to it";
        }
        if (old.bypasses(profile, heir)) {
            return "would gain a reader that may have had the same items already";
        }
        return next.bypasses(heir, profile) ? "would lose a reader that still gets the items of its writers" : null;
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
