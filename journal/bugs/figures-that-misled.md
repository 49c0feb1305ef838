# Figures that misled

**Found by** model testers of the console and the metrics. `faults/operations/figures_mislead.py`, `dead_letters_blur_buffer_metrics.py` and
`full_port_goes_unreported.py` show them.

| What showed | Cause | Fix |
|---|---|---|
| 168 refused puts were listed as steps, at "17 puts/s". | A refusal is agreed on and logged like a step. | It is counted apart, and `describe` gives its cause. |
| `connector_puts_total` fell from 5,010 to 5,000. | It summed the parts that a server led at that moment. | A server adds up the differences between samples. A `shard` label would still have reset at each term. |
| A buffer that blocked its writer was 8% full, or 0.03%. | Only places counted, and those of the dead letters among them. | Fullness is the greater of places and bytes. Dead letters have a figure of their own. |
| Servers that did not answer held "0 items". | An empty sum. | `null`. |
| "Nothing blocks" at a port that answered 429. | Only the admission of a client knew. | The port reports the same cause. |
