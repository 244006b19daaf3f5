# A second reading for 0.2.0

Status: current

A language model that wrote none of these changes did this reading, which is no outside audit. Where it could, it broke the product at `f0bc8c03` and ran the test.
[The patch](../experiments/second-reading-mistakes.patch) has those mistakes, each behind a value of `MUT`. No other model has read the three remedies.

## Tests that proved less than they said

| Test | How it showed | Remedy |
|---|---|---|
| `what_only_the_bucket_has_is_not_called_lost_while_that_is_down` | It passed with its mend taken out, both with the archives' new restart and without it. So the restart had not weakened it. The false doubt had been reworded from "lost" to "unsent", and the test looked only for the old word. | It refuses any advice to write off, and demands the true reason. The broken product gave that advice in both runs, and the sound one in neither. With the new demand, we ran it only on the sound one. |
| The two scans of a gateway's memory | Only their control had been told to keep freed pages. So it no longer showed that the scans could fail. | All three keep them. Both scans then fail if nothing is wiped, and also if only blocks of 64 KiB and more are not. They passed seven times in seven on the sound product. |
| `a_thorough_finding_that_is_replayed_or_comes_without_its_records_spares_no_dial` | With the demand for a finding's records taken out, all 169 tests of the publisher passed. The session that brought the finding waits for those records too, and hid the mistake. | A new test hangs up, and visits another archive. It fails on that mistake. |

## Tests that hold

| Test | How it was tried |
|---|---|
| The roster's six seats | Each of seven mistakes failed a test: half counts as most, the count shrinks with the holders, five archives give seats, wills are ignored, a removed holder keeps its seat, a late will counts, and an earlier gateway goes by the first list. |
| Wills, on real processes | It fails if wills are ignored. |
| Parking among six seats | Each of six mistakes failed a test: half counts as most, two findings do, any archive's finding does, most need not answer, a read need not be thorough, and the wait is two seconds longer. The old tests had three of five, and could not try exactly half. |
| The planted liar | By reading, it is stricter. `send.rs` reads bodies in two places, and both now lie. The test still demands that the gateway leaves the liar with nothing replicated. |
| `well5`, a hang in a race, the wiped card's conflict, and the model's `has_held` | By reading, each has the remedy that [the last reading](second-reading-of-the-last-changes.md) asked for. |
| `stress34` | It had three outages again, but still took a release's code to be 12 MiB. Its owner then measured 16.7, and a whole peak of 33.6, and has lowered its bound from 20 to 15. We did not play it. |

## The recorded check's replaced judges

Each forgery below was added to the record of a real run, and judged.

| Judge | It accepts | It still finds a breach in |
|---|---|---|
| A copy in `.suspect/` | A suspect version | Other bytes, the last trusted version, an earlier one, a copy that is set aside before any theft, and a suspect version that is left among the files |
| S3 while `run` waits for commands | A refused connection 4 s after the awaited command | One after 6 s, one before the launch, another error, and a wait for a command that began 6 s after the launch |

Each forged S3 read also gave one other breach, so there we compared the counts. That excuse was not needed in the two real records with such waits that we judged. The quicker count of dark archives gave the old one's number for all 5,753 requests of one record.
`has_had_to_wait` was only read. It excuses one line, on a laptop that never ran a node, beside another read, and still bounds the time.

## The other tests that changed for this release

These were only read.

| Test | Verdict |
|---|---|
| One new envelope among many | **It demands less, as its author says.** Five branches, or about 2 kB, among 50,000 ids became 8 kB among 24,000, which is all that a mesh has room for. The design has changed, and a pull must still find exactly what is lacking. |
| A roster's weight never falls | It now excepts a restatement, which is the new rule. Every order of arrival must still end with one weight. |
| The sets of `past.rs` | Stricter. They compare contents and sizes, over fourteen times the range. |
| `dusk3`'s test in `bounds.rs`, the seed 110100218, and the Python reader's fork of one era | Stricter. Each now demands the right answer, where it demanded the fault or a warning of it. |
| `moat2`, and the cancellation that reaches an archive's disk | As strict. The dropped variant needed archives of a protocol that no longer talks to ours, and was never the played form. |
| `K23`, and the lazy reads' model | They keep their demands, and gain seeds. |
| The choice of clerks, and a shown tip | The first follows its rule, which was reversed, and is as exact. The second keeps its demands, and gains a test. |
| The waits beside silent archives, and the tests that had sent `Described` | They keep every demand. |

## The shorter manual

We compared the threat model, the limits, the changelog and FORMAT.md with those of `22f790fa`, sentence by sentence. Every upgrade step from `412e7ab7` is still there, and that release's changelog has the older ones that we looked for.

| Lost, or made false | Now |
|---|---|
| The layout of checkpoints, a librarian's index, descriptions, transcripts, settings and a courier's news, and what invitations, allowances and several retracted ids mean | [A page beside the store](../crates/store/FORMATS.md), with the new field for a build. It is outside the manual's count of words. |
| `remove` lists what a thief has signed, but not its generations. | The threat model says so again. |
| Beyond the cap, suspect data spreads only after a vouching. | The threat model |
| Unreplicated data can be lost with one or two archives, and a false removal stops a gateway. | The limits |
| Declaring a name overwritten hides its earlier rows, and reads of a gateway that was not closed warn. The release mends losses and leaks. | The changelog |
| Power cuts can cause a standby, beside which `put` still saves. | UPGRADES.md |

The exact rules of when a reader need not warn are still only in the two readers, and in the old page. That was [the cut's own choice](shorter-manual.md#the-second-cut-for-020), and no stored byte depends on it.
