# The roster: judging each record on its own past, cheaply

Status: replaced in part by [retirements](stubs.md), for which removals bring a generation, and by [room for ten years](turnover.md), for the roster's room

## The problem

`experiments/model/roster_model.py` says what the state of a set of records is. It recomputes everything
for every view, and keeps each record's whole past as a set. A gateway with 32 MiB must do the same for
10,000 members. It must also judge each record on *that record's* past, or two nodes could disagree about
whether a record is valid. The model also leaves out roles, names, trust and bounds.

## Options

| For "had A seen B?" | Memory for 10,000 records in a line (by arithmetic) |
|---|---|
| A set of ids for each record, as in the model | 1.6 GB |
| A bit set for each record | 6.3 MB |
| **A bit set that stores nothing for its leading ones** | 0.4 MB |

Vector clocks would be as small, but only for authors who never fork their own history. A thief does.

For validity, the obvious way is to compute the whole membership at each record's past: quadratic, when
gateways are admitted one at a time. But authority rests only on records that *appoint admins*, and those
are few. So a view settles the appointments in one pass, parents first, and answers anything else with one
lookup. That also avoids the model's recursion, which a long chain of admins would turn into a stack
overflow. The full membership is worked out once for each merge.

Measured with `cargo run --release -p blindmesh-roster --example cost`, one run each on a busy machine. The
memory is the peak of a process that loads the roster and merges one removal; with 10 members it is 2.7 MB.

| Members | Admitted | File | Load | One removal | Peak memory |
|---|---|---|---|---|---|
| 1,000 | at once | 49 kB | 1.4 ms | 0.8 ms | 3.7 MB |
| 1,000 | one by one | 193 kB | 55 ms | 1.0 ms | 4.5 MB |
| 10,000 | by thousands | 475 kB | 16 ms | 10 ms | 12.7 MB |
| 10,000 | one by one | 1.9 MB | 604 ms | 19 ms | 21.7 MB |

The last row was 25.5 MB until decoded lists were trimmed. Its load time is nearly all signatures. A merge
works on a copy, so that a refused lot changes nothing, and so two states are alive at the peak.

## What the model did not say

- **Whose sealing key?** A thief can backdate a second admission of an honest analyst's id, with its own
  decryption key. If the operator then keeps that analyst, grants go to the thief. So analysts and archives
  sign their own profile, and the admission carries that signature. Gateways have no key or address to
  swap, and leaving theirs out halves the size of an admission.
- **One name, two machines.** An admin refuses a name that was ever used, but concurrent admissions can
  still collide. The first idea, that the earlier admission keeps the name, lets a backdating thief keep a
  gateway's name even after its removal. So a member outranks a machine that is out, and only then does
  depth decide. The loser becomes `name~3fa1c2d4`.
- **Who says what is trusted?** Rule 1 makes a thief's backdated removal hold. If its list of trusted
  batches held too, a thief could vouch for forgeries by removing their producer. So trust, vouching and
  retraction count only where an admission in their place would not be void. A second removal replaces
  what it has seen, which is how trust is pulled back later.
- **All or nothing from non-members** was the first plan for rule 7. Then one record by a removed admin,
  anywhere in the lot, would keep two sides apart for good. A node now takes the records whose author is a
  member, with their past, and drops the rest.
- **A bound lets a thief block its own removal,** by filling the roster. Each restatement therefore raises
  the bound, so the recovery key always has room.

## The rules, as they were built

1. **A removal holds** even if its author was removed concurrently. Admins who remove each other are
   both out. No admission may name a key that was removed, or left out by a restatement, unless a
   restatement has brought it back.
2. **An admission is void** if some removal of its author had not seen it, and so is all that rests
   on it. Otherwise concurrent admissions and removals all take effect. Admins are told of void
   members, and readmit them with one command; `remove` syncs first when it can.
