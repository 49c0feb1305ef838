# Five odd edits stranded or reordered held items

**Found by** [the oracle on arbitrary graphs](../edit-zone.md#the-oracle), each once in tens of thousands of edits.

| Edit | What happened | Fix |
|---|---|---|
| A writer's sync became a loop of syncs. | Items stuck before it, since a digest ignored syncs. | A loop without a buffer has a label. |
| A new queue went round a buffer whose items met an unrelated ring of tokens. | Later items passed them. | Tokens excuse only lanes that meet them too. |
| A window's drain changed while its credit was used up. | The credit never came back. | Such a buffer starts afresh, or the change is refused if held items may have its credits. |
| One change added a reader behind items, and blocked their partners. | They reached no port. | An edit before the partners counts as ahead of a new or lost reader. |
| What a spout had given beside earlier items came to need partners. | Its full buffers stopped the held items. | An edit that a spout leads to is ahead of the items that it meets. |

**Test.** `ArbitraryChangesTest` with `-Dedits=100000`, and examples in `PartwayItemsTest`.

**Area:** faithful
