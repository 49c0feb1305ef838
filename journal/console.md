# The console

## Problem

It must draw connectors of up to 30,880 channels live, with no outside assets, and the Maven build must not need Node.js.

## Choices

- **Plain modules with JSDoc types**, checked by `tsc` and served as they stand. Nothing is generated or vendored.
- **A canvas and a small layered layout**, whose passes are all linear or a sort. SVG would need an element for each channel,
  and a layout library would have to be vendored; neither was measured. The layout does not route edges round nodes, so
  token rings such as `berthing` have crossings.
- **Instances are folded** above 48 nodes, one box for each shard so that no cut is hidden. `manifest` goes from 134
  channels to six edges.
- **Flow is inferred** from the counts that the engine already keeps at ports and buffers. Counting each channel would
  cost every step, watched or not, and the compiler erases most of them. The price: parallel branches behind filters
  all show as flowing.

## What screenshots showed to be wrong

- Fitting a 30,880-channel connector to the window gave a grey slab. A picture too large to read now opens at its first port.
- At the scale that fits `gate`, no names were drawn. Port names now keep a minimum size.
- Every arm of a router showed as flowing when one did.
- Each token ring showed a full buffer in the list of connectors, as if it had a backlog. One-place buffers are left out there.
- Wrapping long values made one step fill the log. They are now cut with an ellipsis until the log is paused.

## Noticing that its own server is gone

The page used to learn of that only from a failed `status`, which a hung server delays by the call's 30 s. A shorter timeout would not do:
`status` rightly takes over a second while another server is silent. So the page asks `/healthz`, which needs nobody else, every 0.4 s with 2 s of patience.

Values come from `inspect` as strings. A reviver had kept their digits in some browsers, but `JSON.parse` still moves keys that look like integers and drops repeated ones.

## What it shows

- The first page ranks connectors and servers by load or by fill, and lists the backlogs and the balancer's moves.
- A pool of colour is a synchronous region, in the colour of the server that runs it. A red bar is a cut, and a box a buffer.
- Choose a port to see what it waits for and who uses it, or a buffer to see its oldest items. The choice is part of the page's address. Full buffers come first.
- The latest steps show while the tab is visible. They are a sample if the connector is busy, or more than two pages of the server are in view.
- A count that depends on a shard that did not answer is shown as not known. For a server that is down, the first page lists the connectors with a copy on it.
- If the page's own server dies or hangs, the page says so within 3 s, greys what it shows, and links to the other servers. If that server reaches
  no majority, the page calls the others out of reach, and links to them too.
- Drag and scroll, or use the arrow keys, `+` and `-`, to move about. Click a folded instance to open it. Point at a channel for its source line.
- Rates are counted at ports and buffers. The channels between them are coloured by inference, so a branch behind a
  filter can show as flowing when every item took another way to the same place.

## Support questions

| Question | Choice | Against |
|---|---|---|
| Who keeps the ten minutes of a chart? | Each server, for the 2,000 connectors that were busy there last. `trend` adds the shares up. | A page that gathers its own points is empty just when someone opens it to ask what went wrong. |
| What is a wait? | The timing that `wait_seconds` already has, of one put at a time in each session | The count of waiting puts, read once a second, is nearly always 0. The price: a put that is stuck shows only once it completes. |
| How do labels avoid each other? | Each frame places them in order of importance, on the first free side of their mark, and leaves out those that have none. | Wider columns would not help, since names keep a least size as the picture shrinks. |

The test of labels records what the canvas draws, and compares the boxes of ink that the browser measures.
