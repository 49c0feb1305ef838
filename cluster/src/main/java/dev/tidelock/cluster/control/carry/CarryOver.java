package dev.tidelock.cluster.control.carry;

import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.compare.EditKind;
import dev.tidelock.compiler.compare.Position;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides, for each buffer and cell of a changed connector, whether its contents are kept, start afresh or forbid the change. */
final class CarryOver {
    private static final String DROP = "--drop '%s'";

    /** The holders whose contents, or lack of any, go to their heirs. */
    final List<Match> kept = new ArrayList<>();

    final List<String> restarts = new ArrayList<>();
    final List<String> losses = new ArrayList<>();

    final Lineage lineage;

    /** Of the running connector, should it go on. */
    final Lineage present;

    /** The matches whose items go to their heirs. */
    final List<Match> carried = new ArrayList<>();

    /** Empty holders among items, whose own tokens are out while the change gives them others or none. */
    private final List<Match> lenders = new ArrayList<>();

    /** The holders for which an operator is asked already. */
    private final Set<Holder> doubted = new HashSet<>();

    private final Succession succession;
    private final Function<Holder, List<Stock>> stocks;
    private final ItemHistories itemHistories;

    /** See {@link Intent.Flagged#kept}. */
    private final List<String> keptByOperator;

    /** See {@link Intent.Flagged#namedHeirs}. */
    private final Map<String, String> namedHeirs;

    CarryOver(
            Succession succession,
            Function<Holder, List<Stock>> stocks,
            Lineage past,
            Flags flags,
            List<Intent.Letter> letters) {
        this.keptByOperator = flags.kept;
        this.namedHeirs = flags.namedHeirs;
        this.succession = succession;
        this.stocks = stocks;
        this.itemHistories = new ItemHistories(succession, past, stocks);
        Set<String> stranded = Set.copyOf(past.stranded());
        Map<Integer, List<Match>> circuits = new TreeMap<>();
        Set<Holder> withItems = new HashSet<>();
        for (Match match : succession.matches()) {
            if (match.mayHoldItems(stranded) || needsHeir(match.before())) {
                if (judgeItems(match)) {
                    withItems.add(match.before());
                }
            } else {
                circuits.computeIfAbsent(match.circuit(), _ -> new ArrayList<>())
                        .add(match);
            }
        }
        judgeLenders(withItems);
        Set<Integer> turnedBack = new HashSet<>();
        circuits.forEach((circuit, places) -> {
            if (judgeTokens(circuit, places)) {
                turnedBack.add(circuit);
            }
        });
        succession.steeredBy(turnedBack).stream()
                .filter(holder -> !holder.register() && withItems.contains(holder) && !isKept(holder))
                .forEach(holder -> object(
                        holder,
                        "a ring of tokens that steers " + (contents(holder) == 1 ? "it" : "them")
                                + " would start afresh"));
        Set<String> origins = letters.stream()
                .map(Intent.Letter::origin)
                .filter(Objects::nonNull)
                .flatMap(end -> Stream.of(end, Buffer.nameAt(end)))
                .collect(Collectors.toSet());
        lineage = itemHistories.next(
                carried.stream()
                        .filter(match -> withItems.contains(match.before()))
                        .toList(),
                kept,
                succession.stranded(holder -> withItems.contains(holder) || holder.hasSlotIn(origins)),
                letters);
        present = itemHistories.present();
    }

    /** A dead letter counts as content of the holder that it left, so it can go back only where items would be carried. */
    Optional<Lineage.Rename> waysBack(long deployment, Consumer<String> notes) {
        Map<String, String> heirs = new TreeMap<>();
        Map<String, Position> positions = new TreeMap<>();
        Map<String, Lineage.Suspects> suspects = new TreeMap<>();
        Map<Holder, Match> matches = new LinkedHashMap<>();
        succession.matches().forEach(match -> matches.put(match.before(), withChosenHeir(match)));
        kept.forEach(match -> matches.put(match.before(), match));
        Map<String, Set<EditKind>> pasts = present.pastsOfLetters();
        matches.forEach((holder, match) -> {
            Holder heir = match.heir();
            for (Succession.Slot slot : holder.slots()) {
                String name = slot.name();
                boolean waived = keptByOperator.contains(name);
                Position position = waived ? match.position().cleared() : match.position();
                boolean barred = position.isPartway(Set.of()) || (!waived && succession.lacksPartners(match));
                Lineage.Suspects own = present.suspectsIn(name);
                Set<EditKind> past = Lineage.ofLetter(own.past(), pasts.getOrDefault(name, Set.of()));
                if (heir != null && (barred || position.isPartway(past))) {
                    notes.accept("any dead letters from %s%s could not be retried afterwards [--keep '%s']"
                            .formatted(
                                    Difference.called(holder.kind(), name),
                                    barred ? "" : " that may be older than an earlier change",
                                    name));
                }
                if (heir == null || barred) {
                    heirs.put(name, Lineage.GONE);
                    continue;
                }
                String named = namedHeirs.get(name);
                if (named != null && heir.hasSlot(named)) {
                    heirs.put(name, named);
                } else if (!heir.slots().equals(holder.slots())) {
                    heirs.put(name, heir.slots().getFirst().name());
                }
                heirs.remove(name, name);
                positions.put(name, position);
                suspects.put(name, own);
            }
        });
        positions.values().removeIf(Position.APART::equals);
        suspects.values().removeIf(own -> own.past().isEmpty());
        return heirs.isEmpty() && positions.isEmpty() && suspects.isEmpty()
                ? Optional.empty()
                : Optional.of(new Lineage.Rename(deployment, heirs, positions, suspects));
    }

