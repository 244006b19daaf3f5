# The fine print of the mechanisms

Status: a record of bounds, which is not kept current

The exact bounds and rare cases that the known limits listed at `015043e9`. [That page](../docs/KNOWN-LIMITS.md) now has those that a user may meet.
These matter to whoever changes a mechanism, and are not kept current.

## Which version is the latest

A read by name says nothing only if it has proof that every other version of the name was saved earlier. Nearly all of this section is about
machines whose folder was wiped, put back from an image or copied.

**In these cases a read exits 3 for a conflict, and names the other version.** `get NAME --version ID` reads that one. The warning
ends when the gateway has synced, or has imported a courier's file, and then saves the name again. For a watched file, one more row is enough.

- **A disk saved the name before it had heard of the other disk's version.** Nothing can show which was last. A wiped disk's version is
  the one that is given, unless an archive's clock was wrong and that archive also lacked the other disk's data. A disk that was put back from an
  image wins too, once it has been shown the other's data. If it first sends to an archive that lacks that, or exports without first
  importing, the older version may be the one that is given. So may something that the image had saved, and that its original never sent.
  A watched file is no such conflict if the other is only the start of a listed file. Nor is it if the other stays listed, and a log with dates shows that this card saw the logger's folder later.
- **Two copies of one gateway are running.** Every name that both save warns until one is stopped, and `write-off` is run on the other.
  The alert `cloned` comes once each copy has published after the other and come back, since until then an image that is put back looks the same.
  It outlasts a restart, but not a copy of the folder's files. An image that was taken in the midst of those turns raises it once more, if its original has published nothing since.
- **A gateway that was replaced sent the name late,** after the admin who admitted its replacement had last synced, and has been vouched for since.
  Nothing can show whether that came before the replacement's version.
- **A card that was put back sent a version that its original had not sent,** and the original had sent a later one. The later is read. But a copy of the running gateway could have saved the other last.
- **A gateway started more than 64 times with no link,** and has sent its newest data, but only some of the older. This ends by itself when the rest arrives.

**In these cases the warning stays, though the name is saved again.** Look at the other version. An admin then ends the warning with
`blindmesh settle ID`, which hides nothing.

- **Another disk went on with the same watched file in the same era,** and saved rows that this one lacks. That takes a card that published without hearing of the other, or builds up to `090a275` on both. Those rows are only in that version.
  If it saved more than 16 MiB of them, they are not compared, and the read warns even if this version has them too.
- **A running gateway was copied with its memory,** as a virtual machine's snapshot does, and both copies saved. This concerns the names that were saved
  from then until that process next started a capsule, which is within a day. Stop a gateway before you take a snapshot.
- **A gateway that boots from a read-only image** saved nothing after it had reached an archive, in one of its boots after the eighth. What the
  boot before that one saved is then never proved to be earlier. Keep `data` on a disk that can be written.
- **A machine has left more than 32 separate histories** that no later one has named, or both copies of the note in `data/outbox/cursor` have rotted.

