package dev.tidelock.compiler.compare;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the holders of two connectors. A pair has the same owners, and is made on the strongest evidence that leaves no
 * choice. Then every pair is dropped that might hand items to somebody else.
 */
final class Pairing {
    static final String GONE = "is not in the new connector";

    /** What two holders must have in common. Null if it does not apply to this one. */
    private interface Evidence {
        @Nullable
        Object of(Profile profile);
    }

    private record Service(String sort, boolean read, long owners) {
        static Service of(Profile profile) {
            return new Service(profile.sort(), !profile.takes().isEmpty(), profile.owners().digest);
        }
    }

    private final List<Profile> old;
    private final List<Profile> next;
    private final int views;
    private final IdentityHashMap<Profile, Profile> partners = new IdentityHashMap<>();
    private final IdentityHashMap<Profile, String> doubts = new IdentityHashMap<>();

    /** The services, and the places in circuits, of the new holders that have no partner. */
    private final Set<Object> vacancies = new HashSet<>();

    Pairing(List<Profile> old, List<Profile> next) {
        this.old = old;
        this.next = next;
        views = old.isEmpty() ? 0 : old.getFirst().surroundings().size();
        pair(profile -> profile.isRack() ? profile.sort() : null);
        pairKeyed(Profile::times);
        pairKeyed(profile -> profile.mainName().isEmpty() ? null : profile.mainName());
        pairUnchanged();
        pairEdited();
        // Its author has joined a named node to more of the ports that were there, or to fewer.
        pair(profile -> profile.mainName().isEmpty() || !profile.takes().hasCommon()
                ? null
                : List.of(profile.mainName(), profile.wayIn()));
        if (views == Surroundings.VIEWS) {
            // What only let others through has got its first reader.
            pair(profile -> !profile.takes().hasCommon() && profile.gates().hasCommon()
                    ? List.of(profile.sort(), profile.wayIn(), profile.gates().digest)
                    : null);
        }
        dropDoubtful();
        alone(next).forEach(profile -> {
            vacancies.add(Service.of(profile));
            vacancies.addAll(profile.places());
        });
    }

    @Nullable
    Profile partner(Profile profile) {
        return partners.get(profile);
    }

    /** The end of a sentence about an old holder with no partner. */
    String whyAlone(Profile profile) {
        boolean contested = profile.owners().hasCommon()
                && (vacancies.contains(Service.of(profile))
                        || profile.places().stream().anyMatch(vacancies::contains));
        return doubts.getOrDefault(profile, contested ? "has no clear successor in the new connector" : GONE);
    }

    /** Keyed buffers side by side may differ in nothing but their times. */
    private void pairKeyed(Evidence evidence) {
        List<Evidence> places = List.of(
                Profile::likeness,
                profile -> List.of(profile.wayIn(), profile.wayOut()),
                Profile::wayIn,
                Profile::wayOut);
        for (Evidence place : places) {
            pairWithinService(profile -> profile.keyed() == null || evidence.of(profile) == null
                    ? null
                    : Arrays.asList(evidence.of(profile), place.of(profile), profile.puts().digest));
        }
    }

    private void pairUnchanged() {
        pairWithinService(Profile::likeness);
        pairCircuits();
        for (int view = 0; view < views; view++) {
            int chosen = view;
            pairWithinService(profile -> List.of(
                    profile.wayIn(), profile.wayOut(), profile.surroundings().get(chosen)));
        }
        pairWithinService(profile ->
                List.of(profile.wayIn(), profile.wayOut(), profile.holder().capacity()));
        pairWithinService(profile -> List.of(profile.wayIn(), profile.wayOut()));
    }

    /** The places of a circuit that is not edited itself all find their partners at once. */
    private void pairCircuits() {
        for (int view = 0; view < Circuits.VIEWS; view++) {
            int chosen = view;
            Evidence place = profile -> profile.places().isEmpty()
                    ? null
                    : List.of(profile.sort(), profile.places().get(chosen));
            pairWithinService(place);
            // All views but the last have the names of ports in them.
            if (view < Circuits.VIEWS - 1) {
                pair(place);
            }
        }
    }

    /** With the same way out, an item arrives as it would have. With the same way in, it could have got there. */
    private void pairEdited() {
        pairWithinService(
                profile -> profile.mainName().isEmpty() ? null : List.of(profile.mainName(), profile.wayIn()));
        pairWithinService(profile -> List.of(profile.wayOut(), profile.puts().digest));
        pairWithinService(Profile::wayIn);
        pairWithinService(Profile::wayOut);
        for (int view = 0; view < views; view++) {
            int chosen = view;
            pairWithinService(profile -> profile.surroundings().get(chosen));
        }
        pairWithinService(profile -> profile.mainName().isEmpty() ? null : profile.mainName());
        Function<Profile, Object> route = profile -> List.of(Service.of(profile), profile.puts().digest);
        Multiset<Object> routes = tally(route);
        // Each is its connector's only one between those ports.
        pair(profile -> routes.count(route.apply(profile)) == 2 ? route.apply(profile) : null);
    }

