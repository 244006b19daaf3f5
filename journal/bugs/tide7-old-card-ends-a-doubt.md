# tide7: an old card ended the doubt of a forced removal

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** Three archives were forced out with the only copies of a replicated write, and reads warned. The gateway's card was then put back from an image, and saved another file. `get` now gave the older version in silence. A card that was wiped just before the removal did the same.

**Cause.** The reader took a run that began before the note and ended after it, with no gap, for the word of the disk that had written. A restored card goes on with the same run.

**Fix.** That rule is deleted. Only `write-off` ends the doubt.

**Options.** Asking for a log of only one disk would mend the wiped card. A signed word from the producer would mend nothing more. A card that is put back has the very bytes of one that never wrote, and every archive that could tell the two apart has gone.

**Cost.** After three unheard archives are forced out, an admin must run `write-off` once, even if nothing was lost. A laptop needed that already to skip history.

**Test.** Its script in `testing/known/settled`. `three_unheard_archives_take_force_and_leave_a_doubt_until_each_log_is_written_off` expected the old rule, and now expects the doubt to stay.
