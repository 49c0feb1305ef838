# A bad item costs its good neighbour

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** a model that read the manual's limits, with `faults/faithful/bad_item_costs_good_neighbour.py`. With `1` and `"x"` stored, eleven puts of texts at `a + b` make the `1` a dead letter.

**Cause.** Nothing in a connector says which type is right.

**No fix keeps both promises.** Take a second user, who joins texts and stored the `1` by mistake. Definition, items and requests are the same, byte for byte. For the first user the `1` must stay, since it is not at fault.
For the second it must go, or it wedges the connector. One run cannot do both. The letter is the lesser harm, since `dead retry` returns it.

**Fixed where the connector tells.** An item behind counted as suiting the put though a later filter, transformer or key of the same step would fail on their result. It no longer does.

**Not chosen.** Preferring numbers to texts passes the script, and wedges the second user. A majority of the stored items would bring back [the wedge behind a long bad run](bad-run-wedges-buffer.md).

**What would narrow it.** The expression's last success tells the two apart, but only its leader remembers that. Logging it is not built: it would change the format, and add a write to such steps.

**Test.** The script, which was expected to fail. With `--meant texts` it is the second user: the same requests, and the opposite verdict. `--told` and `BlameTest` show the part that is fixed.
