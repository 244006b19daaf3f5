# A15: one archive's word took back a loss that a gateway had signed

**How it showed.** A gateway lost the newest version of a file, said so, and went offline. A hostile archive made up a later report with no loss in it.
`get` then gave the older version with exit 0 and no warning, even after that archive's removal.

**Cause.** Only the report with the greatest stamp was kept, and a report that all is well needs no signature.

**Fix.** The furthest loss that a gateway has signed for is kept beside its latest report, saved and passed on with it, and reads go by it. Where the gateway had only
been unable to read its objects, and a later report says nothing of them, a read warns if they are still missing.

**Test.** `no_word_of_an_archive_takes_back_a_loss_that_its_gateway_has_signed` found no loss on record after the lie.

**Cost.** One more report between archives, for a gateway that has had a loss and then a new disk.

**Attacked.** Three holes, each seen on real processes, by a test that failed before it was mended:

- A loss that another disk had signed took the place of this disk's, and `get` gave the older version. A loss is now kept for each of a gateway's last eight disks, and reads go by them all:
  `a_loss_that_an_earlier_disk_signed_does_not_take_the_place_of_this_disks`.
- A new disk that had lost all it saved has no run, so only its alert stopped reads, and a liar ended that. Its signed report names its era, and now stops them until the log shows that era or a later one:
  `an_archive_cannot_take_back_the_loss_of_all_that_a_new_disk_had_saved`.
- The fix itself made a loss at the end of a wiped disk stop reads of all that the next disk saved: `a_loss_that_outlasts_its_disk_stops_no_read_of_what_the_next_disk_saves`.

That costs one more report between archives for each such disk.

**The alert.** A liar could still end any alert of a gateway's, until its next visit, since a visit at which all is well is not signed.

A gateway now signs its alerts, with a number that grows, at each visit while it has any, and once more when the last has ended (`publisher/alarm.rs`). Every node keeps the one with the greatest number, passes it on,
and shows its alerts whatever else is said. If a visit has other alerts than that, the archive shows it to the visitor, which signs afresh. So a wiped or restored gateway ends its predecessor's. A courier's file always has one.

`an_alert_that_its_gateway_signed_ends_only_with_its_later_word` covers made-up ends and old ones. On real processes, the two tests above that have a liar used to wait for its lie to end the alert. They now wait for a figure in the lie, and fail if the alert has ended.

It costs about 80 bytes at each visit of a gateway that has an alert, and at the one after, and nothing while all is well. A wiped gateway makes one more visit. If a gateway is put back to an earlier build, the alerts that it had signed stand until it is upgraded.
The archive that a gateway visits can still keep that visit to itself, which no signature could prevent.

**A fault of that fix.** The simulator found it, at seed 211 of those that the tests play. A gateway answered only the first outdated word that it was shown on a connection. If an earlier start had signed a second, which reached the
archive later, that alert stood for as long as the connection did. It now answers any word that it has not yet outdone, which no archive can make up.
**Attacked again.** A tester looked for a signed alert that never ends. They ended after a kill and a wipe, a write-off that came by courier, and a removal. An idle sync fetched as many bytes as before.
A card that is put back from an image, and only exports, did not end `gateway_saved_lost` until it visited. That is [H73](H73-courier-only-image-keeps-its-alert.md), which also has what is left of this.
