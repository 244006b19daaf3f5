# The attacks on the fixes after `3246982c`

Status: a record of runs

About two hundred bugs were fixed side by side, and merged within an hour. Models that had written none of the fixes then attacked them on real processes. Their finds were fixed,
and those fixes were attacked in turn. Each find has a page under its id, and [the known issues](../README.md#known-issues) say which are open.

## The first attack

Four models had about half an hour each, and used `3246982c` as a control. They found 58 bugs, with the ids `loss`, `rows`, `dark` and `desk`. More than half were new with the fixes. The tests had passed with nearly all of them in.

- **A fix that added a guess lost something.** The follower's memory of dated rows dropped new readings, the splitting of patterns ignored every file, and a merge into any equal file hid dry days. The first was taken out, and the others were narrowed.
- **A fix that stopped hiding rows listed some twice.** [The rule of leaving](leaving-a-listing.md) errs that way on purpose. But S3 then refuses the extra file, or serves it with no warning.
- **[One check after every start](one-start-check.md) stopped more drains.** Wherever a small mesh could make no read certain, a gateway that started sent nothing. Of those, [dark5](bugs/dark5-no-drain-among-six.md) is open.

A fifth model attacked the fixes of those finds, for about a quarter of an hour. It found `late1` to `late6`, of which three were new with them.

## The later attacks

A *regression* here is a find that its finder showed, or traced, to be absent before some fix. The control was `3246982c` for `reef`, `quay` and `gauge`, and otherwise the build before the fixes under attack.
Several finds had no control run, so these counts are the least.

| Ids | What was attacked | Finds | Regressions | Which |
|---|---|---|---|---|
| `weir` | The watcher's merges, links and databases | 8 | 7 | All but weir6 |
| `mill` | The follower's compressed logs, and S3 at a rotation | 3 | 2 | mill1, mill2 |
| `back` | Nothing: these were a stated limit and a lead | 2 | 0 | |
| `reef` | Removals, restatements and the question of theft | 11 | 2 | reef2, reef7 |
| `quay` | Watched files, and their readers | 16 | 8 | quay1, 3, 4, 7, 8, 12, 14 and 15 |
| `gauge` | Parity, forgotten writes and lists of archives | 9 | 1 | gauge8 |
| `ford` | The next fixes of the outbox and of couriers | 8 | 3 | ford1, 3 and 5 |
| `lock` | The next fixes of the readers | 13 | 9 | All but lock1, 5, 7 and 12 |
| `sluice` | The next fixes of removals and orders | 6 | 3 | sluice1, 4 and 5 |
| `bank` | The next fixes of the watcher | 10 | 6 | bank1 to bank6 |
| `pool` | The last fixes of lists, retirements and large folders | 5 | 4 | All but pool3 |
| **All** | | **91** | **45** | |

Two more, bank7 and pool3, were older bugs that a fix had made worse. Many of the rest were what a fix had left: a rule for gateways and not for laptops, or parity for every sector but the last.

## Which fixes bred them

The sorting is one model's, from the causes on the bugs' pages.

| A fix that added | Regressions | Which | What happened |
|---|---|---|---|
| A guess at what a file is, or whether two are one | 22 | All those of `weir` and `quay`; mill1; lock2, 6 and 13; bank2, 3 and 6 | Each had a harmless history that looks alike. Rows were hidden, never saved, or given twice. |
| A refusal, or a cautious default | 11 | mill2; reef2 and 7; ford1 and 5; lock3, 8 and 10; sluice1 and 5; bank5 | It met plain use, or had no way out. The handbook's own steps for a dead archive failed. |
| A wait, or work with no bound | 8 | gauge8; ford3; lock4, 9 and 11; bank1 and 4; pool5 | Something else stood still meanwhile. Three times that lost readings, since a logger does not wait. |
| A new state, or an exception to a wait | 4 | sluice4; pool1, 2 and 4 | It was right for the script, and wrong after a restart or one more event. |

Some ran in chains, where each fix traded one failure for its opposite.

- dark7 made a hand-over wait, [gauge8](bugs/gauge8-spare-holds-back-a-safer-list.md) found that it waited too long, and pool1, pool2 and pool4 found that it no longer waited long enough. That fix was undone.
- tide11 made [removals take turns](removals-take-turns.md), [reef1](bugs/reef1-called-off-removal-lands.md) found a turn that ended too soon, and sluice1 and sluice5 found turns that never ended.
- [hub5](bugs/hub5-log-packed-unseen.md) had a follower unpack logs, and mill1 found their rows twice. The next fix left rows out (lock7), and the one after gave them twice again (lock13).
- [quay1](bugs/quay1-database-keyed-by-time.md) and quay9 stopped hiding a day, and bank3 and bank6 found days listed twice.

## The lesson

**About half of what an attack finds was made by a fix, and that share did not fall.** It was 20 of 49 from `weir` to `gauge`, and 25 of 42 after that, when the attacks were aimed at the newest changes alone.
The finds were fixed quickly, each against its script, and a script shows only one side of a trade.

- Before adding a guess, write the harmless history that looks the same, and play both. If no label tells them apart, choose the error that repeats rows over the one that hides them, and say that the bug is open.
- A refusal needs a test of the handbook's steps beside it, and a way out that works from another laptop. A wait needs a bound, and an answer to what goes unseen meanwhile.
- Undoing is a fix. It was the right one for [bank1 and bank4](bugs/bank1-database-unread-while-it-waits.md), for gauge8, and for the first try at hub5.
- Stop changing the code one attack before the end. The fixes of `ford`, `lock`, `sluice` and `bank` came last, and were attacked only briefly, or not at all. By the counts above, some of them probably have bugs.

## The last attacks

The last fixes were attacked for between a few minutes and half an hour each, by models that had not written them. Their finds have the ids `brook`, `well`, `mead`, `moat`, `dyke`, `leat` and `sill`.

| The fix of | Bred | What was done |
|---|---|---|
| brook5, two databases that swap cursors | brook16, a copied database that is listed twice | It was narrowed, which left sill2 open. |
| left26, a lost log that is not saved again | well4, retracted rows that come back; well5, rows that a follower repeats | The first was narrowed, which left sill1 and sill7. Those and well5 are open, since the old bug lost rows. |
| left28, an orphan that was told of once | One form of sill4, a file that is not saved again; sill5, a `sync` that fails for nothing | They came too late to mend. The old bug was a false success. |
| pool4, reads that stop after a death | mead1, writes that are not confirmed | It is open. The old bug stopped reads in 2 of 24 random growths, and the fix in none of 60. |
| spec8, a bucket that ignores the rate limit | mead2, reads that take minutes | That half was undone. |
| bank7, rows behind a waiting piece | Some rows are now listed twice that were lost (brook15) | It is open. |

Two more were bred by earlier fixes: brook2 by that of lock13, and dyke1, which lost rows at an upgrade. Neither loses rows now.

## Fixes that the first attack did not reach

The later attacks covered some of these mechanisms, but nobody went through the list.

- Confirming and disks: core11, K12, K18, K28, user18, known1, disk3, disk4, gate9 and spec4.
- The listing: lead1, lead4, lead6, lead12, gate13, gate14, lazy2, lazy3, lazy4, lazy6, lazy10, ops3, ops10, record1, wire10 and wire11. No run had a backlog that arrives out of order.
- Quorums and shares: core3, core4, core6, core7, core9, lead10, lead11, lead18, stress2, stress7, record3, record6, K22, K32, share2, share3, share6, share7, share11, share12, share13, ops5, spec2, spec12 and user10.
- Front ends and admins: client5, client8, client9, client18, client19, W148, keys6, keys8, lead14, disk6 and disk8.

The smaller fixes were in no tester's brief. The fifth model only read the fixes of `loss1` and `loss8`, and did not try those of `desk1`, `desk11`, `rows8` and `dark3`.

## Tests that the changes loosened

[A second reading](second-reading-of-tests.md) has each changed test. Two things that the first attack noted still stand.

| Where | What it no longer checks |
|---|---|
| `watch/tests/succession.rs` and `histories/src/rows.rs` | They accept that a log which grew and was corrected stays listed, with a warning. That is the open bug [left27](bugs/left27-corrected-log-is-listed-twice.md). |
| About thirty set-ups | They let all archives meet first, or switch the check at a start off. That hides stalls such as `dark5`. |

## Leads of the first attack

One was followed, and is [crowd1](bugs/crowd1-copied-in-a-crowded-folder.md). These were not.

- A frozen archive uses up half of the 10 s after which `export` goes ahead unchecked. Over a slow radio it might use all.
- `put` saves another machine's key file, and `send` accepts the admin's own.
- After a restored card, the Python reader and the program once differed on files that are listed aside. They agreed after each of 48 random steps of rows, rotations and restored cards, none of them with no link.
- One `sync` on a fresh mesh hung for 100 s, and 250 more runs did not.
- A doubt about one station fails an s3fs read of others by a pattern. [K49](bugs/K49-one-loss-stops-every-listing.md) has the part of that which is fixed.
