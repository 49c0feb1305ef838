package dev.tidelock.treo;

import dev.tidelock.model.NearNames;
import dev.tidelock.model.Primitive;
import dev.tidelock.treo.syntax.TreoParser.AtomContext;
import dev.tidelock.treo.syntax.TreoParser.AutomatonContext;
import dev.tidelock.treo.syntax.TreoParser.PartContext;
import dev.tidelock.treo.syntax.TreoParser.ServiceContext;
import java.util.List;

/** Gives meaning to an atomic body: a service, a rule-based automaton, or a primitive of the library. */
final class Atoms {
    private final Net net;
    private final Budget budget;
    private final Terms terms;
    private final CelSource cel = new CelSource();

    Atoms(Net net, Budget budget, Terms terms) {
        this.net = net;
        this.budget = budget;
        this.terms = terms;
    }

    void add(AtomContext atom, Instance instance) {
        for (Instance.Boundary end : instance.boundary) {
            if (!end.mark().equals("?") && !end.mark().equals("!")) {
                throw new Fault(end.syntax(), "a port of an atomic component needs ? (it reads) or ! (it writes)");
            }
        }
        List<AutomatonContext> automata = atom.getRuleContexts(AutomatonContext.class);
        if (atom.part().stream().anyMatch(Atoms::isService)) {
            net.addService(instance);
        } else if (automata.size() > 1) {
            throw new Fault(automata.get(1).getStart(), "a component has at most one #RBA part");
        } else if (automata.size() == 1) {
            addChannel(new RuleAutomaton(instance, budget, cel).read(automata.getFirst(), terms), instance);
        } else if (Loader.inLibrary(atom.getStart())) {
            addChannel(Builtins.make(instance, cel), instance);
        } else {
            String tag = atom.part(0).getStart().getText();
            String near = NearNames.suggest(tag, List.of("#RBA", "#JAVA"));
            throw new Fault(
                    atom.part(0).getStart(),
                    "a " + tag + " body cannot be run; write its behaviour as #RBA rules or with the library's"
                            + " channels, or write #JAVA \"name\" for an outside service" + near);
        }
    }

    private void addChannel(Primitive primitive, Instance instance) {
        if (primitive instanceof Primitive.Pool pool) {
            addPool(pool, instance);
        } else {
            net.addChannel(primitive, instance, nodes(instance, "?"), nodes(instance, "!"));
        }
        budget.channelMade();
    }

    private void addPool(Primitive.Pool pool, Instance instance) {
        Net.Node held = instance.node("held");
        instance.node("got").shareType(instance.node("add"), instance.use);
        net.addChannel(pool, instance, List.of(instance.node("add"), instance.node("remove")), List.of(held));
        net.addChannel(pool.picker(), instance, List.of(instance.node("ask"), held), nodes(instance, "!"));
    }

    private static List<Net.Node> nodes(Instance instance, String mark) {
        return instance.marked(mark).stream().map(Instance.Boundary::node).toList();
    }

    private static boolean isService(PartContext part) {
        return part instanceof ServiceContext
                || (part instanceof AutomatonContext automaton
                        && automaton.language != null
                        && automaton.language.getText().equals("Java"));
    }
}
