# desk7: a follower lost the rows of a log that was rotated across a wipe

**Who found it.** A model that attacked the first fixes.

**How it showed.** 188 rows of 300 were missing, in silence.

**Cause.** The new card saved the rotated log as a new file, which had never had a followed name.

**Fix.** If a listing takes a new card's file for the rest of a followed one, it is followed too. If the listing is unsure, the follower warns.

**Test.** The script, with and without `--restore`.

**Cost.** A new card's first files cost a listing of the station, followed or not.
