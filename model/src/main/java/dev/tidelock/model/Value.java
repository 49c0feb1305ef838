package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.keys.BackingArray;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An immutable item: JSON text exactly as it was sent, or opaque bytes. */
public final class Value {
    /** The JSON {@code null}, which is an item like any other. An empty cell is Java's {@code null}. */
    public static final Value NULL = json("null");

    static {
        // Every spout in the process gives this one object.
        NULL.markShared();
        NULL.firstNumberPlusOne = Character.MAX_VALUE;
    }

    /** This object, the header of its array, and perhaps a {@link ByteString} between them. */
    private static final int OVERHEAD_BYTES = 64;

    /** The collector gives a large array whole regions of the heap, which can double its cost. */
    private static final int LARGE_BYTES = 256 << 10;

    private static final int PIECE_BYTES = 120 << 10;

    /** More than any number that an expression gives. */
    private static final int MOST_FIGURE_BYTES = 64;

    private record Spilled(Supplier<ByteString> source) {}

    /** An array of its own, a {@link ByteString}, or a {@link Spilled}. A thread that has yet to see it spilled is none the worse. */
    private Object content;

    private final boolean opaque;

    // Asked for long after the bytes have left the processor's cache.
    private final int size;
    // These three are racy but idempotent, like the hash of a String.
    private long fingerprint;
    private volatile @Nullable Object decoded;
    private boolean shared;

    private boolean withheld;

    /** Racy, and only a hint. */
    private char firstNumberPlusOne;

    public Value(ByteString bytes, boolean opaque) {
        this(bytes, bytes.size(), opaque);
    }

    private Value(Object content, int size, boolean opaque) {
        this.content = content;
        this.opaque = opaque;
        this.size = size;
    }

    /** For bytes that lie in a record or a frame, which one item in a buffer would otherwise keep alive. */
    public static Value copyOf(ByteString bytes, boolean opaque) {
        return new Value(bytes.size() < LARGE_BYTES ? bytes.toByteArray() : inPieces(bytes), bytes.size(), opaque);
    }

    /** For bytes with an array of their own. It is copied only if the value would take far more than {@link #heapBytes}. */
    public static Value toKeep(ByteString bytes, boolean opaque) {
        return new Value(bytes.size() < LARGE_BYTES ? BackingArray.of(bytes) : inPieces(bytes), bytes.size(), opaque);
    }

    /** Wraps text that the caller knows to be valid JSON. */
    @JsonCreator
    public static Value json(String text) {
        return new Value(ByteString.copyFromUtf8(text), false);
    }

    /** Stands for the item with that fingerprint, which filters on another shard drop. Transformers pass it, and every filter drops it. */
    public static Value withheld(long fingerprint) {
        Value standIn = json("\"<dropped by a filter>\"");
        standIn.fingerprint = fingerprint;
        standIn.withheld = true;
        return standIn;
    }

    public boolean isWithheld() {
        return withheld;
    }

    public ByteString bytes() {
        Object now = content;
        if (now instanceof byte[] array) {
            return UnsafeByteOperations.unsafeWrap(array);
        }
        return now instanceof Spilled spilled ? spilled.source().get() : (ByteString) now;
    }

    /** The bytes, which must not be changed. They are not copied if it came from a client, a record or a frame, and is not large. */
    public byte[] array() {
        return content instanceof byte[] array ? array : bytes().toByteArray();
    }

    public void copyTo(byte[] target, int offset) {
        if (content instanceof byte[] array) {
            System.arraycopy(array, 0, target, offset, size);
        } else {
            bytes().copyTo(target, offset);
        }
    }

    /** Writes its length and its bytes. */
    public void writeTo(CodedOutputStream out) throws IOException {
        if (content instanceof byte[] array) {
            out.writeByteArrayNoTag(array);
        } else {
            out.writeBytesNoTag(bytes());
        }
    }

    /** Lets go of the bytes. From now on they are fetched from the source each time. */
    public void spill(Supplier<ByteString> source) {
        content = new Spilled(source);
        decoded = null;
    }

    public boolean isSpilled() {
        return content instanceof Spilled;
    }

    public boolean opaque() {
        return opaque;
    }

    /** Whether it is a number, a truth value or null, and so cannot have other values inside it. */
    public boolean isFigure() {
        return size <= MOST_FIGURE_BYTES
                && "\"[{".indexOf(toString().stripLeading().charAt(0)) < 0;
    }

    public int size() {
        return size;
    }

    public int heapBytes() {
        return OVERHEAD_BYTES + size;
    }

    /** Whether a store may hold this object in several places. It spares the others a look-up by identity. */
    public boolean isShared() {
        return shared;
    }

    public void markShared() {
        shared = true;
    }

    /** Its number in the first record that it was written to, or -1. Another thread's record may have set it, so check it. */
    public int firstNumber() {
        return firstNumberPlusOne - 1;
    }

    /** Returns whether this is its first record, and it could keep the number. */
    public boolean offerFirstNumber(int number) {
        if (firstNumberPlusOne != 0) {
            return false;
        }
        firstNumberPlusOne = (char) Math.min(number + 1, Character.MAX_VALUE);
        return number + 1 < Character.MAX_VALUE;
    }

    /** Another object around the same bytes. */
    public Value twin() {
        return new Value(content instanceof byte[] array ? array : bytes(), size, opaque);
    }

    /** A hash of the content that is never 0. It is stored, so it must not change between releases. */
    public long fingerprint() {
        if (fingerprint == 0) {
            long hash = Hashing.farmHashFingerprint64().hashBytes(array()).asLong();
            fingerprint = (opaque ? ~hash : hash) | 1;
        }
        return fingerprint;
    }

    /** What an expression evaluator left here with {@link #keepDecoded}, so that a step parses an item once. */
    public @Nullable Object decoded() {
        return decoded;
    }

    public void keepDecoded(@Nullable Object decoded) {
        this.decoded = decoded;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Value that
                        && opaque == that.opaque
                        && withheld == that.withheld
                        && (!withheld || fingerprint == that.fingerprint)
                        && size == that.size
                        && bytes().equals(that.bytes()));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(fingerprint());
    }

    @JsonValue
    @Override
    public String toString() {
        return opaque ? "\"<" + size() + " opaque bytes>\"" : bytes().toStringUtf8();
    }

    private static ByteString inPieces(ByteString bytes) {
        ByteString pieces = ByteString.EMPTY;
        for (int from = 0; from < bytes.size(); from += PIECE_BYTES) {
            pieces = pieces.concat(copy(bytes.substring(from, Math.min(bytes.size(), from + PIECE_BYTES))));
        }
        return pieces;
    }

    private static ByteString copy(ByteString bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
    }
}
