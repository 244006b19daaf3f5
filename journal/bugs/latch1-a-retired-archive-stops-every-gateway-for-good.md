# latch1: a retired archive stops every gateway for good

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** Every gateway stops sending and exporting, for good, with `removal_awaited`. Switching the archive off and importing a fresh courier's file do not help.

**What it takes.** A retired archive is still running. An admin signs any removal with no link, and that laptop is retired before it syncs. It then comes online once.

**What it breaks.** P6, B5.

**Cause.** Two rules disagreed. A gateway awaits a removal whatever has become of its author, since a thief may have removed that author. But it took a record only if its author or its bearer was a member.

**Fix.** A record that a machine awaits is taken from anybody, with its past and nothing more (`Roster::merge_awaiting`). The gateway then passes it on, so the whole mesh heeds it. See [the design page](../every-write-opens.md).

**Cost.** A thief with a removed admin's laptop, and a removed archive that gateways still call, could already stop them until a restatement. It can now have its backdated removals take effect instead, with the same cure. No removal is undone by that, so it reads nothing more. The threat model says so.

**Tests.** `latch1` in `testing/known/settled`, and `a_removal_that_is_awaited_is_taken_though_its_author_and_its_bearer_are_out_and_no_other_record_is`.
