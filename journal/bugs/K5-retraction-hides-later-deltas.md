# K5: a retraction hides later deltas

Status: replaced by [its fix](../retract-what-is-named.md)

**How it showed.** A model that tested the known limits showed three cases. `events` called a delta replicated and announced, though its base was retracted. After a power cut, a watched file that rested on a retracted version was never sent again. And a copy under another name is hidden with its original.

**Cause.** `events` asked only whether a base was lost. The memo that has a file sent again was never made durable.

**Fix.** `events` leaves out each delta that the memos show to rest on what is retracted. A delta's memo is synced as soon as its object is saved.

**Not fixed.** A copy is still hidden unless the admin gives `--keep-later`. It has the retracted bytes, `retract` names it, and its read exits with 3. To hide only what is named would bring retracted rows back in silence, so [that patch](../orphans.md#retractions) stays out.
A delta that is still held for gathering has its memo only in memory, and one whose memo has been replaced is still told of by `events`.

**Cost.** Two more syncs of the card for each delta.

**Test.** `events_do_not_confirm_a_delta_whose_base_is_retracted`. The power cut is shown only by the bug's script.

**A copy under another name.** Whether a file that is `put` goes as a delta is chance, so it must not decide what is hidden. `retract` now spares such a copy, and names it. One that arrives only after the retraction is refused with a warning, and its gateway does not confirm it.

**Later.** `Node::confirmed` itself now calls such a delta orphaned, and every `sync` fails for it until it is put again or written off. See [tide2](tide2-delta-beside-dark-holders.md).
