# The attack on the first fixes after `3246982c`

About two hundred bugs were fixed side by side, and merged within an hour. Four models that had written none of the fixes then attacked them, for about half an hour each. They used `3246982c` as a control.

## What they found

They found 58 bugs, with the ids `loss`, `rows`, `dark` and `desk`. More than half were new with the fixes. The tests had passed with nearly all of them in.

Three kinds stand out.

- **A fix that added a guess lost something.** The follower's memory of dated rows dropped new readings, the splitting of patterns ignored every file, and a merge into any equal file hid dry days. The first was taken out, and the others were narrowed.
- **A fix that stopped hiding rows now lists some twice.** [The rule of leaving](leaving-a-listing.md) errs that way on purpose. But S3 then refuses the extra file, or serves it with no warning. Most of these are open.
- **[One check after every start](one-start-check.md) stops more drains.** Wherever a small mesh could make no read certain, a gateway that starts now sends nothing. That is `dark5`, `dark6` and `dark7`, which are open.

A fifth model then attacked the fixes of those finds, for about a quarter of an hour. It found `late1` to `late6`, of which three were new with them. All six are open. It only read the fixes of `loss1` and `loss8`, and did not try those of `desk1`, `desk11`, `rows8` and `dark3`.

## Fixes that nobody has attacked

- Confirming and disks: core11, K12, K18, K28, user18, known1, disk3, disk4, gate9 and spec4.
- The listing: lead1, lead4, lead6, lead12, gate13, gate14, lazy2, lazy3, lazy4, lazy6, lazy10, ops3, ops10, record1, wire10 and wire11. No run had a backlog that arrives out of order.
- Quorums and shares: core3, core4, core6, core7, core9, lead10, lead11, lead18, stress2, stress7, record3, record6, K22, K32, share2, share3, share6, share7, share11, share12, share13, ops5, spec2, spec12 and user10.
- Front ends and admins: client5, client8, client9, client18, client19, W148, keys6, keys8, lead14, disk6 and disk8.

The smaller fixes were in no tester's brief, and most of them have not been attacked either.

## Tests that the changes loosened

The same models read the older tests that had been changed. These are weaker than they were, and have yet to be restored.

| Where | What it no longer checks |
|---|---|
| `watch/tests/succession.rs` and `histories/src/rows.rs` | They accept that a log which grew and was corrected stays listed, with a warning, as [the rule of leaving](leaving-a-listing.md) has it. |
| About thirty set-ups | They let all archives meet first, or switch the check at a start off. That hides stalls such as `dark5`. |

## Leads that nobody has followed

- `blindmesh-histories --rows --many-cursors 2` lists rows twice in about one history of seven. In the one that was read, a restart took up a log and its copy in different rounds. A folder of over 1,024 files might do the same.
- A frozen archive uses up half of the 10 s after which `export` goes ahead unchecked. Over a slow radio it might use all.
- `put` saves another machine's key file, and `send` accepts the admin's own.
- A doubt about one station fails an s3fs read of others by a pattern.
- After a restored card, the Python reader and the program once differed on files that are listed aside. They agreed after each of 48 random steps of rows, rotations and restored cards, none of them with no link.
- One `sync` on a fresh mesh hung for 100 s, and 250 more runs did not.
