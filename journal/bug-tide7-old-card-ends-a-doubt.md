# tide7: another card ends the doubt of a forced removal

**Found by** a model that tested the core.

**How it showed.** Three archives took a write and were forced out. The gateway's card was wiped or put back, and saved another file. Reads then gave the older version in silence.

**Cause.** Any run that began before the removal and ended after it was taken for the word of the disk that wrote.

**Fixed for a wiped card.** All of the station's runs must end in one era. So a station that has ever been wiped needs `write-off`. The case `wiped` of the script shows it.

**Open for a card that is put back.** It goes on with the same run, and the mesh then has just the bytes that it would have if the write had never been made. The only safe rule is that no gateway ends the doubt, and only `write-off` does. To get that, delete `whole/unaccounted.rs`. Every station would then be refused through S3 until an admin acts, and the admin could not tell which had lost anything.
