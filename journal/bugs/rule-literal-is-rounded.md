# A long decimal in Treo was rounded

**Found by** an independent model tester of connectors (`rule_literal_is_rounded`). Once [items kept their digits](../long-numbers.md), an item no longer equalled the constant of an `#RBA` rule that spelt it.

**Fix.** Treo's literals and parameters keep theirs too, until something computes with them.

**Test.** That script.
