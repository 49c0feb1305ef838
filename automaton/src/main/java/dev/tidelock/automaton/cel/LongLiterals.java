package dev.tidelock.automaton.cel;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelMutableAst;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.navigation.CelNavigableMutableExpr;
import dev.tidelock.model.LongNumbers;
import java.util.List;

/** Turns each literal that the parser has rounded into {@code double('DIGITS')}, which gives one of the {@link LongNumbers}. */
final class LongLiterals {
    private LongLiterals() {}

    static CelAbstractSyntaxTree keptIn(CelAbstractSyntaxTree parsed, String text) {
        CelMutableAst tree = CelMutableAst.fromCelAst(parsed);
        List<CelMutableExpr> parts = CelNavigableMutableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .map(CelNavigableMutableExpr::expr)
                .toList();
        long lastId = parts.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
        int added = 0;
        for (CelMutableExpr part : parts) {
            Integer position = parsed.getSource().getPositionsMap().get(part.id());
            String digits = position != null
                            && part.getKind() == CelExpr.ExprKind.Kind.CONSTANT
                            && part.constant().getKind() == CelConstant.Kind.DOUBLE_VALUE
                    ? LongNumbers.literal(text, position, part.constant().doubleValue())
                    : null;
            if (digits != null) {
                added++;
                part.setCall(CelMutableExpr.CelMutableCall.create(
                        "double", CelMutableExpr.ofConstant(lastId + added, CelConstant.ofValue(digits))));
            }
        }
        return added == 0 ? parsed : tree.toParsedAst(true);
    }
}
