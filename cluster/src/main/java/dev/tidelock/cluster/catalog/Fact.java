package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.tidelock.net.Levels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A kind of thing that the catalog knows besides its servers, shards and deployments. Each kind has a table in {@link Facts}, so a
 * constant here is all that a new one needs. One that {@link OldSettings} cannot spell may be written only from {@link Levels#TYPED} on.
 *
 * @param <K> what one such fact is about
 */
public final class Fact<K extends Comparable<K>, V> {
    /** The key of a fact that the cluster has only once. */
    public enum Whole {
        CLUSTER
    }

    private static final List<Fact<?, ?>> ALL = new ArrayList<>();

    /** See {@link Catalog#level}. */
    static final Fact<Whole, Integer> LEVEL = new Fact<>("level", new TypeReference<>() {});

    /** Whether the balancer is on. */
    static final Fact<Whole, Boolean> BALANCING = new Fact<>("balancing", new TypeReference<>() {});

    /** See {@link Catalog#copyCount}. */
    static final Fact<Whole, Integer> COPY_COUNT = new Fact<>("copyCount", new TypeReference<>() {});

    /** By server, whether an operator has demoted it. */
    static final Fact<String, Boolean> DEMOTED = new Fact<>("demoted", new TypeReference<>() {});

    /** By version, the {@linkplain History mark} which followed it. */
    static final Fact<Long, Long> MARK_AFTER = new Fact<>("markAfter", new TypeReference<>() {});

    /** By server, the version at which it was first let in after the latest mark. */
    static final Fact<String, Long> HEARD = new Fact<>("heard", new TypeReference<>() {});

    /** By shard, the version at which an operator last had it go on. */
    static final Fact<Integer, Long> RECOVERED = new Fact<>("recovered", new TypeReference<>() {});

    /** By shard, the latest such version which its log is known to have. */
    static final Fact<Integer, Long> RESUMED = new Fact<>("resumed", new TypeReference<>() {});

    /** Why the catalog is stopped; empty once it goes on. */
    static final Fact<Whole, String> STOPPED = new Fact<>("stopped", new TypeReference<>() {});

    /** The ids that the cluster had before it was adopted, oldest first. */
    static final Fact<Whole, List<String>> FORMER_IDS = new Fact<>("formerIds", new TypeReference<>() {});

    /** By the id of another cluster, the version at which it stopped this catalog. Only 0.5.0 sets and reads it. */
    static final Fact<String, Long> RIVAL = new Fact<>("rival", new TypeReference<>() {});

    /** The hashes of {@link ForgottenNames}: by their first digits, the rest of each. */
    static final Fact<String, List<String>> FORGOTTEN = new Fact<>("forgotten", new TypeReference<>() {});

    /** The horizon of {@link Pruning}. */
    static final Fact<Whole, Long> PRUNED_THROUGH = new Fact<>("prunedThrough", new TypeReference<>() {});

    /** By {@link RecentCall#slot}. */
    static final Fact<Integer, RecentCall> CALL = new Fact<>("call", new TypeReference<>() {});

    static final Fact<Whole, RestoreMark> RESTORE = new Fact<>("restore", new TypeReference<>() {});

    /** The stamp with which the latest restore that has finished loaded its shards. From level 4 on. */
    static final Fact<Whole, Long> RESTORED = new Fact<>("restored", new TypeReference<>() {});

    /** By name, the version of a connector as a {@link Subject}. */
    static final Fact<String, String> CONNECTOR_VERSION = new Fact<>("connectorVersion", new TypeReference<>() {});

    /** By id, the version of a server as a {@link Subject}. */
    static final Fact<String, String> SERVER_VERSION = new Fact<>("serverVersion", new TypeReference<>() {});

    /** By label, the version of any other {@link Subject}. */
    static final Fact<String, String> SUBJECT_VERSION = new Fact<>("subjectVersion", new TypeReference<>() {});

    /** The ids of the tokens that are revoked. None is ever taken back. */
    static final Fact<String, Boolean> REVOKED = new Fact<>("revoked", new TypeReference<>() {});

    /** By its id. */
    static final Fact<String, SetAsideCopy> SET_ASIDE = new Fact<>("setAside", new TypeReference<>() {});

    /** The ids of those that are no longer reported. */
    static final Fact<String, Boolean> DISMISSED = new Fact<>("dismissed", new TypeReference<>() {});

    /** By shard, the latest of its recoveries that lost nothing. */
    static final Fact<Integer, History.Lossless> LOSSLESS = new Fact<>("lossless", new TypeReference<>() {});

    /** The connectors that were on a shard when a recovery of it may have lost something. */
    static final Fact<String, Boolean> DAMAGED = new Fact<>("damaged", new TypeReference<>() {});

    private final String name;
    private final TypeReference<Table<K, V>> type;

    private Fact(String name, TypeReference<Table<K, V>> type) {
        this.name = name;
        this.type = type;
        ALL.add(this);
    }

    static List<Fact<?, ?>> all() {
        return Collections.unmodifiableList(ALL);
    }

    /** As it is stored. */
    String name() {
        return name;
    }

    TypeReference<Table<K, V>> type() {
        return type;
    }

    @Override
    public String toString() {
        return name;
    }
}
