# Handing the list of archives over

Status: replaced in part by [founding](founding.md), for the first list

## The problem

A certain read asks more than half of the archives. But half of which? A laptop that has been shut knows an old list, two admins can change it at once, and a stolen admin can sign any roster on any past.
The quorum design had an answer to the first two, with a model. For the thief it had one paragraph, marked as not modelled, and a warning that a removed admin could capture the list as it stood.

So I put the thief into the model before building anything. It backdates the admission of forty archives, which sign whatever it likes, and one archive of the mesh lies and hands that on.
With the signers that the design first had, those of the new list, a laptop that has not heard of the removal gets a certain and empty read at the sixth seed.

## What changed from the design

| The design | Built | Why |
|---|---|---|
| A proposal is signed by W of its own list, and three of a live one. A completion is signed by three of the new list, and W of each that it retires. | Both are signed by three of the list before. | One honest signer is enough, and it checks that the new list is up. W signatures are 10 kB for each change among 300 archives, and a new laptop has to follow every change. Three are about 400 bytes. Against a thief they differ little: one that can admit 3 archives can admit 31. |
| A list is live until a roster that includes it is completed. | A proposal is live only while it is later than the latest completion. | A hand-over begins again if it sees a proposal that it does not include, so completions form a chain. A proposal beside the chain can never complete. A machine then needs one completion, and not a lattice of them. |
| A removed archive answers while its list is live. No archive signs what rests on a void record. | An archive that is out never answers. | Connections to machines that are out carry only records, and I wanted to keep it so. It also replaces the rule on void records: whoever knows of the thief's removal never hears its archives. The price is that a quorum of the old list must *stay*, which `remove` checks. |
| `--force` allows a forced hand-over. | Archives force one whenever all that stay answer and are more than half. `--force` only skips the command's checks. | It needs no flag in the roster, which a thief could sign anyway. In a large list it differs from a quorum by one archive at most. In a small one it is the only way, and the handbook's plain `remove` of a dead archive had to go on working. |
| A completion can be signed by the recovery key. | The restatement itself is the authority. The archives that it seats vote. | The phrase is typed once, perhaps offline, and long before any hand-over. |
| A hand-over needs all of a small list. | Only of one that it retires. | Otherwise one archive that never starts would keep a mesh of three from growing to four. |
| The founder signs the first completion. | The founder's first record to have seen three archives *is* the first list. | The README's mesh then needs no hand-over, and no laptop that is open. |
| After an upgrade, `--force` can make the first completion. | The operator removes the dead, until no more than two are missing. | One mechanism fewer. |

## The model

`experiments/model/quorum_model.py check 4000` plays 4,000 schedules in each of 24 settings, and 400 in the two that have thirty archives. No certain read missed an announced write, and every mesh settled.
`omit` leaves out each part in turn, and each gives a counterexample. The parts that are new, with the first seed that fails:

| Left out | Seed | What goes wrong |
|---|--:|---|
| Only the list before may vote | 5 | The thief's forty capture a laptop. |
| One vote is not enough | 4 | The liar signs for them. |
| A restatement outranks every roster that lacks it | 0 | A thief that has swamped the list keeps it for ever. |
| An answer does not count if its list is unproved | 8 | Its archive has dropped the proposal that the reader needed to see. |
| A call begins afresh when its lists change | 3,591 | The new list's answers from before the hand-over count once it stands alone. |

The last was found by reading the engine's roll call, and not by the model, whose first schedules never ended a hand-over between two answers of one read. It took a setting of its own to show it.
The model also shows three limits to be real: a liar in a small list, archives that are forced out while they run, and three liars on a list.

It leaves out timing, the first list, lists below three, forks among honest archives, and a second restatement. `testing/attack/tests/lists.rs` plays those on real engines, one history each.

## What failed, and wrong guesses

- **Lists below three announce nothing safely.** The model's first disasters left one archive, which then lost its disk. No write has three receipts there, so I left the rule alone and the model now keeps three.
- **A first list that the archives make between them.** It is the obvious rule, and needs no founder. But three archives with the first ticket and eight with the second can each complete one before they meet. So only upgraded meshes
  do that, where all but two must take part. They are told apart by a flag on the founding, which only the recovery key can sign.
