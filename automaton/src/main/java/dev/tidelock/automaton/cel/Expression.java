package dev.tidelock.automaton.cel;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Maps;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelKind;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A compiled CEL expression over items. Any thread may use it. */
public final class Expression {
    static final String TOO_MUCH_TO_READ = "the items that it reads are too large together";

    /** The library's error for a call goes on like this, and leaves out the cause. */
    private static final String QUOTED_OPERANDS = " with arg(s) ";

    /** Any two items fit, since a value takes two bytes at least. */
    private static final int MAX_VALUES_READ = 1 << 21;

    /** The library takes over a kilobyte of stack for each level of a value. */
    private static final int SHALLOW_LEVELS = 64;

    private static final Set<CelKind> SCALARS = EnumSet.of(CelKind.BOOL, CelKind.INT, CelKind.DOUBLE, CelKind.STRING);
    private static final Set<CelKind> BEYOND_JSON = EnumSet.of(CelKind.TIMESTAMP, CelKind.DURATION, CelKind.BYTES);

    /** What is done with a result, on the stack that suits its depth. */
    private interface Finish<T> {
        T apply(Object result) throws IOException;
    }

    /** What is done with the parsed arguments, on the stack that suits their depth. */
    interface Work<T> {
        T apply(Map<String, Object> bindings) throws ExpressionException;
    }

    private final String text;
    private final List<String> variables;
    private final CelRuntime.Program program;
    private final CelAbstractSyntaxTree tree;
    private final CelExpr syntax;
    private final Meter.Tariff tariff;
    private final Comparisons.@Nullable Test shortCut;
    private final Comparisons.Test leading;
    private final @Nullable Assembly assembly;
    private final ImmutableSetMultimap<String, Object> comparedConstants;

    /** Whether it needs a {@link LargeStack} whatever its items are. */
    private final boolean deep;

    private final boolean mayExceedJson;

    /** If not null, the expression is {@code value}, and fails on what this turns down. */
    private @Nullable InletCheck check;

    private boolean checksResult;

    Expression(String text, List<String> variables, CelAbstractSyntaxTree tree, CelRuntime.Program program) {
        this.text = text;
        this.variables = variables;
        this.program = program;
        this.tree = tree;
        syntax = tree.getExpr();
        tariff = Meter.tariff(syntax);
        mayExceedJson = !SCALARS.contains(tree.getResultType().kind())
                && tree.getTypeMap().values().stream().anyMatch(type -> BEYOND_JSON.contains(type.kind()));
        shortCut = variables.equals(List.of(Expressions.ITEM)) ? Comparisons.of(syntax) : null;
        leading = variables.equals(List.of(Expressions.ITEM)) ? Comparisons.leading(syntax) : _ -> null;
        comparedConstants = shortCut == null ? ImmutableSetMultimap.of() : Comparisons.constants(syntax);
        deep = CelNavigableExpr.fromExpr(syntax)
                        .allNodes()
                        .mapToInt(node -> levels(node.expr()))
                        .sum()
                > SHALLOW_LEVELS;
        assembly = deep ? null : Assembly.of(syntax, variables);
    }

    /** What a part may add to the nesting of values. A pattern that is compiled anew may be nested to any depth. */
    private static int levels(CelExpr part) {
        return switch (part.getKind()) {
            case LIST, MAP -> 1;
            case CALL ->
                part.call().function().equals("matches")
                                && part.call().args().getLast().getKind() != CelExpr.ExprKind.Kind.CONSTANT
                        ? SHALLOW_LEVELS + 1
                        : 0;
            default -> 0;
        };
    }

    /** An expression that gives the very item, if it passes the check. */
    public static Expression checking(InletCheck check) {
        Expression checking = identity();
        checking.check = check;
        return checking;
    }

    /** See {@link Primitive.ResultCheck}. */
    public static Expression checkingResult() {
        Expression checking = identity();
        checking.checksResult = true;
        return checking;
    }

    private static Expression identity() {
        Expression item = Expressions.compile(Expressions.ITEM, List.of(Expressions.ITEM));
        return new Expression(item.text, item.variables, item.tree, item.program);
    }

    /** Null unless it checks for a join, which has room for some items and not for others. */
    public @Nullable Keys joinKeys() {
        return check != null && check.selective ? check.keys : null;
    }

    /** Null unless it checks for a pool, which fails on an item whose id it holds. */
    public @Nullable Keys poolIds() {
        return check != null && check.distinct ? check.keys : null;
    }

    /** The expression that looks into the item: this one, or the key that it checks. */
    public Expression probe() {
        return check == null || check.keys == null ? this : check.keys.expression;
    }

    public String text() {
        return text;
    }

    boolean mayExceedJson() {
        return mayExceedJson;
    }

    public CelExpr syntax() {
        return syntax;
    }

    List<String> variables() {
        return variables;
    }

    /** One of its subexpressions, which fails in the name of the whole. */
    Expression part(CelExpr part) throws ExpressionException {
        var subtree =
                CelAbstractSyntaxTree.newCheckedAst(part, tree.getSource(), tree.getReferenceMap(), tree.getTypeMap());
        try {
            return new Expression(text, variables, subtree, Expressions.program(subtree));
        } catch (CelEvaluationException e) {
            throw failure(e);
        }
    }

