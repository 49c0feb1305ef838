"""issue_receipts.py FROM TO: takes each item and puts one receipt for it, however often it is killed and run."""

import asyncio
import base64
import sys

import tidelock.aio


async def serve(source: str, target: str) -> None:
    # Take n is answered by put n, so the service needs no storage of its own. It sets no timeouts and never closes
    # its sessions, since a refused take would use up a number on one side only.
    cluster = tidelock.aio.connect()
    writer = await cluster.writer(target, "receipts")
    reader = await cluster.reader(source, "receipts", window=16)
    if not reader.done_at_open < writer.next_seq <= reader.next_seq_at_open:
        # One side was collected, erased or deployed anew, so a receipt's number no longer says which item it answers.
        sys.exit("the takes and puts of 'receipts' are out of step: collect its items, and go on under a new name")
    async for taken in reader:
        if taken.seq >= writer.next_seq:
            field = "forBase64" if taken.item.opaque else "for"
            item = f'"{base64.b64encode(taken.item.data).decode()}"' if taken.item.opaque else taken.item.text()
            receipt = f'{{"receipt": {taken.seq}, "{field}": {item}}}'
            try:
                outcome = await writer.put(tidelock.Payload.json(receipt))
            except tidelock.TidelockError as error:
                if error.code not in (tidelock.Code.TOO_LARGE, tidelock.Code.BAD_REQUEST):
                    raise
                # The item is too large or too deep to be quoted. That has ended the writer, and left the number free.
                writer = await cluster.writer(target, "receipts")
                if writer.next_seq != taken.seq:
                    raise
                outcome = await writer.put({"receipt": taken.seq})
            if not isinstance(outcome, tidelock.Completed):
                print(f"no receipt for {item}: {outcome.reason}", file=sys.stderr)
        reader.acknowledge(taken.seq)


asyncio.run(serve(*sys.argv[1:]))
