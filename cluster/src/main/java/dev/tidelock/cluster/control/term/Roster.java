package dev.tidelock.cluster.control.term;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog leader's knowledge of which servers are there, from their heartbeats. It lets them in, too. */
public final class Roster implements LiveServers {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
    private static final Duration GATHERING_PER_SERVER = Duration.ofMillis(10);

    /**
     * A heartbeat. The reply is what the sender lacks of the catalog, and is held back for a while if that is nothing.
     *
     * @param newcomer the sender started with an empty folder, and has not been let in since
     * @param admitted the sender has had a reply since it started
     * @param fit its disk can keep copies
     * @param stored the shards of which it has files
     * @param led the shards that it leads
     * @param release the version of Tidelock that it runs
     * @param room null from a release before 0.7.0, as is the next
     * @param chunkBytes by shard that it leads and that has chunks, roughly their bytes
     */
    public record Beat(
            Server server,
            long version,
            boolean newcomer,
            boolean admitted,
            boolean fit,
            Set<Integer> stored,
            Set<Integer> led,
            String release,
            @Nullable Room room,
            @Nullable Map<Integer, Long> chunkBytes) {}

    public static final Method<Beat, ByteString> BEAT = new Method<>("beat", Beat.class, ByteString.class);

    private record Heard(long atNanos, long fitAtNanos, Set<Integer> stored, Pace pace, Room room) {}

    private final MemberConfig config;
    private final CatalogWriter writer;
    private final CatalogView view;
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    private final Set<Integer> everLed = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> chunkBytes = new ConcurrentHashMap<>();
    private final Map<String, Long> missedSinceNanos;
    // A new leader has heard nobody, so silence counts from its election, unless the last leader missed the server too.
    private final long beganNanos = Time.nanos();
    private volatile long lastJoinNanos = beganNanos;

    /** See {@link Absences#sinceNanos} for {@code missedSinceNanos}. */
    public Roster(MemberConfig config, CatalogWriter writer, CatalogView view, Map<String, Long> missedSinceNanos) {
        this.missedSinceNanos = missedSinceNanos;
        this.config = config;
        this.writer = writer;
        this.view = view;
    }

    /** Answers with the rows that changed after a version. */
    public ByteString hear(Beat beat, long since) {
        Catalog catalog = writer.committed();
        if (catalog.version() == 0) {
            throw Waiting.unavailable("the catalog is being founded");
        }
        Enrolment known = catalog.servers().get(beat.server().id());
        if (known == null
                || !known.server().equals(beat.server())
                || !known.version().equals(beat.release())
                || (known.state() == Enrolment.State.AWAY && beat.fit())
                || known.state() == Enrolment.State.REMOVED) {
            writer.update(edit -> enrol(edit, beat));
        }
        note(beat);
        Map<Integer, Long> told = Objects.requireNonNullElse(beat.chunkBytes(), Map.of());
        beat.led().forEach(shard -> chunkBytes.put(shard, told.getOrDefault(shard, 0L)));
        everLed.addAll(beat.led());
        if (beat.admitted()) {
            Pace pace = pace(beat.server().id());
            view.awaitAfter(beat.version(), pace.hold());
            if (view.get().version() > beat.version()) {
                Waiting.sleep(pace.delay(beat.server().id(), view.get()));
            }
            return view.sharedDeltaSince(since, beat.version() + 1);
        }
        // The sender will delete copies on the strength of this reply.
        writer.confirm();
        return view.sharedDeltaSince(since, view.get().version());
    }

