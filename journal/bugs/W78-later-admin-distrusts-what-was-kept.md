# W78: a later admin's plain `remove` trusted nothing of a replacement

**How it showed.** A tester of the operator's commands found it. Ben retired the founder's laptop, kept its machines, and admitted Cara. Her `remove` of a gateway that had once replaced another made all its history suspect.

**Cause.** An admin accounted only for what it and the recovery key had admitted, in depth. So to Cara, Ben and all that he had kept could be a thief's.

**Fix.** She also accounts for the member that brought her in, and so on upwards (`roster/account.rs`). That takes an admission which every other admission of her has seen, so a thief gains nothing by admitting her again.

**Test.** `a_later_admin_accounts_for_what_its_admitter_has_kept`, which failed before, and `a_thiefs_second_key_is_not_accounted_for_by_admitting_an_honest_admin_again`.

**Cost.** None.

**Attacked.** A tester tried an admin two steps down, a restatement in between, and the removal of a sponsor that had admitted a second key. The history stayed trusted, and the second key went out with the sponsor.
