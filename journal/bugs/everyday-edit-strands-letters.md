# A mend left letters with no way back

**What was wrong.** Once a change had found items held behind an edit, the next mend left every letter of that buffer where it was, even if those items had long gone. Nothing said so. The check of changes caused this; 0.4.0 retried them.

**Cause.** A letter names its buffer and deployment, but not whether its item was inherited. So all letters of that deployment are suspects.

**Fixed in part.** A new subscriber no longer makes them suspects. The difference names each buffer whose letters would stay, with the `--keep` that lets them go back.

**Still open** after an edited expression. The cure is to note the item's number in the letter. But 0.4.0 refuses a cause with an unknown field, so that needs a new level of formats.
The check stays meanwhile, since it stops letters from being altered or misrouted, and these can still be taken.

**How it was found.** By an independent model tester of the [check of changes](../edit-zone.md). `everyday_edit_strands_letters` shows it.
