# Numbers that a double would round

**The problem.** CEL has 64-bit integers and doubles, and JSON has numbers of any length. Two ids of 70 bits [passed a filter for equal ids](bugs/long-numbers-compare-rounded.md), though they had different keys.

**The rule.** A number keeps its digits until something computes with it. Equality, order, guards and keys all ask for those digits.

| Option | Verdict |
|---|---|
| Fail on such a number | Not built. Items that merely carry one would be refused. |
| A type of our own | Not built. Each function of the library that takes a double would need a twin, and `type(x) == double` would change. |
| Find the item's number that rounds to the result | [Built for keys](bugs/long-numbers-share-key.md), and now removed. It cannot serve a comparison, which sees two equal doubles. |
| Keep the digits beside the boxed double, by its identity | Chosen, as `LongNumbers`. The library passes boxes on unchanged, which `CoherenceTest` pins. |

Literals are turned into `double('DIGITS')`, or an id would no longer equal the constant that spells it.

A plain double stands for its shortest decimal, so `0.1` in an item equals a computed 0.1. From 2^53 to 2^64 it stands for its binary value, as CEL demands beside integers, and is written with those digits.

**Costs.** A decimal of over 15 characters is printed once when it is parsed, to see whether its double says as much. This was not measured.
An index such as `{1: 'a'}[x]` is the library's own, and would round `x`. So `Meter`, which sees every operand, fails the expression if an index or a map's key has lost digits
(`CoherenceTest.anIndexKeepsEveryDigit`).
