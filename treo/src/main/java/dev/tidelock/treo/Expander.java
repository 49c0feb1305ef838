package dev.tidelock.treo;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.tidelock.model.Connector;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.NearNames;
import dev.tidelock.model.Racks;
import dev.tidelock.treo.syntax.TreoParser.ConditionalContext;
import dev.tidelock.treo.syntax.TreoParser.GroupContext;
import dev.tidelock.treo.syntax.TreoParser.InlineContext;
import dev.tidelock.treo.syntax.TreoParser.InstanceContext;
import dev.tidelock.treo.syntax.TreoParser.InstancesContext;
import dev.tidelock.treo.syntax.TreoParser.LoopContext;
import dev.tidelock.treo.syntax.TreoParser.NodeContext;
import dev.tidelock.treo.syntax.TreoParser.OtherwiseContext;
import dev.tidelock.treo.syntax.TreoParser.ParameterContext;
import dev.tidelock.treo.syntax.TreoParser.PortContext;
import dev.tidelock.treo.syntax.TreoParser.SetContext;
import dev.tidelock.treo.syntax.TreoParser.SignatureContext;
import dev.tidelock.treo.syntax.TreoParser.VariableContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Unfolds the main component into channels. */
final class Expander {
    private final Budget budget = new Budget();
    private final Terms terms = new Terms(budget);
    private final Formals formals = new Formals(terms);
    private final Predicates predicates = new Predicates(budget, terms, formals);
    private final Net net = new Net();
    private final Marks marks = new Marks();
    private final Atoms atoms = new Atoms(net, budget, terms);

    Treo.Compiled expand(Unit file, Map<String, String> params) {
        Instance main = new Instance(file.export(file.stem()), "", file.definition(file.stem()));
        try {
            bindMain(main, params);
            body(main);
        } catch (Fault fault) {
            throw Loader.inLibrary(main.component.syntax().getStart()) ? fault.usedAt(main.use) : fault;
        }
        Connector connector = net.finish(main.boundary);
        return new Treo.Compiled(
                connector,
                Stream.concat(marks.warnings().stream(), Racks.warnings(connector).stream())
                        .toList());
    }

    private void bindMain(Instance main, Map<String, String> params) {
        SignatureContext signature = main.component.syntax().signature();
        Set<String> used = new TreeSet<>();
        for (ParameterContext parameter : signature.parameter()) {
            for (String name : mainNames(parameter.variable(), main, params, used)) {
                String text = given(name, parameter, params, used);
                main.scope.put(name, Parameters.parse(parameter, name, text, main.scope));
            }
        }
        for (NodeContext node : signature.node()) {
            for (String name : mainNames(variable(node), main, params, used)) {
                main.connect(node, name, new Net.Node(name));
            }
        }
        for (String name : new TreeSet<>(params.keySet())) {
            if (!used.contains(name)) {
                throw new Fault(
                        main.use.getStart(),
                        "'" + main.component.name() + "' has no parameter '" + name + "'"
                                + NearNames.suggest(name, used));
            }
        }
    }

    /** Main has no caller from which to work out a bound, so it is given like a parameter. */
    private List<String> mainNames(
            VariableContext variable, Instance main, Map<String, String> params, Set<String> used) {
        for (String bound; (bound = formals.unknownBound(variable, main.scope)) != null; ) {
            Long value = Longs.tryParse(given(bound, variable, params, used));
            if (value == null) {
                throw new Fault(variable, "the bound '" + bound + "' must be an int");
            }
            main.scope.put(bound, new Datum.Whole(value));
        }
        return terms.names(variable, main.scope);
    }

    private static String given(String name, ParserRuleContext place, Map<String, String> params, Set<String> used) {
        String text = params.get(name);
        if (text == null) {
            throw new Fault(place, "'" + name + "' has no value; give it one with --param " + name + "=VALUE");
        }
        used.add(name);
        return text;
    }

    private void body(Instance instance) {
        InlineContext syntax = instance.component.syntax();
        if (syntax.atom() != null) {
            atoms.add(syntax.atom(), instance);
        } else {
            int firstChannel = net.channelCount();
            syntax.group().forEach(member -> group(member, instance.scope, instance));
            marks.check(instance, firstChannel);
        }
    }

    private void group(GroupContext group, Scope scope, Instance owner) {
        budget.nest(group, () -> {
            switch (group) {
                case InstancesContext several -> several.instance().forEach(use -> instantiate(use, scope, owner));
                case SetContext set -> set(set, scope, owner);
                case LoopContext loop -> {
                    List<Scope> rounds = Lists.transform(
                            terms.members(loop.term(), scope),
                            member -> scope.with(loop.ID().getText(), member));
                    repeat(loop, List.of(loop.group()), rounds, scope, owner);
                }
                case ConditionalContext conditional -> choose(conditional, scope, owner);
                default -> throw new IllegalStateException("not a group: " + group.getClass());
            }
            return group;
        });
    }

