package dev.tidelock.automaton.cel;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import dev.cel.common.ast.CelExpr;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a condition demands of a pair of its arguments, the <i>asking</i> item and the <i>offered</i> one: those of its conjuncts that read no others. If one of
 * them is false, so is the condition. Its equalities and its first range give each item a {@link Mark} for an index. Any thread may use it.
 */
public final class Fit {
    /**
     * Unless a conjunct fails on one of them alone, a pair can fit only if the keys are equal and the offered item's level is at least the asking one's.
     * Many pairs with such marks may not fit.
     */
    public record Mark(long key, double level) {}

    /** @param asking null unless it compares a part of each item, and likewise {@code offered}. The relation is then that of the offered part to the asking one. */
    private record Conjunct(
            Expression test,
            @Nullable Operand asking,
            String relation,
            @Nullable Operand offered) {}

    private static final CharMatcher SURROGATES = CharMatcher.inRange(Character.MIN_SURROGATE, Character.MAX_SURROGATE);
    private static final String EQUALS = "_==_";
    private static final Map<String, String> MIRRORED =
            Map.of(EQUALS, EQUALS, "_<_", "_>_", "_<=_", "_>=_", "_>_", "_<_", "_>=_", "_<=_");

    private final Expression condition;
    private final int asking;
    private final int offered;
    private final List<Conjunct> conjuncts = new ArrayList<>();
    private final List<Conjunct> equalities = new ArrayList<>();
    private @Nullable Conjunct range;

    /** The two arguments are given by the numbers of their variables. */
    public Fit(Expression condition, int asking, int offered) {
        this.condition = condition;
        this.asking = asking;
        this.offered = offered;
        conjuncts(condition.syntax()).forEach(this::add);
    }

    /** For the {@code fits} of a pool. */
    public static Fit ofPool(String fits) {
        return new Fit(Expressions.compile(fits, Guard.Fits.VARIABLES), Primitive.Pool.ASK, Primitive.Pool.HELD);
    }

    /** The pairs of variables that some conjunct reads alone. */
    public static List<BitSet> pairsIn(Expression condition) {
        return conjuncts(condition.syntax())
                .map(part -> Operand.variables(condition, part))
                .filter(named -> named.cardinality() == 2)
                .distinct()
                .toList();
    }

    public boolean hasEquality() {
        return !equalities.isEmpty();
    }

    public Mark markAsking(Value item, Effort effort) throws ExpressionException {
        return mark(item, Conjunct::asking, Double.NEGATIVE_INFINITY, effort);
    }

    public Mark markOffered(Value item, Effort effort) throws ExpressionException {
        return mark(item, Conjunct::offered, Double.POSITIVE_INFINITY, effort);
    }

    /** Whether the condition, which has no other arguments, is true. */
    public boolean holds(Value askingItem, Value offeredItem, Effort effort) throws ExpressionException {
        effort.enter();
        try {
            boolean allTrue = true;
            for (Conjunct conjunct : conjuncts) {
                Boolean truth = plainly(conjunct, askingItem, offeredItem, effort);
                if (truth != null && !truth) {
                    return false;
                }
                allTrue &= truth != null;
            }
            return allTrue || condition.isTrue(condition.evaluate(effort, arguments(askingItem, offeredItem)));
        } finally {
            effort.leave();
        }
    }

    /**
     * Whether a conjunct is false, as opposed to true or failing.
     *
     * @param cheaply whether to judge only those that need no call of the library
     */
    public boolean rulesOut(Value askingItem, Value offeredItem, boolean cheaply, Effort effort) {
        effort.enter();
        try {
            List<Conjunct> open = new ArrayList<>(0);
            for (Conjunct conjunct : conjuncts) {
                Boolean truth = plainly(conjunct, askingItem, offeredItem, effort);
                if (truth != null && !truth) {
                    return true;
                } else if (truth == null && !cheaply) {
                    open.add(conjunct);
                }
            }
            return !open.isEmpty()
                    && open.stream()
                            .anyMatch(conjunct -> isFalse(conjunct, arguments(askingItem, offeredItem), effort));
        } finally {
            effort.leave();
        }
    }

    private static boolean isFalse(Conjunct conjunct, Value[] arguments, Effort effort) {
        try {
            return conjunct.test.evaluate(effort, arguments).equals(false);
        } catch (ExpressionException _) {
            return false;
        }
    }

