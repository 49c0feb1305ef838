# The meaning of "only if it must"

## Problem

`lossy` must not lose while its reader waits, and a `prioritymerger` must prefer its high input. Both depend on what else could have
happened, and in a cluster part of that is out of sight.

## Options

1. **Two colours**, the plain product. A `lossy` may then lose at will. Rejected.
2. **Three colours alone.** Every wire without flow needs a reason. A region may have no colouring at all, not even idling: a `lossy` into
   a node that feeds both inputs of one merger freezes healthy paths beside it. Rejected as the meaning.
3. **Candidates and rivals** (chosen; see docs/semantics.md). A candidate is ruled out by a better one that exists. Some step is always
   left, and three-colouring is needed only to tell opposed priorities apart.

Options 1 and 2 were not built.

## How it is decided

The search tries passing first, and then has its candidate judged. The judge runs the same search for a rival, in a view where each
uncertain end and each unmatched cut wire does whatever helps the rival. If it finds one, real or merely possible, the candidate does not
fire. If not, the certain ends that stopped it are the step's reasons, which the protocol holds until the step is decided. A ready sink is
never a reason, since its leaving makes no new rival.

Reasons of three-colouring cost a whole region. They are worked out only when nothing else can fire, or when overruled writers have waited
64 calls each. Priorities are waived only when nothing in the region is uncertain.

## Wrong guesses

- *Priorities may be waived once no visible, connected candidate is allowed.* The reference disagreed in 10 of 30,000 random connectors.
  In the one inspected, a spout held the high input: its step has no effect, but it is allowed, so the low input must wait.
- *Some connected candidate is allowed whenever any is.* Wrong in 7 of 200,000. In the one inspected, two firings share no wire and each
  shuts out the other's rival. They now fire as one step. Both fixes are in d0fe984.

With them, seeds 0 to 999,999 of `AgreementTest` pass: 10.2 million steps and 8.6 million idle answers with everything known, and
26.4 million checks of a step with fragments missing or ends uncertain. Firings that need each other came up 30 times in the first run.

## What is given up

- After a rival is found, the search skips candidates that differ only in decisions which did not lead to the objection. Otherwise one
  uncertain reader among 25 costs 2^24 candidates. With everything certain, a full search backs this up. With something uncertain, a
  step that such a decision would have made safe waits.
- Filters on an unknown item are assumed to fall independently, so a rival may be feared that cannot exist.
- An end that a step uses is not also listed as a reason, though the judge may have read its other clients' items.

## Failing expressions

Refusing a put the moment an expression fails would be simplest, but the search also evaluates branches that then prove shut, and a
buffered item would become a dead letter for a route that it could never take. Treating failure as a dead end is worse: a `lossy` in front
would then lose the item silently. So a failure gives an unknown result, and the item is set aside if the candidate can be completed.

## Deadlocks

Visiting states cannot cover 1,000 bays. Structure does: a buffer whose item can always leave is empty in any deadlock, which makes its
writer ready, and so on until some step is certain. That proves every example but the token ring of `berthing`, whose states are visited;
1,000 bays take under 0.15 s. A sequencer of 300 is proven, and one of 1,000 is undecided after 2.3 s.

## Steps

A **candidate** is a way for items to flow that every channel and node agrees to, and in which every value has an origin: a put, a buffer,
a cell, a spout or a constant. A loop of syncs makes no value.

1. A candidate in which a `lossy` loses is ruled out if another candidate serves the same requests, flows on all the same wires, and also
   flows on that channel's output.
2. A candidate that takes a `prioritymerger`'s low input is ruled out, unless the high input flows in no candidate or has a reason not to
   flow. A reason is that of three-colouring: it traces back to a missing request, a full or empty buffer, a rule that its cells disable, or
   flow in the same step that shuts the high input out.
3. Any other candidate may fire, and one must. If priorities rule out every candidate of a region, rule 2 is waived there.

| Connector | Waiting | Step |
|---|---|---|
| `lossy(a, b)` | a, b | `b` gets the item. |
| `lossy(a, b)` | a | The item is lost. |
| `lossy(a, x) fifo1(x, b)`, empty | a | The item is stored, never lost. |
| `lossy(a, x) fifo1(x, b)`, full | a, b | `b` gets the old item. The new one is lost if its step comes first. |
| `lossy(a, x) syncdrain(x, c)` | a, c | Both fire, since losing is not needed. |
| `prioritymerger(a, b, c)` | a, b, c | `a` goes to `c`. |
| `filter<"value > 0">(a, b)` | a, with 0 | The item is dropped, though nobody reads `b`. |
| `sync(a, b) sync(a, b)` | a, b | None, ever: `b` cannot take from two writers. |

A step is one connected firing. The exception is two firings that share no wire, neither of which is allowed without the other; that takes
opposed priorities. A step that uses no port or buffer and changes no cell is not run, nor is one whose items are all lost on the way from a cell or a spout.

### When part of a region cannot be seen

An unreachable fragment, or a request or buffer that an in-doubt step holds, is assumed able to do anything. A step fires only if it is
allowed whatever they hold. So `lossy` and a low input wait, and steps that do not depend on the unseen part go on.

| Who competes | Served first |
|---|---|
| Writers of a node, and clients of a port | The one that has waited longest. A client whose item cannot flow holds up no other client. |
| Outputs of a router | The one whose reader has waited longest. |
| Rules of an `#RBA` atom | The next one, in turn, that can fire. |
| A spout or a cell against waiting writers | It goes behind all that were waiting when it last fired. |

| Verdict | Meaning |
|---|---|
| none | Proven, from the connector's structure or by visiting every state. |
| proven | A run of allowed steps, with real items, ends in one. It is the shortest unless there were too many states to tell. |
| undecided | The budget ran out, or the answer depends on items in a way that the analysis cannot follow. |

A `delay` counts as a fifo, since its time passes. With a `join` or `jobs`, only the structure is used, so the verdict is none or undecided.

The analysis also lists ports that are proven never to fire, and warns of priority mergers that oppose each other. A port that is not
listed may still never fire. The items that it tries are made from the fields and constants in the connector's expressions.

### How it is tested

`verify` holds a naive reference that builds each region's whole product. Seeded tests run random connectors against it, whole and cut at
random. They check that every step fired is allowed, that one fires whenever one is allowed, and that a step stays allowed whatever the
parts that it did not rely on hold. The suite runs 5,000 connectors. This runs a million:

    mvn -B -Dquick -pl sim -am package -Dsurefire.failIfNoSpecifiedTests=false -Dtest=AgreementTest -Dcases=1000000 -Dtest.timeout=9h -Dsurefire.timeout=0

A failure prints its seed, which `-DfirstSeed=SEED -Dcases=1` replays.
