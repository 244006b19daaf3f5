# tide7: an old card ended the doubt of a forced removal

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** Three archives were forced out with the only copies of a replicated write, and reads warned. The gateway's card was then put back from an image, and saved another file. `get` now gave the older version in silence. A card that was wiped just before the removal did the same.

**Cause.** The reader took a run that began before the note and ended after it, with no gap, for the word of the disk that had written. A restored card goes on with the same run.

**Fix.** That rule is deleted. Only `write-off` ends the doubt.

**Options.** Asking for a log of only one disk would mend the wiped card. A signed word from the producer would mend nothing more. A card that is put back has the very bytes of one that never wrote, and every archive that could tell the two apart has gone.

**Cost.** After three unheard archives are forced out, an admin must run `write-off` once, even if nothing was lost. A laptop needed that already to skip history.

**Test.** Its script in `testing/known/settled`. `three_unheard_archives_take_force_and_leave_a_doubt_until_each_log_is_written_off` expected the old rule, and now expects the doubt to stay.
# tide7: another card ends the doubt of a forced removal

**Found by** a model that tested the core.

**How it showed.** Three archives took a write and were forced out. The gateway's card was wiped or put back, and saved another file. Reads then gave the older version in silence.

**Cause.** Any run that began before the removal and ended after it was taken for the word of the disk that wrote.

**Fixed for a wiped card.** All of the station's runs must end in one era. So a station that has ever been wiped needs `write-off`. The case `wiped` of the script shows it.

**Open for a card that is put back.** It goes on with the same run, and the mesh then has just the bytes that it would have if the write had never been made. The only safe rule is that no gateway ends the doubt, and only `write-off` does. To get that, delete `whole/unaccounted.rs`. Every station would then be refused through S3 until an admin acts, and the admin could not tell which had lost anything.