    private void pairWithinService(Evidence evidence) {
        pair(profile -> {
            Object key = evidence.of(profile);
            return key == null ? null : List.of(Service.of(profile), key);
        });
    }

    private void pair(Evidence evidence) {
        Map<Object, List<Profile>> candidates = group(next, evidence);
        group(old, evidence).forEach((key, claimants) -> {
            List<Profile> heirs = candidates.get(key);
            if (heirs != null && areAlike(claimants) && areAlike(heirs)) {
                for (int index = 0; index < Math.min(claimants.size(), heirs.size()); index++) {
                    partners.put(claimants.get(index), heirs.get(index));
                    partners.put(heirs.get(index), claimants.get(index));
                }
            }
        });
    }

    private Map<Object, List<Profile>> group(List<Profile> side, Evidence evidence) {
        Map<Object, List<Profile>> groups = new HashMap<>();
        for (Profile profile : alone(side)) {
            Object key = evidence.of(profile);
            if (key != null) {
                // A bag or pool has no heir but one of its own name.
                groups.computeIfAbsent(
                                profile.isRack()
                                        ? List.of(
                                                key,
                                                profile.sort(),
                                                profile.holder().name())
                                        : key,
                                _ -> new ArrayList<>(1))
                        .add(profile);
            }
        }
        return groups;
    }

    /** Over both connectors. */
    private Multiset<Object> tally(Function<Profile, Object> trait) {
        return HashMultiset.create(Iterables.transform(Iterables.concat(old, next), trait::apply));
    }

    private Iterable<Profile> alone(List<Profile> side) {
        return Iterables.filter(side, profile -> !partners.containsKey(profile));
    }

    private static boolean areAlike(List<Profile> profiles) {
        return profiles.size() == 1
                || profiles.stream()
                                .map(Profile::likeness)
                                .collect(Collectors.toSet())
                                .size()
                        == 1;
    }

    private void dropDoubtful() {
        Function<Profile, Object> wayIn = profile -> List.of(profile.sort(), profile.wayIn());
        Function<Profile, Object> wayOut =
                profile -> List.of(profile.sort(), profile.wayOutShape(), profile.puts().digest);
        doubtShifts(wayIn, wayOut);
        doubtShifts(wayOut, wayIn);
        for (Profile profile : old) {
            Profile heir = partners.get(profile);
            if (heir != null && changesHands(profile, heir)) {
                doubts.put(profile, profile.owners().hasCommon() ? "would serve other ports than before" : GONE);
            }
        }
        doubts.keySet().forEach(profile -> partners.remove(partners.remove(profile)));
    }

    /**
     * A list of tenants that is mapped to {@code out[1..n]} moves them to other ports when one comes or goes. That looks
     * like an edit at each port, but what a port has lost turns up at another, or what it has gained was at another.
     *
     * @param proof clears a pair that is alone in having it
     */
    private void doubtShifts(Function<Profile, Object> trait, Function<Profile, Object> proof) {
        SetMultimap<Object, Service> lost = unshared(old, trait);
        SetMultimap<Object, Service> gained = unshared(next, trait);
        Multiset<Object> proofs = tally(proof);
        for (Profile profile : old) {
            Profile heir = partners.get(profile);
            if (heir != null
                    && !trait.apply(profile).equals(trait.apply(heir))
                    && !(proof.apply(profile).equals(proof.apply(heir)) && proofs.count(proof.apply(heir)) == 2)
                    && (hasOther(gained.get(trait.apply(profile)), heir)
                            || hasOther(lost.get(trait.apply(heir)), profile))) {
                doubts.put(profile, "may belong to its ports or to its channels, which the change takes apart");
            }
        }
    }

    /** By trait, the services of the holders whose partners do not have it. */
    private SetMultimap<Object, Service> unshared(List<Profile> side, Function<Profile, Object> trait) {
        SetMultimap<Object, Service> services = HashMultimap.create();
        for (Profile profile : side) {
            Profile partner = partners.get(profile);
            if (partner == null || !trait.apply(partner).equals(trait.apply(profile))) {
                services.put(trait.apply(profile), Service.of(profile));
            }
        }
        return services;
    }

    private static boolean hasOther(Set<Service> services, Profile profile) {
        return services.size() > (services.contains(Service.of(profile)) ? 1 : 0);
    }

    /** A port may join those that it serves or leave them, but not take the place of another. */
    private static boolean changesHands(Profile before, Profile after) {
        boolean firstReader =
                before.takes().isEmpty() && !after.takes().hasCommon() && before.gates().digest == after.gates().digest;
        boolean otherReaders = !firstReader
                && before.owners().exceeds(after.owners())
                && after.owners().exceeds(before.owners());
        boolean otherGates = before.gates().hasStranger && after.gates().hasStranger;
        boolean otherWriters = before.puts().hasStranger && after.puts().hasStranger;
        boolean sameName = !before.mainName().isEmpty() && before.mainName().equals(after.mainName());
        return otherReaders || (otherGates && !sameName) || (otherWriters && before.wayOut() != after.wayOut());
    }
}
