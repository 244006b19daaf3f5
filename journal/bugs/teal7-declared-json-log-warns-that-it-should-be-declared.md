# teal7: A declared JSON log warns that it should be declared

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it is warned. A JSON array that gains readings is declared in `watch-logs`, yet every listing says "If such a name is a log, declare it in `watch-logs`". The page of wire10 names the warning as a cost, but the advice cannot be followed, and Q52 says that declaring a name ends it. With `--days`, a dry day of 23 zeros leaves the listing when one of 24 follows, which breaks Q159. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it. The script is `teal7_declared_json_log_warns_that_it_should_be_declared.py`.

**Cause.** In `labels.rs`, `has_grown` gives `Displaces::Version` before a declared log is considered, and its lineage is not sure.

**A fix to try.** Let readers trust a sure warrant for a document that was proved to have grown, which would also end teal8. Do not fold a declared log whose new part only repeats its earlier lines.
