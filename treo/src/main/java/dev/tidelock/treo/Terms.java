package dev.tidelock.treo;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.tidelock.treo.syntax.TreoParser.ComponentTermContext;
import dev.tidelock.treo.syntax.TreoParser.ListContext;
import dev.tidelock.treo.syntax.TreoParser.LiteralContext;
import dev.tidelock.treo.syntax.TreoParser.LiteralTermContext;
import dev.tidelock.treo.syntax.TreoParser.NegativeContext;
import dev.tidelock.treo.syntax.TreoParser.OperationContext;
import dev.tidelock.treo.syntax.TreoParser.ParenthesisedContext;
import dev.tidelock.treo.syntax.TreoParser.RangeContext;
import dev.tidelock.treo.syntax.TreoParser.ReferenceContext;
import dev.tidelock.treo.syntax.TreoParser.TermContext;
import dev.tidelock.treo.syntax.TreoParser.TupleContext;
import dev.tidelock.treo.syntax.TreoParser.VariableContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Evaluates terms, and spells out the names that an indexed variable stands for. */
final class Terms {
    private static final int CHARACTERS_A_STEP = 16;

    private final Budget budget;

    Terms(Budget budget) {
        this.budget = budget;
    }

    Datum evaluate(TermContext term, Scope scope) {
        return budget.nest(term, () -> switch (term) {
            case LiteralTermContext literal -> literal(literal.literal());
            case ReferenceContext reference -> read(reference.variable(), scope);
            case ParenthesisedContext inner -> evaluate(inner.term(), scope);
            case NegativeContext negative -> Arithmetic.negate(evaluate(negative.term(), scope), term);
            case OperationContext operation -> operate(operation, scope);
            case RangeContext range -> range(range, scope);
            case ListContext list -> new Datum.Members(splice(list.term(), scope));
            case ComponentTermContext component -> new Datum.Component("inline", component.inline(), scope, false);
            default -> throw new Fault(term, "tuples, tables and instances have no value");
        });
    }

    /** The values of the terms in order, with lists opened. */
    List<Datum> splice(List<TermContext> terms, Scope scope) {
        List<Datum> values = new ArrayList<>();
        for (TermContext term : terms) {
            List<Datum> members = evaluate(term, scope).spliced();
            budget.spend(members.size(), term);
            values.addAll(members);
            Budget.limit(values.size(), Budget.MAX_MEMBERS, term, "members in a list");
        }
        return values;
    }

    List<Datum> members(TermContext term, Scope scope) {
        Datum value = evaluate(term, scope);
        if (value instanceof Datum.Members members) {
            return members.values();
        }
        throw new Fault(term, "expected a list such as <1..n>, not " + value.kind());
    }

    /** The value of a variable, which is a list if an index is a range. */
    Datum read(VariableContext variable, Scope scope) {
        List<Datum> values = new ArrayList<>();
        for (String name : names(variable, scope)) {
            values.add(lookUp(name, variable, scope));
        }
        return values.size() == 1 && !hasRange(variable) ? values.getFirst() : new Datum.Members(values);
    }

    static Datum lookUp(String name, ParserRuleContext place, Scope scope) {
        Datum value = scope.find(name);
        if (value == null) {
            value = scope.unit().find(name, place);
        }
        if (value == null) {
            throw new Unbound(place, name, scope);
        }
        return value;
    }

    static boolean hasRange(VariableContext variable) {
        return variable.tuple().stream().anyMatch(index -> index.term(0) instanceof RangeContext);
    }

    /** With several ranges, the first index varies fastest. */
    List<String> names(VariableContext variable, Scope scope) {
        List<String> names = List.of(variable.name().getText());
        for (TupleContext index : variable.tuple()) {
            if (index.term().size() > 1) {
                throw new Fault(index, "an index is one int; write [i][j]");
            }
            List<Datum> values = evaluate(index.term(0), scope).spliced();
            long count = (long) names.size() * values.size();
            Budget.limit(count, Budget.MAX_MEMBERS, variable, "names from one variable");
            budget.spend(count, variable);
            List<String> longer = new ArrayList<>();
            for (Datum value : values) {
                long number = whole(value, index.term(0));
                for (String name : names) {
                    longer.add(checkLength(name + "[" + number + "]", variable));
                }
            }
            names = longer;
        }
        return variable.tuple().isEmpty() ? List.of(checkLength(names.getFirst(), variable)) : names;
    }

    /** How many members the range has; less than 0 if it descends by more than one. */
    long span(RangeContext range, Scope scope) {
        long last = bound(range.term(1), scope);
        return LongMath.saturatedAdd(LongMath.saturatedSubtract(last, bound(range.term(0), scope)), 1);
    }

    static Datum literal(LiteralContext literal) {
        String text = literal.getText();
        if (literal.STRING() != null) {
            Budget.limit(text.length() - 2L, Budget.MAX_STRING_CHARACTERS, literal, "characters in a string");
            return new Datum.Text(text.substring(1, text.length() - 1));
        }
        Budget.limit(text.length(), Budget.MAX_NAME_CHARACTERS, literal, "characters in a number");
        if (literal.DECIMAL() != null) {
            return Arithmetic.decimal(text, literal);
        }
        if (literal.INTEGER() == null) {
            return new Datum.Truth(Boolean.parseBoolean(text));
        }
        Long number = Longs.tryParse(text);
        if (number == null) {
            throw new Fault(literal, "this number does not fit in a 64-bit int");
        }
        return new Datum.Whole(number);
    }

    private Datum operate(OperationContext operation, Scope scope) {
        Datum result = Arithmetic.apply(
                evaluate(operation.term(0), scope),
                operation.operator.getText(),
                evaluate(operation.term(1), scope),
                operation);
        if (result instanceof Datum.Text text) {
            budget.spend(text.value().length() / CHARACTERS_A_STEP, operation);
        }
        return result;
    }

    private Datum range(RangeContext range, Scope scope) {
        long count = Math.max(0, span(range, scope));
        Budget.limit(count, Budget.MAX_MEMBERS, range, "members in a list");
        budget.spend(count, range);
        long first = bound(range.term(0), scope);
        return new Datum.Members(LongStream.range(0, count)
                .<Datum>mapToObj(offset -> new Datum.Whole(first + offset))
                .toList());
    }

    private long bound(TermContext term, Scope scope) {
        return whole(evaluate(term, scope), term);
    }

    private static long whole(Datum value, ParserRuleContext place) {
        if (value instanceof Datum.Whole whole) {
            return whole.value();
        }
        throw new Fault(place, "expected an int, not " + value.kind());
    }

    private static String checkLength(String name, VariableContext place) {
        Budget.limit(name.length(), Budget.MAX_NAME_CHARACTERS, place, "characters in a name");
        return name;
    }
}
