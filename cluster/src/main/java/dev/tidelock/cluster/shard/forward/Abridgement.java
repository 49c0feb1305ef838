package dev.tidelock.cluster.shard.forward;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A message in which stretches are quoted from cargoes that its receiver gets another way. It has a mark, the length and checksum of
 * the whole, and the cargoes' ids. Own bytes and quotes then take turns, beginning and ending with the former.
 */
final class Abridgement {
    /** Replication's messages begin with a length, which is never negative. */
    private static final byte MARK = -1;

    /** The bytes of a message from {@code offset} on are those of a cargo from {@code cargoOffset} on. */
    record Quote(int offset, CargoId cargo, int cargoOffset, int length) {}

    final List<CargoId> cargoes;
    private final int length;
    private final int checksum;
    private final ByteBuffer body;

    Abridgement(byte[] message) {
        body = ByteBuffer.wrap(message).position(1);
        length = body.getInt();
        checksum = body.getInt();
        cargoes = Stream.generate(() -> CargoId.read(body)).limit(body.getInt()).toList();
    }

    static boolean isOne(byte[] message) {
        return message.length > 0 && message[0] == MARK;
    }

    /**
     * @param pieces of the message, each on an array
     * @param quotes in their order. None spans two pieces.
     */
    static ByteString encode(List<ByteBuffer> pieces, List<Quote> quotes) {
        var whole = new CRC32C();
        int length = 0;
        for (ByteBuffer piece : pieces) {
            whole.update(piece.duplicate());
            length += piece.remaining();
        }
        List<CargoId> cargoes = new ArrayList<>();
        ByteString.Output body = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(body);
        var source = new Cursor(pieces);
        try {
            for (Quote quote : quotes) {
                source.copyUpTo(quote.offset(), out);
                source.skip(quote.length());
                if (cargoes.lastIndexOf(quote.cargo()) < 0) {
                    cargoes.add(quote.cargo());
                }
                out.writeUInt32NoTag(cargoes.lastIndexOf(quote.cargo()));
                out.writeUInt32NoTag(quote.cargoOffset());
                out.writeUInt32NoTag(quote.length());
            }
            source.copyUpTo(length, out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer head = ByteBuffer.allocate(1 + 3 * Integer.BYTES + cargoes.size() * CargoId.BYTES);
        head.put(MARK).putInt(length).putInt((int) whole.getValue()).putInt(cargoes.size());
        cargoes.forEach(cargo -> cargo.write(head));
        return UnsafeByteOperations.unsafeWrap(head.array()).concat(body.toByteString());
    }

    /** The message, given the bytes of its {@link #cargoes}. Null if those are not the ones that its sender meant. */
    byte @Nullable [] restore(List<ByteBuffer> contents) {
        ByteBuffer whole = ByteBuffer.allocate(length);
        CodedInputStream in = CodedInputStream.newInstance(body.array(), body.position(), body.remaining());
        try {
            while (true) {
                int ownBytes = in.readRawVarint32();
                whole.put(body.array(), body.position() + in.getTotalBytesRead(), ownBytes);
                in.skipRawBytes(ownBytes);
                if (in.isAtEnd()) {
                    break;
                }
                ByteBuffer cargo = contents.get(in.readRawVarint32());
                int offset = in.readRawVarint32();
                int quoted = in.readRawVarint32();
                if (offset + quoted > cargo.remaining()) {
                    return null;
                }
                whole.put(cargo.array(), cargo.arrayOffset() + cargo.position() + offset, quoted);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var found = new CRC32C();
        found.update(whole.array());
        return (int) found.getValue() == checksum ? whole.array() : null;
    }

    /** Reads pieces as one. */
    private static final class Cursor {
        private final List<ByteBuffer> pieces;
        private int piece;
        private int inPiece;
        private int offset;

        Cursor(List<ByteBuffer> pieces) {
            this.pieces = pieces;
        }

        void copyUpTo(int end, CodedOutputStream out) throws IOException {
            out.writeUInt32NoTag(end - offset);
            while (offset < end) {
                ByteBuffer from = pieces.get(piece);
                int bytes = Math.min(end - offset, from.remaining() - inPiece);
                out.writeRawBytes(from.array(), from.arrayOffset() + from.position() + inPiece, bytes);
                skip(bytes);
            }
        }

        void skip(int bytes) {
            offset += bytes;
            inPiece += bytes;
            if (inPiece == pieces.get(piece).remaining()) {
                piece++;
                inPiece = 0;
            }
        }
    }
}
