package dev.tidelock.engine.fold;

import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Replaces each {@link Branch} in what a fragment offers by a {@link Fold}. Every leader does so as it builds a region, and nothing
 * of it is stored. A fragment cannot plan steps through its own folds, so it folds only if it is a leaf of every tree, or {@linkplain Fragment#relaysOnly relays only}.
 */
public final class Folding {
    private Folding() {}

    /** To be called when the region has its ends, and before rounds are recovered. */
    public static void apply(Region region) {
        Fragment fragment = region.own.fragment;
        if (region.isMesh() || (!isAlwaysLeaf(fragment) && !fragment.relaysOnly())) {
            return;
        }
        List<Branch> branches = Branch.in(fragment, end -> mayHide(region, end)).stream()
                .filter(branch -> branch.isWorthFolding() && (branch.kind().source() || Outlet.fits(branch)))
                .toList();
        if (branches.isEmpty()) {
            return;
        }
        List<LiveEnd> offered = new ArrayList<>();
        branches.forEach(branch -> offered.add(fold(region, branch, offered.size())));
        region.own.ends.stream().filter(end -> end.fold == null).forEach(offered::add);
        for (int index = 0; index < offered.size(); index++) {
            offered.get(index).offeredIndex = index;
        }
        region.own.offerAs(reduce(region.own, branches, offered), offered);
    }

    /** Ranks grow with the distance from the first root, so its one neighbour outranks it. */
    private static boolean isAlwaysLeaf(Fragment fragment) {
        return fragment.rank() > 0
                && fragment.cuts().stream().map(Cut::neighbour).distinct().count() == 1;
    }

    private static boolean mayHide(Region region, End port) {
        return !port.lossy()
                && !port.stamps()
                && !region.part.store.savesAt(port.name())
                && !port.name().equals(Connector.DEAD_LETTER);
    }

    private static Fold fold(Region region, Branch branch, int index) {
        List<OwnEnd> ports = branch.ends().stream()
                .map(end -> (OwnEnd) region.own.ends.get(end))
                .toList();
        String name = Explanation.foldName(ports.getFirst().definition.name(), ports.size());
        End definition = new End(branch.kind(), name, branch.cut().node(), false, null);
        Fold fold = branch.kind().source()
                ? new SourceFold(definition, region, index, ports, branch)
                : new SinkFold(definition, region, index, ports, branch);
        for (OwnEnd port : ports) {
            port.fold = fold;
            port.custody = Custody.ABOVE;
        }
        return fold;
    }

    private static Fragment reduce(Piece own, List<Branch> branches, List<LiveEnd> offered) {
        Fragment fragment = own.fragment;
        BitSet hidden = new BitSet();
        branches.forEach(branch -> branch.nodes().forEach(node -> hidden.set(node.index)));
        Map<Integer, Integer> numbers = new LinkedHashMap<>();
        UnaryOperator<Integer> number =
                node -> node == End.NO_NODE ? node : numbers.computeIfAbsent(node, _ -> numbers.size());
        List<End> ends = new ArrayList<>();
        List<Fragment.Atom> atoms = new ArrayList<>();
        for (LiveEnd live : offered) {
            End end = live.definition;
            int node = number.apply(end.node());
            if (live instanceof SourceFold fold && fold.offersFailures()) {
                int inner = number.apply(branches.get(fold.index).nodes().getLast().index);
                atoms.add(new Fragment.Atom(new Primitive.ResultCheck(), List.of(inner), List.of(node), List.of()));
                node = inner;
            }
            ends.add(end.at(node));
        }
        fragment.atoms().stream()
                .filter(atom -> atom.inputs().stream().noneMatch(hidden::get))
                .map(atom -> new Fragment.Atom(
                        atom.primitive(),
                        atom.inputs().stream().map(number).toList(),
                        atom.outputs().stream().map(number).toList(),
                        atom.cells().stream()
                                .map(cell -> own.ends.get(cell).offeredIndex)
                                .toList()))
                .forEach(atoms::add);
        List<Cut> cuts = fragment.cuts().stream()
                .map(cut -> new Cut(cut.wire(), number.apply(cut.node()), cut.outgoing(), cut.neighbour()))
                .toList();
        List<String> names =
                numbers.keySet().stream().map(fragment.nodes()::get).toList();
        return new Fragment(fragment.region(), fragment.shard(), fragment.rank(), names, atoms, ends, cuts);
    }
}
