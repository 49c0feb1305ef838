package dev.tidelock.cluster.shard.order;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.order.Orders.Target;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.warm.TrialMove;
import dev.tidelock.cluster.shard.warm.WarmUps;
import dev.tidelock.model.Part;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.List;

/** The {@link Orders} that move a part, as {@link dev.tidelock.engine.Mover} describes, and those that prepare for it. */
public final class MoveOrders {
    /** The part is about to make its move number {@code moves}. */
    public record Expect(Target target, Part part, int moves, int source) {}

    /** Says where the part named {@code origin} is, and where it may go next. */
    public record Locate(Target target, int origin, int moves, int shard, int next) {}

    /** Calls off the move number {@code moves} of the part named {@code origin}. */
    public record TurnAway(Target target, int origin, int moves) {}

    /** For the source. */
    public record Send(Target target, int to) {}

    /**
     * For both ends.
     *
     * @param loadComes whether this is the target, and the source is under load
     */
    public record Warm(int shard, Part part, List<Part> neighbours, boolean loadComes) {}

    /** How far a part has got. */
    public enum Progress {
        UNDER_WAY,
        ARRIVED,
        GIVEN_UP
    }

    /** Answers whether the part runs there already. */
    public static final Method<Expect, Boolean> EXPECT = new Method<>("expect", Expect.class, Boolean.class);

    public static final Method<Locate, Boolean> LOCATE = new Method<>("locate", Locate.class, Boolean.class);
    /** Has the part's clients connect to the target. Answers whether the source is under load. */
    public static final Method<Send, Boolean> ANNOUNCE = new Method<>("announce", Send.class, Boolean.class);

    public static final Method<Warm, Boolean> WARM = new Method<>("warm", Warm.class, Boolean.class);
    /** Answers within about a second. */
    public static final Method<Send, Progress> SEND = new Method<>("send", Send.class, Progress.class);

    public static final Method<Target, Boolean> KEEP = new Method<>("keep", Target.class, Boolean.class);
    public static final Method<TurnAway, Boolean> TURN_AWAY = new Method<>("turn-away", TurnAway.class, Boolean.class);

    private final Copies copies;
    private final Orders orders;
    private final WarmUps warmUps;
    private final CatalogView view;
    private final Leaders leaders;

    public MoveOrders(Copies copies, Orders orders, WarmUps warmUps, CatalogView view, Leaders leaders) {
        this.copies = copies;
        this.orders = orders;
        this.warmUps = warmUps;
        this.view = view;
        this.leaders = leaders;
    }

    public void serve(Calls calls) {
        calls.serve(
                EXPECT,
                order -> orders.obey(
                        order.target(),
                        (admin, done) ->
                                admin.mover().expect(order.part(), order.moves(), order.source(), done::complete)));
        calls.serve(
                LOCATE,
                order -> orders.obey(
                        order.target(),
                        (admin, done) -> admin.mover()
                                .locate(
                                        order.target().deployment(),
                                        order.origin(),
                                        order.moves(),
                                        order.shard(),
                                        order.next(),
                                        () -> done.complete(true))));
        calls.serve(ANNOUNCE, this::announce);
        calls.serve(WARM, this::warm);
        calls.serve(
                SEND,
                order -> orders.obey(order.target(), (admin, done) -> {
                    Time.completeOnTimeout(done, Progress.UNDER_WAY, Duration.ofSeconds(1));
                    admin.mover()
                            .send(
                                    order.target().deployment(),
                                    order.to(),
                                    arrived -> done.complete(arrived ? Progress.ARRIVED : Progress.GIVEN_UP));
                }));
        calls.serve(
                KEEP,
                target ->
                        orders.obey(target, (admin, done) -> admin.mover().keep(target.deployment(), done::complete)));
        calls.serve(
                TURN_AWAY,
                order -> orders.obey(
                        order.target(),
                        (admin, done) -> admin.mover()
                                .turnAway(order.target().deployment(), order.origin(), order.moves(), done::complete)));
    }

    /** The clients shake hands while the load is judged. */
    private boolean announce(Send order) {
        int shard = order.target().shard();
        String leader = leaders.bestGuess(order.to());
        Server next = leader == null ? null : view.get().server(leader);
        if (next != null) {
            copies.requireHost(shard).announceSuccessor(order.target().connector(), next);
        }
        Copy copy = copies.get(shard);
        return copy != null && WarmUps.isBusy(copy);
    }

    /** A server that has never been busy first has its engine compiled. */
    private boolean warm(Warm order) {
        copies.requireHost(order.shard());
        if (order.loadComes()) {
            warmUps.drillIfCold();
        }
        return TrialMove.run(order.part(), order.neighbours());
    }
}
