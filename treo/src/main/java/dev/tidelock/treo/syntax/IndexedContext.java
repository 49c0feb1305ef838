package dev.tidelock.treo.syntax;

import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/**
 * A node of the syntax tree that remembers its children by type, and its text. Expansion visits a node millions of
 * times, and ANTLR's accessors search and copy at every call. Do not ask before the node is parsed.
 */
public class IndexedContext extends ParserRuleContext {
    private record Children(
            Class<?> type,
            List<? extends ParseTree> all,
            @Nullable Children next) {}

    // Both caches are racy but idempotent, so compilations may share a tree.
    private @Nullable Children known;
    private @Nullable String text;

    public IndexedContext() {}

    public IndexedContext(ParserRuleContext parent, int invokingState) {
        super(parent, invokingState);
    }

    @Override
    public <T extends ParserRuleContext> List<T> getRuleContexts(Class<? extends T> type) {
        return childrenOf(type);
    }

    @Override
    public <T extends ParseTree> @Nullable T getChild(Class<? extends T> type, int index) {
        List<T> all = childrenOf(type);
        return index < all.size() ? all.get(index) : null;
    }

    @Override
    public String getText() {
        String whole = text;
        if (whole == null) {
            whole = super.getText();
            text = whole;
        }
        return whole;
    }

    @SuppressWarnings("unchecked") // Each list is stored beside the type of its members.
    private <T extends ParseTree> List<T> childrenOf(Class<? extends T> type) {
        for (Children some = known; some != null; some = some.next()) {
            if (some.type() == type) {
                return (List<T>) some.all();
            }
        }
        List<T> all = children == null
                ? List.of()
                : children.stream().filter(type::isInstance).<T>map(type::cast).toList();
        known = new Children(type, all, known);
        return all;
    }
}
