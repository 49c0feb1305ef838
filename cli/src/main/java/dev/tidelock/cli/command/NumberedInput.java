package dev.tidelock.cli.command;

import static dev.tidelock.client.SessionOptions.KEPT_OUTCOMES;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Makes sure that a numbered stream passes over only lines that an earlier run put.
 *
 * <p>The cluster compares a repeat with the first value for as long as it keeps the outcome, so the stream says {@code
 * done} as late as the cluster allows. Before it does, it notes a digest of the lines up to there in a local file.
 */
final class NumberedInput {
    private static final int LINES_A_MARK = KEPT_OUTCOMES / 4;

    /** The digest covers the stream's values up to and including that of {@code seq}. */
    private record Mark(long seq, HashCode digest) {
        String text() {
            return seq + " " + digest;
        }
    }

    private final PortWriter writer;
    private final long firstSeq;
    private final LocalNote notes;
    /** Where {@code done} may go next, lowest first. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    private Mark done;
    private HashCode digestAtMark = HashCode.fromInt(0);
    private Hasher sinceMark = Hashing.sha256().newHasher();
    private long nextSeq;
    private boolean warned;
    private volatile long recognised;

    /** The writer goes on at {@code firstSeq}, or after the client's {@code done} if that is later. */
    NumberedInput(PortWriter writer, long firstSeq) {
        this.writer = writer;
        this.firstSeq = firstSeq;
        nextSeq = firstSeq;
        done = new Mark(writer.doneAtOpen(), digestAtMark);
        marks.add(new Mark(firstSeq - 1, digestAtMark));
        notes = new LocalNote("puts", writer.clusterId(), writer.port(), writer.client(), Long.toString(firstSeq));
    }

    static String otherInput(PortWriter writer) {
        return "\n  Another run has used these numbers of '" + writer.client()
                + "'. For a different input, use a new name or leave out --seq.";
    }

    /** How many lines were passed over. */
    long recognised() {
        return recognised;
    }

    /** Reads the lines whose outcomes the cluster no longer keeps, and throws unless they are the ones noted. */
    void skipWhatIsDone(Lines lines) throws IOException {
        long doneSeq = writer.nextSeq() - 1;
        if (doneSeq < firstSeq) {
            return;
        }
        while (nextSeq <= doneSeq) {
            Payload value = lines.next();
            if (value == null) {
                break;
            }
            add(value);
        }
        Mark reached = marks.getLast();
        if (reached.seq() != doneSeq || !notes.read().contains(reached.text())) {
            throw Failure.badInput(("seqs %d to %d are done, and nothing shows that they were these lines.%s\n"
                            + "  If you know that they were, go on with --from-line %d --seq %d%s")
                    .formatted(
                            firstSeq,
                            doneSeq,
                            otherInput(writer),
                            lines.line() + 1,
                            doneSeq + 1,
                            lines instanceof JsonLines
                                    ? ""
                                    : " --partition "
                                            + writer.partitionIndexes().getFirst()));
        }
        marks.clear();
        done = reached;
        recognised = nextSeq - firstSeq;
    }

    /** Makes room for one more outcome. Puts that far back have settled, since far fewer are ever under way. */
    void beforePut(Payload value) {
        while (nextSeq - done.seq() > KEPT_OUTCOMES) {
            Mark mark = marks.removeFirst();
            if (mark.seq() >= firstSeq) {
                // A crash may leave the cluster at either.
                note(List.of(done.text(), mark.text()));
            }
            done = mark;
            writer.releaseThrough(mark.seq());
        }
        add(value);
    }

    private void add(Payload value) {
        sinceMark.putInt(value.bytes().size()).putBytes(value.bytes().asReadOnlyByteBuffer());
        if ((++nextSeq - firstSeq) % LINES_A_MARK == 0) {
            digestAtMark = sinceMark.putBytes(digestAtMark.asBytes()).hash();
            sinceMark = Hashing.sha256().newHasher();
            marks.add(new Mark(nextSeq - 1, digestAtMark));
        }
    }

    /** Without the note a repeat is refused, which is no reason to stop this run. */
    private void note(List<String> lines) {
        try {
            notes.write(lines);
        } catch (IOException e) {
            if (!warned) {
                Output.note("Cannot write in " + notes.folder() + ", so a repeat of this run will be refused: " + e);
            }
            warned = true;
        }
    }
}
