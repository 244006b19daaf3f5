# H03: "Nothing is wrong" needed no evidence

**How it showed.** With one of three archives dead, `sync` on a laptop with no running node always printed "Nothing is wrong". A restarted
archive passed `status --check` for ten seconds.

**Cause.** `holders_dark` and `below_three` wait 10 s and 30 s, so that a start raises neither. Their absence was taken for health.

**Fix.** `status` has `unsure`, which says why the node cannot tell: it is catching up, it has neither heard an archive nor given it up, or
something is below three that it did not see arrive. `status` and the dashboard say so. `status --check` waits until the node knows, and it
and `/healthz` fail with `unsure` if it does not.

**Test.** `a_node_that_has_just_started_does_not_say_that_nothing_is_wrong_while_copies_are_missing` got "Nothing is wrong" from the earlier
program.

**Cost.** `status --check` can take up to its `--timeout`, a minute, on a node that has just started.

**Attacked.** `status --check` passed on a gateway that was catching up. It now waits, and fails with `unsure`. Test:
`a_gateway_that_has_reached_no_archive_since_its_start_cannot_tell_that_all_is_well`, which failed before.
