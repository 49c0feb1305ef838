# A changed ring kept its old number of tokens

An independent model tester of changes and moves found it in 0.2.0. A semaphore that was changed from 3 permits to 1 still admitted 3
(`faults/faithful/change_keeps_old_token_count.py`).

## Cause

A ring was reseeded only if it gained a prefilled buffer with no partner. Fifos in a row are one holder, which kept its partner whatever it
started with.

## Fix

A ring starts afresh whenever the tokens that its places start with differ from their heirs'. Its cells start afresh with it. A buffer that
puts can reach mixes tokens with items, so a change to its number of tokens is refused while it holds anything; if it is empty, it starts
with the new ones. The difference shows each restart.

## Cost

None.

## Tests

`TokensTest.aRingGetsItsNewNumberOfTokens` and `tokensAmongItemsAreNotGuessedAt`.
