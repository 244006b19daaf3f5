# T01: `keep` sealed the new generation to a laptop that was removed while it asked

**How it showed.** One admin typed `keep ben`. While it waited for a yes, another removed ben. At the yes, the generation that came with
that removal was sealed to ben, and sent to every archive.

**Cause.** `keep`, `admit` and `readmit` read the secrets as they were at the yes, and took the recipients from the roster as it was at the
plan. Three pieces of code made envelopes.

**Fix.** `envelope_for` (`reader/keys/grant.rs`) is now the only one. It seals only under a roster that has the generation's record, and so
its whole past, and only to a member of that roster. Its callers read the roster after the secrets. A generation is minted on the live
roster, never on a plan's. Every command was gone through: `keep` stops if a machine has been put out or the laptop is no admin any more;
`remove` runs its checks again (L07); `vouch`, `retract` and `allow` check the laptop's office as they sign. A removal and a restatement are
still signed on the roster that the operator saw, so that a thief can neither stop them nor slip an admission under them.

**Test.** `keeping_a_laptop_that_was_removed_meanwhile_grants_it_nothing`. Without the fix, the admin's store held an envelope of the new
generation for the removed laptop.
The search for thefts now ends a `keep` on an old plan too. With `grant-by-an-old-plan` planted, its second seed gives the thief a generation in use. Without it, 100,000 histories passed.

**Cost.** None.

**Attacked.** One admin ran `sync`, `keep ben` and `readmit ben` without pause while another removed ben. No store had an envelope of the
new generation for ben.
