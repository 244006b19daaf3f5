Status: current

# An attack on seats

A model that had written none of [the rule](start-without-the-wait.md) tried to make a starting gateway miss an announced removal. This is no outside audit.

## What broke: few seats

**In a mesh of three or five, a gateway skipped its dials and published to a removed laptop.** The wait that seats replaced heard that removal. The rule rests on one honest holder's read having every announced removal, and among so few that is false.

| Archives | The history | Shown by |
|--:|---|---|
| 3 | One is replaced while it is cut off. A second is put back from a backup, and catches up from the first alone. Their reads are certain, and they are two of three seats. Nobody is hostile. | `seat2`, on real processes. It passes with a build from before seats. |
| 5 | Three are split from two. The removal's quorum was those two and one of the three, which lies. The read is certain only "if nobody lies", and still counted as thorough. | `one_liar_in_a_split_list_of_five_or_six_hides_no_removal_from_a_start`, and the model's `few-seats` at seed 618. |
| 5 | The same, but the thief removes the two, and admits one. The three hand over to a list of their own, in which their reads are fully certain. | `a_thief_that_removes_the_other_side_of_such_a_split_hides_none_either`, which fails if five may have seats. |

The model had missed the second because it gave every list the margin for a liar, which the program gives only to lists of six or more. It now does as the program does. It has no hand-over and no old disks, so it cannot show the other two.
The simulator's `--starts` never counts the liar towards a removal's quorum, so it missed them too.
Our first test of the third history passed without the mend, since an honest archive passes on only two findings among three members. The thief's admission undoes that.

### The mends that we weighed

| Mend | Result |
|---|---|
| A read is thorough only with the margin for a liar, and if three archives have answered. | We built this first, and it ended the second history. But a thief's archives can be among the three, and a thief's hand-over restores the margin. |
| Three seats need three findings. | It ends the first, but not the others. Five archives that were admitted one by one have three seats, which may all be on one side. |
| **A list of five or fewer gives no seats.** | Chosen. No thief can change that number, and it deletes the case in which two findings would do. Most of six seats are four archives, of which two are in any quorum of a mesh that has shrunk to five. |

**The cost** is that a mesh which began with five archives or fewer, or admitted them one by one, starts as it did before seats, until it is restated with six.

## What held

These were read, and not played, unless a test is named.

| Suspect | Why it holds |
|---|---|
| A holder has left the list. | It counts only while it is a member, and its finding brings its own removal if it has heard of that. |
| A holder has an old disk. | It is unsure, and a list of six or more has a margin for it. |
| A thief pads the list. | Its archives go out with it, so a quorum for the removal is honest, and overlaps any certain read. |
| A thief removes holders, or forges wills. | Their seats still count against it. The simulator plays both. |
| A thief restates. | That takes the phrase. |
| Machines with equal rosters disagree on seats. | Either will was signed by the holder. A gateway goes by its own seats, and dials if those do not vouch. |
| A stolen archive signs a will. | That moves one seat, which was hostile already. |
| The old order of founding, or an earlier release. | There are no seats until a restatement. |
| Retired archives take turns in groups. | A group only brings a turn forward, so the 25 syncs stand. |
| A power cut, with a third dark and a third that only dial. | `stress9` passes, among nine. |

## What remains

- In an odd list of seven or more, just under half may be forced out at once while they run, and never hear of it. With one liar, those are most of the seats, and their reads are certain. Only a gateway that has not heard of their removal would believe them. This was reasoned, and not played.
- A retired holder's key is a seat for any gateway that has not heard of the retirement. The threat model now says so.

## The second reading of the tests

The two new tests in `parking.rs` weakened no old one. But nothing in them would have failed if a thorough finding had counted over another nonce, or without its records. A third test now has both.

`fault()` in the model ignores seven runs in 200,000, in which the old wait stalled and the new one sends. **Those are real misses, but no dial was excused in any.** They come from dialling every archive that is out, which taught the gateway enough addresses to pass `has_read`.
In two, the only holders in reach were beyond a window of 8, which is a known limit. In two, the thief had removed every archive, so the program would have had nowhere to send. In three, the thief had removed honest archives or admitted its own, and no holder could be dialled.
The old wait missed 25,273 announced removals in those runs, and the new one misses 16,843, so the narrowing is fair. But the threat model promised that none is missed, and now states the exception.

After the mend, `start_model.py check 200000` has no failure, and `plant` catches all 21 mistakes. Of 60,341 unannounced removals, the rule alone misses 636. The first 60 seeds of `--starts` hold.

## What we did not try

We played no start with shares and seats together, no hostile archive on real processes, and no mesh of thirty. We did not measure bytes on the radio again, run the tests that need planted bugs, or attack the quicker failover.

## A slower refusal

`a_wait_says_no_beside_silent_archives_and_yes_once_they_speak_even_after_a_restart` failed while five archives had seats, and passed again once its ring had none.
With seats, a gateway that restarts beside archives which answer no roll call is told that its write is not announced after 93 s, where the test allows 40. The rest of the test held.

**Seats were not the cause, though that was our first guess.** The same test with six seats took 37 s, and with four archives and no seats it took up to 118 s, by which of them were silent.
A roll call gave a question up after five seconds in which its *connection* had been silent, so any other talk kept it open, for up to a minute. A gateway's inquiry is such talk, and so are the silent archives' own calls.
The gateway leaves an archive that has said nothing for 56 s, and begins again at the next.

| Mend | |
|---|---|
| Give a check's call a deadline. | In a storm a call may only be behind a queue, and the first list after an upgrade takes 30 s. Reasoned. |
| Count other talk only as far as it could be the answer, as for a go-between. | The question may be behind our own upload, while the archive's small talk shows that it is well. Reasoned. |
| **Count it only until the archive has answered a later ping.** | It has then read the question, and an honest one answers within four seconds. No message or timer is new. |

We played 120 cases in virtual time: four archives or six, which of them are silent, and when the gateway restarts. The slowest refusal fell from 118 s to 32 s without seats, and from 43 s to 24 s with them.
Among 120 archives pings are 32 s apart, so there a refusal still takes that much longer. That was not played.
