# The second format: one design, attacked before it was built

Status: replaced in part by [lives](lives.md), for proving the order of versions

**The problem.** Five things each needed new bytes: an order of versions that no clock decides, names that a thief cannot
move, compression, smaller items, and sending the newest objects first. A format that is written once must be read for
decades, so they were designed together. The draft was then given to a reviewer who had not written it, with the job of
breaking it. Nothing on this page was measured: it records arguments. Each part's own page has its figures.

## The hard part: an order for a disk that has forgotten

A gateway is wiped, boots in 1970, and saves `latest.json` again before it has a link. That write must win.

| Where the order comes from | Fails when |
|---|---|
| The clock, forced never to go back (the first format) | The disk that remembered the last time is the one that was wiped. |
| A counter, or the last version's id, in the label | The label is sealed as the object is saved, and a gateway cannot open it again. Offline, it does not know what to write. |
| Positions given at publishing, after the log's end | One object gets two positions after a restore ([positions](positions.md)). |
| A tree of lives, one for each start, which readers order | Exact, but a name that was written in a thousand runs takes a thousand seeks. |
| **An era in the batch, settled as it is signed** | Chosen. By then an archive has been heard. It costs five bytes a batch, and a name is still one seek. |

For the parts of a growing file, the obvious rule was that each names the one before it. But a crash saves a part twice, and
gathering replaces many by one, so there is no single part to name. Parts name the *bytes* before them instead, by a mark.

## What the attack found

Twelve faults, of which three gave a wrong answer with no warning.

| The draft | The counterexample | What was built |
|---|---|---|
| An era names the eras that it follows. | A restored disk meets an archive that is behind, and goes on in the old era. Its later write loses, and the two look ordered. | An era names how far the other had got. Beyond that is a conflict. |
| A new era's objects are later than all before it. | An old card is put back to rescue its backlog. Without clocks, that looks just like a restore followed by offline writes. | The era says where it heard the other. Earlier objects still win, with a warning. |
| Old labels go in old batches, which rank lowest. | A spare card with the old program logs for a week, and all of it loses. | Old labels go in new batches, with a flag. |
| A part may continue a file of the first format. | It inherits that format's splices. | If the old parts overlap, the read warns. |
| A removal that a restatement had not seen holds, unless its author is disowned. | A thief backdates everyone's removal the day after the restatement. And disowning in depth voids honest removals. | No disowning. Such a removal raises an alert, and an analyst that it names is out until an admin has looked. |
| Concurrent admissions of one name contest it. | The thief admits one key under two names, or contests a name and settles it itself. | Both are contests, and a settlement counts only while its author is an admin. |
| A replacement follows the gateway that it replaces. | Two admins replace the same one, and a live gateway's writes lose. | A station with two members is contested. |
| Each held row's mark is kept on the gateway. | A thief guesses a deleted file a row at a time. | One fingerprint for each file's held stretch. |
| Held rows get positions only when they are sent. | A crash or a restore gives one id two positions. | They are the outbox's last log, and are replaced by a rename. |
| Nothing before a gap belongs to the file. | The newest row goes first, the gateway is stolen, and a year's file cannot be read. | We let it, if the file has one history. [The model](histories.md) then found wrong bytes there, so what lies before a gap is now a version of its own. |
| A jump ahead follows a plan of the backlog's batches. | Any removal voids every plan. | A plan that is void costs one more run, and no more: see [the newest first](newest-first.md). |

What held: the short check on labels, the small suite, leaving ids off the radio, and the cover check at the moment of leaving.

## Wrong guesses

- **That the order could always be right.** Two histories give the archives the same bytes, and differ in which write was
  last. The promise is therefore that a reader never gives an older write *silently*.
- **That a batch should list the capsules of the backlog that it had jumped.** That was to keep common ancestors in their old
  era. It took only one archive withholding one batch to defeat it, and once a guess is marked as one, it is not needed.
- **That a small object needs a flag.** Its size says so, which also lets a machine with no key list the right size.
