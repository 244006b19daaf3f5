# W05: a read gave up on what only two archives claimed

**How it showed.** With two archives left and a slow link, `ls` gave a third of the names and `get` an old version, both in silence.

**Cause.** `whole/fetch.rs` took what fewer than three archives claim for not yet replicated, gave it 0.3 s, and then did without it.

**Fix.** The deadline is gone: all that is claimed is fetched. If that fails, and two archives that answered claim it, the read exits 3. If
one does, the read warns, and names that one.

**Test.** `a_slow_link_still_brings_what_only_two_archives_are_left_to_claim` read "old" from the earlier program.

**Cost.** An archive that alone claims something, and then says nothing, holds up a read of that station for up to a minute, until its
audits fail.

**Attacked.** With a liar that claims a made-up tip. That stopped every read of the station: see [A13](A13-made-up-tip-stops-reads.md).
