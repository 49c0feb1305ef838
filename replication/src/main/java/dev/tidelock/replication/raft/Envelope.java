package dev.tidelock.replication.raft;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.replication.raft.Message.Absent;
import dev.tidelock.replication.raft.Message.Append;
import dev.tidelock.replication.raft.Message.Ballot;
import dev.tidelock.replication.raft.Message.Committed;
import dev.tidelock.replication.raft.Message.Fetch;
import dev.tidelock.replication.raft.Message.Lodge;
import dev.tidelock.replication.raft.Message.Lodged;
import dev.tidelock.replication.raft.Message.Mismatch;
import dev.tidelock.replication.raft.Message.Objection;
import dev.tidelock.replication.raft.Message.Offer;
import dev.tidelock.replication.raft.Message.Pair;
import dev.tidelock.replication.raft.Message.Piece;
import dev.tidelock.replication.raft.Message.Question;
import dev.tidelock.replication.raft.Message.Reply;
import dev.tidelock.replication.raft.Message.Resign;
import dev.tidelock.replication.raft.Message.Revoke;
import dev.tidelock.replication.raft.Message.Revoked;
import dev.tidelock.replication.raft.Message.Saved;
import dev.tidelock.replication.raft.Message.VoteRequest;
import dev.tidelock.replication.raft.Message.Vouch;
import dev.tidelock.replication.storage.Entry;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A message and its group, on the wire: the length of the head, the head with every field, and then the payloads.
 * Those are copied neither on the way out nor on the way in. A field may be added at the end of a head, where earlier releases
 * pass over it, and reads as 0 in their messages.
 */
public record Envelope(String groupId, Message message) {
    public ByteString encode() {
        var out = new Writer();
        out.head.writeInt(0);
        out.head.writeUTF(groupId);
        switch (message) {
            case Append m ->
                out.kind('a')
                        .numbers(m.term(), m.commitIndex())
                        .position(m.previous())
                        .historyIfAny(m.history())
                        .entries(m.entries())
                        .addedFlag(m.restsOnHollow());
            case Saved m -> out.kind('s').numbers(m.term(), m.index()).addedFlag(m.hollow());
            case Mismatch m ->
                out.kind('m').numbers(m.term(), m.previousIndex()).position(m.hint());
            case Offer m ->
                out.kind('o')
                        .numbers(m.term())
                        .position(m.snapshot())
                        .history(m.history())
                        .numbers(m.baseIndex(), m.awaited() ? 1 : 0)
                        .addedFlag(m.whole());
            case Committed m -> out.kind('c').position(m.snapshot()).history(m.history());
            case Objection m -> out.kind('O').history(m.history());
            case Resign m -> out.kind('r').numbers(m.term()).text(m.successor());
            case VoteRequest m ->
                out.kind('v').numbers(m.term()).flag(m.pre()).position(m.last()).numbers(m.nonce());
            case Ballot m ->
                out.kind('b')
                        .numbers(m.term(), m.nonce())
                        .flag(m.granted())
                        .numbers(m.run())
                        .texts(m.restarted());
            case Pair m -> out.kind('P').numbers(m.term());
            case Lodge m -> out.kind('L').numbers(m.ticket()).promise(m.promise());
            case Lodged m -> out.kind('l').numbers(m.promiseId(), m.ticket()).flag(m.taken());
            case Revoke m -> out.kind('K').numbers(m.nonce());
            case Revoked m -> out.kind('k').numbers(m.nonce());
            case Vouch m -> out.kind('V').numbers(m.nonce()).promise(m.promise());
            case Question m -> out.kind('q').numbers(m.nonce()).flag(m.voids()).numbers(m.keptPromiseId(), m.fence());
            case Reply m -> out.kind('y').numbers(m.nonce()).answer(m.answer());
            case Absent m -> out.kind('x').numbers(m.nonce()).text(m.reason());
            case Fetch m -> out.kind('f').numbers(m.transfer(), m.offset());
            case Piece m ->
                out.kind('p')
                        .numbers(m.transfer(), m.offset(), m.fileBytes())
                        .payload(m.label())
                        .payload(m.bytes());
        }
        byte[] head = out.head.toByteArray();
        ByteBuffer.wrap(head).putInt(head.length);
        out.payloads.addFirst(UnsafeByteOperations.unsafeWrap(head));
        return ByteString.copyFrom(out.payloads);
    }

    /** The result shares the array. */
    public static Envelope decode(byte[] bytes) {
        var reader = new Reader(bytes);
        ByteArrayDataInput in = reader.head;
        String groupId = in.readUTF();
        Message message = switch (in.readByte()) {
            case 'a' -> reader.append();
            case 's' -> new Saved(in.readLong(), in.readLong(), reader.added() != 0);
            case 'm' -> new Mismatch(in.readLong(), in.readLong(), reader.position());
            case 'o' ->
                new Offer(
                        in.readLong(),
                        reader.position(),
                        reader.history(),
                        reader.added(),
                        reader.added() != 0,
                        reader.added() != 0);
            case 'c' -> new Committed(reader.position(), reader.history());
            case 'O' -> new Objection(reader.history());
            case 'r' -> new Resign(in.readLong(), in.readUTF());
            case 'v' -> new VoteRequest(in.readLong(), in.readBoolean(), reader.position(), in.readLong());
            case 'b' -> new Ballot(in.readLong(), in.readLong(), in.readBoolean(), reader.added(), reader.addedTexts());
            case 'P' -> new Pair(in.readLong());
            case 'L' -> new Lodge(in.readLong(), reader.promise());
            case 'l' -> new Lodged(in.readLong(), in.readLong(), in.readBoolean());
            case 'K' -> new Revoke(in.readLong());
            case 'k' -> new Revoked(in.readLong());
            case 'V' -> new Vouch(in.readLong(), reader.promise());
            case 'q' -> new Question(in.readLong(), in.readBoolean(), in.readLong(), reader.added());
            case 'y' -> new Reply(in.readLong(), reader.answer());
            case 'x' -> new Absent(in.readLong(), in.readUTF());
            case 'f' -> new Fetch(in.readLong(), in.readLong());
            case 'p' -> new Piece(in.readLong(), in.readLong(), in.readLong(), reader.bytes(), reader.bytes());
            default -> throw new IllegalArgumentException("a message for " + groupId + " is of no known kind");
        };
        return new Envelope(groupId, message);
    }