**In these cases a read can give an older version with no warning,** because nothing that was published shows otherwise. [The threat model](../docs/THREAT_MODEL.md#histories-that-look-alike) has the others.

- **The later write is only the start of another card's file,** and neither card had heard of the other. A watched file is then taken to have grown, and not to have been cut back.
- **The later write was never published.** No reader can know of it.
- **A thief has a gateway's key.** Until that gateway is removed, the thief can save any old version again, as the latest. With about 2⁵⁰ hashes
  a thief could also match the 64 bits that name one of its lives, and so hide a conflict.
- **The first release saved it, with a wrong clock.** That program recorded no order but its clock's. Its versions are ordered among themselves by that, and below
  all others. If it is put back after an upgrade, a read warns only if that clock shows its write to be the later.

## Reading

- These fetch the names of a station's whole history, even with a [librarian](../docs/READING.md#a-long-history): `pin`, `retract`, `write-off`, a cut-off, and `ls --objects` of a whole station. So does any read on a laptop that has seen the archives lose some of the station's data. `get -r --follow` lists its pattern again for each arrival, and fetches the whole history once that has cost as much. A bare id that is in no station which the laptop has listed fetches every station's.
- With no librarian, so does any listing, any name that is old or not there, and any station whose log has forked. A retraction by `090a275` or earlier has that effect on every growing file.
- A manifest leaves out only the middle parts of files that grow. So a listing costs each version of the names that it shows, and about 2 kB for each day that one of those files has grown. A conflict or a loss costs the station's whole manifest.
- After a card is wiped, replaced or put back, `tail --follow` lists that station to find the rows that were saved again, and other stations' rows wait meanwhile. Some can still come twice: if a logger adds one file to another, if the old card's backlog arrives after the new card's copy, or if a file was both moved unseen and not among the new card's first 16,384 objects.
  If every archive loses a write and its announcement too, only a laptop that had counted it warns.
- A listing fetches every batch since the librarian's last round, which is up to an hour's. A read lists the whole station unless two archives in reach each hold both ends of a run that it would skip.
- Each S3 request and each of Python's calls asks the archives what is new, so it takes a round trip even if its bytes are cached. A query over thousands of files on a distant link is quicker with more threads, or after `get -r`.
- Only rows of text are repacked, and only those that a gateway of this release saved in 16 parts or more between two starts. Older rows are found quickly, and fetched one part at a time.
- A laptop that does not keep the catalog lists a write by name once it is announced, or once two archives show it. So its `ls` leaves out an object that one archive alone has, and its `pin` does not warn of it. A read by id finds it.
- While a file that is saved again has a gap, because its newest rows overtook the rest, its name exits 3. The version before is read with `--version`.
- While a station's objects are on their way, `ls` may not name each file that has a gap. A read of the gap exits 3.
- If every archive loses its disk, the announcements go too. What a gateway then sends again is read by name only once three archives have it, and its keys. A read by its id finds it sooner.
- A laptop's `sync` exits 0 once it has caught up with the archives that answer, as [the design](../docs/DESIGN.md#publishing) means that. If those are too few for a certain read, it may still lack something. It then says that it cannot tell
  whether all is well (`unsure` in JSON), and reads warn, with `--stale` too. So a script cannot take that exit code for proof that a laptop has everything.
- `get -r` looks only at names that the mesh has, so it says nothing of a copy under a station's former name.
- After `write-off`, `get` and `get -r` warn of a file that is not proved to be later than the loss, until it is saved again.
- `write-off` also accepts the suspect data of every chosen station of which a read or a listing on that laptop has warned, even one that a script or an S3 client made. Its plan does not show that.
- What a new or restored card saves before it has heard of another card's loss is in doubt until it is saved again, since it could have saved that first. A read exits 3 until `write-off`, and S3 refuses both. A card hears at a sync, or from a courier's file, unless it runs an earlier build.
  From a station's eighth loss on, the card that had the loss must be shown it too, since archives may have forgotten another for it.
- If a start can read neither the end of the newest log nor a note of that end, nothing says how much had been saved. All that the log could hold may then be lost, until that end reads again, or `write-off`.
  Only 16 such gaps on one card are found empty, and none while it has shifted its positions. Readers take a `write-off` for the others.
- A loss at the very end of a gateway's log stops reads once its account has reached an archive. A gateway whose monthly budget is spent sends only its alert until then.
- Of the losses that were reported before the upgrade, those of a card that never runs again count only if it had named the object, as `090a275` does, and is still a member.
  An archive can hold a signed report back, or repeat an old one, until the gateway's next.
- Where two disks went on with one file, listing it may fetch up to 16 MiB of each, to see whether they differ. A running node remembers that.
- `aws s3 sync --size-only` keeps any copy of the same size, so also that of a doubtful file. Plain `aws s3 sync` keeps one unless that is dated later, as it does with Amazon, and with
  `--exact-timestamps` if both have one second.
- S3 lists a name of over 1,024 bytes with its station, and refuses to read it: use `get`. Under a prefix that has an odd key, or with a delimiter other than `/`, each page of a listing goes through every name.
- A read of a file of over 1,024 parts fails, and says to read again, if one of its parts is retracted, restored or made suspect meanwhile.
- `If-Unmodified-Since` always fails for a file of which a part was ever retracted. Use `If-Match`.

## Watched folders

- **A row can cost the card more than 16 kB and three fsyncs.** That is about its cost from nine rows a minute. A row a minute, or fewer, takes about 21 kB and three. From two to eight rows a minute
  take more, up to 46 kB and six, since they are gathered. [The journal](gathering.md#the-card-and-the-battery) has the runs. Since those were made, each row takes two more fsyncs: of the logger's file, and of its cursor.
- **An idle gateway that watches a folder wakes about 1.5 times in five seconds,** of which one is the scan, and more often in the first minutes after a save. It notices only every two minutes that its own folder has gone, or that a new month has begun.
- **`--watch-delete` does not wait for replication,** since plaintext would then lie on an offline gateway for days. Once a file is
  deleted its unsent parts have one copy, like anything that is `put`. If the card then rots, `saved_lost` is raised, and the file has a gap.
- **Some histories of a logger's folder leave the same bytes.** [The page of limits](../docs/KNOWN-LIMITS.md#watched-folders) lists them.
- **A database is copied whole on the card at each change,** within an allowance of its own: 16 MiB at first, 4 MiB more in each `watch-finished-after`, and once for each `sync`. One with a rollback journal is saved only if its logger pauses for as long as it takes to read it twice.
  If one is moved out of the folder while its last commits are only in its `-wal` file, it stays as its last snapshot.
- In a folder of many thousands of files, each look takes up at most 512 that are new or have changed, and the next follows at once. A file that is saved and at rest costs about 130 bytes of memory.
- Rows that are written and truncated away between two scans are seen only [if the kernel tells of them in time](../docs/KNOWN-LIMITS.md#watched-folders). Never seen are the last rows of a file that leaves the folder while the gateway is off, or [does not have it open](../docs/WATCHING.md#when-a-file-is-moved).
  Nor is a file that is renamed away and back between two, or since the
  image that a card was put back from: one that a scan finds just as the last did, with the same name, bytes and time, has not been written.
  If newer bytes have taken its name from another disk, they stay the latest until the file is next written, or `touch`ed.
  [No scan can tell](histories.md#a-rename-that-no-scan-saw) such a rename from a `chown` or a restore, which must not make an old file the latest.
- **After a card is changed, a file is compared with only some of the later ones.** Those are up to 256 that took each of its names within a hundred days, and 64 whose times are nearest to its own. So one that was moved unseen, and whose time was changed too, is listed twice with no warning.
  A file that is left out as the start of another can still be read by its name.
- **A compressed log is saved beside the log** if it needs a window of more than 8 MiB, as from `xz -7` on, or has more than 2 MiB that the gateway had yet to save. Comparing one takes that window's memory for a moment.
- **The warning of shared rows looks for one file's first row in the other.** A heading is told from a row by having no number, or more words than the next line. Files that are not text are compared at 2 kB and at their ends.
- **Each laptop makes each comparison once,** and fetches bytes for it. Under `--watch-delete`, a name that is used each day needs one a day. A listing fetches the start of both files, and the first read all of them.
  With no archive in reach, a file that has not been compared is listed, and warns.
- `ls --versions` on a laptop with no archive in reach, and `recover read --versions`, can list a watched file once more as it was at a crash.
- A card that has dropped out is noticed only if the watched folder goes with it, or it has been seen mounted on that folder or inside it.
  A bind mount within one file system is not seen.
- A wiped gateway saves its files again. To see that both copies are the same takes both labels, so a laptop with no archive in
  reach warns of a conflict in such a file, even if it is pinned.
- A file's time is the logger's, right or wrong. One from before 2020 is marked as doubtful, even if the file is that old.

## Deltas

- **A file goes whole once more** after any loss or write-off of its gateway's, on a new card, and on an old card once that has heard of the later one. So does a watched file that was missing at a look, and a log that is edited or copied for the first time after it grew row by row.
- **Some files always go whole:** a laptop's, those of a gateway that runs with `--no-compress`, and one that keeps no varied stretch of 4 KiB beyond its first. A copy under another name is found only if it begins much as its original does.
- **A gateway remembers** the last 256 files that changed, and the last 128 new ones, or 16 if they do not shrink. That takes about 2.4% of their size in `data/memos`, and 45 MB at most. After a kill it has forgotten those under 256 KiB that went whole. Of any other delta it keeps only what that rests on. While it has 1,024 of those, no further file begins to go as deltas.
- **A change costs a whole block.** That is 512 bytes in a file of less than 64 MiB, and 16 KiB in one of 1 GiB. Beyond 32 GiB, or 32,768 changed places, the rest is sent as it is.
- **Now and then a delta repeats many earlier ones,** so that a read needs at most 65 objects. About one in a hundred is twice the usual size, and a few in a year have months of changes.
- **A gateway hears that a base is lost or retracted only at its next visit.** Deltas that it has saved until then cannot be read by name, though `events` calls them replicated. [WATCHING.md](../docs/WATCHING.md#what-is-saved-and-when) says how the latest is made good. If every archive was wiped at once, none knows of the loss, and it takes a `write-off`.
- **A power cut just after a delta is saved can take its memo.** That file is then sent whole only at its next change, and not when its base is lost or retracted.
- **Versions are not gathered.** A database that changes each minute of a week offline sends ten thousand deltas of about 1 kB, since each may have a value that the next has not. Rows beside it are then not gathered either.
- **A retraction also hides the versions and copies that rest on the retracted one.** [READING.md](../docs/READING.md) says what then happens.

## Upgrades, and limits on what a machine may ask

- **Machines with different versions of the protocol do not talk.** A gateway that is not upgraded keeps what it saves, and archives name it. If it runs the first release, it sees only that its connections end.
- The first release refuses an upgraded folder by calling its profile damaged. The file says that it is not, and so does [the handbook](../docs/OPERATIONS.md#upgrading).
- An archive goes on naming a gateway in `other_version` for up to five minutes after that has synced with another archive.
- If five or more archives are live and only one or two hold a batch, it is copied only within its producer's allowance, unless two hold it and the archive is refilling. The
  alert `over_allowance` says so, and raising the allowance lets it through.
- **A mesh has at most 20,000 gateways, 300 archives and 128 laptops,** and `admit` refuses more. The roster also has a bounded weight, and each record adds to it. So admit a large fleet in lots:
  one at a time, only about 8,000 fit. Beside 20,000 gateways there is room for a few hundred removals, and a restatement makes more.
- With more than five archives, a node's count of copies beyond the third can lag by a heartbeat, which is 8 to 40 s. If a gateway writes more often than every 2.5 s, and does not wait, its writes can take 8 s to be announced and to get a fourth copy.
- A producer has at most 2,048 runs, for good: about one for each wipe or restore, though from 1,024 on a wiped gateway that syncs adds none, nor does one that imports a fresh file from a laptop before it exports. All producers together have 65,536, beyond
  eight each. `fork_refused` and `list_full` say when these are reached, and nothing shortens the list again.
- With no node running, commands share one. On a Mac and on Windows that is within the first command, which does not exit until the others have done, and they fail if it is killed.
  Where the folder can hold no socket, they take turns.

## Thefts: hearing of a removal

The bug that is left here is [T19](bugs/T19-exceptions-to-the-25-syncs.md). See also [the histories that look alike](../docs/THREAT_MODEL.md#histories-that-look-alike).

- Only a sync in which some archive answers counts towards the 25. A thief who leaves a gateway hardly any member that does can make those take much longer than its interval. If it stays running, the next sync then takes the turns that were missed.
- Flooding a gateway's link during its dials uses up those archives' turns.
- A gateway whose disk returns to one image at each boot, or has no room for a small file, never leaves one turn. It also asks those whose turns its clock says have come since,
  and all if its folder is a copy. So once the image is a day old, each boot costs what a day's witnesses do.
- **A thief with an admin's key can bury the response under junk,** by giving the honest archives many records before the operator answers. The gateway is shown the
  removal first, so it stops publishing in time, and raises `removal_awaited`. It stays stopped for as long as its radio takes to carry the junk, which each witness may send.
  A gateway that runs only to sync must stay up for one frame: 128 KiB, and one record of up to 512 KiB, or a restatement of up to 880. A courier's file is quicker.
- If every copy of a removal is lost after a gateway was shown it, or a thief has shown it a false one, `removal_awaited` stands until a restatement leaves its author out.
  For a lost restatement, stop the gateway and delete `data/files/awaited-*`.
- A name is looked up on a thread of its own. Beyond the first 64 addresses, 16 lookups run at once for members, and 16 for machines that are out.
  Archives and laptops dial every address that was ever admitted for good. Beyond the first 64, they dial or keep 300 members and 64 others at a time, so a thief's thousands delay a later one.
- A gateway's first page after a start waits for every senior address. One whose dials hang costs it four seconds and six round trips, and one that drips 20 s.
  That time begins again whenever a fourth or later witness ends its handshake, since those may have filled the radio.
  So does a laptop's, even if its read is certain, since a slow archive may be the only one with a removal that is not announced yet.
- Each archive that answers, but whose answer is not passed on, costs a gateway about 2 kB a day. So does one that was removed
  and left running: switch it off. With more than about 17 such, an idle gateway passes 100 kB a day. A thief who keeps a thousand
  archives answering adds about 2 MB a day, even after they are removed. A restatement that leaves them out brings that down to 330 kB. The lab
  multiplies one sync by 24, so just after a removal it counts such dials four times.
- While a thief has put out every archive that a gateway can reach, but not the gateway, it dials them again every few seconds,
  at a handshake each time. The restatement ends that.
- `sync` on a gateway that is out does not say so until it has reached somebody, or its `--timeout` has passed.
- A restatement keeps an old address that a thief has given back to an archive. Each dial to that archive then takes up to
  2.5 s longer, until an admin admits its latest request again.
- At most 64 proposed lists of archives are live at once. While a hand-over is stuck through more changes than that, the earliest are dropped.

## Thefts: what is trusted

- With no link, `remove` trusts what two archives had at the laptop's last sync, and what it has read. `--trust-before`, `--trust-through` and `--trust-batch` first fetch the names of that machine's whole history, which takes as long as a first read. With no link they refuse, unless the laptop has read that already.
- `--trust-before` rests on the clocks of two archives. Each remembers 64 times for a gateway, further apart as they age, and a crash costs it the last five minutes' worth.
  So it also stops for honest data that arrived after that time, or not long before it.
- A thief with a laptop's keys as well as the gateway can save under old links. `--trust-through` stops if a laptop that is removed could open the object
  that you name, so remove the laptop first. It also stops if that laptop could open earlier ones, unless two archives show that they had those by then. For history that the first
  release saved it rests on hashes alone. Check the files that the plan counts, or use `--trust-batch`.
- If all copies of many of a removed gateway's last batches are lost, some of those before them are suspect until an admin runs `vouch`. Reads warn of it.
- If two admins remove one machine at once, each with a `--trust` flag, the one that trusts fewer objects prevails. `vouch` brings back the rest.
- A batch is trusted whole or not at all, so honest objects that share one with a thief's become suspect.
- Both flags also stop for some honest histories: `--trust-through` after a new card or for an object from before a laptop's removal, and either after a wrong clock or a restored image.
- `--keep-deeds` keeps all of an admin's deeds or none. Without it, a wrong reading that the laptop's owner had retracted is read again, with a warning, until an admin decides.
  An admin that removes itself cannot keep its deeds: another admin must.
- A gateway that a thief put in another's place is read as that station's latest until it is removed. The plan names it, `unaccounted_members` stands,
  and a read warns if the earlier gateway has that name too. An honest replacement that a former admin made causes the same warning, until it is kept.
- If a thief removed an honest admin, that one's deeds have ended too. The plan names them, but `--keep-deeds` does not bring them back.
- An archive whose removal a restatement had not seen stays a member, under `doubted_removal`, if such removals would leave fewer than three. Nothing tells them from a thief's outage.
- An admin cannot be demoted, only removed.
- **Where only former admins speak of a machine, nothing tells which of them was the thief,** so the one that trusts less prevails. A thief can thus make
  suspect the history of a gateway that a former admin removed, by removing it again. So can a removal, by the thief, of an admin that had
  removed itself, or that the first release removed. The plan counts both. Reads say what is suspect, and `vouch` brings it back.

## Copies, disks and memory

- **A gateway that has an empty `data` at each boot, and only ever exports,** has its files refused from the 2,049th on, since each is a run of its own. Those that it exports after it has imported a laptop's file, in the same boot, are taken.
- **Two dozen hostile archives together can take an archive [past its 256 MiB](bugs/A12-floods.md),** to about 310, while a storm's uploads fill its budget for them.
- About 24,000 envelopes spread: one for each generation and analyst. Beyond that, an analyst that lacks an old generation may need a ticket or the phrase for it.
- If a stolen admin mints [a generation for nobody](bugs/T30-generation-for-nobody.md), and also forces a rewrap and spoils it, older data takes `recover keys` too, unless another laptop synced within `retire-after`.
- A reseal that rots is not fetched again, and one of over 32 KiB is not taken from another archive. The capsule's rewrap and its recovery seal still open it.
- **An archive cannot know of rot that it has not found.** It then claims something that it lacks, and a read gets that from
  another archive. Nor does its `sync` wait for a producer that is beyond its cap, or a member that is beyond its bound on forks.
- **A write that nobody waits for is announced within moments, but nothing checks that.** On the small side of a split, readers on the other side miss it in silence until the split heals.
- **An archive that has no room for batches keeps a spare announcement** for each producer that wrote while it was off. Each takes about 650 bytes.
- **A laptop with a full disk makes its catalog in memory,** if it must make it again, as after an upgrade. If that takes over 192 MiB, it reads nothing until there is room.
- **A laptop's copies of its own objects go only for a `--disk-budget`,** and not when its disk fills. A `put` that does not fit fails, and says so. The budget leaves the lists of all that it has read or saved, which can pass it.
- **A hostile archive can keep up to half of another's free room in unfinished uploads,** until that is needed or it is removed. No alert names it, since an honest one can leave the same.
- **A disk with no free block cannot take a new machine's first folder,** and a machine whose keys are damaged, or cannot be read and have no spare, does not start. Both say so.
- **What was never replicated can be lost with its archives.** The others go on reporting it under `below_three` until those
  archives are removed. Each reports what it had heard of, so their counts can differ. Their digests agree.
- **A node misses only what it has counted.** If three archives lose the same objects, an analyst that was shut meanwhile, or
  that had not yet taken a census of them, knows nothing of it. Only their gateway does, and sends them again while it has them. After its restart they come without keys, and reads of that station exit with 3 until `recover keys`.
  A loss that a node knows only by its positions has no names: it stops reads of that station's older files until `write-off`.
- **After a crash, held rows may go ungathered,** one object for each. So do they if a file was renamed while the gateway was off. They cost more on the radio, and none is lost.
- **An analyst's memory is measured, and not bounded.** A rough drain of 2 million objects from 962 gateways took 199 MiB. A read keeps one entry
  for each 1,024 parts of a file. It still keeps one for each part that is retracted, or that the first release saved.

## Being told

- **A laptop counts copies by the archives' runs,** unless it has `--keep catalog`. So does an archive outside [its share](../docs/SHARES.md). It hears that one side of a fork is scarce from the archives that hold it, some seconds after they know. One archive that lies about forks can give it a false `below_three`.
- `vouch` goes by the roster that the laptop has. Run `sync` first if another admin has just removed the machine, or trusted less of it.
- **A proxy that is dead one way can pass for a slow line.** If it stops passing on what a laptop sends just as that sends much, and still brings what archives send, the laptop [says only that it cannot tell](bugs/H90-late-report-behind-a-proxy.md) for about a minute before it raises `holders_dark`.
- **An archive that only dials out is not told of the faults of another such archive.** Put `--notify` on one that listens.
- **An archive that reaches no other may be the only one to hear that a gateway's alert has ended.** Elsewhere it stands until they meet, or the gateway next syncs.
- **Any object counts as data.** A logger that goes on writing one stuck value, or one of a station's two loggers, keeps it `sending`.
- **`expect` holds on one machine,** and each machine with `--notify` sends its own messages, to one target. None reports its own death.
- **A message can come twice,** with the same id, if the node dies during its delivery or the answer to it is lost. One that the
  target always refuses is overtaken, and `notify_failed` stands until it is taken or `monitor/messages.json` is deleted. If it is taken late, another follows that puts it right. If `monitor/` is lost or cannot be written, standing alerts are told again.
- **An alert that ends within `--notify-after` is not told.** An archive's `no_progress` for what it has yet to fetch ends at a restart, and comes back ten minutes later if the restart was no cure.
  For `below_three` and the like, a message gives no counts, and none follows if it grows.
- **A node judges no station while it is catching up or reaches no archive.** If its own clock jumps ahead while it is stopped, all are overdue until they next send.
- **A laptop learns its own absences as the stations' silences,** so it is slower to raise `no_data` than an archive.
- **A station that is quiet for over three days by habit** raises `no_data` three times before that is learned.
- **A station's backlog, spending and savings are as of its last report,** and its costs may be a minute older. What it saves while out of
  touch is not counted.
- **The 30 days of history are of arrivals,** from when that machine began to watch. A backlog counts on the day that it arrives.
- **A disk's forecast is a straight line** through its usual day, to no room at all. It is no alert, and so no message, until `disk_full`.
  An archive that only dials tells its room only to those that it dials.
- Slack's and ntfy's forms are tested against a plain HTTP server, and not against those services.

## Other machines

[The README](../README.md#limits) says what has been run on what.

- **The Windows program has run only under wine.** wine has one user, so the tests read the access lists of keys and pipes, and no second user has been seen to be
  refused. Nor has NTFS had a power cut, or a virus scanner that holds files open. The program is not signed.
  Under wine on an overloaded host, the demo has failed once and a node has once stopped with a code other than 0. Neither [has been explained](platforms.md#windows).
- In the gateway build a panic ends the node, so run it under something that restarts it. On armv7 it relies on an option of rustc that is not stable.
- On a Mac and on Windows, `--watch-delete` is refused, since only Linux's leases say whether a logger still has a file open.
- **`scripts/test-platforms.sh` last passed whole at `313f794`,** before the fixes. In an earlier run the demo had failed under wine, and an armv7 archive had run out of memory as it served
  an object of 4 GiB. [The likely cause of that](platforms.md#the-linkers-allocator) is mended.
  At `2d19303` its vectors, its run under systemd and its check for macOS passed. It found [a hang on Windows](bugs/H124-windows-command-never-ends.md), which is fixed, and [a gateway build that is too large](bugs/H125-gateway-build-has-outgrown-8-mb.md). It has not been run whole since.
- The static programs use musl's allocator, and the gateway build is compiled for size. Neither has been benchmarked.
- The release has been built only with `install-cross-tools.sh --debian-rust`, and never with rustup's targets. The workflow's jobs for macOS and Windows have never run.
- Clippy forbids truncating casts in every crate, but not in the codec for columns, whose sizes all lie within one block.

## Speed

- An object of 1 MiB or less can reach an archive twice, if it is relayed and fetched at once. So can a larger one whose first copy comes at under 4 kB/s.
  A hostile archive that knows an object's id can delay its copies by as long as that rate would take.
- A gateway that has never synced, or whose referral has just lapsed, cannot know which archives are thin. With a backlog it loses a handshake
  and what was in flight; with half a large object at a thin archive, it stays.
- Only the upward speed of a line is known, and only up to 64 Mbit/s, so a line above 16 is never thin. The measurement takes three seconds, and
  is too high where a provider lets short bursts through faster, and too low, for an hour, if the nearest archives take nothing meanwhile. `--uplink` overrides it. An archive with fewer than three others in reach measures nothing.
- An archive that falsely claims a fast line keeps each gateway of its share until it first fails it, or makes it queue for long.
- While any archive has a queue, a write that nobody waits for can be announced 30 s later than otherwise, if its first archive fails just after the third receipt.
- Analysts take no notice of thin lines when they choose an archive.
- Each group of saves takes two fsyncs, so that a log that is later cut short cannot pass for a torn one. An upload waits only for the first.
- Sending the newest objects first costs processor time: a backlog that is planned before the link's rate is known goes in batches of 64 KiB.
  With 962 gateways on 8 cores, the p99 wait is about 1.6 times the first release's.
- When a partition heals after a removal, every machine stores the roster again. Where hundreds share one disk, as in the lab, live writes wait up to a second.
- While uploads are arriving at an archive, its fourth copies can fall 20 s behind, and its repairs begin after 6 s and not 1. While any archive says that it is crowded, those times are two minutes and 15 s. An object then has just three copies for that long, unless it is a small write, which [is sent on](bugs/find1-three-copies-on-neighbours-that-go-dark.md). In a longer storm, further
  copies then share its line with the first three. On a machine that is short of processors, an analyst's catalog can fall as far behind.
- `ls` of many names takes three times as long as in the first release: 0.7 s for 50,000.
- Four or more archives that are all refilling may send each other a few megabytes of padding.
- A lookup in the index can hold up the node's other work for eight seconds. After that the index is made again, and the next may take twice as long.
- An archive that has a proxy, or does not run on Linux, learns from pings what has arrived. After any pause, its next parcel takes a round trip or two more.
  If its line turns thin in the midst of a fast transfer, it cannot tell whether the others live until that has drained, and says so.
  It cannot tell that a tunnel brings others' calls to it, so those connections are left to TCP.
- An archive that is slow but does answer keeps its gateways until their receipts are overdue.
- A failover takes about two round trips to notice. With less than 140 kB to send, or if the standby has failed too, it takes two more to dial. TCP Fast Open saves one, but only on Linux, with no proxy, and where
  the archive's host allows it. What was sent to the failed archive meanwhile is sent again. So is the batch that was cut, if both standbys have failed too, or if the archive was crowded.
  Up to 32 kB of live writes go again without asking, unless the silent archive had admitted to them. A head start is wasted if another dial wins, which costs up to 13 kB.
- Most of the storm's targets are missed: [BENCHMARKS.md](../docs/BENCHMARKS.md) has each. `dark-third` takes 165 s to converge.
- A gateway can tell a lost packet from a frozen archive only on Linux 5.4 or later, without a proxy, and at a round trip of 100 ms or more.
  Elsewhere a lossy link makes it change archives now and then for nothing.
- A read keeps at most 16 MiB on its way, which is a gigabit a second at 130 ms.

## Bounds that left the manual at 0.2.0

These held at `0603049e1`.

**Reading**

- If a gateway is reached only by courier, and has been wiped many times, reads can warn of unsent files that have arrived.
- Until a station's retraction is settled, a laptop's first read of any part of a text file there fetches all of it. A read of a long file fails, and says to read again, if a part of it is retracted meanwhile.
- A follower looks for a file's other parts among 16,384 objects of each log, and unpacks a compressed log of up to 64 MiB. It prints equal rows of two plain logs that lie side by side for both, after up to 90 seconds, unless they have record or serial numbers.
- `get -r` counts the files that repeat others' dated rows among each station's first 64 MiB.
- `rows --follow` keeps no place between runs. If rows become suspect and another file brings them again, it knows only the last 4,096 of each station that it has printed or read. For an age such as `7d`, `rows` takes a time with no zone for UTC. For a guest, it still takes column names from a retracted header.
- The Python reader unpacks a picture at 30 kB/s.

**Watched folders and deltas**

- A row that is put in among a table's earlier rows can count as a change to them just after an upgrade or a power cut, or beside over 30 busier databases.
- The build `313f794` gave one label to [an overwritten file and a log that it had deleted](bugs/W157-rows-that-an-earlier-build-dropped.md), so readers fold both and warn. `rows` still reads such a log.
- A compressed log is saved beside the original if it was made with `xz -7` or higher and holds over 8 MiB, if more than 2 MiB of it was unsaved, if it holds several logs, or if the log's name is in `watch-overwritten`.
- A scan reads each new or rewritten file, and each changed database, at the card's speed. One of gigabytes delays the next scan. The gateway keeps recent files open, so `umount` finds a card busy for a minute after a write.
- A file also goes whole whenever the gateway has had to drop its copy of the earlier version, and the first time that a log is edited and not just added to. One archive that lies can cause the same.

**Removals, replicas and shares**

- If a stolen admin's removals come to light after a restatement, and would leave fewer than three archives, those archives stay in until an admin decides.
- A producer does not send a write again while an unreachable archive is known to have it, until that archive is removed.
- The last of three archives still answers an admin's `get --stale` after a restart.
- A gateway that has never synced does not know which archives are slow. It also changes archives needlessly on a lossy link, unless it has Linux 5.4 or later and no proxy.
- Once unanswered dials have cost 1% of the budget, a gateway dials less often, but never much less than twice an hour.
- Archives that a stolen admin admits get at most K − 3 of a producer's K places for 30 days. An archive that keeps a share exports a complete courier's file only while it runs and reaches the others.

**Orders and upgrades**

- A gateway keeps 64 lapsed orders. It refuses a file if the inbox overlaps a watched folder or its own files, or would take over a quarter of the card's room. `sync-interval` can be ordered from `1s` to `1h`, and `watch-gather-for` up to `24h`.
- A gateway tries a release three times if it could not replicate, lost power at ten starts in a row, or met a fault of the card. It refuses one that would take over a quarter of its free room, in which its spare copies count as free. Standbys come at the 8th start, the 16th and so on, and at least at every 512th.
