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
 * @param lastUndated the last entry up to there whose term is not {@linkplain Terms dated}
 */
public record Checkpoint(Position position, Members members, Position lastUndated) {
    // A label is a stored format: a protobuf message in which each server's id is URL-encoded, with a suffix.
    private static final int INDEX = 1;
    private static final int TERM = 2;
    private static final int CURRENT = 3;
    private static final int OUTGOING = 4;
    private static final int UNDATED_INDEX = 100;
    private static final int UNDATED_TERM = 101;
    private static final String SUFFIX = ":1";

    /** For a log that has no dated term. */
    public Checkpoint(Position position, Members members) {
        this(position, members, position);
    }

    public long index() {
        return position.index();
    }

    public byte[] toLabel() {
        return UnknownFieldSet.newBuilder()
                .addField(INDEX, number(position.index()))
                .addField(TERM, number(position.term()))
                .addField(CURRENT, names(members.current()))
                .addField(OUTGOING, names(members.outgoing()))
                .addField(UNDATED_INDEX, number(lastUndated.index()))
                .addField(UNDATED_TERM, number(lastUndated.term()))
                .build()
                .toByteArray();
    }

    public static Checkpoint ofLabel(byte[] label) throws InvalidProtocolBufferException {
        UnknownFieldSet fields = UnknownFieldSet.parseFrom(label);
        Position position = position(fields, TERM, INDEX);
        return new Checkpoint(
                position,
                new Members(ids(fields.getField(CURRENT)), ids(fields.getField(OUTGOING))),
                fields.hasField(UNDATED_TERM) ? position(fields, UNDATED_TERM, UNDATED_INDEX) : position);
    }

    private static Position position(UnknownFieldSet fields, int term, int index) {
        return new Position(
                fields.getField(term).getVarintList().getFirst(),
                fields.getField(index).getVarintList().getFirst());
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
