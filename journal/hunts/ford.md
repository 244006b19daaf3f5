# ford: the core under recorded load, with couriers and cold stores

A model tester ran these on the release programs of 2e17df333. No run lost a confirmed write, and no read gave old or wrong bytes in silence.
The finds begin at ford9, because the project already has ford1 to ford8 from an earlier tester.

| Id | Class | What goes wrong |
|---|---|---|
| ford11 | WRONG | After a gateway is killed as it gathers rows, `rows --follow` prints the whole log again. |
| ford10 | WRONG | In an outage of the buckets, `sync` on a new archive exits 0 while it holds nothing. |
| ford9 | HANG | In an outage of the buckets of all archives but one, no write is confirmed. |
| ford12 | WRONG | With shares, a reader calls such an outage a loss, and advises `write-off`. |
| ford13 | HANG | `get` of a listed file says nothing for five minutes in such an outage. |

ford9, ford10 and ford12 have one root: audits discount an archive whose bucket is down.

## What held

I added couriers, gateways with no link, cold stores, short outages of buckets, full and stalled disks, rot and jumping clocks to tally's load.
Six runs finished, with 7 to 9 archives, three of them with shares. They recorded 27,654 entries, with 934 faults and 505 imports.
Few of those faults were of the new kinds in any one run, so the counts say most about couriers.

| What was checked | Observations |
|---|--:|
| Bytes were exactly those saved (P30). | 5,543 |
| A read by name was as new as every confirmed write, those that an `import` confirmed among them (P31, P67). | 1,621 |
| Listings had every confirmed write (P33). | 12,235 |
| A replicated object had three copies after healing (B3). | 5,010 |
| A saved object arrived (B1). | 3,120 |
| `verify` passed on an archive at the end (P23). | 46 |

In the first two runs `recover read` failed, because my harness gave it no keys for the buckets. It passed in the other four.

I also made 26 random plays of couriers, with 856 imports and 2,302 reads. They had damaged, repeated and old files, `--up-to`, priorities, held-back files, shares,
replaced and wiped archives, and removed laptops. Fourteen also had restored or wiped cards, and imports that were killed. Every whole trip left nothing unreplicated, and every read was right (P66, P67).

Three plays of 508 steps in all mixed short outages of buckets (403, 404, 500, 503 and silence) with kills and power cuts of their archives.
Every write was confirmed, no outage was taken for rot, and every alert ended (P28).

## Leads

- A seventh run of the load, with four archives, ended in `list_unsettled`, which only a restatement cures. A fifth archive had just been admitted, and one was off for four seconds.
  A plain `remove` of a second exited 0 with `announced: false`, and a third died while that ran. The dead one could then be removed only by force. I did not repeat it.
- In an outage with shares, archives that were no keepers ended with copies of all of the station's nine objects. They never delete, so a long outage may cost much room.
- `crates/sync/src/losses/checks.rs:273` leaves discounted archives out of the unheard. So an outage may be proved a loss to a gateway that asks an archive which is no keeper. I did not see that.
- `remove` leaves a discounted archive out when it counts what rests on those that leave (`crates/sync/src/follower/census/by_runs.rs:215`). That may let it take a third copy away without `--force`.
- Repair takes nothing from a discounted archive, even what is on its own disk (`crates/sync/src/follower/share/repair.rs`, `has_source`).
- A follower may repeat a log, as in ford11, whenever that is saved afresh, as after rot in the outbox or a proved loss.
- I did not try allowances, budgets, lying archives or the scrub's pace (P10 to P12, B8, P163).
