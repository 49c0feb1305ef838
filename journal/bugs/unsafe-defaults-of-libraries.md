# Unsafe defaults of the libraries

Models that read and tested 0.6.0 listed these. The manual warned of most.

| It showed as | Fix | Test | Cost |
|---|---|---|---|
| TypeScript's `parse()` and `job.value` rounded large integers. | They throw. A number that is written back the same passes. | `json.test.ts` | One more scan of the text |
| Java's `subscribe` and each `worker` returned before their takes were saved, so a `lossy` lost early items. | They wait for the receipt. | `SessionTest` | A commit, at such ports |
| A proxy's reset withdrew the takes of a reader without a name. | The port awaits it, as it does a client that was sent away. Letting its takes stay was tried first, but a dead reader then got the items of a living one. It asks by a field of its own, since 0.6.0 would read `stay` so. | `test_a_reset_costs_a_reader_without_a_name_no_item` | After such a reader is killed, a put that the `lossy` would drop waits up to 10 s. |
| A receipt waited for ever for a partition that was down. | A writer's waits only for those that have its puts, and a reader's for the connect timeout. | `test_a_receipt_leaves_out_a_partition_that_is_down` | |
| `forget` reported success for a misspelt name. | The libraries give false, and the command exits with 2. | `test_a_seek_reaches_each_partition` | One more field in `Opened` |
| Java's `forget` stopped at the first partition that was down. | It erases at all at once. | `test_forgetting_goes_on_past_a_partition_that_is_down` | |
| In Python and TypeScript, puts that timed out before their partition opened kept their room. | They give it back. | `test_puts_that_were_never_sent_give_their_room_back` | |

**Area:** clients
