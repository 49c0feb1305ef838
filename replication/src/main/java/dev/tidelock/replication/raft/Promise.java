package dev.tidelock.replication.raft;

import java.util.List;

/**
 * A copy's word that it deals only with its partner, and so that the third copy knows nothing of it beyond this term and
 * position. While that stands, it can restart without the third.
 *
 * @param witness a server that holds the promise beside the partner, which may be the maker's own machine; empty for a copy that is stopping
 * @param members three, with no change under way
 */
public record Promise(long id, String partner, String witness, long term, Position position, Members members) {
    List<String> holders() {
        return witness.isEmpty() ? List.of(partner) : List.of(partner, witness);
    }

    /** Whether it says anything of a group that has these members now: at most the third copy has been replaced. */
    boolean appliesTo(String maker, Members now) {
        return now.current().size() == 3 && now.current().containsAll(List.of(maker, partner));
    }
}
