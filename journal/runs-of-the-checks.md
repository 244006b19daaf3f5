# Runs of the checks of the promises, up to `090a275`

Status: a record of runs

These are the project's own checks. They were run, and their records read, apart from the writing of the fixes. Each seed was new and ran once, with a release build and a gateway of the first
release where the seed drew one. The machine was busy, with a load of 15 to 150 on 32 cores, and the nodes' disks were in memory. Later runs follow the first two.

| [`testing/recorded`](../testing/recorded/README.md) | At `ac8e9f5` | At `74d1da8` |
|---|--:|--:|
| Seeds | 7001 to 7042, and 7101 to 7106 | 7201 to 7206, and 7301 to 7317 |
| Runs; those with no breach | 48; 18 | 23; 0 |
| Objects saved, apart from watched rows | 51,272 | 21,297 |
| Reported replicated, none of them lost | 49,964 | 20,419 |
| Reads and listings; faults | 50,758; 4,558 | 19,606; 2,008 |
| **Runs that showed each bug** | | |
| L02: saves that were confirmed after a long stretch of the card was zeroed are lost (B16, P1, P9, P22) | 2 (7011, 7106) | 0 |
| W40: an older version or "not found", after one of three cut-off archives is removed (B14, B15, P31 to P34, P36, P42, P50, P51) | 1 (7024) | 0 |
| W43: one laptop's listings and `get -r` lack two replicated objects, with no warning (B14, P32, P33, P36, P42) | 0 | 1 (7310) |
| W38: an archive's `sync` succeeds with no warning, and it lacks what is replicated (B15, P4) | 13 | 0 |
| W39: objects that cannot be read for a moment are called lost (B14, P20) | 8 | 5 |
| W41: a log that is rewritten while its gateway is stopped is called a conflict (B14, P20) | 2 (7023, 7039) | 2 (7202, 7304) |
| H43: with no node, a save waits over 30 s behind other commands (P109) | 2 (7002, 7014) | 1 (7301) |
| H38: a gateway passes 32 MiB (P111) | 10, at most 34.2 MiB | 22, at most 35.9 MiB |

Runs had 60 s of faults, and seeds 7101 to 7106 had 90. Each breach was put down to its bug by the faults around it, and each bug but H38 was then shown by a small script.
W43's script shows its likely cause. That laptop had had passing read errors, and a zeroed first sector in `index.db`. In the healed mesh its `status` knew 1,341 objects
and `ls` listed 1,339. The two were of 6 and 9 MB, and the other laptops listed them.
H38 was on the gateway that serves S3, and in seed 7003 on one that does not. No run at `74d1da8` showed W38 or W40, but their scripts still did.
The later build was made from a trial merge whose sources, apart from tests, are those of `74d1da8`.

In seeds 7002, 7010 and 7013 `--trust-through` refused, as P83 allows, and the recorder did not go on to `--trust-batch`, as it does now. So the stolen gateway was never removed, and three
machines never started. What the judge said of those four machines is left out above, and those runs show nothing about convergence.

