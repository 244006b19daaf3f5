# T23: `remove --trust-through` was undone in silence

**How it showed.** A tester of the operator's commands found it, in two ways. One admin removed a gateway with no flag while another removed it with `--trust-through`. Or the second corrected the first, and its laptop
was removed later. Either way the forgery was read, with exit 0 and no warning.

**Cause.** Concurrent removals added their trust together, and a removal that lapsed left no trace. No record said whether its trust was a choice, or just all that had arrived.

**Fix.** A removal with a `--trust` flag is now marked as a *cut-off* (`roster/cutoffs.rs`). It prevails over the records that had not seen it, and of several the one that trusts the fewest objects does.
A cut-off still ends with its author's office, since it may be a thief's. But a read then warns of a batch that it had left out, until an admin who has seen it vouches for that batch, removes the machine again with a `--trust` flag, or runs `retract --dismiss`.
The same warning covers a fork that only the prevailing one of two cut-offs trusts. `recover read` and the Python reader follow the same rules.

**Test.** `a_cutoff_holds_against_a_plain_removal_that_had_not_seen_it` and `what_a_former_admins_cutoff_left_out_is_read_with_a_warning_until_an_admin_decides`. Both read the forgery with no word before.

**Cost.** The mark is a field that earlier builds ignore, so they still add the trust together. Removals that were signed earlier have no mark, and mean what they did: run `remove` again with its flag to get one.
A thief can cause these warnings for any machine that is out, until one `retract --dismiss`.

**Attacked.** A tester played 17 orders of cut-offs, plain removals, restatements and removals of their authors among three admins, some offline, and read each by `get`, `get -r`, `ls`, S3 and `recover read`. In 15 the forgery was hidden, or came with a warning.
In two it was read with no word, after an admin who had seen the lapsed cut-off trusted it anew: by a plain `remove` of the gateway, and by `--keep-deeds` for the admin who had removed it with no flag. The plan gave the count that is trusted, but did not mention the cut-off.

**Second fix.** An admin's plain removal no longer counts as a decision about a cut-off that it had seen, so the warning stays. `--keep-deeds` keeps a warning that stood while those deeds were heeded: it signs that trust
as a plain removal, and dismisses nothing. `a_removal_that_chooses_nothing_does_not_end_the_warning_of_a_former_admins_cutoff` covers both, and read the forgery with no word before. The cost is one `vouch` more after a thief's cut-off.
The plan of a removal now names an admin who chose to trust less of a machine, and gives that count. The same test checks for it, and failed without it.

**Attacked again.** After a cut-off had lapsed, another tester removed the admin behind the plain removal with `--keep-deeds`, and then the admin who had done that, likewise. Reads warned of the forgery throughout.
A plain `remove` by an admin who knew the gateway to be out was refused. One by an admin who did not was not tried.
