import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.client.TidelockException.Code;
import java.util.Base64;

/** IssueReceipts FROM TO: takes each item and puts one receipt for it, however often it is killed and run. */
public final class IssueReceipts {
    public static void main(String[] args) {
        // Take n is answered by put n, so the service needs no storage of its own. It sets no timeouts and never closes
        // its sessions, since a refused take would use up a number on one side only.
        Tidelock cluster = Tidelock.connect();
        PortWriter writer = cluster.writer(args[1], "receipts");
        PortReader reader = cluster.reader(args[0], "receipts");
        if (writer.nextSeq() <= reader.doneAtOpen() || writer.nextSeq() > reader.nextSeqAtOpen()) {
            // One side was collected, erased or deployed anew, so a receipt's number no longer says which item it
            // answers.
            throw new IllegalStateException(
                    "the takes and puts of 'receipts' are out of step: collect its items, and go on under a new name");
        }
        while (reader.take() instanceof Outcome.Completed taken) {
            if (taken.seq() >= writer.nextSeq()) {
                Payload value = taken.item();
                String field = value.opaque() ? "forBase64" : "for";
                String item = value.opaque()
                        ? '"' + Base64.getEncoder().encodeToString(value.toByteArray()) + '"'
                        : value.text();
                String receipt = "{\"receipt\": " + taken.seq() + ", \"" + field + "\": " + item + "}";
                Outcome outcome;
                try {
                    outcome = writer.put(Payload.json(receipt));
                } catch (TidelockException e) {
                    if (e.code() != Code.TOO_LARGE && e.code() != Code.BAD_REQUEST) {
                        throw e;
                    }
                    // The item is too large or too deep to be quoted. That has ended the writer.
                    writer = cluster.writer(args[1], "receipts");
                    if (writer.nextSeq() != taken.seq()) {
                        throw e;
                    }
                    outcome = writer.put(Payload.json("{\"receipt\": " + taken.seq() + "}"));
                }
                if (outcome instanceof Outcome.Refused refused) {
                    System.err.println("no receipt for " + item + ": " + refused.reason());
                }
            }
            reader.acknowledge(taken.seq());
        }
    }
}
