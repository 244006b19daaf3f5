# What the tester vole tried

I tried the fixes of rush1 to rush6 (`705dd2e3d`), and of alder1 to alder3 (`c7acfb894`). I found nothing that `2e17df333` does rightly and the new program does wrongly. vole1, vole2 and one form of vole3 were right just before these merges. vole4 is older.

## What held

- The six scripts of rush, alder1 in three forms, alder2, alder3, latch2 and latch6 each passed once. The remainders of lim3, alder1 and latch2 still fail as expected.
- A real loss still failed `sync` in six histories, each played once: an ignored zip, a zip that lacks the half row, a first unended row that goes while the gateway is off, a full disk with a table that is deleted while the gateway is off, and a full disk with a table or an XML log that is emptied.
- A retirement was rightly refused in four histories, each played once. In each, a later batch had overtaken a photograph that only the old laptop opens. It waited in the same log, in a low one, in a held-back one, or behind a high one. In the last three the archives had restarted.
- A retirement was allowed and the data opened after a wiped data folder, and after a `put` that began before the generation came and ended after it.

## latch2's remainder could be narrowed

A courier's partial file still lets the laptop go, before and after the merge (2 of 2 each). In my form that file carried a late batch of high priority, which should say what waits in the other logs. The proof by heads clears the gateway first, so that batch is never read. It could serve as a veto.

## Changed tests

- `the_last_laptop_that_opens_some_data_is_not_retired_until_its_sync_has_rewrapped_it` is at least as strict, by reading. Its write still comes before the gateway hears of the new laptop, and it now asks for the refusal about data that has arrived.
- alder1's script keeps its checks, and its form with a spare is a script of its own. The other eight scripts are as their testers wrote them. The watcher's merge changed no existing test.

## Leads that I did not play

- `on_any_card` forgets the device of every cursor when any card comes or goes. Two cloned cards have equal inodes and births.
- `is_no_reading` is set if a new log is written during its first scan. A kill just then could make a loss silent.
- `has_been_zipped` silences the alert before the zip is saved. In my one play the zip was saved before it went.
