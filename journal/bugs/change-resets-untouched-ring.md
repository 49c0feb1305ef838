# A change elsewhere reset a ring of tokens

An independent model tester of changes and moves found it in 0.2.0. A filter was added behind two sequencers that kept three lanes in order.
One token went back to its start, and items left out of order from then on (`faults/faithful/change_resets_untouched_ring.py`).

## Cause

A ring's places were told apart only by their ways to the nearest port, which the edit changed. The token's place got no heir, and the ring
was restarted without a word.

## Fix

`Circuits` knows each place by the way to it from where the tokens start, and each ring by what it steers upstream, downstream or both, so a
whole ring is matched at once. Those positions also tell apart the lanes that a ring steers. A ring that must start afresh has a `~` line in
the difference. If its tokens are not at their start, and it steers a buffer that holds items, the change is refused.

## Cost

Matching computes twice as many views of a holder's surroundings, and stays linear.

## Tests

`TokensTest`, with 3, 12 and 40 lanes, and `RandomRewiringTest`.
