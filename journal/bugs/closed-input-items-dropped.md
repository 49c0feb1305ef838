# Items were dropped once their put port had been removed

**Since then:** `evenWhereATokenCanGetIntoTheirBuffer` passes. What is left is a [limit on data of earlier releases](../../docs/limits.md#data-of-earlier-releases).

An independent model tester of changes and moves found it in 0.2.0. A change removed a put port and kept its buffer's 20 items. A plain
`undeploy`, or a second change, then dropped them (`faults/saved/closed_input_items_dropped.py`).

## Cause

Whether a buffer held items or the connector's own tokens was judged from the present wiring alone: no put could reach it.

## Fix

A change records in the new layout (`Layout.stranded`) every buffer and cell that no put can reach but inherited items can. Undeploys and
later changes treat their contents as items. For a layout that 0.2.0 wrote, the same goes for whatever nothing in the connector can feed.

## Cost

One more field in the catalog's JSON, whose format number stays. A ring that has inherited items counts its tokens as items too, and so
needs `--force` to be undeployed.

## Tests

`DeployTest.itemsStayItemsWhenTheirPutPortIsRemoved`, and two tests in `TokensTest`.

## What is left, and what was set aside

If 0.2.0 made the change, and the connector's own tokens can get into the same buffer, its items still pass for tokens: nothing stored tells
them apart. Counting what exceeds the initial tokens was set aside, since spouts and counters fill buffers by themselves.
That was a known issue, which `TokensTest.evenWhereATokenCanGetIntoTheirBuffer` shows.
