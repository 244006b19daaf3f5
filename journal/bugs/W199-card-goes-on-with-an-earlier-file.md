# W199: a card of the first release went on with an earlier file, and reads stayed short in silence

**How it showed.** A tester of the operator's tools found it, by putting cards back at random. A card with the first release saved a watched log. A spare took its place, saved the log afresh, was upgraded, and died.
The first card was put back, and went on. Its rows were replicated, but `get` ended at the spare's last row, with no warning.

**Cause.** The reader asked the clock of only the greatest version that has no era. Such a file ranks by when it was begun, so that was the spare's last part from before its upgrade. The first card's newer parts ranked below it.

**Fix.** If the greatest was not saved later than what is read, the last part of each earlier file is asked in turn. [FORMAT.md](../../docs/FORMAT.md) and the second reader have the same rule.
The read still gives the version that has an era, and names the other: only a clock shows their order.

**Test.** `the_rows_of_a_card_that_is_put_back_are_warned_of_though_a_spare_began_its_log_again` had no warning without the fix. The tester's script now finds all well. The second reader's side has no test of its own.

**Cost and limits.** Up to 64 more lookups in the catalog, for a name that both the first release and a later one have saved. A file that lies behind 64 later ones of the first release is not asked.
Only the greatest that was saved later is named, so once that is settled, those below it are not.

**Attacked.** No false warning came before or after an upgrade, with a plain log, 70 replaced files, a spare or a wiped card.
