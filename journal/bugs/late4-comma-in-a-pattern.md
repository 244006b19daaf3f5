# late4: a comma in `watch-ignore` had every file ignored

**Who found it.** A model that attacked the first fixes.

**How it showed.** With `**/*, copy*` nothing was saved, and `sync` exited with 0.

**Cause.** The text was split at its comma. No rule can tell every list from a name that has a comma.

**Fix.** A text is not split if one part would match every name. Any other that can be read both ways is still a list, but a file that only that reading ignores raises `watch_unsaved`, which says how to write either. To refuse the setting would have stopped a gateway at its upgrade.

**Test.** Its script in `testing/known/settled`, which failed before.
