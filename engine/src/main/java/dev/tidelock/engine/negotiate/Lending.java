package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import java.util.Set;

/** How the fragments that see an end agree on its holder: {@linkplain ByHeight by height} in a tree, and {@linkplain ByAge by age} in a mesh. */
sealed interface Lending {
    /** The {@link Introductions} are over. */
    void begin();

    /** Other fragments are in sight than before, or by other routes. */
    void notePieces(Set<Piece> before);

    /** The end has another holder. */
    void noteLoan(MirrorEnd end);

    /** The end may have got what a fragment watches for. */
    void noteChange(LiveEnd end);

    void beforePlanning();

    /** To be called after each pass, whether or not steps could be planned. */
    void afterPlanning();

    void beforeOffering();

    /** Whether that fragment's shares are refused at the end, since it has lost its loan. */
    boolean isRevoked(LiveEnd end, int borrower);

    /** The highest fragment that wants an end gets it, and then decides every step there. */
    record ByHeight(Negotiation negotiation) implements Lending {
        @Override
        public void begin() {
            negotiation.lender.lendAllToRoot();
        }

        @Override
        public void notePieces(Set<Piece> before) {
            negotiation.borrower.notePieces(before);
        }

        @Override
        public void noteLoan(MirrorEnd end) {
            negotiation.borrower.noteLoan(end);
        }

        @Override
        public void noteChange(LiveEnd end) {
            negotiation.lender.noteChange(end);
        }

        @Override
        public void beforePlanning() {
            negotiation.lender.review();
            if (negotiation.introductions.areOver() || !negotiation.region.part.isRunning()) {
                negotiation.borrower.review();
            }
        }

        @Override
        public void afterPlanning() {
            if (negotiation.isPlanning()) {
                negotiation.view().survey.run();
            }
        }

        @Override
        public void beforeOffering() {
            negotiation.lender.review();
        }

        @Override
        public boolean isRevoked(LiveEnd end, int borrower) {
            return negotiation.lender.isRevoked(end, borrower);
        }
    }

    /** The fragment with the oldest request for an end gets it, and decides only the steps of its own requests. */
    record ByAge(Bidder bidder, Arbiter arbiter) implements Lending {
        @Override
        public void begin() {
            arbiter.noteBids();
        }

        @Override
        public void notePieces(Set<Piece> before) {
            bidder.notePieces(before);
            arbiter.notePieces();
        }

        @Override
        public void noteLoan(MirrorEnd end) {
            bidder.noteLoan(end);
        }

        @Override
        public void noteChange(LiveEnd end) {
            arbiter.noteChange(end);
        }

        @Override
        public void beforePlanning() {
            arbiter.review();
        }

        @Override
        public void afterPlanning() {
            if (bidder.revise()) {
                arbiter.noteBids();
                arbiter.review();
            }
        }

        @Override
        public void beforeOffering() {
            arbiter.review();
        }

        /** An older bid may come and go with its partners, and would otherwise spoil every round of a younger step. */
        @Override
        public boolean isRevoked(LiveEnd end, int borrower) {
            return false;
        }
    }
}
