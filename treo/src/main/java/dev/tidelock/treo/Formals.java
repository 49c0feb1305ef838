package dev.tidelock.treo;

import com.google.common.math.LongMath;
import dev.tidelock.treo.syntax.TreoParser.RangeContext;
import dev.tidelock.treo.syntax.TreoParser.TupleContext;
import dev.tidelock.treo.syntax.TreoParser.VariableContext;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Pairs the names of a signature with what an instance gives, working out one unknown bound from the count. */
final class Formals {
    /** One name that the variable numbered {@code formal} stands for, and what was given for it. */
    interface Binder<T> {
        void bind(int formal, String name, T actual);
    }

    private final Terms terms;

    Formals(Terms terms) {
        this.terms = terms;
    }

    /**
     * Binds from left to right, so a bound may use an earlier parameter. A bound that is worked out is put in {@code
     * scope}.
     *
     * @return false if the counts cannot be made to agree
     */
    <T> boolean match(List<VariableContext> formals, List<T> actuals, Scope scope, Binder<T> binder) {
        int next = 0;
        for (int formal = 0; formal < formals.size(); formal++) {
            String unknown = unknownBound(formals.get(formal), scope);
            if (unknown != null
                    && !solve(unknown, formals.subList(formal, formals.size()), actuals.size() - next, scope)) {
                return false;
            }
            for (String name : terms.names(formals.get(formal), scope)) {
                if (next == actuals.size()) {
                    return false;
                }
                binder.bind(formal, name, actuals.get(next++));
            }
        }
        return next == actuals.size();
    }

    /** The first name in the variable's ranges that has no value yet. */
    @Nullable
    String unknownBound(VariableContext formal, Scope scope) {
        try {
            count(List.of(formal), scope, true);
            return null;
        } catch (Unbound unbound) {
            return unbound.name();
        }
    }

    private boolean solve(String unknown, List<VariableContext> formals, int wanted, Scope scope) {
        try {
            // Nearly always the count is linear in the bound, and two probes give the answer.
            long atOne = count(formals, scope.with(unknown, new Datum.Whole(1)), false);
            long slope = count(formals, scope.with(unknown, new Datum.Whole(2)), false) - atOne;
            long guess = slope == 0 ? 0 : 1 + (wanted - atOne) / slope;
            var found = LongStream.concat(LongStream.of(guess), LongStream.rangeClosed(0, wanted + 1L))
                    .mapToObj(Datum.Whole::new)
                    .filter(bound -> count(formals, scope.with(unknown, bound), true) == wanted)
                    .findFirst();
            found.ifPresent(bound -> scope.put(unknown, bound));
            return found.isPresent();
        } catch (Unbound second) {
            throw new Fault(
                    formals.getFirst(),
                    "only one bound can be worked out from a count; make '" + unknown + "' or '" + second.name()
                            + "' a parameter");
        }
    }

    private long count(List<VariableContext> formals, Scope scope, boolean exact) {
        long total = 0;
        for (VariableContext formal : formals) {
            long names = 1;
            for (TupleContext index : formal.tuple()) {
                if (index.term(0) instanceof RangeContext range) {
                    long span = terms.span(range, scope);
                    names = LongMath.saturatedMultiply(names, exact ? Math.max(0, span) : span);
                }
            }
            total = LongMath.saturatedAdd(total, names);
        }
        return total;
    }
}
