package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Feed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Redirect;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Metadata;
import io.grpc.Status;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream open to whichever server leads a port. Owned by the connection's loop.
 *
 * <p>A quiet stream is pinged. If it stays quiet it is not given up: the link opens streams to the other copies beside
 * it, which hold them through the election, and moves only when one of them opens as the leader. So suspecting a busy
 * server costs a few small messages, and nothing is repeated. A busy link keeps connections to those copies ready.
 *
 * <p>A ping or its answer may wait behind a large value, of any stream. So a stream is given up only when nothing at all
 * arrives on its connection. Its leader can say sooner, on another stream, that it hears nothing either.
 *
 * <p>At a crowded server, the link of an idle session <i>rests</i>: it has no stream until it is needed. So it costs the server nothing,
 * not even in a failover.
 *
 * <p>If the leader cannot be reached, another server relays the stream: see {@link Detour}.
 */
final class Link {
    /** The session above the link. */
    interface Listener {
        /** A new stream is open, and knows nothing of what was sent on earlier ones. */
        void onOpened(Opened opened);

        void onResponse(Response response);

        /** Every operation up to this one has been answered. */
        long settledThrough();

        void onWritable();

        /** A stream has news, which ends the {@link #idleTicks}. */
        default void wake() {}

        /** The link has stopped for good. */
        void onFailed(TidelockException error);
    }

    private static final int BRIEF_TICKS = Loop.ticks(50);
    private static final int PING_TICKS = Loop.ticks(200);
    private static final int SUSPECT_TICKS = Loop.ticks(400);
    /** A machine that lost power closed nothing. Once it is back, it resets the connection only if sent something. */
    private static final int PING_AGAIN_TICKS = Loop.ticks(1_000);
    /** By then the socket itself is the likely trouble, since no other server has taken over. */
    private static final int ABANDON_TICKS = Loop.ticks(10_000);

    private static final int EAGER_SEARCH_TICKS = Loop.ticks(2_000);
    private static final int LONG_SEARCH_TICKS = Loop.ticks(10_000);
    /** How often it tries a server that has failed, while others have yet to answer. */
    private static final int RETRY_TICKS = Loop.ticks(600);

    /** How long a new connection is waited for, before another is made. */
    private static final int DIAL_TICKS = Loop.ticks(1_000);

    /** How long a first opening has one server to itself. A crowd that starts together would otherwise dial them all. */
    private static final int HEAD_START_TICKS = Loop.ticks(250);

    /** A server holds an opening for up to a second. After that its answer may be waiting behind items. */
    private static final int QUEUED_OPENING_TICKS = Loop.ticks(2_000);

    /** How long the first part of a slow response may take. */
    private static final int FIRST_BYTES_TICKS = Loop.ticks(1_000);

    /** How often a silent stream is pinged, and its leader asked whether it still hears that. */
    private static final int ASK_AGAIN_TICKS = Loop.ticks(500);

    private static final int STANDBY_TICKS = Loop.ticks(2_000);
    /** With this many outcomes in that time, it stands by at both other copies. */
    private static final int BUSY_OUTCOMES = 200;

    private static final int FIRST_STRAY_TICKS = Loop.ticks(1_000);
    private static final int LONGEST_STRAY_TICKS = Loop.ticks(5_000);
    /** A port that was open may be missing for a moment while its connector is redeployed, and a new token be late. */
    private static final int REJECTED_TICKS = Loop.ticks(5_000);

    static final Request PING = Request.newBuilder().setPing(true).build();

    private static final int PROTOCOL = 1;
    private static final SecureRandom IDS = new SecureRandom();

    private final Servers servers;
    private final Listener listener;
    /** The highest seq that the session has heard completed or refused. */
    private long heardThrough;

    private final Trouble trouble;
    private final Detour detour;
    private final Map<String, Stream> attempts = new HashMap<>();
    /** Servers that were asked since the last round of the search. Redirects that run in a circle stop at them. */
    private final Set<String> asked = new HashSet<>();

    private Open open;
    private @Nullable Stream current;
    private @Nullable FeedStream feed;
    private List<String> copies = List.of();
    private String lostLeader = "";
    /** Where its stream was before it rested, until the one that it opens there afterwards has opened or failed. */
    private String home = "";