3. **The recovery key can restate the roster**: a list of who stays, which the operator confirms. It
   undoes the removals that it has seen of machines that it lists. Of the records that had not seen
   it, admissions of unlisted machines are void, and so are removals by unlisted authors. This ends
   the attack of a thief who backdates removals. But such a removal may have been honest, so it raises an
   alert until an admin keeps or removes its target, which is out meanwhile, unless that would leave fewer than three archives. That can be done to each machine
   once after each restatement, and never to the one that restates. A restatement carries forward which batches are trusted.
4. **A generation is usable only if its past includes every standing removal and every restatement
   that the publisher knows of.** "The newest" is wrong, and so is "none of its known holders is
   out": the model shows that both leak.
5. A **generation** is a key pair: the public half is in the roster, and the secret is sealed to
   each analyst and the recovery key, in envelopes, which a gateway gets only to take them from an archive that is alone to the others. Every removal, of any
   role, comes with a new one. After concurrent removals none is usable, and any admin mints one
   unasked. A laptop keeps a new one out of tickets and couriers' files for gateways until three archives have its envelopes. Among usable ones, the lowest id is current. Analysts grant their secrets, unasked, to
   analysts that lack them. A thief may have admitted itself again, so `remove` on an admin also
   removes every analyst that owes its place to it, in depth, even if the thief has removed that admin itself.
   Its gateways and archives raise an alert until they are **kept**, by being admitted again, or removed. Each admin
   judges this from where it stands, for a thief's second key that removes a laptop looks just like an honest remover.
6. A removal names the batches of its target that the admin trusts, by hash and never by
   time. It names some earlier batches of each run too, so that one which is lost does not hide all before it. The rest, and those of a void member, are **suspect**: a thief's look like honest late ones.
   Archives refuse the machine itself, but still pass its batches to each other, so the set converges
   and nothing replicated is lost. Suspect objects are marked, left out of reads by name, readable by
   id, and an admin can vouch for them. An archive caps the new suspect bytes that it takes from one
   producer, with an alert; the cap never applies to what three archives have signed for.
   A removal with a `--trust` flag is a **cut-off**, and prevails over what other admins trusted without having seen it.
   **What an admin says of objects, names and allowances counts only while it is an admin.** Its remover is shown all of
   that, and can sign it again. A machine that only former admins removed keeps the batches that they all trusted,
   and a backdated removal of one of those admins does not void its word.
7. A node takes a record, with its past, from anyone if its author is now a member or the recovery
   key; other records only from members. A machine that is out is sent only the proof of that, and
   restatements, and it deletes nothing. So is a stranger that shows an admission by an admin who is out, and admins are told its name. Nodes keep dialling archives that are out, seldom, for
   records alone. So no split is permanent, and a restatement needs no field visit.
8. **No flood hides a removal.** A roster that is full, or has more concurrent removals than a message can
   name, is **flooded**: nothing is published under it, and an alert asks for a restatement, which always
   fits. Short of that, a node's heads lead to every removal that it has, however many other records there are.
   Whatever makes records slow to check weighs more, so the fullest roster is checked in seconds.
9. **A machine's first admission fixes its name and role**, and takes that name for good. Of concurrent admissions
   none is first, since a thief chooses its past: the name is **contested**, and is nobody's until an admin settles
   it. A gateway can **replace** a removed one, and goes on under its prefix, its **station**.
10. **A guest reads what its latest invitation names, while the admin who gave it is one.** An invitation ends all that it has seen, even if it is void itself.
    So no removal brings back a wider one. A guest that owes its place to a removed admin goes with it, as an analyst does.

## How it is checked

The model exports its own random histories, with backdating thieves, and the crate must agree on members,
void machines and usable generations in every view. 10,000 histories agreed (`ROSTER_HISTORIES=10000`;
the default is 150). A property test delivers random histories with every kind of record in random orders,
and compares all that a roster can be asked. The wrong guesses of [the research](research.md) are in
`crates/roster/tests/roster/wrong_guesses.rs`.
