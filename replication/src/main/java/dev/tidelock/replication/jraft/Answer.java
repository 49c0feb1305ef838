package dev.tidelock.replication.jraft;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;

/**
 * What a copy tells one that has just started.
 *
 * @param position the end of its log, all of it fsynced
 * @param members the latest in its log; if that is empty, those it was started with
 * @param change how its log came by those members
 * @param incomplete whether it knows that it lacks records which the group once had
 */
record Answer(long term, Position position, boolean leads, Members members, Change change, boolean incomplete) {
    /** The entry that last changed the members, and who they were before it. */
    record Change(Position position, Members before) {
        /** For a log whose members have not changed since it began, or since its snapshot. */
        static Change none(Members members) {
            return new Change(Position.EMPTY, members);
        }
    }

    boolean holds(Answer newest) {
        return members.equals(newest.members) && position.reaches(newest.change.position());
    }

    byte[] encode() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeLong(term);
        output.writeLong(position.term());
        output.writeLong(position.index());
        output.writeBoolean(leads);
        members.writeTo(output);
        output.writeLong(change.position().term());
        output.writeLong(change.position().index());
        change.before().writeTo(output);
        output.writeBoolean(incomplete);
        return output.toByteArray();
    }

    static Answer decode(byte[] bytes) {
        ByteArrayDataInput input = ByteStreams.newDataInput(bytes);
        return new Answer(
                input.readLong(),
                new Position(input.readLong(), input.readLong()),
                input.readBoolean(),
                Members.readFrom(input),
                new Change(new Position(input.readLong(), input.readLong()), Members.readFrom(input)),
                input.readBoolean());
    }
}