    /** See {@link Comparisons#constants}. Empty if it has another shape. */
    public ImmutableSetMultimap<String, Object> comparedConstants() {
        return comparedConstants;
    }

    /** Whether its comparisons alone decide on the item. */
    public boolean isPlainOn(Effort effort, Value item) {
        effort.enter();
        try {
            effort.read(item);
            return shortCut != null && shortCut.apply(item) != null;
        } catch (IOException _) {
            return false;
        } finally {
            effort.leave();
        }
    }

    public boolean holds(Effort effort, Value item) throws ExpressionException {
        if (item.isWithheld()) {
            return false;
        }
        effort.enter();
        try {
            effort.read(item);
            Boolean plain = leading.apply(item);
            return isTrue(plain == null ? evaluate(effort, item) : plain);
        } catch (IOException e) {
            throw unreadable(e);
        } finally {
            effort.leave();
        }
    }

    boolean isTrue(Object result) throws ExpressionException {
        if (result instanceof Boolean truth) {
            return truth;
        }
        throw failure("the result is neither true nor false");
    }

    public Value apply(Effort effort, Value... arguments) throws ExpressionException {
        effort.enter();
        try {
            if (arguments.length == 1 && arguments[0].isWithheld()) {
                return arguments[0];
            }
            if (checksResult) {
                if (arguments[0].equals(Primitive.ResultCheck.FAILED)) {
                    throw new ExpressionException(text, "a transformer has failed on the item");
                }
                return arguments[0];
            }
            if (check != null) {
                check.require(effort, arguments[0]);
                return arguments[0];
            }
            Value assembled = assembly == null ? null : assembly.apply(arguments);
            if (assembled == null) {
                return evaluate(effort, arguments, Items::encode);
            }
            for (Value argument : arguments) {
                effort.read(argument);
            }
            return assembled;
        } finally {
            effort.leave();
        }
    }

    /** Asks the library, whatever the expression's shape. */
    public Object evaluate(Effort effort, Value... arguments) throws ExpressionException {
        return evaluate(effort, arguments, result -> result);
    }

    /** Evaluates on the caller's stack. */
    Object evaluate(Effort effort, Map<String, Object> bindings) throws ExpressionException {
        return run(effort, bindings, result -> result);
    }

    private <T> T evaluate(Effort effort, Value[] arguments, Finish<T> finish) throws ExpressionException {
        return bind(effort, arguments, bindings -> run(effort, bindings, finish));
    }

    <T> T bind(Effort effort, Value[] arguments, Work<T> work) throws ExpressionException {
        Map<String, Object> bindings = Maps.newHashMapWithExpectedSize(arguments.length);
        boolean shallow = !deep;
        int values = 0;
        for (int i = 0; i < arguments.length; i++) {
            effort.read(arguments[i]);
            Items.Tree item = parse(arguments[i]);
            values += item.values();
            if (values > MAX_VALUES_READ) {
                throw new ExpressionException(text, TOO_MUCH_TO_READ);
            }
            shallow &= item.depth() <= SHALLOW_LEVELS;
            bindings.put(variables.get(i), item.root());
        }
        return shallow ? work.apply(bindings) : LargeStack.call(ExpressionException.class, () -> work.apply(bindings));
    }

    private Items.Tree parse(Value item) throws ExpressionException {
        try {
            return Items.tree(item);
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    private ExpressionException unreadable(IOException cause) {
        return failure(String.valueOf(cause.getMessage()));
    }

    private <T> T run(Effort effort, Map<String, Object> bindings, Finish<T> finish) throws ExpressionException {
        Meter meter = new Meter(tariff, effort);
        try {
            Object result = meter.run(program, bindings);
            if (!meter.exceeded()) {
                return finish.apply(result);
            }
        } catch (IOException | CelEvaluationException | RuntimeException e) {
            if (!meter.exceeded()) {
                throw failure(e);
            }
        } catch (StackOverflowError _) {
            throw new ExpressionException(text, "it is nested too deeply");
        }
        throw new ExpressionException(text, Meter.EXCEEDED);
    }

    private ExpressionException failure(Exception cause) {
        String reason = String.valueOf(cause.getMessage()).replaceFirst("^evaluation error[^ ]*( at \\S+)? ", "");
        if (reason.contains(QUOTED_OPERANDS) && cause.getCause() instanceof IllegalArgumentException objection) {
            reason = reason.substring(0, reason.indexOf(QUOTED_OPERANDS)) + ": " + objection.getMessage();
        }
        if (reason.isEmpty() && cause instanceof CelEvaluationException failed) {
            // The JVM drops the message of an arithmetic exception that compiled code throws often.
            reason = switch (failed.getErrorCode()) {
                case DIVIDE_BY_ZERO -> "/ by zero";
                case NUMERIC_OVERFLOW -> "long overflow";
                default -> failed.getErrorCode().name();
            };
        }
        return failure(reason);
    }

    ExpressionException failure(String cause) {
        return new ExpressionException(text, cause);
    }
}
