# sluice: the operator's tools

A model tester tried backups and restores, `recover`, `verify`, `retire`, `close`, passphrases, moves, cold stores, couriers, orders and upgrades, on the unchanged programs.
It found nine bugs, and none loses confirmed data. They are numbered from 7, since `testing/known/settled` already has `sluice1` to `sluice6`.

| Id | Class | What goes wrong |
|---|---|---|
| sluice12 | WRONG | A gateway whose budget is spent never hears `upgrade --stop`, and keeps the stopped release for good. |
| sluice10 | HANG | One file that is larger than the stick makes every `export --up-to` fail, so no reading leaves. |
| sluice7 | HANG | A rollout waits for good once its first gateway is retired. |
| sluice8 | HANG | A closed gateway goes first, cannot pass, and holds up the rest. |
| sluice13 | HANG | A rollout waits for good for a first gateway that was upgraded by hand. |
| sluice9 | WRONG | One bucket's outage stalls `sync` for a minute, and makes an orphan of a delta whose base two archives have. |
| sluice14 | WRONG | After `charter --release-key none`, a gateway that went back is shown on trial for good. |
| sluice15 | WRONG | `--keep-deeds` drops a librarian and a drain, and the plan lists neither. |
| sluice11 | WRONG | `verify` says "Intact" beside rotten memos and couriers' receipts. |

## What held

- Two runs under load mixed `put`, a watched folder, two couriers, `verify`, `recover read`, removals and a cold store. One of them also killed and paused nodes. All 1,371 files read back, and no rescue gave a wrong copy of a file that was `put`.
- Twelve random steps among seven archives retired, wiped, moved and restored them, about half with cold stores. Every read was right. Each of 24 rescues was whole, or exited 3.
- Upgrades by hand from five earlier releases kept all data, with backlogs, couriers' files, a cold store and a passphrase. Two more from `412e7ab7` also had deltas, orders, a guest, a librarian and restored images. After each of five upgrades of a laptop with a passphrase, one `sync` left no name in the clear.
- Seventy kills of `passphrase` always left keys that opened. Twelve races of `close` with `put` left nothing unsent.
- The office followed `close` and `close --undo` rightly by courier, through wiped and restored cards, a slow clock and a spent budget.
- A restatement, a retired admin and `recover join` each left the same files readable in a mesh with retired, replaced and stolen gateways.
- Losing two archives of three, or five of seven, ended as the handbook says. Orders outlasted that, and reached replacements rightly in five histories.
- An archive moved six times, also back to its first address. A cold archive came through a restore, a wipe, a lost index in an outage, and a lost bucket. When all three lost their bucket, the producers sent their files again.
- Ten backups that were copied over a live folder lost nothing. One made the documented conflict of two cards.
- A gateway and its logger came through being copied, and through new and reordered watched folders.

## Leads

- The handbook's `import && export` was cut off by the trial's restart in the one play, when the file carried a rollout. `export` exited 1. The fix of helm3 should cover it.
- The handbook gives a new card only `identity` and `config.toml`. On an upgraded gateway that drops `programs`, so the installed program runs. Once a release has raised the folder's version, that program should refuse the profile. This needs two real releases to show.
- After an upgrade from `294150e`, an unchanged binary file and a rotated log were each listed twice, with a warning. That was one play, and the other releases did not do it.
- `recover read` exits 0, with warnings, beside a suspect later version, where `get -r` exits 3.
- While a bucket is down, `below_three` stays 0 in a mesh of three, though `remove` counts those copies as missing. `verify` then fails after a minute with only "being fetched from the disk, or from object storage".
- A second `close` exits 0 beside watched rows that the closed gateway has refused, for which `sync` exits 3.
- The plan of `remove --not-stolen` of an admin promises an alert about the machines that she admitted, and none is raised.
- A laptop with less free room than one large object may fail a whole `import`. This was only read.
- No trial was run for its true hour, and no real S3 server or power cut was used.
