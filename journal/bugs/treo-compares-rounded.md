# Treo's `if` compared long decimals rounded

**Found by** an independent model tester of [that kind's first fix](rule-literal-is-rounded.md) (`treo_compares_rounded`, its test).

**Cause and fix.** It compared their doubles, and now compares their digits.
