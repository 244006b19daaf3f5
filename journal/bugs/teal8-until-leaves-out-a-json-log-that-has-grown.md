# teal8: `--until` gives nothing of a declared JSON log that has grown

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it is warned. A JSON array that is declared in `watch-logs` is begun on 1 November, and gains a reading on the 6th. `get -r --until 2026-11-03` fetches nothing and exits 0. Its only warning is the false one of teal7. It breaks the help of `--until` and P43. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it, since it lists the earlier state. The script is `teal8_until_leaves_out_a_json_log_that_has_grown.py`.

**Cause.** The fix of wire10 folds the earlier state. `forerunners` in `begun.rs` gives `Forerunners::None` for any `Displaces::Version` that is not proved, and only a database can be.

**A fix to try.** Mark a document that has grown as proved, so that it was begun when its lineage was.
