# dark2: `remove` took every archive that only dials for dark

**Who found it.** A model that attacked the fixes.

**How it showed.** With three home servers, all up, none could be retired without `--force`.

**Cause.** The new check of archives that are not heard went by heartbeats, which a laptop gets only from those that it can dial.

**Fix.** An archive that has sent no heartbeat is asked a question through another, and counts as heard if it answers.

**Test.** The script in `testing/known/settled`, which failed before.
