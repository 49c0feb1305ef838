# An admin call's answer commits with its effect

**The problem.** `Changes` saves a call's reply after its work. A leader that fails in between leaves the effect without the answer, and a call of several steps can be refused after the first.
Independent model testers saw a [refusal that had undeployed](bugs/refused-undeploy-has-undeployed.md), and a [retry that denied its work](bugs/retried-letters-are-denied.md).

**The rule.** Every condition of a call is checked while the connector can still be thawed. The edit that passes that point also holds the answer so far.

| Call | What is stored | Where |
|---|---|---|
| `undeploy --forget` | That kept takes call the stop off | `Deployment.toForget` |
| `purge`, `dead retry`, `dead drop` | The call's id, its count and the letters found | `Overrides.progress`, in the new definition |

The definition was chosen over the `RecentCall`, since it runs exactly if the change took effect. A count in the call's own row would need a second write at the very stage that decides.
Answering "uncertain" to every repeat was the cheaper option, and would have sent operators to count by hand after each failover.

**Beside 0.4.0.** It skips both fields, so no level changed, and the bugs remain while it leads the catalog. A repeat of letters that it began is answered as uncertain.

**Not done.** Only `dead drop` is tested with a failover after each of the catalog's writes.
