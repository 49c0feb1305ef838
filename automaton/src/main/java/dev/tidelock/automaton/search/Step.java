package dev.tidelock.automaton.search;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A step that the automaton found, told by its effect on ends. It is overwritten by the next search. */
public final class Step {
    /** The most that a step's expressions may make, and that it may give to ends. It has to fit one log record. */
    public static final int MOST_BYTES = 64 << 20;

    /** The source of an expression, and how it failed. */
    public record Fault(String expression, String error) {
        private static final String FAILED = "` failed";

        /** The error, but for a cause that may quote an item. One about types quotes none. */
        String errorWithoutItems() {
            int end = error.indexOf(FAILED + ": ");
            return end < 0 || error.startsWith(FAILED + ": No matching overload", end)
                    ? error
                    : error.substring(0, end + FAILED.length());
        }
    }

    /** A step that failed on the items of these buffers and cells, though none is shown to be at fault. So they all stay. */
    public record Blockage(List<Integer> ends, Map<Integer, Rack.Held> picks, boolean refusedPut, Fault fault) {}

    record Option(int end, Value item) {}

    private int[] ends = new int[8];
    private int[] choices = new int[8];
    private @Nullable Value[] values = new Value[8];
    private int uses;
    private final IntList reasons = new IntList();
    private final IntList partners = new IntList();
    private final IntList partnerChoices = new IntList();
    private final IntList undecided = new IntList();
    private final Map<Integer, Value> options = new HashMap<>(0);
    private final List<@Nullable Sieve> sieves = new ArrayList<>(0);
    private final Set<Blockage> blockages = new LinkedHashSet<>(0);
    private final List<Stuck> stuck = new ArrayList<>(0);

    /** The racks among its uses and partners, and their items. */
    private final IntList racks = new IntList();

    private final List<Rack.Held> picks = new ArrayList<>(0);
    private boolean wantsStuckItems;
    private boolean wantsOptions;
    private boolean proposal;
    private @Nullable String refusal;
    private @Nullable Fault fault;
    private long mostGivenBytes = MOST_BYTES;

    /** Has later searches give ends less than {@link #MOST_BYTES} of computed values, since no more would fit. */
    public void limit(long bytes) {
        mostGivenBytes = Math.min(bytes, MOST_BYTES);
    }

    /** Has later searches find {@linkplain #optionalItem optional takes}, or not. */
    public void wantOptions(boolean wanted) {
        wantsOptions = wanted;
    }

    /** Has later searches only propose their steps, which cost nobody a turn unless they are {@linkplain Automaton#accept accepted}. */
    public void propose(boolean proposes) {
        proposal = proposes;
    }

    /** Has later searches report the items that are {@linkplain #takeStuckItems stuck}, or not. */
    public void wantStuckItems(boolean wanted) {
        wantsStuckItems = wanted;
    }

    boolean wantsStuckItems() {
        return wantsStuckItems;
    }

    boolean isProposal() {
        return proposal;
    }

    boolean wantsOptions() {
        return wantsOptions;
    }

    long mostGivenBytes() {
        return mostGivenBytes;
    }

    /** How many ends the step uses. Each end is used at most once. */
    public int uses() {
        return uses;
    }

    public int end(int use) {
        return ends[use];
    }

    /** For a source, whose item flows, as numbered by {@link Ends#item}. */
    public int choice(int use) {
        return choices[use];
    }

    /** The item of an end that the step uses or has as a partner, if that is a rack. Its choice then means nothing. */
    public Rack.@Nullable Held pick(int end) {
        for (int i = 0; i < racks.size(); i++) {
            if (racks.get(i) == end) {
                return picks.get(i);
            }
        }
        return null;
    }

    /** The item that a source gives or a sink gets, or a cell's next content (its present one if only read). */
    public @Nullable Value value(int use) {
        return values[use];
    }

    /**
     * How many certain ends the step relies on, to lose an item or to pass over a priority. One that it also uses is a put
     * port, whose other clients' items were read.
     */
    public int reasons() {
        return reasons.size();
    }

    public int reason(int index) {
        return reasons.get(index);
    }

    /** For a reason that is a put port: the step is also allowed with any items there that do not pass this, or none. */
    public @Nullable Sieve sieve(int index) {
        return sieves.get(index);
    }

