# The roster: judging each record on its own past, cheaply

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

## How it is checked

The model exports its own random histories, with backdating thieves, and the crate must agree on members,
void machines and usable generations in every view. 10,000 histories agreed (`ROSTER_HISTORIES=10000`;
the default is 150). A property test delivers random histories with every kind of record in random orders,
and compares all that a roster can be asked. The wrong guesses of `docs/RESEARCH.md` are in
`crates/roster/tests/roster/wrong_guesses.rs`.
