# The tester rush: the watched folder

The program was the debug build `9208a9b0`. An earlier one, `a90b5aef`, lacked the change that keeps what a scan has seen, and failed card41, card54, card55 and card56. Nothing below rests on that one.

## Finds

`2e17df333` has none of the six. rush1, rush2 and rush6 are false reports of a loss, which fail `sync`. rush3, rush4 and rush5 list rows twice. No loss of rows could be repeated.

## The fixes that were tried

The settled scripts of card41 to card45, card47, card48, card50, card51, card53 to card59, card61, user74, helm4, K6 and K86 were played with `--variants`, and 28 of 29 forms passed. `card53 --unended` took 36 MiB against a bound of 32, which its page foretells for a debug build. The scripts of lim1, lim2 and lim3 were not played.

## What held

- About 40 kinds of logger wrote at once, with the gateway on, stopped three times, or killed three times, under both programs. They included renaming, copying and truncating, gzip, merging, preallocation, hard links, half rows and status files. Apart from the finds and the leads, the new program did as well as the old. It also kept 15 rows of a declared table that the old one lost.
- The same loggers ran while the gateway went from `2e17df333` to the new program, back, and forward again. That was played twice, and once more with six loggers and `--watch-delete`. Both programs opened the folder each time. Only the leads below differed from the old program alone.
- 24 declared tables were overwritten 11 times each, in two plays. All 528 states arrived once, with no alert.
- 12 ways of merging or compressing a log just after its last row lost nothing and repeated nothing.

## Changed tests

- `watch/tests/crashes.rs` only adds the new field, `spool.rs` only makes helpers visible, and `moves.rs` and `mod.rs` only add tests. They are as strict as before.
- `ops9` and `ops10` only add `--unclosed` to a removal, and `props/_node.py` only adds a helper. They are as strict as before.
- `spec9_deleted_database_is_saved_in_mid_commit.py` is looser. It required `sync` to exit 0, and now also takes exit 3 with "its last commits are not saved". That follows the new rule, but the change does not check that a commit was in fact lost.

## Leads

- In two plays that ran at the same moment, across restarts on a very busy machine, a declared table lost one state, and in one of them another state was listed twice. It did not repeat in later plays.
- An undeclared JSON array that is rewritten with more entries was listed as two files in three plays across restarts, once seen with a false warning of half a row. The old program listed one. It did not show with that logger alone.
- Two tables that are slowly rewritten whole had 15 rows twice in one trial. The old program does that too in other plays.
- A log that is appended to a year's file and cut back to its header had 33 to 50 of 60 rows twice, against 16 under the old program. A simpler form showed no difference.
- Hundreds of open logs, FAT cards, full cards and the cost of the glances to the card were not tried. No cluster was run under faults.
