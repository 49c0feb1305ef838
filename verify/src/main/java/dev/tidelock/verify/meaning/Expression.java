package dev.tidelock.verify.meaning;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.UnsignedLong;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.tidelock.model.Json;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.LongNumbers;
import dev.tidelock.model.Value;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** A CEL expression over items. The checkers evaluate these themselves, so that they do not trust the servers' code. */
public final class Expression {
    private static final List<String> ITEM = List.of("value");
    private static final int MAX_ITERATIONS = 10_000;
    private static final int MAX_RESULT_BYTES = 1 << 20;

    /** The limit on what one evaluation reads lets any two items through. */
    private static final long SURELY_READ_BYTES = 4 << 20;

    /** More than the text of any number or time takes. */
    private static final int SCALAR_UNITS = 16;

    private static final CelOptions OPTIONS = CelOptions.current()
            .enableHeterogeneousNumericComparisons(true)
            .comprehensionMaxIterations(MAX_ITERATIONS)
            .build();
    private static final Cel CEL =
            Standard.applyTo(CelFactory.plannerCelBuilder()).setOptions(OPTIONS).build();
    private static final LoadingCache<Source, Expression> COMPILED =
            CacheBuilder.newBuilder().maximumSize(10_000).build(CacheLoader.from(Expression::new));

    private record Source(String text, List<String> variables) {}

    private final List<String> variables;
    private final CelAbstractSyntaxTree tree;
    private final CelRuntime.Program program;

    /** Arguments with fewer bytes than this cannot bring an evaluation to the limit of its cost. */
    private final long cheapBytes;

    private Expression(Source source) {
        variables = source.variables();
        var builder = CEL.toCompilerBuilder();
        variables.forEach(variable -> builder.addVar(variable, SimpleType.DYN));
        try {
            var compiler = builder.build();
            tree = compiler.compile(spellLongLiterals(
                            source.text(), compiler.parse(source.text()).getAst()))
                    .getAst();
            program = CEL.createProgram(tree);
        } catch (CelException e) {
            throw new IllegalArgumentException("cannot compile " + source.text() + ": " + e.getMessage(), e);
        }
        List<CelExpr> parts = CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .map(CelNavigableExpr::expr)
                .toList();
        long names = parts.stream()
                .filter(part -> part.getKind() == CelExpr.ExprKind.Kind.IDENT)
                .count();
        // Without loops and searches, no part handles more than all the items named and all the constants.
        long constants = source.text().length() + (long) SCALAR_UNITS * parts.size();
        cheapBytes = parts.stream().anyMatch(Cost::multiplies)
                ? 0
                : (Cost.LIMIT / parts.size() - constants) / Math.max(1, names);
    }

    /** As {@code double('DIGITS')}, since the parser rounds them. */
    private static String spellLongLiterals(String text, CelAbstractSyntaxTree parsed) {
        SortedMap<Integer, String> byStart = new TreeMap<>(Comparator.reverseOrder());
        CelNavigableAst.fromAst(parsed).getRoot().allNodes().forEach(node -> {
            CelConstant constant = node.expr().constantOrDefault();
            Integer position = parsed.getSource().getPositionsMap().get(node.id());
            String digits = position != null && constant.getKind() == CelConstant.Kind.DOUBLE_VALUE
                    ? LongNumbers.literal(text, position, constant.doubleValue())
                    : null;
            if (position != null && digits != null) {
                int start = text.offsetByCodePoints(0, position);
                byStart.put(digits.startsWith("-") ? text.lastIndexOf('-', start) : start, digits);
            }
        });
        String spelt = text;
        for (var literal : byStart.entrySet()) {
            spelt = spelt.substring(0, literal.getKey())
                    + spelt.substring(literal.getKey())
                            .replaceFirst("-?\\s*[\\d.]+([eE][+-]?\\d+)?", " double('" + literal.getValue() + "')");
        }
        return spelt;
    }

    /** The expression of a filter or transformer. */
    public static Expression overItem(String text) {
        return over(text, ITEM);
    }

    public static Expression over(String text, List<String> variables) {
        return COMPILED.getUnchecked(new Source(text, variables));
    }

    /** The fields on which the result depends, unless the expression uses an item in other ways than to pick one. */
    public Optional<Set<String>> fields() {
        Set<String> fields = new TreeSet<>();
        for (CelNavigableExpr node :
                CelNavigableAst.fromAst(tree).getRoot().allNodes().toList()) {
            if (node.getKind() == CelExpr.ExprKind.Kind.IDENT
                    && variables.contains(node.expr().ident().name())) {
                var parent = node.parent().filter(above -> above.getKind() == CelExpr.ExprKind.Kind.SELECT);
                if (parent.isEmpty()) {
                    return Optional.empty();
                }
                fields.add(parent.get().expr().select().field());
            }
        }
        return Optional.of(fields);
    }

    /** A filter's verdict. */
    public boolean holds(Value item) throws ExpressionFailure {
        if (run(List.of(item)) instanceof Boolean verdict) {
            return verdict;
        }
        throw new ExpressionFailure("the result is not true or false");
    }

