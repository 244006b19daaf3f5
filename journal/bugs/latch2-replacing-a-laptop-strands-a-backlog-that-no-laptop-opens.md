# latch2: replacing a laptop strands a backlog that no laptop opens

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway's backlog is confirmed as replicated, and opens on no laptop. The station's reads exit 3, and "1 to rewrap" stays, with no alert.

**What it takes.** A removal made with no link reaches a gateway by courier, so it seals straight to the only laptop. That laptop is later replaced, with `remove --not-stolen`, before the backlog arrives.

**What it breaks.** P92, P94, Q80.

**Cause.** The proof that a laptop can be spared looked only at capsules that the archives have. A gateway that knows of a removal, and of no generation since, seals straight to the analysts that it knows, and may keep that data for months.

**Fix.** The roster says whether any producer can have made a seal that names nobody who stays (`Roster::stranded_seals`). If so, each gateway must be closed, or have been admitted too late for that, or have shown heads that end it and have nothing waiting. Otherwise `--not-stolen` is refused, and names the gateways. See [the design page](../every-write-opens.md).

**Cost.** After a removal, the last of the laptops that it knew cannot be retired until every older gateway has been heard from since. `--force` still goes ahead.

**What is left.** A gateway's heads and its backlog are separate reports. A visit that is cut between them, or a courier's partial file that another laptop imported, can show the first without the second.

**Tests.** `latch2` in `testing/known/settled`, which now follows the refusal's advice and reads the backlog. `nor_while_a_gateway_may_have_a_backlog_that_only_it_opens`. `crates/roster/tests/roster/direct_seals.rs` holds the rule against what each view of a random history would seal to.

**Expected to fail.** [A script](../../testing/known/bugs/latch2_partial_export_lets_the_only_laptop_that_opens_a_backlog_go.py) shows what is left, with `export --up-to`. The laptop is retired with no refusal, and the backlog then opens on no laptop.
