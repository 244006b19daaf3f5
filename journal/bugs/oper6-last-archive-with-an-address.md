# oper6: `remove` took the last archive with an address

**How it showed.** A model that tested the operator's tools found it. Three home servers were left, and nothing could reach anything.

**Cause.** They counted as live, though they were heard only through the one that left.

**Fix.** `remove` refuses, without `--force`, unless an archive with an address stays and answers.

**Cost.** None.

**Test.** `the_last_archive_with_an_address_takes_force`.
