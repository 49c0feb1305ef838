package dev.tidelock.treo;

import dev.tidelock.model.NearNames;
import org.antlr.v4.runtime.ParserRuleContext;

/** A name with no value. Predicates and signatures catch it to find the order in which names get their values. */
final class Unbound extends Fault {
    private static final long serialVersionUID = 1L;

    private final String name;
    private final transient Scope scope;

    Unbound(ParserRuleContext place, String name, Scope scope) {
        super(place, "");
        this.name = name;
        this.scope = scope;
    }

    String name() {
        return name;
    }

    // Worked out late, because most of these are caught and never shown.
    @Override
    public String getMessage() {
        String advice = Loader.library().defines(name)
                ? "; add 'import reo." + name + ";'"
                : NearNames.suggest(name, scope.visibleNames());
        return "'" + name + "' is not defined" + advice;
    }
}