    /**
     * Where puts can reach, a token may be an acknowledged item that looks like one.
     *
     * @return whether it holds items
     */
    private boolean judgeItems(Match match) {
        Holder before = match.before();
        Holder heir = match.heir();
        long count = before.register() ? count(before) : contents(before);
        boolean reseeded =
                heir != null && heir.initial() != before.initial() && !(before.register() && contents(before) > 0);
        if (count > 0 || needsHeir(before)) {
            carry(match, reseeded);
            return count > 0;
        }
        // Credits that were used up in the old way may never come back in the new.
        reseeded |= match.spentOtherwise();
        if ((reseeded || heir == null) && before.startsWithTokens()) {
            lenders.add(match);
        }
        if (heir != null && reseeded) {
            restart(heir);
        } else if (heir != null) {
            kept.add(match);
        }
        return false;
    }

    private boolean needsHeir(Holder holder) {
        return stocks.apply(holder).stream().anyMatch(Losses::needsHeir);
    }

    private void carry(Match paired, boolean reseeded) {
        Holder before = paired.before();
        Match match = withChosenHeir(paired);
        Holder heir = match.heir();
        String holds = holds(before);
        String objection = succession.hasAllCredits(match, contents(before)) ? null : itemHistories.objection(match);
        Optional<String> missing = namedHeirs(before)
                .filter(name -> heir == null || !heir.hasSlot(name))
                .findFirst();
        if (missing.isPresent()) {
            losses.add(holds + ", and the new connector has no " + missing.get() + " that is free for them");
        } else if (heir == null && succession.lacksItsSort(before)) {
            losses.add("%s, and the new connector has no free buffer of its kind and key [%s]"
                    .formatted(holds, flags(DROP, before)));
        } else if (heir == null) {
            losses.add("%s, and %s [%s or %s]"
                    .formatted(holds, match.remark(), flags("--keep '%s=NEW'", before), flags(DROP, before)));
        } else if (!fits(match)) {
            losses.add("%s, more than its new capacity [%s]".formatted(holds, flags(DROP, before)));
        } else if (objection != null && !isKept(before)) {
            object(before, objection);
        } else if (reseeded && !isKept(before)) {
            object(before, "would start with " + Difference.items(heir.initial()) + " in place of " + before.initial());
        } else {
            kept.add(match);
            carried.add(match);
        }
    }

    private Match withChosenHeir(Match match) {
        Holder before = match.before();
        Holder paired = match.heir();
        // One that has no successor may go to its namesake.
        return Stream.concat(
                        namedHeirs(before),
                        keptByOperator.stream().filter(name -> paired == null && before.hasSlot(name)))
                .findFirst()
                .flatMap(name -> succession.vacant(before, name))
                .filter(heir -> kept.stream().noneMatch(other -> heir.equals(other.heir())))
                .map(match::withHeir)
                .orElse(match);
    }

    private Stream<String> namedHeirs(Holder holder) {
        return namedHeirs.keySet().stream().filter(holder::hasSlot).map(namedHeirs::get);
    }

    /** Whether an operator has spoken for all its items. A flag speaks only for the buffer that it names. */
    private boolean isKept(Holder holder) {
        return keptByOperator.stream().anyMatch(holder::hasSlot)
                && stocks.apply(holder).stream()
                        .allMatch(stock -> stock.items() == 0 || keptByOperator.contains(stock.name()));
    }

    private void object(Holder holder, String objection) {
        doubted.add(holder);
        losses.add(holds(holder) + ", and " + objection + flags(holder));
    }

