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

## The language in full

Using a name as a port of a channel makes a node. In a step, a node takes an item from exactly one of its writers and gives it to all of
its readers. A node with no reader discards, and one with no writer supplies nothing. Nodes outside a component's signature are hidden and
fresh for each instance; messages show them with a path, such as `screening#1/s[2]`.

The main component is the one named like the file, up to the first dot. Their case may differ, if only one component fits.
The nodes of its signature become ports:

| Inside, the node is | Port |
|---|---|
| only read | put |
| only written | take |
| read and written | take, or put if it is marked `?` |
| unused | none |

In any component, a `!` on a node that it only reads, or a `?` on one that it only writes, is ignored with a warning.

### Files and imports

A file is UTF-8 text with an optional `section a.b;`, then imports, then definitions in any order. Comments are `//` and `/* */`.
A string runs from `"` to the next `"` and has no escapes.

`import a.b.c;` gives the component `c` of `a/b/c.rba.treo` or `a/b/c.treo`, as `c` or `a.b.c`. The file's other definitions are private.
The search goes through the library, the importing file's folder, the root of its section, and each `-I` folder. Nothing is imported
implicitly. A file's own definition hides an import of the same name.

### Definitions

| Form | Meaning |
|---|---|
| `f(a, b) { … }`, `f = (a, b) { … }` | A component. |
| `slot = fifo1` | Another name for one. |
| `f<n:int, s:string>(a)` | Value parameters: `int`, `string`, `double`, `bool`. Without a type, any value. |
| `f<link(?, !)>(a)`, `f<link[1..k](?, !)>(a)` | Component parameters. |
| `f(in, out[1..n])` | A range of nodes. One unknown bound is worked out from the number of ports; main takes it from `--param`. |
| `f(a?, b!String)` | `?` reads and `!` writes. Atomic components need the marks. Types must agree along channels; items are not checked against them. |

### Bodies

| Form | Meaning |
|---|---|
| `fifo<4>(a, x[i])` | An instance. No separator is needed; `;`, `*` or `+` may stand between two. |
| `xrouter(a, b[1..3])` | A range passes several ports. With several ranges, the first index varies fastest. |
| `{ … }` | Several of these forms. |
| `{ … \| i : <1..n>, j = 2*i, j != 4 }` | The same, once for each assignment that satisfies the predicate. |
| `for i = 1..n …` | A loop. Without braces, its body is one form, or several instances joined by `*` or `+`. A `;` ends it, as it does a branch. |
| `if n = 0 … else n < 3 … else …` | The first branch that holds. `else if` works too. Components may be recursive. |
| `(p, q) { … }(a, b)` | An instance of a component written in place. |

Terms have ints, doubles, strings, `true`, `false`, components and lists such as `<1..3, 7>`. From tightest to loosest, the operators are
`^`, unary `-`, `* / %`, `+ -` and `..`. A descending range is empty. `+` joins a string with a string or a number.

Predicates have `i : <list>`, comparisons (`= != < <= > >=`), `forall i : <list> P` and `exists i : <list> P`, and from tightest to loosest
`!`, `,` or `&&`, `||` and `->`. In a set, `v = term` binds `v` if it has no value, `v[1..k] = <a, b>` binds an array and its length, and
`f(a, b) { … }` defines a local component. Clauses may be in any order. An `if` only tests.

| Component | Meaning |
|---|---|
| `variable(a, b)` | Always accepts, and gives the latest item any number of times. A read in the same step as a write gets the earlier item. |
| `readwrite<"cel">(read, write)` | A variable that keeps its first item, then an expression over the old (`a`) and the new (`b`). |
| `pred<"cel", e, t>(a, b)` | A sync that is blocked unless the expression holds for the ints `e` and `t`, which it calls `a` and `b`. |
| `Transition<"cel", e, t>(i, a, o)` | Copies `i` to `a` and `o` under the same condition. |
| `State<t, j>(a[1..t], b[1..j])`, `StateFull` | Merges into a `syncfifo1` (empty, or holding `"0"`), then routes to one output. |

Filters and transformers are [CEL](https://cel.dev) over the item, `value`. Write CEL strings in single quotes:
`filter<"value.flag == 'NO'">`. JSON integers are CEL ints and other numbers doubles, and they compare across types.

| Extension | Has |
|---|---|
| Strings | `charAt`, `format`, `indexOf`, `lastIndexOf`, `join`, `lowerAscii`, `upperAscii`, `replace`, `reverse`, `split`, `substring`, `trim`, `strings.quote` |
| `math.` | `greatest`, `least`, `abs`, `sign`, `ceil`, `floor`, `round`, `trunc`, `sqrt`, `isNaN`, `isInf`, `isFinite`, and `bitAnd` and its kin |
| Lists | `distinct`, `flatten`, `reverse`, `slice`, `sort`, `sortBy`, `first`, `last`, `lists.range` |
| Optionals | `value.?note.orValue('')`, `list[?0]`, `{?'note': value.?note}`, `optMap`, `optional.of` and the rest. JSON cannot hold an optional itself. |

| Take care | Because |
|---|---|
| Write `double(value.price) * 1.2`. | Arithmetic does not mix ints and doubles, and a price of `10` is an int. An int that overflows is a failure. |
| Write `has(value.note) && value.note != null`. | `has` is true of a field that is `null`. |
| Send long decimals and integers beyond 64 bits as strings. | A transformer rounds them to doubles. A filter passes the item on as it came, and an integer that is picked as a key keeps its digits. |
| Expect strings for bytes, timestamps and durations. | A result has them as Base64, as `2020-01-01T00:00:00Z` and as `1.5s`. |

- `$c = term;` before the rules sets a cell's first content. Other cells start empty. `$c` is the content before the step and `$c'` after it.
- A rule is an optional set of ports (`p` fires, `~p` does not) and a formula. A port that the formula mentions fires, unless it says `p = *`.
- Formulas have `=`, `!=`, `true`, `false`, relations, `!` and `,` for "and". `null` and `*` mean no item.
- An output or `$c'` must stand alone on one side of an `=`. An output with no equation gives JSON `null`. A cell with none keeps its content.
  An equation between two that nothing else defines, such as `b = $c'`, belongs to its left side.
- A rule is disabled while one of its outputs would get an empty cell's content.
- Arithmetic is CEL's. `f(x)` calls the CEL expression in the string parameter `f`, or else CEL's own function `f`. The expression
  names one argument `value`, and several `a`, `b`, `c` and so on. A timestamp, a duration or bytes become a string only in an output or a cell,
  or on one side of an `=`.

`#JAVA "name"` stands for an outside service, and no Java is run. Each `!` port becomes a put port of the connector and each `?` port a
take port. It is named after its node, or after its instance (`sink[2].in`) if several services share the node.

Other bodies (`#PR`, `#WA`, `#CAM`, `#SA`, `#P`, `#PROMELA`), weighted choices and Java methods as functions are refused where they are used.
