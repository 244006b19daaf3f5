# W02: a restored archive vouched after hearing any one other

**How it showed.** Two of three archives came back from backups while the third was paused. They caught up with each other, and `get` gave
the older version, or "not found", and S3 200 or 404.

**Cause.** An archive counted as caught up once those in reach had answered, or 1.5 s had passed. The roll call took that for "I have all
that I ever signed for".

**Fix.** An archive is *whole* once it has fetched what every other archive claimed, or what all but one claimed if each of those was whole.
At most two of an object's three signers lose their disks, so that is proof. Heartbeats carry the sender's footing, and signed ones stamp it
on the list's hash. Readers count an archive that is not whole as dark, unless every archive answers. Rot ends being whole until it is
mended. A clean stop left a note, so that an upgrade cost nothing, until [W106](W106-parting-note-on-the-old-host.md) showed that to be unsound. `cannot_vouch` names the dark archives that are
waited for. A simpler rule, that a whole peer vouches for an archive whose list has not changed, is unsound: the peer may have been paused
while the archive signed for a write and was put back.

**Test.** `two_archives_that_are_restored_do_not_vouch_for_each_other` got "was not found" and exit 1 from the earlier program.
`vouching.rs` in `testing/attack` has the alert and its cure, and a restart beside one dead archive.

**Cost.** Availability. If all archives restart together while one is dead, or even one does while two are dead, `get` and
`ls` warn, a missing name exits 3, S3 gives 503 and an archive's `sync` waits, until the dead return or are removed. Writes go on.
A new archive's `sync` waits until all but one of the other new ones
have been started. On the wire, `Pong` and the reply to `Runs` gain trailing fields.

**Attacked.** Two holes, both mended.
- An archive that had failed its audits counted as heard, even if it had only kept saying *behind*, as one does whose bucket is down. Two
  emptied archives were then whole after 136 s, with nothing. Now only one that has answered wrongly counts as having lost its disk, and
  `cannot_vouch` names the other kind. That costs what a dead archive costs. Test: `an_archive_whose_bucket_is_down_is_not_taken_for_one_that_has_lost_its_disk`.
- Rot was noticed by a list growing shorter, so a commit that added more than the rot took left the archive whole. Test:
  `rot_ends_being_whole_even_in_a_commit_that_adds_more_than_it_takes`.

Both tests failed before. `an_archive_that_finds_rot_does_not_vouch_until_it_has_the_batch_again` is new too, and held.

**Limits.** Rot that has not been found, and a snapshot of a running archive's memory, leave no evidence on that archive, so no fix is
possible there. A reader that hears the others still gets the right answer. An archive does not wait for the batches of a producer that is
beyond its cap, or of a member that is beyond its bound on forks: it declines those, and would wait for ever.

**Attacked again.** Two restored archives were stopped, killed and started again while the third was paused. Each read of the older version
had its warning, and the newer came once the third went on.