    /**
     * For a take port that the step uses or relies on: if not null, the step may give it this item when a take waits, and lose
     * the item when none does. That holds for all such ports at once.
     */
    public @Nullable Value optionalItem(int end) {
        return options.isEmpty() ? null : options.get(end);
    }

    /**
     * If the step sets an item aside: how many other ends would have fired with that item. They stay as they are, but the
     * item is at fault only if those sources have their items, those cells their contents and those sinks room.
     */
    public int partners() {
        return partners.size();
    }

    public int partner(int index) {
        return partners.get(index);
    }

    /** As {@link #choice}. */
    public int partnerChoice(int index) {
        return partnerChoices.get(index);
    }

    /** How many uses, reasons and partners it has. */
    public int size() {
        return uses + reasons.size() + partners.size();
    }

    /** The ends of its uses, then of its reasons, and then of its partners. */
    public int involved(int index) {
        if (index < uses) {
            return ends[index];
        }
        int unused = index - uses;
        return unused < reasons.size() ? reasons.get(unused) : partners.get(unused - reasons.size());
    }

    /** If not null, an expression failed on a put's item. That put is the only use, and is refused with this cause. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** If not null, the step moves the item of its first use to the dead letters, which are its second. */
    public @Nullable Fault fault() {
        return fault;
    }

    /** If no step was found: the take ports that may have one all the same, since their search ran past its limit. */
    public int[] undecidedTakes() {
        return undecided.toArray();
    }

    /** Those that searches have come across since this was last asked, whether or not they found a step. */
    public List<Blockage> takeBlockages() {
        if (blockages.isEmpty()) {
            return List.of();
        }
        List<Blockage> met = List.copyOf(blockages);
        blockages.clear();
        return met;
    }

    /** Those that searches have come across since this was last asked, even if their patience ran out. */
    public List<Stuck> takeStuckItems() {
        List<Stuck> met = stuck.isEmpty() ? List.of() : List.copyOf(stuck);
        stuck.clear();
        return met;
    }

    void addStuck(Stuck item) {
        stuck.add(item);
    }

    void addPick(int end, Rack.@Nullable Held held) {
        if (held != null) {
            racks.add(end);
            picks.add(held);
        }
    }

    void meet(Failure failure, Offers offers) {
        if (!failure.suspects().isEmpty()) {
            Map<Integer, Rack.Held> held = new HashMap<>(0);
            failure.suspects().forEach(end -> held.computeIfAbsent(end, offers::held));
            blockages.add(new Blockage(
                    failure.suspects().stream().sorted().toList(), held, !failure.waits(), failure.fault()));
        }
    }

    void leaveUndecided(int take) {
        undecided.add(take);
    }

    void clear() {
        undecided.clear();
        Arrays.fill(values, 0, uses, null);
        uses = 0;
        racks.clear();
        picks.clear();
        reasons.clear();
        sieves.clear();
        options.clear();
        partners.clear();
        partnerChoices.clear();
        refusal = null;
        fault = null;
    }

    void use(int end, int choice, @Nullable Value value) {
        if (uses == ends.length) {
            ends = Arrays.copyOf(ends, 2 * uses);
            choices = Arrays.copyOf(choices, 2 * uses);
            values = Arrays.copyOf(values, 2 * uses);
        }
        ends[uses] = end;
        choices[uses] = choice;
        values[uses++] = value;
    }

    void replace(int use, Value equal) {
        values[use] = equal;
    }

    void addOption(Option option) {
        options.put(option.end(), option.item());
    }

    void relyOn(int end, @Nullable Sieve sieve) {
        reasons.add(end);
        sieves.add(sieve);
    }

    void addPartner(int end, int choice) {
        partners.add(end);
        partnerChoices.add(choice);
    }

    void blame(Fault found) {
        fault = found;
    }

    /** Makes it the refusal of the put at that use, and nothing else. */
    public void refuseInstead(int use, String cause) {
        int end = end(use);
        int choice = choice(use);
        Value item = value(use);
        clear();
        use(end, choice, item);
        refuse(cause);
    }

    void refuse(String cause) {
        refusal = cause;
    }
}
