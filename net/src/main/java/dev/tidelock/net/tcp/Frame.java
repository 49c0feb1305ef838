package dev.tidelock.net.tcp;

import com.google.protobuf.ByteString;

/**
 * One message on its way out. It travels in chunks, so that channels can take turns; each chunk starts with the channel
 * (1 byte), the message's length (4) and the chunk's length (4).
 */
record Frame(int channel, ByteString payload) {
    /** A byte between chunks, in place of a channel, that says only that its sender is listening. */
    static final int RECEIPT = 255;

    static final int CHANNELS = RECEIPT;
    static final int CHUNK_HEADER_BYTES = 9;
}
