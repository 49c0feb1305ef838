package dev.tidelock.treo;

import com.google.common.base.Ascii;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Expectations;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Times;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** The primitives behind the library's {@code #BUILTIN} bodies. */
final class Builtins {
    private Builtins() {}

    static Primitive make(Instance instance, CelSource cel) {
        ParserRuleContext use = instance.use;
        Primitive primitive = switch (instance.component.name()) {
            case "sync" -> new Primitive.Sync();
            case "stamp" -> new Primitive.Stamp();
            case "syncdrain" -> new Primitive.SyncDrain();
            case "asyncdrain" -> new Primitive.AsyncDrain();
            case "syncspout" -> new Primitive.SyncSpout();
            case "lossy" -> new Primitive.Lossy();
            case "prioritymerger" -> new Primitive.PriorityMerger();
            case "xrouter" -> router(instance);
            case "filter" -> new Primitive.Filter(expression(instance, "condition", cel));
            case "expect" ->
                new Primitive.Filter(cel.check(
                        Expectations.condition(expression(instance, "condition", cel)), List.of("value"), use));
            case "transformer" -> new Primitive.Transformer(expression(instance, "expression", cel));
            case "fifo" -> new Primitive.Fifo(places(instance), List.of());
            case "delay" -> new Primitive.Delay(millis(instance, "time", 0), places(instance));
            case "log" -> new Primitive.Log(millis(instance, "time", 0), places(instance));
            case "join" -> join(instance, cel, false);
            case "cancellablejoin" -> join(instance, cel, true);
            case "jobs" -> jobs(instance, cel, false);
            case "cancellablejobs" -> jobs(instance, cel, true);
            case "mailbox" ->
                new Primitive.Mailbox(expression(instance, "to", cel), millis(instance, "time", 0), places(instance));
            case "cancellablebag" -> new Primitive.Bag(expression(instance, "key", cel), places(instance));
            case "bag" -> new Primitive.Bag(places(instance));
            case "pool" ->
                new Primitive.Pool(
                        expression(instance, "id", cel),
                        cel.check(text(instance, "fits"), Guard.Fits.VARIABLES, use),
                        places(instance));
            case "fifofull" ->
                new Primitive.Fifo(1, List.of(argument(instance, "v").toItem(use)));
            default -> throw new IllegalStateException("no primitive " + instance.component.name());
        };
        if (!(primitive instanceof Primitive.Transformer
                        || primitive instanceof Primitive.Stamp
                        || primitive instanceof Primitive.Join
                        || primitive instanceof Primitive.Log
                        || (primitive instanceof Primitive.Keyed keyed && keyed.cancels())
                        || primitive instanceof Primitive.Pool
                        || primitive instanceof Primitive.Jobs)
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

    private static Primitive join(Instance instance, CelSource cel, boolean cancels) {
        int inputs = instance.marked("?").size() - (cancels ? 1 : 0);
        if (inputs == 0) {
            throw new Fault(instance.use, "a join needs at least one input");
        }
        Budget.limit(inputs, ConnectorLimits.JOIN_INPUTS, instance.use, "inputs of a join");
        return new Primitive.Join(
                expression(instance, "key", cel), millis(instance, "time", 0), places(instance), inputs, cancels);
    }

    private static Primitive jobs(Instance instance, CelSource cel, boolean cancels) {
        long tries = ((Datum.Whole) argument(instance, "tries")).value();
        if (tries < 1) {
            throw new Fault(instance.use, "a job needs at least one try, but is given " + tries);
        }
        Budget.limit(tries, ConnectorLimits.TRIES, instance.use, "tries of a job");
        if (cancels && text(instance, "key").isEmpty()) {
            throw new Fault(instance.use, "jobs are cancelled by their key, so it cannot be empty");
        }
        String key = text(instance, "key").isEmpty() ? "" : expression(instance, "key", cel);
        return new Primitive.Jobs(key, millis(instance, "lease", 1), (int) tries, places(instance), cancels);
    }

    private static int places(Instance instance) {
        long capacity = ((Datum.Whole) argument(instance, "k")).value();
        String buffer = instance.component.name().equals("fifo") ? "a fifo" : "a buffer";
        if (capacity < 1) {
            throw new Fault(instance.use, buffer + " needs at least one place, but is given " + capacity);
        }
        Budget.limit(capacity, ConnectorLimits.FIFO_PLACES, instance.use, "places in " + buffer);
        return (int) capacity;
    }

    private static long millis(Instance instance, String parameter, long least) {
        String text = text(instance, parameter);
        long millis = Times.parse(text).orElse(-1);
        if (millis < least || millis > ConnectorLimits.MILLIS) {
            throw new Fault(
                    instance.use,
                    "the %s \"%s\" must be from %s to %s, written like \"250ms\", \"30s\", \"5m\", \"2h\" or \"7d\""
                            .formatted(
                                    parameter,
                                    Ascii.truncate(text, 40, "..."),
                                    Times.format(least),
                                    Times.format(ConnectorLimits.MILLIS)));
        }
        return millis;
    }

    private static String expression(Instance instance, String parameter, CelSource cel) {
        return cel.check(text(instance, parameter), List.of("value"), instance.use);
    }

    private static String text(Instance instance, String parameter) {
        return ((Datum.Text) argument(instance, parameter)).value();
    }

    private static Datum argument(Instance instance, String parameter) {
        return Terms.lookUp(parameter, instance.use, instance.scope);
    }
}
