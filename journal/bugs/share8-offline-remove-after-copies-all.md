# share8: after `copies all`, an offline removal trusted nothing

**How it showed.** A model that tested shares found it. All thirty files of the station became suspect.

**Cause.** Runs that no two archives have alike counted only while the roster had a number of copies, and archives keep their shares for longer.

**Fix.** They count in any mesh that has ever had shares. Laptops likewise check the rewraps on every archive there. A mesh that never had any keeps the stricter rule, under which two archives must claim the same tip.

**Cost.** None was measured.

**Test.** `runs_that_no_two_archives_have_alike_are_remembered_after_shares_have_ended`.
