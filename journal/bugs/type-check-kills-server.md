# The type check of a short expression killed a server

- **Found by** a model's review of our assumptions about libraries, with `faults/isolation/type_check_kills_server.py`.
- **How it showed.** A deploy with `size([1].map(x,{x:x}).map(x,{x:x})...) > 0`, 351 characters, ran its server out of memory.
- **Cause.** Each macro doubled the size of a type, and the library's checker has no budget and cannot be stopped.
- **Fix.** A type can only double through a variable that is used twice. So macros now range over `dyn(...)`, and their variables have no
  type, as an item has none. `verify` does the same. No expression is refused that was accepted, so stored ones still run. One
  compiled expression can take 4 MB, so their cache is now bounded by size, and a deploy is refused if its expressions would not fit the
  heap. Those of several connectors are [added up](../unreserved-memory.md) too.
- **Cost.** A mistake of type in a macro over a constant list, as in `[1].all(x, x > 'a')`, now shows when the expression runs.
- **Tests.** `ExpressionsTest.typesDoNotGrowWithEachMacro`; `ExpressionTest` in `verify`.
- **Not chosen.** A bound on the size of types, worked out beforehand. Unification makes any simple bound wrong, or too strict.