    private boolean resting;
    private int standbyInTicks = STANDBY_TICKS + ThreadLocalRandom.current().nextInt(STANDBY_TICKS);
    private int outcomes;
    private boolean everOpened;
    /** Whether the last server that advised on pings wanted them rarer. */
    private boolean crowded;

    /** Since the last answer. Each began a large put again and may only have stalled, so the next must be silent for longer. */
    private int waysLeft;

    private boolean stopped;
    private int searchTicks;
    private int rounds;
    private int strays;
    private int strayAtTick = FIRST_STRAY_TICKS;
    private int rejectedSinceTick = -1;
    /** Only this server can take its rejection back. The others redirect to it all along. */
    private String rejectedBy = "";

    Link(Servers servers, Open open, Listener listener) {
        this.servers = servers;
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(open.getClient())) {
            throw new TidelockException(Code.BAD_REQUEST, "the client name has half of a surrogate pair");
        }
        this.open = open.toBuilder()
                .setProtocol(PROTOCOL)
                .setReconnects(true)
                .setSession(newId())
                .setGeneration(open.getResume() ? newId() : open.getGeneration())
                .build();
        this.listener = listener;
        trouble = new Trouble(open.getPort());
        detour = new Detour(servers);
    }

    void start() {
        askNext(true);
    }

    /** A client that is sent away from a port that saves requests is awaited, so it must not miss the redirect. */
    boolean mayRest() {
        return crowded
                && current != null
                && current.quietTicks < PING_TICKS
                && !current.savesRequests
                && current.nextLeader.isEmpty()
                && feed == null;
    }

    void rest() {
        String address = Objects.requireNonNull(current).address;
        current.cancel();
        home = address;
        lostLeader = "";
        resting = true;
    }

    boolean isResting() {
        return resting;
    }

    void rouse() {
        resting = false;
        // The other copies are asked a round later, unless that server has been failing.
        searchTicks = 1;
        if (!ask(home) || servers.isTroubled(home)) {
            askNext(true);
        }
    }

    /** The end of any later stream withdraws its requests, unless an earlier one has made them stay. */
    void leave() {
        open = open.toBuilder()
                .setReconnects(false)
                .setStay(false)
                .setAwaitAfterClose(false)
                .build();
    }

    /** Ends all that was sent so far, even what is still on its way. */
    void withdraw() {
        open = open.toBuilder().setWithdraw(true).build();
        streams().forEach(Stream::drop);
        lostLeader = "";
        asked.clear();
        askNext(true);
    }

    private static long newId() {
        return IDS.nextLong(2, Long.MAX_VALUE);
    }

    boolean isWritable() {
        return current != null && current.call.isReady();
    }

    /** Each later stream has the port check that it still has that outcome. */
    void settled(long seq) {
        heardThrough = Math.max(heardThrough, seq);
    }

    /** Whether a leader has its stream, and has been heard of late. */
    boolean isAnswering() {
        return current != null && current.quietTicks < SUSPECT_TICKS;
    }

    boolean isCrowded() {
        return crowded;
    }

    void send(Request request) {
        if (current != null) {
            current.call.sendMessage(feed == null ? request : feed.withReport(request));
        }
    }

    /** Why an answer may be missing. */
    String trouble() {
        if (current == null) {
            return trouble.words();
        }
        boolean silent = current.quietTicks >= SUSPECT_TICKS && current.stillTicks >= SUSPECT_TICKS;
        return trouble.wordsOr(current.address + (silent ? " is silent" : " has not settled it"));
    }

    void tick(boolean expectsAnswers) {
        if (feed != null && feed.isReportDue() && isWritable()) {
            send(Request.getDefaultInstance());
        }
        Stream stream = current;
        if (stream != null && (expectsAnswers || stream.quietTicks >= PING_TICKS) && !stream.spendsGrace()) {
            stream.stayedQuiet();
            if (stream.quietTicks == BRIEF_TICKS && servers.isTroubled(stream.address)) {
                // Another session of this connection has already sat out the wait.
                send(PING);
                stream.quietTicks = SUSPECT_TICKS;
            } else if (stream.quietTicks == PING_TICKS) {
                send(PING);
            } else if (stream.quietTicks == SUSPECT_TICKS) {
                servers.silent(stream.address);
            } else if (stream.quietTicks % PING_AGAIN_TICKS == 0) {
                send(PING);
            }
        }
        if (stream != null && stream.quietTicks < SUSPECT_TICKS) {
            standByIfBusy(stream);
            return;
        }
        if (stream != null && lostLeader.isEmpty()) {
            lostLeader = stream.address;
        }
        if (stream != null && stream.stillTicks % ASK_AGAIN_TICKS == 0) {
            send(PING);
            stream.aliases.clear();
        }
        if (stream != null && isStrandedAt(stream.address)) {
            servers.broken(stream.address, stream.channel);
        }
        for (Stream other : streams()) {
            if (other != stream) {
                other.stayedQuiet();
            }
            if (other.address.equals(home) && other.quietTicks == SUSPECT_TICKS) {
                lostLeader = home;
                servers.silent(home);
            }
            if (other.isUnanswered()) {
                missed(other.address);
            }
            if (other.needsNewConnection()
                    || (other != stream && other.isUnanswered() && isStrandedAt(other.address))) {
                other.broke("no answer");
            }
        }
        // A server that knows of no leader holds the stream until it does, so then there is no hurry to ask another.
        int ticksPerRound = Loop.ticks(searchTicks < EAGER_SEARCH_TICKS ? 75 : attempts.isEmpty() ? 250 : 1_000);
        if (searchTicks % ticksPerRound == 0) {
            asked.clear();
            askNext(searchTicks >= EAGER_SEARCH_TICKS
                    || (searchTicks % RETRY_TICKS == 0 && !leavesItToHealthyCopies()));
        }
        if (++searchTicks >= LONG_SEARCH_TICKS && everOpened && current == null) {
            trouble.searchIsLong();
        }
    }

    /** Whether the stream's own address is to be asked too, on a new connection. */
    private boolean isStrandedAt(String address) {
        return current != null && current.address.equals(address) && current.isUnanswered() && detour.isOnlyWay(copies);
    }

    /** How many of the next ticks will only be counted. The listener may sleep through them, and then {@link #skipTick} each. */
    int idleTicks(boolean expectsAnswers) {
        Stream stream = current;
        if (stream == null || feed != null || stream.quietTicks >= PING_TICKS || servers.isTroubled(stream.address)) {
            return 0;
        }
        int pingInTicks = stream.grace.leftTicks() + PING_TICKS - stream.quietTicks;
        return Math.min(standbyInTicks, expectsAnswers ? pingInTicks : standbyInTicks) - 1;
    }

    void skipTick(boolean expectsAnswers) {
        standbyInTicks--;
        if (expectsAnswers && current != null && !current.grace.spendTick()) {
            current.stayedQuiet();
        }
    }

    /** A leader that is only quiet may be busy. Its clients must not add to that by dialling a dead server, while a live one can tell. */
    private boolean leavesItToHealthyCopies() {
        return current != null
                && (searchTicks == 0
                        || attempts.values().stream().anyMatch(other -> other.accepted && !other.unproven));
    }

    private void standByIfBusy(Stream stream) {
        if (--standbyInTicks > 0) {
            return;
        }
        boolean busy = outcomes >= BUSY_OUTCOMES || feed != null;
        if (busy || (crowded && outcomes > 0)) {
            // A crowd would take a second to shake hands with the next leader, which is mostly the first of these.
            copies.stream()
                    .filter(copy -> !copy.equals(stream.address))
                    .limit(busy ? copies.size() : 1)
                    .forEach(servers::standBy);
        }
        standbyInTicks = STANDBY_TICKS;
        outcomes = 0;
    }

    void stop() {
        stopped = true;
        streams().forEach(Stream::drop);
    }

    private void switchFeed(Feed next) {
        closeFeed();
        if (next.getServer().isEmpty()) {
            return;
        }
        if (servers.mayDial(next.getServer(), System.nanoTime())) {
            feed = new FeedStream(servers, open.toBuilder().setFeed(next).build(), listener, this::feedLost);
        } else {
            feedLost();
        }
    }

    private void feedLost() {
        send(Request.newBuilder().setFeedLost(true).build());
        closeFeed();
    }

    private void closeFeed() {
        if (feed != null) {
            feed.close();
            feed = null;
        }
    }

    private List<Stream> streams() {
        List<Stream> streams = new ArrayList<>(attempts.values());
        if (current != null) {
            streams.add(current);
        }
        return streams;
    }

    /**
     * Asks the port's copies in turn, or all healthy ones if the leader is lost, and now and then any server, in case they have all
     * moved. Not often: after a power cut, every client would shake hands with every server.
     */
    private void askNext(boolean retries) {
        if (detour.isNeeded()) {
            detour.gateways().forEach(this::ask);
        }
        if (!everOpened
                && lostLeader.isEmpty()
                && attempts.values().stream().anyMatch(other -> other.quietTicks < HEAD_START_TICKS)) {
            return;
        }
        int round = rounds++;
        if (copies.isEmpty()) {
            askOneOf(servers.healthiestFirst(), round);
            return;
        }
        if (!lostLeader.isEmpty()) {
            for (String copy : copies) {
                if (!servers.isTroubled(copy) && (servers.hasChannel(copy) || !isDialling())) {
                    ask(copy);
                }
            }
            if (isDialling()) {
                return;
            }
        }
        if (retries || attempts.isEmpty()) {
            askOneOf(copies, round);
        }
        if (searchTicks >= strayAtTick) {
            strayAtTick = searchTicks + Math.min(searchTicks, LONGEST_STRAY_TICKS);
            List<String> others = servers.healthiestFirst();
            others.removeAll(copies);
            askOneOf(others, strays++);
        }
    }

    /** If that is the leader, the server that named it is asked again at once, now to relay. */
    private void missed(String address) {
        if (detour.missed(address)) {
            detour.gateways().forEach(this::askAgain);
        }
    }

    private void askAgain(String address) {
        asked.remove(address);
        ask(address);
    }

    /**
     * One connection at a time. With thousands of clients, making them is most of a failover's work, so one of a crowd also waits for
     * the answer there.
     */
    private boolean isDialling() {
        return attempts.values().stream()
                .anyMatch(other -> other.quietTicks < DIAL_TICKS
                        && (crowded
                                ? !servers.isTroubled(other.address)
                                : !other.accepted && !other.address.equals(lostLeader)));
    }

    private void askOneOf(List<String> addresses, int start) {
        for (int i = 0; i < addresses.size(); i++) {
            if (ask(addresses.get((start + i) % addresses.size()))) {
                return;
            }
        }
    }

    private boolean ask(String address) {
        if (stopped
                || attempts.containsKey(address)
                || (current != null
                        && ((current.address.equals(address) && !isStrandedAt(address))
                                || (current.aliases.contains(address) && current.mayBeInTransfer())))
                || !servers.mayDial(address, System.nanoTime())
                || !asked.add(address)) {
            return false;
        }
        attempts.put(address, new Stream(address));
        return true;
    }

    private void endSearch() {
        List.copyOf(attempts.values()).forEach(Stream::drop);
        asked.clear();
        trouble.searchEnded();
        detour.searchEnded();
        lostLeader = "";
        home = "";
        searchTicks = 0;
        strays = 0;
        strayAtTick = FIRST_STRAY_TICKS;
        rejectedSinceTick = -1;
    }

    private void noteCopies(String leader, List<String> fallbacks) {
        List<String> named = new ArrayList<>(fallbacks);
        if (!leader.isEmpty() && !named.contains(leader)) {
            named.add(leader);
        }
        if (!fallbacks.isEmpty()) {
            copies = named;
        }
        servers.learn(named);
    }

    private void fail(TidelockException error) {
        stop();
        listener.onFailed(error);
    }

    private final class Stream extends ClientCall.Listener<Response> {
        final String address;
        final FramedChannel channel;
        final ClientCall<Request, Response> call;
        final Traffic traffic;
        final Grace grace = new Grace();

        /** Since its last message, and the grace after that. */
        int quietTicks;
        /** Those of them since anything arrived on its connection. */
        int stillTicks;

        /** Whether things have gone on arriving there since it became quiet. */
        boolean behindTransfer;
        /** The other copies, as its server named them. They tell one server from another, whatever its address. */
        Set<String> fallbacks = Set.of();
        /** Other addresses that have led to its server during this transfer. */
        final Set<String> aliases = new HashSet<>(0);

        long arrivals;
        boolean accepted;
        /** On an old connection, and not yet greeted. That socket may be in TCP's back-off, or have a long queue. */
        boolean unproven;

        boolean savesRequests;
        boolean dropped;
        String nextLeader = "";

        Stream(String address) {
            this.address = address;
            channel = servers.channel(address);
            accepted = channel.state() == ConnectivityState.READY;
            unproven = accepted;
            traffic = channel.traffic;
            call = channel.newCall();
            call.start(this, new Metadata());
            call.request(Integer.MAX_VALUE);
            String unreachable = current != null && !current.isUnanswered() ? "" : detour.unreachableLeader(address);
            call.sendMessage(Request.newBuilder()
                    .setOpen(open.toBuilder()
                            .setLostLeader(lostLeader)
                            .setUnreachableLeader(unreachable)
                            .setSettledThrough(heardThrough))
                    .build());
        }

        boolean spendsGrace() {
            return grace.spendTick() && !servers.isTroubled(address);
        }

        void stayedQuiet() {
            long before = arrivals;
            arrivals = traffic.arrivals();
            stillTicks = arrivals == before ? stillTicks + 1 : 1;
            behindTransfer = quietTicks >= PING_TICKS && (behindTransfer || arrivals != before);
            quietTicks++;
        }

        boolean isUnanswered() {
            return stillTicks >= DIAL_TICKS && (current == this || !accepted);
        }

        boolean needsNewConnection() {
            return (unproven && quietTicks >= DIAL_TICKS)
                    || (current != this && behindTransfer && quietTicks >= QUEUED_OPENING_TICKS)
                    || stillTicks >= ABANDON_TICKS;
        }

        boolean mayBeInTransfer() {
            return behindTransfer || traffic.sendsLarge() || quietTicks < FIRST_BYTES_TICKS;
        }

        /** Moving to the same server under another address would only start the transfer again. */
        boolean isBetterThan(Opened other) {
            boolean endsRelay = !detour.relayedTo().isEmpty() && !other.getRelayed() && quietTicks < SUSPECT_TICKS;
            boolean isDead =
                    isUnanswered() && other.getOthersSilent() && stillTicks >= (long) waysLeft * waysLeft * DIAL_TICKS;
            return !endsRelay && !isDead && mayBeInTransfer() && fallbacks.equals(Set.copyOf(other.getFallbacksList()));
        }

        @Override
        public void onHeaders(Metadata headers) {
            accepted = true;
            unproven = false;
        }

        @Override
        public void onMessage(Response response) {
            if (dropped) {
                return;
            }
            listener.wake();
            if (current != this || quietTicks >= SUSPECT_TICKS) {
                servers.answered(address);
            }
            if (response.hasOpened() && current != this) {
                if (current != null && current.isBetterThan(response.getOpened())) {
                    if (!response.getOpened().getRelayed() || current.isUnanswered()) {
                        current.aliases.add(address);
                    }
                    cancel();
                    return;
                }
                takeOver(response.getOpened());
            } else if (current == this && quietTicks >= SUSPECT_TICKS) {
                aliases.clear();
                endSearch();
            }
            if (response.getPingAfterMs() > 0) {
                int graceTicks = Loop.ticks(response.getPingAfterMs()) - PING_TICKS;
                grace.advise(graceTicks);
                crowded = graceTicks > 0;
            }
            grace.heard(quietTicks >= PING_TICKS);
            quietTicks = 0;
            stillTicks = 0;
            if (current == this) {
                for (Completed run : response.getCompletedList()) {
                    outcomes += run.getStepsCount();
                }
                boolean answers = response.getCompletedCount() + response.getNotCompletedCount() > 0;
                if (answers) {
                    trouble.operationAnswered();
                    waysLeft = 0;
                }
                // Any other response may have come in the middle of a large put.
                if ((answers || !traffic.sendsLarge()) && detour.tryReturn()) {
                    askAgain(detour.relayedTo());
                }
                listener.onResponse(response);
            }
            if (dropped) {
                return;
            }
            if (!response.getNextLeader().isEmpty()) {
                nextLeader = response.getNextLeader();
                servers.connectAhead(nextLeader);
            }
            if (response.hasFeed() && current == this) {
                switchFeed(response.getFeed());
            }
            if (response.hasRedirect()) {
                follow(response.getRedirect());
            } else if (response.getError().getGeneration() != 0 && !everOpened) {
                openAfter(response.getError().getGeneration());
            } else if (response.hasError()) {
                rejected(TidelockException.of(response.getError()));
            }
        }

        @Override
        public void onReady() {
            if (current == this) {
                listener.onWritable();
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (dropped) {
                return;
            }
            listener.wake();
            switch (status.getCode()) {
                case UNAUTHENTICATED, PERMISSION_DENIED, INVALID_ARGUMENT -> rejected(TidelockException.of(status));
                default -> {
                    String cause = TidelockException.describe(status);
                    if (current == this) {
                        trouble.reset(address, cause);
                    }
                    broke(cause);
                    askNext(false);
                }
            }
        }

        void broke(String cause) {
            trouble.broke(address, cause);
            cancel();
            servers.broken(address, channel);
            if (!accepted) {
                missed(address);
            }
        }

        void drop() {
            cancel();
            if (quietTicks >= SUSPECT_TICKS) {
                // After a partition, TCP would stay in its back-off for many seconds more, just when the port moves
                // back.
                servers.broken(address, channel);
            }
        }

        private void cancel() {
            dropped = true;
            attempts.remove(address, this);
            if (current == this) {
                current = null;
                lostLeader = address;
                closeFeed();
            } else if (address.equals(home)) {
                home = "";
                lostLeader = address;
            }
            call.cancel("the client has moved on", null);
        }

        private void takeOver(Opened opened) {
            attempts.remove(address);
            if (current != null) {
                waysLeft += opened.getIsPutPort() && current.isUnanswered() && current.traffic.sendsLarge() ? 1 : 0;
                current.drop();
            }
            current = this;
            everOpened = true;
            savesRequests = opened.getSavesRequests();
            fallbacks = Set.copyOf(opened.getFallbacksList());
            // Later streams go on in this generation, and are turned away once another session has opened the name.
            open = open.toBuilder()
                    .setResume(false)
                    .setGeneration(opened.getGeneration())
                    .setCluster(opened.getCluster())
                    .setIsPutPort(opened.getIsPutPort())
                    .build();
            Stream dialling = attempts.get(opened.getLeader());
            if (dialling != null && opened.getRelayed()) {
                // Its connection is kept, since it may only be slow to come about.
                dialling.cancel();
            }
            endSearch();
            detour.opened(address, opened);
            noteCopies(address, opened.getFallbacksList());
            listener.onOpened(opened);
        }

        private void follow(Redirect redirect) {
            boolean wasLeader = current == this || address.equals(home);
            drop();
            if (wasLeader && !redirect.getLeader().isEmpty()) {
                lostLeader = "";
            }
            if (address.equals(rejectedBy)) {
                rejectedSinceTick = -1;
            }
            noteCopies(redirect.getLeader(), redirect.getFallbacksList());
            trouble.redirected(address, redirect);
            if (detour.redirected(address, redirect.getLeader())) {
                missed(redirect.getLeader());
            }
            if (redirect.getLeader().isEmpty()) {
                if (!nextLeader.isEmpty()) {
                    ask(nextLeader);
                }
            } else if (attempts.containsKey(redirect.getLeader())) {
                // Asking the others again is then of use only if that one does not last.
                lostLeader = redirect.getLeader();
            } else {
                ask(redirect.getLeader());
            }
        }

        /** Shows that this opening is newer than the name's generation, which a late copy of it could not. */
        private void openAfter(long generation) {
            open = open.toBuilder().setFollows(generation).build();
            drop();
            askAgain(address);
        }

        private void rejected(TidelockException error) {
            drop();
            lostLeader = lostLeader.equals(address) ? "" : lostLeader;
            trouble.rejected(address, String.valueOf(error.getMessage()), error.code() == Code.TOO_MANY);
            boolean renewable =
                    error.code() == Code.UNAUTHENTICATED && servers.options().tokenSupplier() != null;
            // A partition may open long after its writer or reader has.
            boolean isUnderWay = everOpened || open.getPartitionEpoch() != 0;
            if (renewable ? isUnderWay : error.code() == Code.NOT_FOUND && everOpened) {
                rejectedBy = address;
                if (rejectedSinceTick < 0) {
                    rejectedSinceTick = searchTicks;
                }
                if (searchTicks - rejectedSinceTick >= REJECTED_TICKS) {
                    fail(error);
                }
            } else if (error.code() != Code.TOO_MANY) {
                fail(error);
            }
        }
    }
}
