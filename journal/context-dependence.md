# The meaning of "only if it must"

The manual has [today's rules](../docs/internals/semantics.md). This page has the reasons.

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