| [`testing/promises`](../docs/PROMISES.md#the-recorded-check), with 420 gateways, 30 archives and 8 analysts | Seed 7401, at `ac8e9f5` | Seed 7402, at `74d1da8` |
|---|--:|--:|
| Objects saved | 13,385 | 12,438 |
| Reported replicated | 13,053 | 11,983 |
| Never replicated, and gone with their producer; of those, to rot | 326; 37 | 446; 70 |
| `get`; faults | 2,633; 749 | 2,558; 685 |
| **Breaches** of the 31 checks | **0** | **2 checks** |

Seed 7402 ran under a load of 100 to 150, and did not converge in its time. `archive-0` lacked the same 43 objects, and stayed `catching_up`, for about three minutes, with a line that was
nearly idle. It then got them. That is H46: [two causes that fit](bugs/H46-a-need-is-parked.md) have since been mended. And one gateway was still sending a large object, at 4.4 kB/s, when the run ended, so that was on no archive.
Nothing that was replicated was lost, and every check of reads held. Of its 31 breaches of convergence, only the first three were read.

[`testing/together`](../testing/together/README.md) failed 2 of seeds 700001 to 700150 at `ac8e9f5`. One was H42. In 700131 the model did not know that S3 now refuses a listing
for a backlog, and it was corrected. It passed all of seeds 710001 to 710150 at `74d1da8`. Of four seeds that had failed before, 1587 passes at both commits, 501121 showed H41
and then passed, and 500807 and 501960 fail at both, with W12.

The checks were then made stricter: a warning passes only for the cause that it names, there are [harsh histories](../testing/together/README.md#harsh-histories), and an archive lies on the wire.
With test builds, that found two faults in later fixes, and both are mended. `recover read` said that objects which had rotted would still come (W46), and a gateway ran a fifth thread (H47).
At `11c5b8a`, `testing/together` passed seeds 0 to 119, the harsh seeds 830000 to 830049, and the four old seeds. Six recorded runs (8051 to 8053, and 8061 to 8063) breached only P112, with H47, and P111,
of which a test build says little. In two of them the shell that had started the run also hung up on a paused archive.

A second check followed, with release builds, under a load of 40 to 170. The later build is of a trial merge that lacks one fix of `3084e6f`, that of L20.

| | At `6ed829b` | Just before `3084e6f` |
|---|---|---|
| `testing/recorded`: seeds | 8009 (which had shown W44), and 9001 to 9024 | 9011, 9023, and 9025 to 9030 |
| Writes; reads; faults | 42,116; 26,889; 2,349 | 13,567; 9,956; 736 |
| Breaches | One, of P101: H51 (9013) | One, of P23 (9028). It fits W50, which was then shown by a script. The record does not say which bytes were zeroed. |
| `testing/together`: seeds | 900001 to 900120, and harsh 910001 to 910050 | 901001 to 901050, harsh 911001 to 911020, and 921001 to 921008 with `watch,lost_rows,kills` |
| Bugs | W48 (910020), W49 (910026) | None |
| Failures of the test itself, since mended | 8 | 1 (901041) |
| `testing/promises`, seed 7402, which had shown H46 | All 31 checks held: 12,872 objects saved, 12,435 replicated, 662 faults | Not run |

In seeds 9011 and 9023 an error of the recorder ended the liar early, so they were run again. `--trust-through` was refused in 10 of the first 14 thefts, each time because of the stolen laptop, so most runs say little about P83.
The recorder had stopped spoiling large files by mistake. These runs spoiled them again, and `verify` was judged after every kind of damage.
The harsh step that cuts a file's power may again leave no row. Seeds 820004 and 820015 then lose rows in silence at `6ed829b`, and pass with the later build.

Last, at `3b9dcc1`, `testing/together` passed seeds 902001 to 902040, and recorded seeds 9031 to 9035 had one breach, of P26: H57 (9031).

A third check ran the release build of `44a9ba3`, under a load of 50 to 100. `testing/recorded` had no breach in 36 runs from seed 11000, with 38,792 reads and 3,308 faults. `testing/together` passed 100 histories, and 50 harsh ones.
Two runs of `testing/promises` with 24 gateways held all 31 checks. A third ran out of time, and showed H66. **Those passes say less than they seem to.** On the same build, a stricter recorder that was written for the occasion (89 runs, 207,490 reads, 4,824 faults)
found L21, L23, W64, W66 and W70, and testers who read the code for ways to break a promise found over thirty more. None of them lost replicated data. Each has [its page](../journal/bugs/README.md).

It was repeated after most of those had been fixed, mostly at `88bb3d4`. Of 22 recorded runs from seed 12000, only 12019 had breaches, and its record was deleted unread by mistake. Played three more times at `132b8dc`, it had as many once:
they were W41, a log that is rewritten just as its gateway comes back from a power cut. `testing/together` passed 140 histories, of which 40 were harsh. The lab's `rough-storm`, `overload`, `bad-links`, `home-servers` and `revocation` held every promise that
they test, four of them with fewer gateways. The stricter recorder found W95, W98 and H75, which `44a9ba3` has too. A few of its refusals after several disks were lost have not been traced. Fixes later than `88bb3d4` have had only a few runs.

A fourth check ran the release build of `73729c0`, under a load of up to 110. `testing/recorded` played seeds 14001 to 14050 and 14052, with 84,603 writes, 53,441 reads and 4,663 faults. No replicated object was lost, and no read gave wrong bytes, or an old version in silence.
Four runs had breaches that fit W41. In a fifth, 14031, objects that had never been replicated were lost with their card and their archives. A stricter checker read the same records, and led to W119. A recorder with mild faults judged 74,665 more answers, and none was wrong.
`testing/together` failed 4 of 406 histories from seed 960001, and none of 88 harsh ones: two fit W108, and the others W116 and W121. Trying the exceptions that pages had added to promises found W99, H76 and H77, and later W129 and H94 to H98.
**Again those passes say less than they seem to:** on the same build, three testers who read the code found some twenty-five more bugs, among them two ways to remove the last holder of replicated data (L24, L25).

It was repeated after some sixty fixes, at `a8008ee`, under a load of 80 to 210. Of seeds 15001 to 15030, only 15016 had breaches: W137, and what fits W41. `testing/promises` held all 31 checks at fleet size (seed 15001).
`testing/together` failed 6 of 707 histories, and none of 72 harsh ones. Two were W139 and W140, and three were faults of the test, since mended. In 974106, which fails now and then, reads briefly call objects lost while two running clones drain their backlogs.
In seed 15010 an archive whose reads were failing raised `keys_lost` for two seconds. The first is [W142](bugs/W142-backlog-of-a-running-clone.md), and the second was [H107](bugs/H107-keys-lost-without-a-capsule.md).

A fifth check ran the product of `a3d81bf`. Of recorded seeds 16011 to 16030, with 30,931 writes, 15,099 reads and 1,785 faults, three had breaches, all W41. `testing/together` failed 1 of 540 histories, by a race in the test.
`testing/promises` held all 31 checks at fleet size. **On that build, too, testers who read the code found over twenty bugs,** many of them silent wrong answers.

A sixth check followed those fixes, under a load of 100 to 290. No replicated object was lost, and no read gave wrong bytes.

| | `6ea4f4c` | `b4bff2a` | `2d19303` | `c30496d` |
|---|--:|--:|--:|--:|
| `testing/recorded`: seeds, none with a breach | 17001 to 17012 | to 17022 | to 17030 | to 17038 |
| Writes; reads; faults | 14,572; 4,811; 1,032 | 13,930; 6,668; 843 | 10,793; 4,211; 667 | 11,247; 4,375; 697 |
| `testing/promises` at fleet size | All 31 held | | All 31 held | |
| `testing/together`: histories; those that failed | 170; 3 | 194; 2 | 110; 1 | 60; 0 |

One of the six that failed was H122. Three were faults of the test, which are not mended: 990048, 990118 and 990435. In 990119 and 990256, `get --stale` called an archive dark that took over 100 ms to answer.
In four recorded runs a stricter checker found a `recover read` that exited 3 for a reason that has not been traced (17009, 17025, 17028 and 17037). Each of seven such exits in the next check was for a save that had never been replicated, and so was right.

The last check ran before and after some forty more fixes. No replicated object was lost, and no read gave wrong bytes, or an old version in silence. One change followed `e72abf9`: a fix was undone, which brought back [H133](bugs/H133-retraction-after-a-rotation-is-a-false-conflict.md).

| | `60e0af6` | `9f8e676`, a test build | `e72abf9` |
|---|--:|--:|--:|
| `testing/recorded`: seeds | 18001 to 18040 | 18101 to 18128 | 18201 to 18224, 18241, 18242 |
| Writes; reads; faults | 68,061; 46,160; 3,730 | 46,662; 30,869; 2,523 | 45,802; 29,371; 2,448 |
| Runs with a breach | 3 of W41, 1 that fits W179 | 1 of W41; and P111 in all, as a test build does | 1 of W41 |
| `testing/promises` at fleet size | All 31 held | | All 31 held |
| `testing/together`: histories; those that failed | | 315; 2 | 97; 1 |

In 1001048 and 1002080 the test does not know a true warning of W166's, which is not mended. 1001063 fits W142.
**On `60e0af6`, testers who read the code again found over twenty bugs that these checks had passed.** More are likely to be there.

## After the quorums, the lazy laptop and the new watcher

**The recorded check** played seeds 31001 and 31002 on a test build, and 31011 to 31013 on a release build. The last three had 8,193 writes, 4,614 reads and 403 faults.
It found three faults of its own. It hung on a signed loss. It named a replacement's objects by their machine, and not by their station. And it did not know a rescued part that has an aside name. All three are mended.
Of the product it found two things. In 31002, `verify` passed a damaged file of keys, which fits flipped bits in seals that had been erased. In 31012, a laptop's S3 port stayed shut for 33 s after a start, since `run` waited for a command that was using the folder.

**The lab's `churn`** was played three times each, alternately, on `090a275` and on `4852c20`, with release builds, `--links packet` and `--quiet-spell 0s`, on a host that did nothing else. No promise broke.
The last run of `4852c20` read by name, and all its 769 reads were certain. The host still waited for its processors in the second run of `4852c20` and in both third runs, so the first pair is the cleanest.

| | `090a275` | `4852c20` |
|---|--:|--:|
| The slowest 1%'s wait over the floor | 1.74, 1.63, 1.73 | 1.82, 1.81, 1.95 |
| The worst gateway's | 4.8, 4.4, 5.0 | 6.2, 6.4, 7.7 |
| Link bytes over payload | 1.197, 1.197, 1.189 | 1.194, 1.181, 1.202 |
| The median read, in seconds | 11.3, 11.4, 10.4 | 0.51, 0.85, 0.42 |
| The slowest read | 24.7, 24.7, 23.1 | 17.8, 52.2, 17.9 |
| Processor time for each copy, in ms | 2.69, 2.56, 2.50 | 3.09, 3.46, 3.38 |
| An archive's peak, in MiB | 64.5, 65.6, 65.5 | 72.1, 75.3, 73.7 |
| Until all agree, in seconds | 102, 102, 103 | 112, 120, 114 |
| Until the alarm, in seconds | none reported | 17, 27, 41 |

Reads gained much, and the drain lost 5% in the cleanest pair. We have not found which change costs that. Announcements and the repair of the scarcest first are the likeliest, since both use the archives' lines.

**A review of the changed tests,** by a model that had not written them, found eight that had become looser. Three are strict again, one of them only in part: the model of histories no longer excuses a file that moved *before* its last write, but does not check that a longer copy is listed.
These remain. `testing/together` looks for lost rows only just after the steps that could lose them. The recorded judge does not check that a row is listed once. One test of recovery reads by id before it reads by name.
No test brings a removed archive back by a restatement. And A12, H18, H90 and H133 have lost their scripts.

## What it found of each promise at `313f794`

In 86 runs, 69 of [the promises](../docs/PROMISES.md#the-list) held, 27 were broken, and 34 were not checked. "Held" gives the number of observations, and is no proof.

| Id | Found |
|---|---|
| B1 | held (102,936): with power cuts |
| B2 | held (110,020) |
| B3 | held (128,914) |
| B4 | held (133,599) |
| B5 | held (4,685) |
| B6 | held (615): names and plaintext only |
| B7 | held (56,867): and the same attack did open earlier objects |
| B9 | held (3,484) |
| B12 | held (723) |
| B14 | **BROKEN**: W03, W17 |
| B15 | **BROKEN**: W02 (seed 213), W02 |
| B16 | **BROKEN**: L02 (seeds 106, 119, 306). Nothing replicated was lost |
| P1 | **BROKEN**: L02: durable, but it can never be opened |
| P2 | held (62,005) |
| P3 | held (48,376) |
| P4 | **BROKEN**: on an archive: W02. On gateways and laptops it held |
| P5 | held (110,020) |
| P6 | **BROKEN**: L02 |
| P7 | held (11,254) |
| P9 | **BROKEN**: L02: the alert comes, but later saves are lost too |
| P10 | held (4,746): saved, alerted and sent later; bytes not counted |
| P11 | held (5,329) |
| P13 | held (79,167): one running clone, and rollbacks |
| P14 | held (1,629): readers, with two archives frozen or dead; no liar on the wire |
| P15 | held (128,914) |
| P16 | held (3,441): reads of 2.5 to 17.5 MB only |
| P17 | held (706) |
| P18 | held (17) |
| P19 | held (138,809) |
| P20 | **BROKEN**: H28 (seed 211), H32 (seed 107) |
| P21 | held (9,370) |
| P22 | **BROKEN**: L02: the second half. No bad bytes were served |
| P23 | **BROKEN**: W29 (seeds 120, 321) |
| P26 | **BROKEN**: H08 (seeds 317, 322); also a wiped laptop on a full disk (seed 216) |
| P28 | held (128,961) |
| P29 | **BROKEN**: a false alert only: H32. Reads under clock jumps held |
| P30 | held (1,026,720) |
| P31 | held (22,428): no silent `get` was old, but see P34 and P58 |
| P32 | **BROKEN**: W02 (seed 213) |
| P33 | **BROKEN**: as W02 (seed 213) |
| P34 | **BROKEN**: W02 (seed 213) |
| P35 | held (4,970) |
| P36 | held (15,548): but for the answers under P34 |
| P38 | held (74,000): the warning, and not its end; but for the S3 listings under P50 |
| P41 | held (9,773): true bytes only |
| P42 | held (583,232): but for the answers under P34 |
| P44 | held (4,156): whole objects only |
| P45 | **BROKEN**: W17 (seeds 219 to 222, and more) |
| P46 | held (64,514) |
| P47 | **BROKEN**: the exit code only: W08. No rescue was short with exit 0 |
| P50 | **BROKEN**: W02 (seed 213), W07 |
| P51 | **BROKEN**: W02 |
| P52 | held (4,668): `VersionId` only |
| P53 | held (1,747) |
| P54 | held (1,965) |
| P56 | **BROKEN**: as W02 (seed 329) |
| P57 | held (6,154) |
| P58 | **BROKEN**: W03 |
| P59 | held (103,156) |
| P60 | held (80,122): but for the answers under P34 |
| P61 | held (6,612): fresh, or warned; the warning of lost rows was not required |
| P63 | held (38,827): but for the answers under P34 |
| P64 | **BROKEN**: rows that rot are saved again under the dead capsule, and lost again: as L02. The alerts were not checked |
| P65 | held (4,255) |
| P66 | held (6,005) |
| P67 | held (5,773) |
| P68 | held (615): names, plaintext and metadata only |
| P69 | held (1,573): names and rows on disks only |
| P71 | held (3,082) |
| P73 | **BROKEN**: T15. The rest was not checked |
| P76 | held (4,685): online removals; one offline by hand |
| P77 | held (11,190) |
| P81 | held (68) |
| P82 | held (1,149) |
| P83 | held (1,149): an honest history only |
| P84 | held (5,167): names in listings only; no attack |
| P86 | held (4,685): digests after concurrent changes only |
| P92 | held (1,680) |
| P93 | held (474) |
| P94 | held (10,273) |
| P96 | held (36,056): but for the answers under P34 |
| P97 | held (1,253): rot on disks only |
| P98 | held (4,672): budgets, allowances and rot only |
| P99 | **BROKEN**: H28 (seed 211) |
| P100 | held (94,635): not `/healthz` |
| P101 | held (1,151) |
| P102 | held (404) |
| P103 | **BROKEN**: H32. That a silent station raises it was not checked |
| P104 | held (56): seen to be raised; never required |
| P105 | held (3,445): one gateway |
| P108 | **BROKEN**: W08 |
| P109 | held (3,843): saves on laptops only |
| P111 | **BROKEN**: narrowly: a gateway that serves S3 reached 33.6 MiB (seed 102, and more; not reduced). All other nodes held |
| P112 | held (42,287) |
| P113 | held (44): `status` on a stalled disk only |

## After orders, guests and the head start

| Seed of the recorded check | Commit | Mesh | Breaches |
|---|---|---|---|
| 33001 | `6f2ac976` | Usual | 2, both the judge's fault |
| 33002 | `6f2ac976` | Ten archives, four copies | 13, all the judge's fault |
| 33003 | `e5a5b417` | Usual | None |
| 33004 | `e5a5b417` | Ten archives, four copies | 1 |

The judge took a `put --wait` to confirm earlier bulky files that waited for a budget's reserve, which P3 does not promise. It now exempts every object of over 64 KiB on that one gateway. That is a little wider than P3: a second reader's narrower rule also left no breach in those records.

In 33004, a read by id during a split exited 3, rightly, but said that an object of another station was lost, and advised `write-off`. Another laptop called it missing at the same moment, and no disk had been lost. [The laptop had restarted](lost-or-out-of-reach.md), and forgotten who held it.

A second reader went through every changed test. Three had become looser, and are strict again. The floor of the driver for separate machines now adds the archive's round trip, and the national workloads declare their rented archives fast, so older figures of those do not compare.
`clones_are_never_spliced…` failed once at `90aab654` under a load of 150, and its output was lost. It then passed 108 runs in a row, on later code.

## The last check, with the newer features

The checker was a language model that had written none of the program. The recorded check did not judge priorities, live databases, `tail`, librarians, orders, guests or `drain`, nor what a delta costs.
So it wrote a second recording, `testing/recorded/features`. These are all of its runs of both, on a busy host, over loopback. No seed was played twice.

| Seed | Recording | Commit | Shares | Faults | Breaches |
|---|---|---|---|---|---|
| 47101 | Second, for 40 s | `dc404f08` | Yes | 37 | 62 of A |
| 47102 | Second | `4244c1aa` | No | 75 | 33 of A |
| 47103 | Second | `4244c1aa` | Yes | 81 | 23 of A; and 19 of B, found by reading the record |
| 47001 | First | `4244c1aa` | No | 125 | None |
| 47002 | First | `4244c1aa` | Yes | 156 | 19 of C, 1 of D |
| 47003 | First | `3bb340af` | Yes | 157 | 1 of E |
| 47104 | Second | `3bb340af` | Yes | 80 | 6 of F, 1 of G |
| 47004 | First | `50c4cd47` | No | 147 | None |
| 47005 | First | `50c4cd47` | Yes | 149 | None |
| 47105 | Second | `50c4cd47` | No | 78 | 6 of F |
| 47106 | Second | `50c4cd47` | Yes | 74 | None |

- **A. `sync` did not look at the watched folder first.** The judge asked for that before the program promised it, which it does from `3bb340af`.
- **B. During a split, a read called an object lost that was only out of reach,** as in 33004. `c61ad6e5` mends that. The second judge now checks it, and the last runs did not show it.
- **C. The judge is wrong.** One `put` was saved during a split, and its card was put back seven seconds later, before any sync had succeeded. That loss is allowed. But the judge takes all that `logger1` writes
  to outlive its card, which is true only of its watched files. Limiting `outlives_card` to those clears these 19 breaches, and not D. [The judge has since been mended](bugs/judge-takes-a-put-to-outlive-its-card.md).
- **D. `status` took 5.3 s on an archive whose disk was stalled,** and answered as the stall ended. Its bucket was down too. No other `status` was slow just then, so the program is at fault. What it waited for was not found then. [A lock that would explain it](bugs/status-waits-for-the-tiers-queue.md) has since been split.
- **E. `verify` exited 0 on a copy of a folder with zeros in its first log of keys,** from byte 630,182. It found zeros elsewhere in the same file. The folder was not kept, so we cannot say whether those bytes were still needed. It counts against the program. [Two such blind spots](bugs/verify-skips-erased-keys.md) have since been mended.
- **F. A `sync` that began within 4 ms after its node was launched exited 0 without a look.** The rows came with the next. `Looks::look` returns at once if no watcher has registered, as in a temporary node or early in a start. The record does not show which this was.
- **G. A `get -r` lacked 231 confirmed rows, and exited 0 with no warning.** The log was rotated a tenth of a second into a read of four seconds, three seconds after the gateway was wiped. The folder got the new `level.csv`, and not the renamed file.
  Later reads had both. The likely cause is that `get -r` lists names, and then opens each by its name, which may by then be another file's.

D to G were not mended at `50c4cd47`, so its clean runs do not show that they are gone.

The shorter PROMISES.md had dropped limits of nine rows, and each row has its limit again. Three have narrowed. The catalog's pages now have checksums (P31).
A wiped gateway's pinned files read with no link and no conflict, whether they were pinned before the wipe or after it (P45). The first release, with its profile restored, failed and left the backlog whole (P106).

## The check repeated, at `092afd2b`

The checker was a language model that had written none of the program, so this is no outside audit. These are all of its recordings, of a release build on a busy host. No seed was played twice.

| Seed | Recording | Shares | Faults | Breaches |
|---|---|---|---|---|
| 48001 | First | No | 129 | None |
| 48002 | First | Yes | 148 | None, but the run failed, by J. It also showed K. |
| 48003 | First, stopped early | No | 77 | 1 of L |
| 48004 | First, stopped early | Yes | 40 | 1 of L |
| 48005 | First | Yes | 140 | None |
| 48006 | First | No | 165 | None |
| 48007 | First | Yes | 139 | None |
| 48008 | First | No | 120 | None |
| 48101 | Second | No | 75 | None |
| 48102 | Second | Yes | 82 | None |
| 48103 | Second | No | 73 | None |
| 48104 | Second | Yes | 78 | **1 of H** |
| 48105 | Second | Yes | 81 | **1 of I** |
| 48106 | Second | No | 74 | None |
| 48107 | Second | Yes | 72 | None |

H and I are wrong answers from the program, and were not mended at that commit. Neither lost any data.

- **H. A `get -r` again left out a rotated log, and exited 0 with no warning** (B14, P42). The log was rotated, and the gateway wiped, half a second before the read began. [The fix of G](bugs/W213-rotation-during-get.md) looks for the missed file by its id,
  and the likely cause is that a wiped card saves the file under another. That fix's test, rewritten as a script, failed both times with a wipe after the rotation, and passed both times without.
- **I. A `tail` of `level*` left out a log that had just been rotated, and exited 0 with no warning** (B14, P31). It printed the four older logs, and nothing of the fifth under either name, though that had 29 confirmed rows.
  The rotation came 0.6 s before the read, and a wipe of the gateway 40 ms into it. Later reads had the file. The likely cause is that `tail` lists names, opens them later, and skips in silence a name that is then not found.
  It was not reproduced: one try, with a wipe and no rotation during the read, showed nothing.
- **J. The recorder failed.** It looked for a file to rot on an archive that it had wiped 6 ms before, and found none. That is not mended.
- **K. The recorder ran `recover read` without the keys of its mock bucket.** The program's S3 library then asked the host's metadata service for keys, and was refused. Each of the four rescues took a minute, and exited 3. From seed 48005 on, every machine has the mock's keys and address.
- **L. The checker stopped two runs, so that they would not repeat K.** Each breach came as the recorder was killing its commands and deleting its folders: a watched file had gone, and a `put` was killed. These runs count for nothing.

The checker also read two changes of tests, and found both as strict as the promises. `24a6802b` excuses only a `put` that was not replicated when its own card was lost, and still requires an alert for rot.
`972ee3ea` only adds a read after all the older checks. With it, the simulator's `--reads` passed seeds 48000 to 48199.

The second judge still takes every `sync` that exits 0 to confirm the rows before it. A `sync` need not look if the node is stopped, but this recording begins one only after the node has been launched, so an exemption could hide a return of F.
None of the 1,076 that succeeded said that it had not looked, though 27 began within 50 ms of a launch.

## After the fixes of H and I, at `b8c5c316`

The author of the fixes ran both recordings, unchanged, on new seeds. All 25 scripts of the earlier findings were right too.

| Seed | Recording | Shares | Faults | Breaches |
|---|---|---|---|---|
| 49001 | First | No | 135 | 0 |
| 49002 | First | Yes | 158 | 0 |
| 49101 | Second | Yes | 74 | 0 |
| 49102 | Second | No | 71 | **6, of one `sync`** |
| 49103 | Second | Yes | 81 | 0 |
| 49104 | Second | Yes | 72 | 0 |

That `sync` began 2 ms after its node was launched. It found no node, said that it had not looked, and exited 0. So F is no longer silent, but it is still a known issue.

Another language model tried the fixes for ten minutes, with one run of most cases. Rotations, chains of them and wipes held. `tail --follow` repeated a log's rows in one of three runs with a copy and a truncation.
Beside 1,000 new files a second its script gave no result in 35 s. It also found that the reworked test no longer rotated a short log under a running watcher, which it does again. That test's other files are now `put`, and not watched.

## After the last fixes, at `5d42ecbb`

Each seed was new, and ran once with a release build. The runs shared a host with the whole suite, under a load of 50 to 100. The model that merged the fixes ran them.

| Seed | Recording | Shares | Writes; reads | Faults | Breaches |
|---|---|---|---|---|---|
| 92001 | First | No | 2,590; 2,036 | 135 | 0 |
| 92002 | First | Yes | 2,675; 2,297 | 148 | 0 |
| 92003 | Second | No | | | 0 |
| 92004 | Second | Yes | | | 0 |
| 92007 | First, with 420 gateways, 30 archives and 8 laptops on real packets | No | 4,001; 1,036 | 181 | **5 waits that timed out** ([fleet1](bugs/fleet1-one-object-comes-late.md)) |

A third load, with a checker of its own that goes by the documents of `3246982c`, played seeds 92005 and 92006, with 198 faults. It saw no loss, and no old or doubled row. Its 22 breaches were two changes that the changelog has:
18 were a `sync` that exits with 3 beside held-back files, and 4 were S3's 409 for a log that had been rotated since its listing.

`blackout` and `blackout-shares` ran at full size. The longest waits were 19.6 and 18.2 s, all 81 reads of each were certain, and no promise was broken.

Every script of `testing/known` was played with all its variants, the heavy ones too. Of 732 plays, 721 gave what was expected and six were skipped.
Three were forms of port7 that pass while another fails, and one was left17's open form. One form of [gate13](bugs/gate13-version-aimed-at-another.md) could not set up.

The same recordings had run at `fc9f8a63`, with seeds from 91001. The four small ones had no breach. The one of 420 gateways showed K45 and fleet1, and a piece of a rescued file whose name the judge did not know.
The third load there listed a merged log twice after a new card, and a follower repeated rows.
