# desk3: an old settings file stopped an upgraded gateway

**Who found it.** A model that attacked the fixes.

**How it showed.** With a pattern such as `camera\` or `"*.mp4, *.avi, "`, the node did not start.

**Cause.** Patterns were split, trimmed and given forward slashes, and only then put to the old check.

**Fix.** Only the text as it was typed is refused. What tidying uncovers, such as a slash at the end, is tidied away too. A range such as `[A-_]`, which runs backwards in small letters, is still refused, and the changelog says so.

**Test.** `tidying_neither_refuses_a_pattern_nor_makes_it_match_everything`, and the script in `testing/known/settled`.
