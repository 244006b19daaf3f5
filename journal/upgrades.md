# Upgrades from the office

Status: current

## The problem

Tried as a new user would, the first reason not to install blindmesh was that every fix cost a visit to 420 gateways. The protocol had changed four times. After each change an old gateway sent nothing, took no order and heard of no removal, and an upgraded one could not go back.

Mender, RAUC and balena keep two slots and commit only after a trial. Uptane has one key for what may run and another for where. We took both ideas. What none of them has is holders that are not trusted, and no server in charge.

## What carries an upgrade

| Option | Why not |
|---|---|
| An order with a file | Orders change with the protocol, and are sealed to each gateway, so archives would hold 420 copies. A gateway that most needs an upgrade takes no order. |
| Four frozen messages on the ordinary connection | This was the first design. It also freezes `Hello`, `Records`, `KnownRecords`, the rules for outsiders' connections, and a gateway's tabs, all of which were changing that same day. Every part of the engine would have had to know of a peer that is a member and cannot be spoken to. |
| **A protocol of its own, chosen by ALPN** | Chosen. |

The lifeline is question and answer, outside the engine. It shares only TLS and the meter, so the budget counts it. The roster's records ride in its first two messages, so of the roster only the records' own bytes are frozen.
Laptops and archives use the same four messages among themselves, so the frozen path is the only path, and every upgrade exercises it.

It costs a second handshake. To poll hourly would cost more than an idle gateway spends on all else, so the ordinary protocol gained one message, `Beckon`, which no existing one could stand for: `Post` reaches only a gateway whose orders work.
A daily call remains, because the ordinary protocol may be what is broken.

We lose the simulator, which drives only the engine. The rules that need it least are in a crate with no mesh, and the rest is tried on real processes.

## Who judges the trial

The first design had the new program count its hour and mark itself proved. But it is the one piece of code that is under suspicion. Now it only writes a byte to a pipe, and the launcher keeps the time and writes the label.
After the proof the launcher starts it afresh, so no process ever changes from being on trial to being proved, and the rules for a trial are read from one constant.

Each slot has a label of its own, with no common file of state. One rotten sector in a common file would have sent a gateway back to an installed program that can no longer open its folder.

Counting every start, as RAUC does, would fail a courier's gateway that loses power each night. So a clean stop is given back, and so is any start that lasts an hour.

The file that proves a release has high priority, so that it waits behind no backlog. An object also leaves the outbox when it rots, so a release that spoiled all it saved would have passed. The proof therefore counts only if nothing was lost meanwhile.

`crates/upgrade/tests/rules/power_cuts.rs` visits every state that the real slots can reach, with a cut or a refused write at every step.

## Smaller choices

- **The serial is text in the program's file.** `release sign` can then read a program for another processor, and give old code a higher serial with no compiler. Tests make a release with another protocol and folder by changing that text, so they build nothing.
- **The release is inside its rollout.** That makes one kind of paper to trade, for a few hundred bytes more.
- **Any admin can stop any rollout.** At first a rollout replaced only its author's last, so nobody could stop that of a colleague who was away.
- **A gateway's reason is words,** and not a code, so that an office of any age can show it.
- **Archives pass on only the reports that they had at first hand.** Otherwise each would read every report from every other.
- **Root hands over before it opens anything** in a folder that has slots. The price is that `sudo blindmesh` then has only the service's rights.

## What it costs

These are a gateway's own counts of IP bytes, on loopback, with three archives. Each was taken once or twice.

| | Bytes |
|---|--:|
| A start and a sync, with no charter, which is as before | 1,985 |
| The same with a charter. The difference is the call that it also makes daily. | 3,459 |
| A further sync, with or without a charter | 610 to 687 |
| Hearing of the charter, and the first report to three archives | 5,047 |
| A whole upgrade with a patch of 3,820 bytes, its two restarts included | 29,008 |
| A further sync after that. The gateway then has its first log, which we did not tell apart from the rest. | 953 |

Writing a program of 119 MB from a patch raised the gateway's anonymous memory from 3.4 MB to 4.8. The launcher has 2.5 MB of that while it is a parent.
The packaged unit needed no change. `testing/platforms/under-systemd.sh` runs a trial under it.

## What the tests found

- minicbor takes an unknown variant in an optional field for `None`, but if that enum is a bare number it swallows the next field too. A later release's new stage would have made its reports unreadable to every older laptop.
- A stolen admin could have had gateways fetch rollouts without end, beyond their budgets. That one was found by reading.

A second reader then found three faults in the launcher, which no later release could have mended:

- One failed read made the slots look empty, and mending then deleted both. The model had rot, but no read that fails and later works.
- systemd stops a whole service when one process is killed for memory. That looked like a clean stop, so a release that was killed every few minutes would have collected its hour.
- Root handed over to the folder's owner even where root had made all that was in it.

That reader also asked for a way back from a proved program that cannot start. The launcher would have to count those starts too, and could then run only the lifeline once the folder is raised. That is not built.

## Patches

These were measured with a prototype of the same format. They take the stripped x86-64 release build of `1c8abb5e` to that of `412e7ab7`, which has 47.3 MB and is 196 commits later.

| Method | MB | Peak MiB to apply |
|---|--:|--:|
| Whole, zstd -19, 1 MiB window | 16.4 | 5 |
| `zstd -19 --patch-from` | 5.5 | 93 |
| Debian's bsdiff | 4.8 | 101 |
| **bsdiff's streams woven into one, then zstd -19, 1 MiB window** | **4.7** | **6** |

The `bsdiff` crate finds the steps. `qbsdiff` was tried first, but it brings ten crates, C among them, and packs its streams with bzip2, which we would only undo.
Both stock tools exceed a gateway's 32 MiB. Ours reads the old program by offset. A patch travels in the spools that orders' files already had, so it resumes at any 4 kB, and no unsigned byte reaches zstd.

**The aim of a fifth of the compressed program is missed.** The figure above is 29%. For the small armv7 build, `release sign` made a patch of 4.14 MB from `c534f80c` to `6e41f315`, against 9.47 MB whole, which is 44%.
Those are 63 commits and 8,000 new lines apart. Both were built with `--debian-rust`, had 16.3 and 16.8 MB, and were not run. A patch for one small fix was not measured.
