package dev.tidelock.automaton.cel;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompilerBuilder;
import dev.cel.extensions.CelExtensions;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;

/** The one CEL environment: standard functions, macros and extensions over JSON values, with a bounded cost. */
public final class Expressions {
    /** The name by which a filter or transformer knows its item. */
    public static final String ITEM = "value";

    static final int MAX_REGEX_INSTRUCTIONS = 500;

    private static final int MAX_CHARACTERS = 4096;
    private static final int MAX_NESTING = 64;
    static final int MAX_ITERATIONS = 10_000;

    private static final int MAX_CACHED_BYTES = 40 << 20;

    // The most that compiled expressions were measured to keep of each.
    private static final int CHARACTER_BYTES = 140;
    private static final int PATTERN_BYTES = 25_000;
    private static final Pattern PATTERN_OR_UNICODE_CLASS = Pattern.compile("matches|\\\\[pP]");

    private static final Cel CEL = Operators.install(CelFactory.plannerCelBuilder())
            .setOptions(CelOptions.current()
                    .enableHeterogeneousNumericComparisons(true)
                    .maxExpressionCodePointSize(MAX_CHARACTERS)
                    .maxParseRecursionDepth(MAX_NESTING)
                    .comprehensionMaxIterations(MAX_ITERATIONS)
                    .maxRegexProgramSize(MAX_REGEX_INSTRUCTIONS)
                    .build())
            .addCompilerLibraries(
                    CelExtensions.strings(),
                    CelExtensions.math(),
                    CelExtensions.lists(),
                    CelExtensions.optional(),
                    new UntypedMacros())
            .build();

    private static final Cache<Source, Expression> COMPILED = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .softValues()
            .weigher((Source source, Expression _) -> heapBytes(source.expression()))
            .build();

    /** One that has left the cache is not compiled a second time while a region uses it. */
    private static final Cache<Source, Expression> IN_USE =
            CacheBuilder.newBuilder().weakValues().build();

    private record Source(String expression, List<String> variables) {}

    private Expressions() {}

    /** What is wrong with an expression over these variables, in one line. Empty if it compiles. */
    public static Optional<String> problem(String expression, List<String> variables) {
        try {
            compile(expression, variables);
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Whether a valid expression may give what JSON has no type for: a timestamp, a duration or bytes. */
    public static boolean mayExceedJson(String expression, List<String> variables) {
        return compile(expression, variables).mayExceedJson();
    }

    /** Roughly the most heap that a valid expression takes once it is compiled. */
    public static int heapBytes(String expression) {
        int patterns =
                (int) PATTERN_OR_UNICODE_CLASS.matcher(expression).results().count();
        return CHARACTER_BYTES * expression.length() + PATTERN_BYTES * patterns;
    }

    /** Loads the library, which the first expression to be compiled and the first to be run would wait for. */
    public static void warmUp() {
        try {
            var _ = compile("{'large': value.size > 1}", List.of(ITEM))
                    .apply(new Effort(), Value.json("{\"size\": 2}"));
        } catch (ExpressionException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Throws IllegalArgumentException if the expression has a {@link #problem}. */
    public static Expression compile(String expression, List<String> variables) {
        Source source = new Source(expression, List.copyOf(variables));
        try {
            return COMPILED.get(
                    source, () -> IN_USE.get(source, () -> LargeStack.call(Exception.class, () -> plan(source))));
        } catch (ExecutionException | UncheckedExecutionException e) {
            throw new IllegalArgumentException(
                    Throwables.getCausalChain(e).stream()
                                            .filter(CelValidationException.class::isInstance)
                                            .findFirst()
                                            .orElse(e)
                                    instanceof CelValidationException invalid
                            ? invalid.getErrors().getFirst().getMessage()
                            : Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private static Expression plan(Source source) throws CelValidationException, CelEvaluationException {
        CelCompilerBuilder compiler = CEL.toCompilerBuilder();
        source.variables().forEach(variable -> compiler.addVar(variable, SimpleType.DYN));
        var built = compiler.build();
        CelAbstractSyntaxTree parsed = built.parse(source.expression()).getAst();
        CelAbstractSyntaxTree tree =
                built.check(LongLiterals.keptIn(parsed, source.expression())).getAst();
        CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .forEach(node -> screen(node.expr().callOrDefault()));
        return new Expression(source.expression(), source.variables(), tree, program(tree));
    }

    static CelRuntime.Program program(CelAbstractSyntaxTree tree) throws CelEvaluationException {
        return CEL.createProgram(tree);
    }

    /** The library compiles a constant pattern when it makes the program. {@link Meter} screens only computed operands. */
    private static void screen(CelExpr.CelCall call) {
        if (call.function().equals("matches")) {
            CelConstant pattern = call.args().getLast().constantOrDefault();
            String problem =
                    pattern.getKind() == CelConstant.Kind.STRING_VALUE ? Regexes.problem(pattern.stringValue()) : null;
            if (problem != null) {
                throw new IllegalArgumentException(problem);
            }
        }
        if (CallCosts.isPriced(call.function())
                && Meter.computedOperands(call).isEmpty()
                && CallCosts.of(call, _ -> "") > Meter.MAX_COST) {
            throw new IllegalArgumentException(Meter.EXCEEDED);
        }
    }
}
