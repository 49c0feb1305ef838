# A change was refused for dead letters that it could have kept

An independent model tester of the language found it in 0.2.0. Moving the only expression in front of the buffer was refused while there
were dead letters, although the new connector had a `dead-letter` port.

## Cause

A plan had buffers for dead letters only where a stored item could meet an expression, so the old ones had no heir.

## Fix

A connector with that port gets one such buffer in any case if the one that it replaces had any.

## Cost

One idle buffer.

## Tests

`DeployTest.deadLettersAreKeptByAConnectorThatCanMakeNoMore`.

**Area:** operations