    private void enrol(Edit edit, Beat beat) {
        Server server = beat.server();
        Enrolment known = edit.base().servers().get(server.id());
        Enrolment.State state = known == null ? Enrolment.State.ACTIVE : known.state();
        if (state == Enrolment.State.REMOVED && !beat.newcomer()) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "server " + server.id() + " was removed from the cluster; to add it again, empty its data folder");
        }
        if (known == null && wouldEndSolitude(edit.base(), server)) {
            throw Waiting.unavailable("server " + config.self().id() + " runs as a cluster of one. To let others in,"
                    + " restart it with its own peer address and theirs in --seeds");
        }
        if (known != null && !known.server().peer().equals(server.peer()) && present(server.id())) {
            // Either the server has moved, and its old address will soon count as silent, or two servers share an id.
            String clash = "a server with the id " + server.id() + " is running at "
                    + known.server().peer();
            LOG.warn("Not letting in the server at {} yet: {}", server.peer(), clash);
            throw Waiting.unavailable(clash);
        }
        LOG.info("Server {} is here: site {}, machine {}", server.id(), server.site(), server.machine());
        lastJoinNanos = Time.nanos();
        // Counted as heard before the edit commits, or it could be marked away again at once.
        note(beat);
        edit.put(new Enrolment(
                server, state == Enrolment.State.DRAINING ? state : Enrolment.State.ACTIVE, beat.release()));
    }

    /** See {@code Founding}. */
    private boolean wouldEndSolitude(Catalog catalog, Server newcomer) {
        String self = config.self().id();
        return config.standsAlone()
                && !newcomer.id().equals(self)
                && catalog.members().stream()
                        .allMatch(member -> member.server().id().equals(self));
    }

    private void note(Beat beat) {
        String server = beat.server().id();
        long now = Time.nanos();
        heard.put(
                server,
                new Heard(
                        now,
                        beat.fit() ? now : fitAtNanos(server),
                        beat.stored(),
                        Pace.of(beat, writer.committed()),
                        Objects.requireNonNullElse(beat.room(), Room.UNKNOWN)));
    }

    private Pace pace(String server) {
        Heard last = heard.get(server);
        return last == null ? Pace.FASTEST : last.pace();
    }

    private long fitAtNanos(String server) {
        Heard last = heard.get(server);
        return last == null ? missedSinceNanos.getOrDefault(server, beganNanos) : last.fitAtNanos();
    }

    /** Whether the server has been silent, or unable to keep copies, for longer than that and than a heartbeat takes. */
    public boolean uselessFor(String server, Duration span) {
        long now = Time.nanos();
        long presenceNanos = pace(server).presence().toNanos();
        return now - beganNanos > presenceNanos && now - fitAtNanos(server) > Math.max(span.toNanos(), presenceNanos);
    }

    /** The active servers that are on their way to being replaced. */
    public Absences.Report absences() {
        Map<String, Long> millis = new HashMap<>();
        for (Enrolment enrolment : writer.committed().members()) {
            String server = enrolment.server().id();
            long nanos = Time.nanos() - fitAtNanos(server);
            if (enrolment.state() == Enrolment.State.ACTIVE
                    && nanos > pace(server).presence().toNanos()) {
                millis.put(server, Duration.ofNanos(nanos).toMillis());
            }
        }
        return new Absences.Report(millis);
    }

    /** Whether the shard has had a leader since this term began. */
    @Override
    public boolean wasLed(Shard shard) {
        return shard.id() == Shard.CATALOG || everLed.contains(shard.id());
    }

    private Duration silence(String server) {
        Heard last = heard.get(server);
        return Duration.ofNanos(Time.nanos() - (last == null ? beganNanos : last.atNanos()));
    }

    public Duration sinceLastJoin() {
        return Duration.ofNanos(Time.nanos() - lastJoinNanos);
    }

    @Override
    public boolean isStored(int shard) {
        return heard.values().stream().anyMatch(last -> last.stored().contains(shard));
    }

    /** Whether each member has said in this term what it stores, or has had the time to. */
    public boolean hasHeardAll() {
        return writer.committed().members().stream()
                .map(member -> member.server().id())
                .allMatch(server -> heard.containsKey(server) || !present(server));
    }

    @Override
    public boolean gathering() {
        int servers = writer.committed().servers().rows().size();
        return sinceLastJoin().compareTo(GATHERING_PER_SERVER.multipliedBy(servers)) < 0;
    }

    @Override
    public boolean present(String server) {
        return silence(server).compareTo(pace(server).presence()) < 0;
    }

    /** A group first forms with all its copies, and from then on needs only a majority. */
    public boolean canRun(Shard shard) {
        return wasLed(shard) ? hasMajority(shard) : shard.copies().stream().allMatch(this::usable);
    }

    /** Whether the server is present, and has not said that it cannot keep copies. */
    public boolean usable(String server) {
        Heard last = heard.get(server);
        return present(server) && (last == null || last.fitAtNanos() == last.atNanos());
    }

    @Override
    public Room roomOn(String server) {
        Heard last = heard.get(server);
        return last == null ? Room.UNKNOWN : last.room();
    }

    @Override
    public long chunkBytes(Shard shard) {
        return chunkBytes.getOrDefault(shard.id(), 0L);
    }

    @Override
    public boolean canTake(String server, Shard shard) {
        Heard last = heard.get(server);
        // Files left from an earlier time in the group would name members that may be long gone.
        return last != null
                && usable(server)
                && (!last.stored().contains(shard.id()) || shard.holders().contains(server));
    }
}