    private static String flags(Holder holder) {
        return " [%s or %s]".formatted(flags("--keep '%s'", holder), flags(DROP, holder));
    }

    /** One for each buffer of a row, since its items may move on before the command is repeated. */
    private static String flags(String flag, Holder holder) {
        return holder.slots().reversed().stream()
                .map(slot -> flag.formatted(slot.name()))
                .collect(Collectors.joining(" "));
    }

    /** Tokens that come back would be too many. That does not matter where none are to be left. */
    private void judgeLenders(Set<Holder> withItems) {
        Set<Holder> chosen = lenders.stream().map(Match::before).collect(Collectors.toSet());
        Set<Holder> line = succession.inLineWith(chosen::contains);
        boolean amongTokens = line.stream().anyMatch(withItems::contains)
                && (succession.addsTokensAmongItems()
                        || succession.matches().stream()
                                .anyMatch(match -> line.contains(match.before()) && getsTokens(match)));
        List<Holder> undecided = withItems.stream()
                .filter(holder -> !isKept(holder))
                .sorted(Comparator.comparing(Holder::name))
                .toList();
        for (Match lender : lenders) {
            Optional<Holder> suspect = undecided.stream()
                    .filter(holder -> getsTokens(lender) || (amongTokens && line.contains(holder)))
                    .findFirst();
            if (suspect.isPresent() && !doubted.contains(suspect.get())) {
                losses.add(name(lender.before()) + (lender.heir() == null ? " would go" : " would start afresh")
                        + ", while held items may have its tokens" + flags(suspect.get()));
            }
        }
    }

    private static boolean getsTokens(Match match) {
        Holder heir = match.heir();
        return heir != null && heir.startsWithTokens();
    }

    /**
     * A ring must not end up with a token too few or too many, so then all its places start afresh.
     *
     * @return whether that takes its tokens from where they are
     */
    private boolean judgeTokens(int circuit, List<Match> places) {
        Map<Boolean, List<Match>> byCell = places.stream()
                .collect(Collectors.partitioningBy(match -> match.before().kind() == End.Kind.CELL));
        List<Match> buffers = byCell.getOrDefault(false, List.of());
        List<Match> cells = byCell.getOrDefault(true, List.of());
        List<Match> ring =
                places.stream().filter(match -> !match.before().register()).toList();
        if (ring.isEmpty()
                || (!succession.isReseeded(circuit) && ring.stream().allMatch(this::fits))
                || places.stream().allMatch(match -> match.heir() == null && !Succession.isContested(match))) {
            buffers.stream().filter(match -> match.heir() != null).forEach(kept::add);
            cells.forEach(this::judgeCell);
            return false;
        }
        restarts.add("the ring of tokens with " + name(ring.getFirst().before()) + " starts afresh");
        return places.stream().map(Match::before).anyMatch(holder -> contents(holder) != holder.initial())
                || cells.stream().anyMatch(match -> count(match.before()) > 0);
    }

    /** Of a circuit that goes on. A register that is still as it started takes its new start. */
    private void judgeCell(Match match) {
        Holder heir = match.heir();
        if (count(match.before()) > 0) {
            carry(match, false);
        } else if (heir != null && heir.register() && !match.sameStart()) {
            restart(heir);
        } else if (heir != null) {
            kept.add(match);
        }
    }

    private void restart(Holder heir) {
        restarts.add(name(heir) + " starts afresh, with " + Difference.items(heir.initial()));
    }

    /** A cancellable buffer may hold more than its places, since the lists that wait at {@code cancelled} take none. */
    private boolean fits(Match match) {
        return Math.min(contents(match.before()), match.before().capacity())
                <= (match.heir() == null ? 0 : match.heir().capacity());
    }

    private long count(Holder holder) {
        return stocks.apply(holder).stream().mapToLong(Stock::items).sum();
    }

    /** Unlike {@link #count}, it includes a cell's initial value. */
    private long contents(Holder holder) {
        return holder.kind() == End.Kind.CELL
                ? stocks.apply(holder).stream()
                        .filter(stock -> stock.front() != 0)
                        .count()
                : count(holder);
    }

    private String holds(Holder holder) {
        if (contents(holder) == 0 && needsHeir(holder)) {
            return Losses.inWords(stocks.apply(holder).getFirst());
        }
        return name(holder) + (holder.slots().size() > 1 ? " hold " : " holds ") + Difference.items(contents(holder));
    }

    private static String name(Holder holder) {
        return Difference.called(holder);
    }
}
