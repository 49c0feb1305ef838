package dev.tidelock.automaton.cel;

import dev.cel.common.ast.CelExpr;
import dev.cel.compiler.CelCompilerLibrary;
import dev.cel.extensions.CelExtensions;
import dev.cel.parser.CelMacro;
import dev.cel.parser.CelMacroExprFactory;
import dev.cel.parser.CelParserBuilder;
import dev.cel.parser.CelStandardMacro;
import java.util.function.BiFunction;

/**
 * Replaces the macros that bind a variable by ones that give it no type, as an item has none. Otherwise each
 * {@code .map(x, {x: x})} doubles the size of a type, and nothing can stop the check. It must be the last library to be added.
 */
@SuppressWarnings("Immutable") // The functions that the macros close over have no state.
final class UntypedMacros implements CelCompilerLibrary {
    @Override
    public void setParserOptions(CelParserBuilder parser) {
        for (CelStandardMacro macro : CelStandardMacro.STANDARD_MACROS) {
            parser.addMacros(over(UntypedMacros::anything, macro.getDefinition()));
        }
        CelExtensions.lists().macros().forEach(macro -> parser.addMacros(over(UntypedMacros::anything, macro)));
        CelExtensions.optional().macros().forEach(macro -> parser.addMacros(over(UntypedMacros::anyOptional, macro)));
    }

    private static CelExpr anything(CelMacroExprFactory nodes, CelExpr range) {
        return nodes.newGlobalCall("dyn", range);
    }

    /** {@code range.or([dyn(0)][?1])}. Of an optional that is merely {@code dyn}, the check would guess the content's type. */
    private static CelExpr anyOptional(CelMacroExprFactory nodes, CelExpr range) {
        CelExpr list = nodes.newList(anything(nodes, nodes.newIntLiteral(0)));
        return nodes.newReceiverCall("or", range, nodes.newGlobalCall("_[?_]", list, nodes.newIntLiteral(1)));
    }

    private static CelMacro over(BiFunction<CelMacroExprFactory, CelExpr, CelExpr> untyped, CelMacro macro) {
        return macro.isReceiverStyle()
                ? CelMacro.newReceiverMacro(
                        macro.getFunction(),
                        macro.getArgumentCount(),
                        (nodes, range, arguments) ->
                                macro.getExpander().expandMacro(nodes, untyped.apply(nodes, range), arguments))
                : macro;
    }
}