- **No chain.** A machine could take any completion that three archives of its own list vouch for now. That strands a laptop once two of three archives are replaced. A fallback to the roster's archives lets a thief in, since it can backdate the removal of the honest ones.
  So there is a chain, and archives vouch for its end as well, since a chain's signers may not be on the list that a laptop knows.
- **A proposal can be dropped by a machine that has just learned of another completion,** if that list has not voted for it. So a hand-over waits until every archive says that it has votes from each live list. That is what *firm* means.
- **A restatement that had not seen the archives that it drops.** At first any restatement forced the hand-over. An old test then showed a loss: an admin with no link restates, half of the list goes unseen, and reads fall silent where they used to warn.
  Now those archives must be in a restatement's past. It costs a second restatement after some thefts, as it did before.
- **A bound that kept out its own cure.** At most 64 proposals are live, and I first refused any more. With one dead archive in a small list and 64 changes, the removal of that archive could then never be proposed, and a thief
  with three votes could have shut out a restatement. Now the earliest go. That is outside the proof, and the model has no such bound.

## What a thief can still do

It can stop reads by backdating the removal of half of the archives, if any member hands that on. That is rule 1 of the roster, and was so before. If it had three archives on the list before it was removed, it can also lead a laptop that has not heard down a chain of its own.
A restatement ends both.

## The rules, as they were built

A **list** is the set of archives that a roster names. Archives come and go, so a laptop that has been shut may know an old one. It must not get a
certain read from archives that have since been left behind. So the archives *hand over* from one list to the next, and nobody leads that.

1. An archive whose roster has a new list **votes** for a **proposal**, once a quorum of that list is in its reach, and could be read before its newcomers have caught up. So archives that are admitted and never start stop nothing.
2. Once the proposal has three votes, both lists are **live**. Every read and every announcement must pass in each live list.
3. The archive calls the roll of all of them, and so learns all that was announced. It calls again until they have stored that.
4. It then votes for the **completion**. Three such votes retire the older lists.

The old list's quorum has the proposal before anything is copied. So a write either is copied, or sees the proposal and goes to the new list too.
An old laptop learns of the proposal from its old list. Of two hand-overs, one sees the other, and begins again with a roster that includes both.
An answer counts only if the caller has been shown the votes for every list that it names, and a call starts its rounds afresh when it learns of one.

**Only archives of the list before can vote:** three of them, or two of three. So completions form a chain, which a machine follows from the last that it knows.
A removed admin can backdate the admission of forty archives, but none of them has a vote. An archive that is out never answers, though it counts in N while its list is live.

**The founder signs the first list.** It is that of the founder's first record to have seen three archives, which as a rule is their admission. If another
admin has admitted them, the founder's laptop signs such a record when it hears of them. So two admins who cannot hear each other cannot start two meshes.
With fewer than three archives the list is just the roster's, and there is no write to announce.
In a mesh that is older than lists, each archive first announces what it holds. They vote for a first completion once all but two have done so, at any time.

**Dead archives count until they are removed,** and a hand-over takes a quorum of the old list, or all of a small one. Failing that it is **forced**:
it hears every archive that stays, and those must be more than half of each live list. So the operator removes all that are silent. What only those knew is lost.
A small list has no margin, so every removal from one is forced, and the archive that leaves counts as one of the two faults.

**Losing half takes the recovery key.** After a restatement any number may go, if it had seen them admitted, and the archives that it lists vote instead of the old ones.
Its completion retires every list that lacks it, so nothing that a thief signs on an earlier past can come back.

## Two faults that a tester found

**A mesh that doubled stopped at a bare quorum.** Three archives admitted three more, and one started. Four of six is a quorum, so the list went live. But the newcomer was unsure, and an even list then needs one answer more,
so nothing could be read, and the newcomer could never catch up. The vote had counted every archive in reach as sure. It now counts those on no list as unsure, and the old list serves until a fifth starts.
Only the moment of a vote changes, on which the model's safety does not rest. Odd lists, and those of five or fewer, vote as before.

**A hand-over of five cannot end beside a dead archive,** since a small list needs every answer, and a forced one every archive that stays. So `remove` of a live one refuses then. At first it asked only whether a write could be announced in the old list, and let the removal through.
