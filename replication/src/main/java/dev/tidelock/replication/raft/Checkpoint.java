package dev.tidelock.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;

/**
 * The point of the log that a snapshot stands for: its last entry, and the members then.
 *
 * @param marks of the latest terms up to there
 */
public record Checkpoint(Position position, Members members, List<Mark> marks) {
    // A label is a stored format: a protobuf message in which each server's id is URL-encoded, with a suffix.
    private static final int INDEX = 1;
    private static final int TERM = 2;
    private static final int CURRENT = 3;
    private static final int OUTGOING = 4;
    // Release 0.3.0 wrote fields 100 and 101, which are not read.
    private static final int MARKS = 102;
    private static final String SUFFIX = ":1";

    public long index() {
        return position.index();
    }

    public byte[] toLabel() {
        return UnknownFieldSet.newBuilder()
                .addField(INDEX, number(position.index()))
                .addField(TERM, number(position.term()))
                .addField(CURRENT, names(members.current()))
                .addField(OUTGOING, names(members.outgoing()))
                .addField(
                        MARKS,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(ByteString.copyFrom(Mark.encode(marks)))
                                .build())
                .build()
                .toByteArray();
    }

    public static Checkpoint ofLabel(byte[] label) throws InvalidProtocolBufferException {
        UnknownFieldSet fields = UnknownFieldSet.parseFrom(label);
        return new Checkpoint(
                new Position(
                        fields.getField(TERM).getVarintList().getFirst(),
                        fields.getField(INDEX).getVarintList().getFirst()),
                new Members(ids(fields.getField(CURRENT)), ids(fields.getField(OUTGOING))),
                Mark.decode(ByteString.copyFrom(fields.getField(MARKS).getLengthDelimitedList())
                        .asReadOnlyByteBuffer()));
    }

    private static UnknownFieldSet.Field number(long value) {
        return UnknownFieldSet.Field.newBuilder().addVarint(value).build();
    }

    private static UnknownFieldSet.Field names(List<String> ids) {
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        ids.forEach(id -> field.addLengthDelimited(ByteString.copyFromUtf8(URLEncoder.encode(id, UTF_8) + SUFFIX)));
        return field.build();
    }

    private static List<String> ids(UnknownFieldSet.Field names) {
        return names.getLengthDelimitedList().stream()
                .map(ByteString::toStringUtf8)
                .map(name -> URLDecoder.decode(name.substring(0, name.length() - SUFFIX.length()), UTF_8))
                .toList();
    }
}
