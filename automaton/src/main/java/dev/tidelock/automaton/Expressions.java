package dev.tidelock.automaton;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompilerBuilder;
import dev.cel.parser.CelStandardMacro;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The one CEL environment: standard functions and macros over JSON values, with a bounded cost. */
public final class Expressions {
    private static final int MAX_CHARACTERS = 4096;
    private static final int MAX_NESTING = 64;
    private static final int MAX_ITERATIONS = 10_000;
    private static final int MAX_REGEX_INSTRUCTIONS = 500;
    private static final int MAX_CACHED = 10_000;

    static final Cel CEL = CelFactory.plannerCelBuilder()
            .setOptions(CelOptions.current()
                    .enableHeterogeneousNumericComparisons(true)
                    .maxExpressionCodePointSize(MAX_CHARACTERS)
                    .maxParseRecursionDepth(MAX_NESTING)
                    .comprehensionMaxIterations(MAX_ITERATIONS)
                    .maxRegexProgramSize(MAX_REGEX_INSTRUCTIONS)
                    .build())
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
            .build();

    private static final LoadingCache<Source, Optional<String>> PROBLEMS =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED).build(CacheLoader.from(Expressions::check));

    private record Source(String expression, List<String> variables) {}

    private Expressions() {}

    /** What is wrong with an expression over these variables, in one line. Empty if it compiles. */
    public static Optional<String> problem(String expression, List<String> variables) {
        return PROBLEMS.getUnchecked(new Source(expression, List.copyOf(variables)));
    }

    private static Optional<String> check(Source source) {
        try {
            parse(source);
            return Optional.empty();
        } catch (CelValidationException e) {
            return Optional.of(
                    e.getErrors().stream().limit(1).map(CelIssue::getMessage).collect(Collectors.joining()));
        }
    }

    private static CelAbstractSyntaxTree parse(Source source) throws CelValidationException {
        CelCompilerBuilder compiler = CEL.toCompilerBuilder();
        source.variables().forEach(variable -> compiler.addVar(variable, SimpleType.DYN));
        return compiler.build().compile(source.expression()).getAst();
    }
}
