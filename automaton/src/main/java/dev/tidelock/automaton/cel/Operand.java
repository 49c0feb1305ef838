package dev.tidelock.automaton.cel;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A part of an expression that reads at most one variable. One that only picks a field needs no call of the library. */
final class Operand {
    private final Expression part;

    /** Null unless it is a variable, or a field within one. */
    private final @Nullable List<String> path;

    Operand(Expression whole, CelExpr syntax) throws ExpressionException {
        part = whole.part(syntax);
        List<String> fields = new ArrayList<>();
        CelExpr root = syntax;
        while (root.getKind() == CelExpr.ExprKind.Kind.SELECT && !root.select().testOnly()) {
            fields.addFirst(root.select().field());
            root = root.select().operand();
        }
        path = whole.variables().contains(root.identOrDefault().name()) ? fields : null;
    }

    /** The numbers of the variables that a part names. */
    static BitSet variables(Expression whole, CelExpr part) {
        BitSet named = new BitSet();
        CelNavigableExpr.fromExpr(part)
                .allNodes()
                .mapToInt(node ->
                        whole.variables().indexOf(node.expr().identOrDefault().name()))
                .filter(variable -> variable >= 0)
                .forEach(named::set);
        return named;
    }

    Object of(Value item, Effort effort) throws ExpressionException {
        Object picked = picked(item, effort);
        return picked == null
                ? part.evaluate(
                        effort,
                        Collections.nCopies(part.variables().size(), item).toArray(Value[]::new))
                : picked;
    }

    /** Null if the library must be asked, which also names the cause of any failure. */
    @Nullable
    Object picked(Value item, Effort effort) {
        if (path == null) {
            return null;
        }
        effort.read(item);
        try {
            Object content = path.isEmpty() ? Items.tree(item).root() : Items.oneOfSeveralFields(item, path.getFirst());
            for (int depth = 1; depth < path.size(); depth++) {
                content = content instanceof Map<?, ?> map ? map.get(path.get(depth)) : null;
            }
            return content;
        } catch (IOException _) {
            return null;
        }
    }
}