    /** An item's key, in one form for all that are equal. */
    Value key(Value item) throws ExpressionFailure {
        return switch (run(List.of(item))) {
            case String text -> new Value(Json.write(text), false);
            case Number number
            when LongNumbers.value(number) != null -> Value.json(String.valueOf(LongNumbers.value(number)));
            default -> throw new ExpressionFailure("the key is no string or number");
        };
    }

    public Value apply(List<Value> arguments) throws ExpressionFailure {
        Value result;
        try {
            result = new Value(Json.write(toJson(run(arguments))), false);
        } catch (UncheckedIOException _) {
            throw new ExpressionFailure("the result is nested too deeply");
        }
        if (result.size() > MAX_RESULT_BYTES) {
            throw new ExpressionFailure("the result is too large");
        }
        return result;
    }

    /** Whether a server may find the evaluation too costly, whatever its result is here. */
    public boolean mayCostTooMuch(List<Value> arguments) {
        if (bytes(arguments) < cheapBytes) {
            return false;
        }
        Cost cost = new Cost();
        try {
            run(arguments, cost);
        } catch (ExpressionFailure _) {
            // It has cost what it has cost.
        }
        return cost.mayExceedLimit() || bytes(arguments) > SURELY_READ_BYTES;
    }

    private static long bytes(List<Value> arguments) {
        return arguments.stream().mapToLong(Value::size).sum();
    }

    private Object run(List<Value> arguments) throws ExpressionFailure {
        return run(arguments, new Cost());
    }

    @CanIgnoreReturnValue
    private Object run(List<Value> arguments, Cost cost) throws ExpressionFailure {
        Map<String, Object> bound = new HashMap<>();
        for (int index = 0; index < arguments.size(); index++) {
            Value argument = arguments.get(index);
            if (argument.opaque()) {
                throw new ExpressionFailure("opaque bytes are not JSON");
            }
            JsonNode item = Values.exactTree(argument);
            if (argument.size() > JsonParsers.MAX_DEPTH && Values.isTooDeep(item)) {
                throw new ExpressionFailure("an item is nested too deeply");
            }
            bound.put(variables.get(index), toCel(item));
        }
        try {
            Object result = bytes(arguments) < cheapBytes ? program.eval(bound) : program.trace(bound, cost);
            if (!cost.surelyExceedsLimit()) {
                return result;
            }
        } catch (CelEvaluationException | RuntimeException e) {
            if (!cost.surelyExceedsLimit()) {
                Throwables.throwIfUnchecked(e);
                throw new ExpressionFailure(String.valueOf(e.getMessage()));
            }
        }
        throw new ExpressionFailure("it costs more than the limit");
    }

    static Object toCel(JsonNode node) {
        return switch (node.getNodeType()) {
            case OBJECT -> {
                Map<String, Object> fields = new LinkedHashMap<>();
                node.properties().forEach(field -> fields.put(field.getKey(), toCel(field.getValue())));
                yield fields;
            }
            case ARRAY -> node.valueStream().map(Expression::toCel).toList();
            case NUMBER -> {
                if (!node.isIntegralNumber()) {
                    yield LongNumbers.of(node.asText(), node.doubleValue() + 0.0);
                }
                yield node.canConvertToLong()
                        ? (Object) node.longValue()
                        : (Object) LongNumbers.ofInteger(node.asText());
            }
            case BOOLEAN -> node.booleanValue();
            case STRING -> node.textValue();
            default -> NullValue.NULL_VALUE;
        };
    }

    private static Object toJson(Object result) throws ExpressionFailure {
        return switch (result) {
            case Boolean _, Long _, String _ -> result;
            case Double number when LongNumbers.hasValue(number) -> new RawValue(LongNumbers.text(number));
            case UnsignedLong number -> number.bigIntegerValue();
            case CelByteString bytes -> Base64.getEncoder().encodeToString(bytes.toByteArray());
            case Instant time -> time.toString();
            case Duration span -> {
                BigDecimal seconds = BigDecimal.valueOf(span.getNano(), 9).add(new BigDecimal(span.getSeconds()));
                yield seconds.stripTrailingZeros().toPlainString() + "s";
            }
            case NullValue _, com.google.protobuf.NullValue _ -> Json.MAPPER.nullNode();
            case List<?> elements -> {
                List<Object> list = new ArrayList<>();
                for (Object element : elements) {
                    list.add(toJson(element));
                }
                yield list;
            }
            case Map<?, ?> fields -> {
                Map<String, Object> object = new LinkedHashMap<>();
                for (Map.Entry<?, ?> field : fields.entrySet()) {
                    if (object.put(field.getKey().toString(), toJson(field.getValue())) != null) {
                        throw new ExpressionFailure("the result repeats the key " + field.getKey());
                    }
                }
                yield object;
            }
            default -> throw new ExpressionFailure("the result has no JSON form: " + result);
        };
    }
}
