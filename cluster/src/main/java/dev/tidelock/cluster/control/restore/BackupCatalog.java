package dev.tidelock.cluster.control.restore;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Definitions;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Digests;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.model.PlacementRule;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A backup's catalog, with its sites under their new names. {@link Restores} and {@link RestorePlan} read it. */
final class BackupCatalog {
    private final CatalogMachine.Entry whole;
    private final Definitions definitions;
    private final Map<String, String> newSites;

    BackupCatalog(ByteString snapshot, Map<String, String> newSites) {
        try {
            this.whole = Codec.read(snapshot, CatalogMachine.Entry.class);
        } catch (UncheckedIOException e) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "the backup's catalog cannot be read: " + e.getMessage());
        }
        definitions = Definitions.of(whole);
        this.newSites = newSites;
    }

    /** As it was captured. */
    Catalog catalog() {
        return whole.delta();
    }

    String siteOf(Shard shard) {
        return renamed(shard.site());
    }

    Set<Long> definedLayouts() {
        return definitions.layouts();
    }

    Definition definition(long layout) {
        Definition old = requireNonNull(definitions.get(layout));
        List<PlacementRule> rules = old.placement().stream()
                .map(rule -> rule.site() == null
                        ? rule
                        : new PlacementRule(rule.nodes(), renamed(rule.site()), rule.durability(), rule.spread()))
                .toList();
        return new Definition(old.connector(), rules, old.plan(), old.intent());
    }

    /** Each at the stage at which it was caught, from which the new cluster goes on. */
    List<Deployment> deployments() {
        return catalog().deployments().stream()
                .map(row -> row.withLayouts(this::restored))
                .toList();
    }

    /** The shards that have, or are about to have, a part of any connector. */
    Set<Integer> namedShards() {
        return catalog().deployments().stream()
                .flatMap(row -> row.shards().stream())
                .collect(Collectors.toSet());
    }

    /** The shards that are at a site which the rules of one of their connectors name. */
    Set<Integer> pinnedShards() {
        Set<Integer> pinned = new HashSet<>();
        for (Deployment row : catalog().deployments().stream().toList()) {
            Set<String> sites = row.layouts().stream()
                    .filter(layout -> definitions.has(layout.id()))
                    .flatMap(layout -> definition(layout.id()).placement().stream())
                    .flatMap(rule -> Stream.ofNullable(rule.site()))
                    .collect(Collectors.toSet());
            row.shards().stream()
                    .filter(id -> sites.contains(siteOf(shard(id))))
                    .forEach(pinned::add);
        }
        return pinned;
    }

    Shard shard(int id) {
        return requireNonNull(catalog().shards().get(id));
    }

    private String renamed(String site) {
        return newSites.getOrDefault(site, site);
    }

    /** The server at which an operator kept it was one of the old cluster. */
    private Layout restored(Layout layout) {
        Layout released = layout.withKeptAt(null);
        if (newSites.isEmpty() || !definitions.has(layout.id())) {
            return released;
        }
        Definition definition = definition(layout.id());
        return released.withDigest(Digests.ofDeploy(
                Digests.ofMeaning(definition.connector()),
                definition.placement(),
                definition.plan().settings()));
    }
}
