package dev.tidelock.replication.raft;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;

/**
 * What a copy tells one that has just started.
 *
 * @param position the end of its log, all of it fsynced
 * @param members the latest in its log; if that is empty, those it was started with
 */
record Answer(long term, Position position, boolean leads, Members members) {
    byte[] encode() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeLong(term);
        output.writeLong(position.term());
        output.writeLong(position.index());
        output.writeBoolean(leads);
        members.writeTo(output);
        return output.toByteArray();
    }

    static Answer decode(byte[] bytes) {
        ByteArrayDataInput input = ByteStreams.newDataInput(bytes);
        return new Answer(
                input.readLong(),
                new Position(input.readLong(), input.readLong()),
                input.readBoolean(),
                Members.readFrom(input));
    }
}
