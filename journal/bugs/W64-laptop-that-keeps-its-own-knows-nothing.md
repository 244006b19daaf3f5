# W64: a laptop with `--keep own` gave an empty set's digest after `sync`

**How it showed.** A tester who checked a record of clients' requests found it, and so did a tester of the core. With no fault, `sync` exited 0 with `known: 0`, while the archives had ten objects.

**Cause.** Such a laptop is told of the whole set when it visits an archive, as a gateway is. But only a gateway's `sync` waited for a visit.

**Fix.** That of any node with `--keep own` does (`engine/goals.rs`).

**Test.** `an_analyst_that_keeps_only_its_own_objects_has_the_meshs_digest_after_each_sync` saw 0 without the fix. The tester's script passes.

**Cost.** One visit in each such `sync`.

**Attacked.** With one, two or three archives, and with only one of three up, a tester's `sync` gave the right count. But in a mesh that had no archive yet, it now waited for ever for a visit. It no longer does.
`an_analyst_that_keeps_only_its_own_objects_waits_for_no_visit_while_there_are_no_archives` timed out without that.