    private Value[] arguments(Value askingItem, Value offeredItem) {
        Value[] arguments = new Value[condition.variables().size()];
        Arrays.fill(arguments, Value.NULL);
        arguments[asking] = askingItem;
        arguments[offered] = offeredItem;
        return arguments;
    }

    private static Stream<CelExpr> conjuncts(CelExpr part) {
        return part.callOrDefault().function().equals("_&&_")
                ? part.call().args().stream().flatMap(Fit::conjuncts)
                : Stream.of(part);
    }

    private void add(CelExpr part) {
        if (!readsOnly(part, asking, offered)) {
            return;
        }
        try {
            Conjunct conjunct = conjunct(part);
            conjuncts.add(conjunct);
            if (conjunct.relation.equals(EQUALS)) {
                equalities.add(conjunct);
            } else if (range == null && conjunct.asking != null) {
                range = conjunct;
            }
        } catch (ExpressionException e) {
            throw new IllegalArgumentException("a part of a valid expression is not valid", e);
        }
    }

    private Conjunct conjunct(CelExpr part) throws ExpressionException {
        Expression test = condition.part(part);
        String relation = part.callOrDefault().function();
        if (MIRRORED.containsKey(relation)) {
            CelExpr left = part.call().args().getFirst();
            CelExpr right = part.call().args().getLast();
            if (readsOnly(left, offered, offered) && readsOnly(right, asking, asking)) {
                return new Conjunct(test, new Operand(condition, right), relation, new Operand(condition, left));
            }
            if (readsOnly(left, asking, asking) && readsOnly(right, offered, offered)) {
                return new Conjunct(
                        test,
                        new Operand(condition, left),
                        requireNonNull(MIRRORED.get(relation)),
                        new Operand(condition, right));
            }
        }
        return new Conjunct(test, null, "", null);
    }

    private boolean readsOnly(CelExpr part, int one, int other) {
        return Operand.variables(condition, part).stream().allMatch(variable -> variable == one || variable == other);
    }

    /** It judges only fields that are two texts or two whole numbers. Null for the other cases. */
    private static @Nullable Boolean plainly(Conjunct conjunct, Value askingItem, Value offeredItem, Effort effort) {
        if (conjunct.asking == null || conjunct.offered == null) {
            return null;
        }
        Object wanted = conjunct.asking.picked(askingItem, effort);
        Object given = wanted == null ? null : conjunct.offered.picked(offeredItem, effort);
        if (wanted instanceof String bound && given instanceof String text) {
            if (conjunct.relation.equals(EQUALS)) {
                return bound.equals(text);
            }
            // CEL orders texts by their code points.
            return (SURROGATES.matchesAnyOf(text) || SURROGATES.matchesAnyOf(bound))
                    ? null
                    : Boolean.valueOf(holds(conjunct.relation, text.compareTo(bound)));
        }
        if (wanted instanceof Long bound && given instanceof Long number) {
            return holds(conjunct.relation, Long.compare(number, bound));
        }
        return null;
    }

    private static boolean holds(String relation, int sign) {
        return switch (relation) {
            case "_<_" -> sign < 0;
            case "_<=_" -> sign <= 0;
            case "_>_" -> sign > 0;
            case "_>=_" -> sign >= 0;
            default -> sign == 0;
        };
    }

    /** @param anyLevel for an item whose side of the range is no number */
    private Mark mark(Value item, Function<Conjunct, @Nullable Operand> side, double anyLevel, Effort effort)
            throws ExpressionException {
        effort.enter();
        try {
            long key = 0;
            for (Conjunct equality : equalities) {
                key = 31 * key + hash(requireNonNull(side.apply(equality)).of(item, effort));
            }
            if (range != null
                    && requireNonNull(side.apply(range)).of(item, effort) instanceof Number number
                    && !Double.isNaN(number.doubleValue())) {
                // Rounding keeps the order of numbers, though it may make two equal.
                return new Mark(key, range.relation.startsWith("_>") ? number.doubleValue() : -number.doubleValue());
            }
            return new Mark(key, anyLevel);
        } finally {
            effort.leave();
        }
    }

    /** It is the same for values that CEL finds equal. */
    private static long hash(Object content) {
        return switch (content) {
            case String text ->
                Hashing.farmHashFingerprint64().hashUnencodedChars(text).asLong();
            case Number number ->
                Long.rotateLeft(Double.doubleToLongBits(number.doubleValue() + 0.0), 32) * 0x9e3779b97f4a7c15L;
            case Boolean truth -> truth ? 1 : 2;
            default -> 0;
        };
    }
}
