# Treo: what to accept

## Problem

Treo has no specification beyond its reference compiler, which has many quirks. Real files rely on some and break on others.

## Choices

- **The evident intent over the quirk**: ordinary precedence, empty descending ranges, comparisons that filter, a local definition over
  an import.
- **Old spellings with one possible meaning are accepted**: `#Java`, `Java: "…"`, untyped parameters, `==`, an initial value without its
  semicolon. The last was refused at first; accepting it took the examples of ReoLanguage/Reo at 87a9df4 that compile and plan from 204
  of 320 (770730b) to 216. All 19 that the reference compiles without Java have the ports that it finds. Of the rest, most name Java
  methods or have bodies for other back ends, and some import files that have moved or are unfinished.
- **An `if` never binds.** In a set, `m = 0` binds a name that has no value. In an `if`, that would make a mistyped name always true.
- **A boundary node that is both read and written is a take port**, unless it is marked `?`. It has a writer already, so a tap is the
  likelier meaning, and `check` lists the direction.
- **`xrouter` is one primitive.** The textbook form is 3n + 2 channels with n lossies, and would forbid splitting the buffers beside it.
  So `check` counts 282 channels in dispatch, not 325.
- **Rules are solved when compiled**, into assignments and guards, so no solver runs in a step. An equation that would need inverting,
  such as `b + 1 = a`, is an error.

## Limits

Expansion counts steps, depth and channels, not time, so the same file gives the same answer everywhere. A doubling recursion took 8.8 s to
reach the step limit while an instance cost no more than a term. Charging 10 steps for an instance and keeping the tokens' text brought it to
4.2 s (both on a busy machine). Hidden names would grow with the depth of recursion, so a path over 240 characters is replaced by its
fingerprint.