    private void set(SetContext set, Scope scope, Instance owner) {
        List<Scope> rounds = set.predicate() == null ? List.of(scope) : predicates.assignments(set.predicate(), scope);
        repeat(set, set.group(), rounds, scope, owner);
    }

    /** Where the first round shows that all of them would make too many channels, the others are not tried. */
    private void repeat(GroupContext place, List<GroupContext> body, List<Scope> rounds, Scope outer, Instance owner) {
        int before = net.channelCount();
        boolean first = true;
        for (Scope round : rounds) {
            body.forEach(member -> group(member, round, owner));
            if (first) {
                first = false;
                long foreseen = before + (long) (net.channelCount() - before) * rounds.size();
                if (foreseen > ConnectorLimits.CHANNELS && Rounds.areAlike(body, rounds, outer)) {
                    Net.limitChannels(foreseen, place);
                }
            }
        }
    }

    private void choose(ConditionalContext conditional, Scope scope, Instance owner) {
        if (predicates.holds(conditional.predicate(), scope)) {
            group(conditional.group(), scope, owner);
            return;
        }
        for (OtherwiseContext branch = conditional.otherwise(); branch != null; branch = branch.otherwise()) {
            if (branch.predicate() == null || predicates.holds(branch.predicate(), scope)) {
                group(branch.group(), scope, owner);
                return;
            }
        }
    }

    private void instantiate(InstanceContext use, Scope scope, Instance owner) {
        Instance instance = owner.child(component(use, scope), use);
        List<Datum> arguments = terms.splice(use.term(), scope);
        List<Net.Node> nodes = new ArrayList<>();
        for (PortContext port : use.ports().port()) {
            terms.names(port.variable(), scope).forEach(name -> nodes.add(owner.node(name)));
            Budget.limit(nodes.size(), Budget.MAX_MEMBERS, use, "ports of one instance");
        }
        budget.spend(Budget.STEPS_AN_INSTANCE + nodes.size(), use);
        try {
            bindArguments(instance, arguments, use);
            bindNodes(instance, nodes, use);
            body(instance);
        } catch (Fault fault) {
            throw fault.usedAt(use);
        }
    }

    private Datum.Component component(InstanceContext use, Scope scope) {
        if (use.inline() != null) {
            return new Datum.Component("inline", use.inline(), scope, false);
        }
        Datum value = terms.read(use.variable(), scope);
        if (value instanceof Datum.Component component) {
            return component;
        }
        throw new Fault(use.variable(), "this is " + value.kind() + ", not a component");
    }

    private void bindArguments(Instance instance, List<Datum> arguments, InstanceContext use) {
        List<ParameterContext> parameters =
                instance.component.syntax().signature().parameter();
        List<VariableContext> variables = Lists.transform(parameters, ParameterContext::variable);
        boolean fits = formals.match(variables, arguments, instance.scope, (formal, name, argument) -> {
            if (instance.scope.put(name, Parameters.check(parameters.get(formal), argument, use)) != null) {
                throw new Fault(parameters.get(formal), "'" + name + "' already has a value in this signature");
            }
        });
        if (!fits) {
            throw misfit(instance, "<%s>", variables, arguments.size(), "argument", use);
        }
    }

    private void bindNodes(Instance instance, List<Net.Node> nodes, InstanceContext use) {
        List<NodeContext> declared = instance.component.syntax().signature().node();
        List<VariableContext> variables = Lists.transform(declared, Expander::variable);
        if (!formals.match(
                variables,
                nodes,
                instance.scope,
                (formal, name, node) -> instance.connect(declared.get(formal), name, node))) {
            throw misfit(instance, "(%s)", variables, nodes.size(), "port", use);
        }
    }

    private static Fault misfit(
            Instance instance,
            String brackets,
            List<VariableContext> wanted,
            int given,
            String noun,
            InstanceContext use) {
        String names = wanted.stream().map(VariableContext::getText).collect(Collectors.joining(", "));
        return new Fault(
                use,
                "'" + instance.component.name() + "' takes " + brackets.replace("%s", names) + ", but is given " + given
                        + " " + noun + (given == 1 ? "" : "s"));
    }

    private static VariableContext variable(NodeContext node) {
        if (node.variable() == null) {
            throw new Fault(node, "this node needs a name");
        }
        return node.variable();
    }
}
