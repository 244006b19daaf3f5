# vole2: a dry day is dropped if minutes are the last number of a row

**Who found it.** The model tester `vole`, on unchanged programs.

**How it showed.** The class is LOSS, and it is a form of lim3. A dry gauge writes undated rows such as `0.0,9,45` or `9 45 dry`. While the gateway runs, the next day's log takes the name, and is as dry and longer. Only one day is listed, with no warning. It breaks P60, and lies outside the reach that lim3's page gives. It showed in 3 plays of 3, and the control passed. `2e17df333` has it too (1 of 1). A build from before the merge `705dd2e3d` listed both days (1 of 1), so the fix of rush3 brought it back.

**Cause.** `has_readings_that_vary` in `records.rs` takes the last number of each row for its reading. Minutes rise and fall alike on every day.

**The first idea.** Do not count numbers that repeat with a period, or that step evenly and wrap. Otherwise, add this form to lim3's reach.

**Fix.** That guess is deleted, so [rush3](rush3-undated-log-that-is-replaced-by-its-copy-is-listed-twice.md) is open again.

**Test.** `testing/known/settled/vole2_*.py`.