    @SuppressWarnings("CanIgnoreReturnValueSuggester")
    private static final class Writer {
        final ByteArrayDataOutput head = ByteStreams.newDataOutput(96);
        final List<ByteString> payloads = new ArrayList<>();

        Writer kind(char kind) {
            head.writeByte(kind);
            return this;
        }

        Writer numbers(long... numbers) {
            for (long number : numbers) {
                head.writeLong(number);
            }
            return this;
        }

        Writer flag(boolean flag) {
            head.writeBoolean(flag);
            return this;
        }

        Writer text(String text) {
            head.writeUTF(text);
            return this;
        }

        void addedFlag(boolean flag) {
            if (flag) {
                numbers(1);
            }
        }

        void texts(List<String> texts) {
            numbers(texts.size());
            texts.forEach(this::text);
        }

        Writer position(Position position) {
            return numbers(position.term(), position.index());
        }

        Writer payload(ByteString payload) {
            head.writeInt(payload.size());
            payloads.add(payload);
            return this;
        }

        Writer history(History history) {
            return payload(UnsafeByteOperations.unsafeWrap(Mark.encode(history.marks())))
                    .position(history.last())
                    .position(history.committed());
        }

        Writer historyIfAny(@Nullable History history) {
            return history == null ? flag(false) : flag(true).history(history);
        }

        Writer entries(List<Entry> entries) {
            head.writeInt(entries.size());
            for (Entry entry : entries) {
                numbers(entry.term())
                        .flag(entry.membership())
                        .payload(UnsafeByteOperations.unsafeWrap(entry.payload()));
            }
            return this;
        }

        void promise(Promise promise) {
            numbers(promise.id()).text(promise.partner()).text(promise.witness());
            numbers(promise.term()).position(promise.position());
            promise.members().writeTo(head);
        }

        void answer(Answer answer) {
            numbers(answer.term())
                    .position(answer.position())
                    .history(answer.history())
                    .flag(answer.leads());
            answer.members().writeTo(head);
            position(answer.change().position());
            answer.change().before().writeTo(head);
            flag(answer.incomplete()).flag(answer.putBack());
            // With no length in the head, since release 0.4.0 neither sends nor reads them.
            payloads.add(UnsafeByteOperations.unsafeWrap(answer.fingerprints().encode()));
        }
    }

    private static final class Reader {
        final ByteArrayDataInput head;
        private final ByteArrayInputStream unread;
        private final ByteBuffer payloads;

        Reader(byte[] bytes) {
            payloads = ByteBuffer.wrap(bytes);
            payloads.position(payloads.getInt());
            unread = new ByteArrayInputStream(bytes, Integer.BYTES, payloads.position() - Integer.BYTES);
            head = ByteStreams.newDataInput(unread);
        }

        long added() {
            return unread.available() > 0 ? head.readLong() : 0;
        }

        List<String> addedTexts() {
            return Stream.generate(head::readUTF).limit(added()).toList();
        }

        Position position() {
            return new Position(head.readLong(), head.readLong());
        }

        ByteBuffer payload() {
            ByteBuffer payload = payloads.slice(payloads.position(), head.readInt());
            payloads.position(payloads.position() + payload.remaining());
            return payload;
        }

        ByteString bytes() {
            return UnsafeByteOperations.unsafeWrap(payload());
        }

        History history() {
            return new History(Mark.decode(payload()), position(), position());
        }

        Append append() {
            long term = head.readLong();
            long commitIndex = head.readLong();
            Position previous = position();
            History history = head.readBoolean() ? history() : null;
            List<Entry> entries = new ArrayList<>();
            for (int left = head.readInt(); left > 0; left--) {
                entries.add(new Entry(
                        previous.index() + entries.size() + 1, head.readLong(), head.readBoolean(), payload()));
            }
            return new Append(term, previous, entries, commitIndex, history, added() != 0);
        }

        Promise promise() {
            return new Promise(
                    head.readLong(),
                    head.readUTF(),
                    head.readUTF(),
                    head.readLong(),
                    position(),
                    Members.readFrom(head));
        }

        Answer answer() {
            return new Answer(
                    head.readLong(),
                    position(),
                    history(),
                    head.readBoolean(),
                    Members.readFrom(head),
                    new Answer.Change(position(), Members.readFrom(head)),
                    head.readBoolean(),
                    head.readBoolean(),
                    Fingerprints.decode(payloads));
        }
    }
}
