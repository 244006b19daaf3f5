# H33: a laptop with `--keep own` said that all was lost

**How it showed.** In a healthy mesh it raised `holders_dark` and `below_three` for good, and gave every object no copies.

**Cause.** It follows no have-list, and took a census all the same.

**Fix.** It takes none. `status` says that it counts no copies, `status --check` fails with `unsure`, and `ls --objects` says so and shows
`?`.

**Test.** `a_laptop_that_keeps_only_its_own_objects_says_that_it_counts_no_copies` found the object below three with the earlier program.

**Cost.** None.

**Attacked.** `ls --json` still gave `copies: 0`. The line's fields may only be added to, so it now has `uncounted: true` as well. The test
checks that, and failed before.

**Ended since:** such a laptop now [counts copies by the archives' runs](../lazy-laptops.md). Until then this was open. A tester who checked the promises counts that `unsure` as a breach of P20, since it never ends in a healthy mesh. The check may not pass without evidence ([H03](H03-nothing-is-wrong-without-evidence.md)),
and the evidence is the have-lists, which `--keep own` is there to do without.
The summary that such a laptop gets at a visit will not do. It has no count of copies, and it is as old as that visit.
