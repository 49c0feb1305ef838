package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.proto.Messages.Loans.Want;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fragment's side of the loans from those below it. It keeps each mirror's {@link Custody}, asks for the
 * ends that are not shared, and sends the homes what the {@link Survey} wants. A message is lost only with a link's session, and
 * the mirrors behind that link are then made anew, so nothing is ever repeated.
 */
final class Borrower {
    private final Negotiation negotiation;
    private final Region region;
    private final Chore send;

    /** The ends whose loans have changed since steps were last planned. */
    private final Set<MirrorEnd> changed = new LinkedHashSet<>(0);

    private final Set<MirrorEnd> shared = new LinkedHashSet<>(0);
    private final Map<MirrorEnd, Messages.Loans.Wish.Builder> unsent = new LinkedHashMap<>(0);
    private final Set<Piece> ungreeted = new LinkedHashSet<>(0);
    private final Siftings siftings = new Siftings();
    private boolean wasRunning;

    Borrower(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        // A return must follow this turn's shares.
        this.send = new Chore(region.context.closing::add, this::send);
    }

    /** The shared ends that are held here. */
    Set<MirrorEnd> sharedEnds() {
        return shared;
    }

    void notePieces(Set<Piece> before) {
        changed.clear();
        shared.clear();
        negotiation.mirrors.mirrorEnds().forEach(end -> {
            if (!before.contains(end.piece)) {
                end.want = Want.NOTHING;
                end.returnedLoan = 0;
                greet(end.piece);
            }
            noteLoan(end);
        });
    }

    /** Has the home's echo time the route, until it has voted. */
    void greet(Piece home) {
        ungreeted.add(home);
        send.schedule();
    }

    void noteShared(MirrorEnd end) {
        if (end.custody == Custody.HERE) {
            shared.add(end);
        }
    }

    void noteLoan(MirrorEnd end) {
        locate(end);
        changed.add(end);
    }

    /** To be called before steps are planned. A part that does not run keeps nothing from the others. */
    void review() {
        boolean running = region.part.isRunning();
        if (running != wasRunning) {
            wasRunning = running;
            negotiation.mirrors.mirrorEnds().forEach(changed::add);
        }
        if (changed.isEmpty()) {
            return;
        }
        for (MirrorEnd end : changed) {
            if (isLentHere(end) && !running) {
                giveBack(end);
            }
            if (running && !negotiation.view().scope.isShared(end.viewIndex)) {
                ask(end);
            } else if (end.custody == Custody.HERE) {
                shared.add(end);
            } else {
                shared.remove(end);
            }
        }
        changed.clear();
    }

    void ask(LiveEnd end) {
        if (end instanceof MirrorEnd mirror) {
            want(mirror, Want.ASK, null);
        }
    }

    void want(MirrorEnd end, Want want, @Nullable Sieve sieve) {
        if (end.custody != Custody.HERE && end.want.compareTo(want) < 0) {
            region.context.count(want == Want.ASK ? Counter.ASKS : Counter.WATCHES);
            end.want = want;

            wish(end).setWant(want).clearSieve();
            if (sieve != null) {
                wish(end).setSieve(siftings.text(sieve)).setSifted(end.custody == Custody.BELOW ? end.digest() : 0);
            }
        }
    }

    void withdrawWatch(MirrorEnd end) {
        if (end.isWatched()) {
            end.want = Want.NOTHING;
            wish(end).clearWant().setWithdraws(true);
        }
    }

    /** Rounds that hold the end need not be over. The next holder waits for them. */
    void giveBack(MirrorEnd end) {
        end.returnedLoan = end.loan;
        shared.remove(end);
        locate(end);
        wish(end).setReturned(end.loan);
    }

    private boolean isLentHere(MirrorEnd end) {
        return end.holder == region.own.shard() && end.loan != end.returnedLoan;
    }

    private void locate(MirrorEnd end) {
        if (end.holder != region.own.shard()) {
            end.custody = negotiation.isBelow(end.holder) ? Custody.BELOW : Custody.ABOVE;

        } else {
            end.custody = isLentHere(end) ? Custody.HERE : Custody.BELOW;
        }
    }

    private Messages.Loans.Wish.Builder wish(MirrorEnd end) {
        send.schedule();
        return unsent.computeIfAbsent(end, _ -> Messages.Loans.Wish.newBuilder().setEnd(end.index));
    }

    private void send() {
        Map<Piece, Messages.Loans.Builder> byHome = new LinkedHashMap<>();
        ungreeted.forEach(home -> byHome.put(home, messageTo(home)));
        ungreeted.clear();
        unsent.forEach((end, wish) ->
                byHome.computeIfAbsent(end.piece, this::messageTo).addWishes(wish));
        unsent.clear();
        byHome.values().forEach(loans -> negotiation.forward(loans.build()));
    }

    private Messages.Loans.Builder messageTo(Piece home) {
        Messages.Loans.Builder loans = Messages.Loans.newBuilder().addAllRoute(home.route);
        return home.votes.hasVoted()
                ? loans
                : loans.setSentNanos(region.context.nowNanos).setSenderTerm(region.part.self.term());
    }

    void echoed(Messages.Loans echo) {
        Piece home = negotiation.piece(echo.getRoute(0));
        if (home != null && echo.getSenderTerm() == region.part.self.term()) {
            home.votes.echoed(region.context.nowNanos - echo.getSentNanos());
        }
    }
}
