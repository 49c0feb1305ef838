package dev.tidelock.client.frames;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * The numbers of the protocol that docs/internals/frames.md describes. Each side begins with the preface. A frame then has a byte for its
 * type, three for the length of its payload, and four for its stream.
 */
public final class Frames {
    /** From the client, once: the HOST:PORT that it dialled. */
    public static final int HELLO = 1;

    /** From the client, it opens a stream, with the value of gRPC's authorization header. From the server, it confirms that. */
    public static final int OPEN = 2;

    /** A piece of a message, of which more follow. */
    public static final int PART = 3;

    /** A whole message, or its last piece. */
    public static final int LAST = 4;

    /** Its sender neither sends nor reads any more of the stream. */
    public static final int END = 5;

    /** So many more bytes of the stream's pieces may be sent, headers included. */
    public static final int CREDIT = 6;

    public static final int PING = 7;

    /** It has a number, which from a server is its {@code ping_after_ms}. */
    public static final int PONG = 8;

    public static final int HEADER_BYTES = 8;

    /** So a large message holds up other streams no longer than this takes. */
    public static final int PIECE_BYTES = 16 << 10;

    /** No payload is longer. A token may be longer than a piece. */
    public static final int MOST_BYTES = 64 << 10;

    /** A stream's first credit in each direction. */
    public static final int REQUEST_WINDOW = 2 << 20;

    public static final int RESPONSE_WINDOW = 8 << 20;

    /** It is as long as HTTP/2's, and a whole request to HTTP/1, so that any other server rejects it at once. */
    private static final ByteBuf PREFACE =
            Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer("TIDELOCK frames v1.0\r\n\r\n".getBytes(US_ASCII)));

    public static final int PREFACE_BYTES = PREFACE.readableBytes();

    private Frames() {}

    /** Whether the bytes are the preface, begin with it, or are its beginning. */
    public static boolean mayBePreface(ByteBuf bytes) {
        return ByteBufUtil.equals(
                bytes, bytes.readerIndex(), PREFACE, 0, Math.min(bytes.readableBytes(), PREFACE_BYTES));
    }

    static void writePreface(ByteBuf out) {
        out.writeBytes(PREFACE, 0, PREFACE_BYTES);
    }
}
