# vole1: a declared table's row of words is lost in silence

**Who found it.** The model tester `vole`, on unchanged programs.

**How it showed.** The class is LOSS, of a row that was seen but never confirmed. A logger writes a declared table whole, with no line end after its last row. One table has only `north,dry`, and the next has `north,wet 3mm` and another row. The first row is in no listed file, there is no alert, and `sync` exits 0. A first trial also lost `north,1.05`, when the next table had a row that begins with a digit. It breaks the rule of docs/WATCHING.md that `watch_unsaved` is raised when seen bytes of a log are gone. It showed in 2 plays of 2, and in both trials. The control passed. `2e17df333` has it too (1 of 1). A build from before the merge `705dd2e3d` listed the row (1 of 1), so the fix of rush5 brought it back.

**Cause.** `has_rows_over_a_closing_line` in `matching/remnants.rs` takes the remnant for a closing line whenever any new line is more like a row than it is. It asks only whether a line begins with a digit, and whether it has one.

**The first idea.** A remnant with as many fields as the header or the new rows is no closing line.

**Fix.** That guess is deleted, so [rush5](rush5-declared-log-with-a-closing-line-is-listed-twice.md) is open again.

**Test.** `testing/known/settled/vole1_*.py`.
