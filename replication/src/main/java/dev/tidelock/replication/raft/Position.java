package dev.tidelock.replication.raft;

/** Where a log ends. A greater position is more up to date, in Raft's sense. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position EMPTY = new Position(0, 0);

    boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
