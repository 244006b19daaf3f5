# lens2: rows drops suspect versions in silence

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows` lacks 48 of 96 rows, which are suspect and undecided, with exit 0 and no warning.

**What it takes.** A stolen gateway's replacement saves the same name.

**What it breaks.** P171, P82.

**Cause.** `reader/src/list/every_file.rs:80,96` drops suspect versions, and warns only of the latest.

**Fix.** `every_file` raises a doubt for any version of a name that awaits a decision, whatever has been saved since. `--gaps` then says `waiting`.

**Cost.** `rows` exits 3 until an admin has vouched for those versions or retracted them.

**Tests.** `testing/known/settled/lens2_rows_drops_suspect_versions_in_silence.py`.
