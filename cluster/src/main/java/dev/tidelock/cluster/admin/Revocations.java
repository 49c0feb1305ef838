package dev.tidelock.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Doorkeeper;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.join.ViewKeeper;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The tokens that this server refuses: those that the catalog revokes, and those in its own file. */
public final class Revocations {
    private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(20);
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final int SHOWN = 3;

    /** @param source a server whose view has the revocation */
    record Order(String token, String source) {}

    record Tokens(Set<String> ids) {}

    private static final Method<Order, Boolean> ENFORCE =
            new Method<>("enforce-revocation", Order.class, Boolean.class);
    private static final Method<String, Boolean> HOLD = new Method<>("hold-revocation", String.class, Boolean.class);
    private static final Method<Boolean, Tokens> LIST = new Method<>("revoked-tokens", Boolean.class, Tokens.class);

    private final String self;
    private final CatalogView view;
    private final ViewKeeper viewKeeper;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Supplier<Doorkeeper> doorkeeper;
    private final HeldRevocations held;
    private volatile ImmutableSet<String> inCatalog;

    // Guarded by this.
    private Object source = new Object();

    /** @param stored counts for as long as the view is held back, so that no revoked token can {@code adopt} */
    public Revocations(
            String self,
            Catalog stored,
            CatalogView view,
            ViewKeeper viewKeeper,
            Calls calls,
            LeaderCalls leaders,
            Supplier<Doorkeeper> doorkeeper) {
        this.self = self;
        this.view = view;
        this.viewKeeper = viewKeeper;
        this.calls = calls;
        this.leaders = leaders;
        this.doorkeeper = doorkeeper;
        held = new HeldRevocations(view, calls, leaders);
        inCatalog = ImmutableSet.copyOf(stored.revokedTokens().rows().keySet());
    }

    public void serve(Copies copies) {
        view.onChange(this::followView);
        calls.serve(LIST, _ -> new Tokens(refused()));
        calls.serve(HOLD, this::hold);
        calls.serve(ENFORCE, order -> enforce(order, copies));
    }

    /** With those that are {@linkplain HeldRevocations held} for it. The same object until there is news, and cheap enough to ask for at each request. */
    public Set<String> inCatalog() {
        return inCatalog;
    }

    /** Equal on the servers that refuse the same tokens. */
    public long digest() {
        return refused().stream()
                .mapToLong(id ->
                        Hashing.farmHashFingerprint64().hashString(id, UTF_8).asLong())
                .sum();
    }

    private Set<String> refused() {
        return Sets.union(inCatalog, doorkeeper.get().listedTokens());
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void followView() {
        var table = view.get().revokedTokens();
        if (view.known() && table != source) {
            source = table;
            inCatalog = Sets.union(table.rows().keySet(), held.tokens()).immutableCopy();
        }
    }

    private synchronized boolean hold(String token) {
        held.add(token);
        inCatalog = Sets.union(inCatalog, held.tokens()).immutableCopy();
        return true;
    }

    /** For a request that does not wait for the catalog. */
    Revoke.Reply holdAt(List<String> members, String token) {
        return reply(token, members, server -> calls.call(server, HOLD, token, PATIENCE));
    }

    /** It can be repeated, and a late copy does no harm, so it needs no version. */
    Revoke.Reply revoke(Revoke request) {
        if (view.get().level() < Levels.TYPED) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "the catalog keeps revocations only after `upgrade --finish`; until then, add the id to every server's revoked.txt");
        }
        String token = request.jti();
        leaders.call(Shard.CATALOG, Controller.REVOKE, request, CATALOG_PATIENCE);
        view.update(version -> leaders.call(Shard.CATALOG, Controller.CONFIRM, version, CATALOG_PATIENCE));
        return reply(
                token, view.get().memberIds(), server -> calls.call(server, ENFORCE, new Order(token, self), PATIENCE));
    }

    private Revoke.Reply reply(String token, List<String> members, Function<String, Boolean> tell) {
        Set<String> refusing = calls.answers(members, tell).keySet();
        return new Revoke.Reply(
                token,
                List.copyOf(refusing),
                members.stream().filter(server -> !refusing.contains(server)).toList());
    }

    private boolean enforce(Order order, Copies copies) {
        if (!inCatalog.contains(order.token())) {
            viewKeeper.fetchFrom(List.of(order.source()), PATIENCE);
            followView();
        }
        if (!inCatalog.contains(order.token())) {
            throw Waiting.unavailable("server " + self + " has yet to learn of the revocation");
        }
        Waiting.result(doorkeeper.get().turnOut(order.token()), PATIENCE, () -> "the token's streams have yet to end");
        // A term that ends meanwhile is no matter, since a new leader checks the saved requests before its first step.
        var _ = calls.answers(
                copies.led(),
                shard -> Waiting.result(copies.requireHost(shard).<Boolean>ask((engine, done) -> {
                    engine.admin().checkTokens();
                    done.complete(true);
                })));
        return true;
    }

    /** What an operator should mend, given each server's {@link #digest}. */
    Optional<String> difference(Map<String, Long> digests) {
        Map<Long, List<String>> camps = digests.keySet().stream()
                .sorted()
                .collect(Collectors.groupingBy(digests::get, TreeMap::new, Collectors.toList()));
        if (camps.size() < 2) {
            return Optional.empty();
        }
        Map<List<String>, Set<String>> refused = calls.answers(
                camps.values(),
                camp -> calls.call(camp.getFirst(), LIST, true, PATIENCE).ids());
        Set<String> disputed = new TreeSet<>();
        refused.values().forEach(disputed::addAll);
        disputed.removeIf(id -> refused.values().stream().allMatch(ids -> ids.contains(id)));
        if (disputed.isEmpty() && refused.size() == camps.size()) {
            // They were asked while a revocation spread.
            return Optional.empty();
        }
        String examples = disputed.stream()
                .limit(SHOWN)
                .map(id -> " Token " + id + " still works at " + accepting(refused, id) + ".")
                .collect(Collectors.joining());
        String remedy = view.get().level() < Levels.TYPED
                ? "Give every server the same revoked.txt"
                : "Run `tidelock credentials revoke ID` for each";
        return Optional.of("the servers differ on which tokens are revoked." + examples + " " + remedy);
    }

    private static String accepting(Map<List<String>, Set<String>> refused, String id) {
        return Maps.filterValues(refused, ids -> !ids.contains(id)).keySet().stream()
                .flatMap(List::stream)
                .sorted()
                .collect(Collectors.joining(", "));
    }
}
