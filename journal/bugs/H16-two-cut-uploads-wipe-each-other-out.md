# H16: with short spells of link, two cut uploads wipe each other out

**How it showed.** A radio was up for five seconds at a time. The same bytes went in every spell, and nothing was replicated.

**Cause.** The gateway resumed what it had written last, which may never have left. An archive keeps one cut upload for each lane, so that replaced the one that it had the start of.

**Fix.** What the archive says that it has the start of goes first. While the gateway waits to hear that the archive lacks the rest, no other upload takes that lane.

**Test.** `of_two_uploads_that_were_cut_the_one_that_the_archive_has_the_start_of_goes_first` sees the other offered first without the fix.

**Cost.** That lane may be idle for the round trip in which the archive is asked.

**Attacked.** With spells of four to six seconds, and files of 70 to 210 kB among small ones, all 429 kB arrived in 13 spells.

**Since 2027-01-08** an archive parks several cut parcels, so one no longer wipes out another. So others may fill the round trip in which the archive is asked. The test checks that the cut one is the next to be offered after that.
The five-second spells that found this bug [have been played again](K85-scripts-deleted-unplayed.md), and all arrived.
