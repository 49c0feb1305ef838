package dev.tidelock.engine.buffer;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a channel may do to an item of which nothing is known.
 *
 * @param remakes it may give another item for it
 * @param loses it may lose it for want of a taker
 * @param routes it may give it to another output
 * @param filters it may drop it, or choose its output, for what it is or what else comes
 */
record Handling(boolean remakes, boolean loses, boolean routes, boolean filters, boolean steers) {
    static final Handling PASSES = new Handling(false, false, false, false, false);
    static final Handling FILTERS = new Handling(false, false, false, true, true);

    /** For a filter that is known to pass the item. */
    static final Handling STEERS = new Handling(false, false, false, false, true);

    private static final Handling REMAKES = new Handling(true, false, false, false, false);
    static final Handling LOSES = new Handling(false, true, false, false, false);

    static Handling of(Primitive channel) {
        return switch (channel) {
            case Primitive.Sync _,
                    Primitive.SyncDrain _,
                    Primitive.AsyncDrain _,
                    Primitive.SyncSpout _,
                    Primitive.PriorityMerger _,
                    Primitive.InletCheck _,
                    Primitive.ResultCheck _,
                    Primitive.Fifo _,
                    Primitive.Delay _,
                    Primitive.Pool _ -> PASSES;
            case Primitive.Stamp _, Primitive.Transformer _ -> REMAKES;
            case Primitive.Bag bag -> new Handling(false, false, false, bag.cancels(), false);
            case Primitive.Join _, Primitive.Jobs _ -> new Handling(true, false, false, true, false);
            case Primitive.Lossy _, Primitive.Mailbox _ -> LOSES;
            case Primitive.Router _ -> new Handling(false, false, true, false, true);
            case Primitive.Filter _ -> FILTERS;
            // Subscribers have filters, and throwaway ones miss items.
            case Primitive.Log _ -> new Handling(true, true, false, true, false);
            case Primitive.Rules rules -> of(rules.rules());
        };
    }

    /** For the way by which a rule gives that term. */
    Handling giving(Term term) {
        return new Handling(
                !(term instanceof Term.Input || term instanceof Term.Memory), loses, routes, filters, steers);
    }

    private static Handling of(List<Rule> rules) {
        boolean filters = rules.stream().flatMap(rule -> rule.guards().stream()).anyMatch(Handling::comparesItems);
        boolean routes = rules.stream()
                        .filter(rule -> !rule.outputs().isEmpty())
                        .map(rule -> rule.outputs().stream()
                                .map(Rule.Assignment::target)
                                .toList())
                        .distinct()
                        .count()
                > 1;
        boolean loses = rules.size() > 1 && !rules.stream().allMatch(Handling::keepsAll);
        return new Handling(false, loses, routes, filters, filters || routes);
    }

    private static boolean comparesItems(Guard guard) {
        return switch (guard) {
            case Guard.Equal(Term left, Term right) -> !(left instanceof Term.Empty || right instanceof Term.Empty);
            case Guard.Not(var guards) -> guards.stream().anyMatch(Handling::comparesItems);
            case Guard.Fits _ -> false;
        };
    }

    /** Whether it hands on each item that it takes or overwrites, or drops them only for what they are. */
    private static boolean keepsAll(Rule rule) {
        List<Term> given = Stream.concat(rule.outputs().stream(), rule.updates().stream())
                .flatMap(assignment -> leaves(assignment.term()))
                .toList();
        Stream<Term> overwritten = rule.updates().stream()
                .<Term>map(update -> new Term.Memory(update.target()))
                .filter(cell -> !rule.guards().contains(new Guard.Equal(cell, new Term.Empty())));
        return rule.guards().stream().anyMatch(Handling::comparesItems)
                || Stream.concat(rule.inputs().stream().map(Term.Input::new), overwritten)
                        .allMatch(given::contains);
    }

    private static Stream<Term> leaves(Term term) {
        return term instanceof Term.Cel cel ? cel.arguments().stream().flatMap(Handling::leaves) : Stream.of(term);
    }
}
