package dev.tidelock.treo;

import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Primitive;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** The primitives behind the library's {@code #BUILTIN} bodies. */
final class Builtins {
    private Builtins() {}

    static Primitive make(Instance instance, CelSource cel) {
        ParserRuleContext use = instance.use;
        Primitive primitive = switch (instance.component.name()) {
            case "sync" -> new Primitive.Sync();
            case "syncdrain" -> new Primitive.SyncDrain();
            case "asyncdrain" -> new Primitive.AsyncDrain();
            case "syncspout" -> new Primitive.SyncSpout();
            case "lossy" -> new Primitive.Lossy();
            case "prioritymerger" -> new Primitive.PriorityMerger();
            case "xrouter" -> router(instance);
            case "filter" -> new Primitive.Filter(expression(instance, "condition", cel));
            case "transformer" -> new Primitive.Transformer(expression(instance, "expression", cel));
            case "fifo" -> fifo(((Datum.Whole) argument(instance, "k")).value(), use);
            case "fifofull" ->
                new Primitive.Fifo(1, List.of(argument(instance, "v").toItem(use)));
            default -> throw new IllegalStateException("no primitive " + instance.component.name());
        };
        if (!(primitive instanceof Primitive.Transformer)
                && !instance.marked("?").isEmpty()
                && !instance.marked("!").isEmpty()) {
            Net.Node first = instance.boundary.getFirst().node();
            instance.boundary.forEach(end -> first.shareType(end.node(), use));
        }
        return primitive;
    }

    private static Primitive router(Instance instance) {
        if (instance.marked("!").isEmpty()) {
            throw new Fault(instance.use, "a router needs at least one output");
        }
        return new Primitive.Router();
    }

    private static Primitive fifo(long capacity, ParserRuleContext use) {
        if (capacity < 1) {
            throw new Fault(use, "a fifo needs at least one place, but is given " + capacity);
        }
        Budget.limit(capacity, ConnectorLimits.FIFO_PLACES, use, "places in a fifo");
        return new Primitive.Fifo((int) capacity, List.of());
    }

    private static String expression(Instance instance, String parameter, CelSource cel) {
        String expression = ((Datum.Text) argument(instance, parameter)).value();
        return cel.check(expression, List.of("value"), instance.use);
    }

    private static Datum argument(Instance instance, String parameter) {
        return Terms.lookUp(parameter, instance.use, instance.scope);
    }
}
