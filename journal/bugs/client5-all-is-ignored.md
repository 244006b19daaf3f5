# client5: `--all` was ignored after an earlier follower

**How it showed.** A model that tested the clients found it. It printed 1 of 501 rows.

**Cause.** It counted only where there were no bookmarks, so that the same command could go on after a restart.

**Fix.** A bookmark says whether it skipped the history, and `--all` drops those that did. An earlier release's bookmarks do not say, and are kept.

**Test.** `all_gives_the_history_that_an_earlier_follower_skipped`.
