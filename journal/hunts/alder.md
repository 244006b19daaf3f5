# The report of the tester alder: keys, removals, upgrades and the dashboard

## Finds

- alder1 is new with this change. The oldest laptop cannot be retired while any gateway has anything unsent, or has not called since the archives restarted.
- alder2 is what the fix of helm12 leaves. Two gateways with no running node take turns to go first.
- alder3 is new with this change. A refusal sends a release that has already crashed to another gateway.

## What held

- The settled scripts of latch1 to latch7, probe4, probe5, probe6, probe13, left14, lim15, helm5, helm7, helm12, helm14, helm16, board1, sluice7, sluice8, sluice12 and sluice14 found all well in 27 plays of 27, with their variants. The hour-long variants of helm5 and sluice12 were not played to their end. board2 and board3 have no script.
- Two rollouts took two gateways each from `2e17df333` to the new program, one by a real patch and one by a script that starts the new program. Two of the four archives ran each release, and archives were killed in turn. The launcher was the old one, with its clock sped up. All four gateways passed, no `put` failed, and all 1,249 files and logs read back exactly.
- Sixteen imports of courier's files between old and new programs succeeded, across two removals with no link. Old and new laptops and guests then read every file, and no machine had an alert.
- The history of latch5 ends well with an old guest among new machines. With a new guest among old machines it still shows, as it does with no new program.
- A chain of four changes of the only admin's laptop was never refused while the gateway was idle, whether that had a link or a courier. A guest that was kept read everything after each change.
- After a restart of every archive, a new laptop retired four closed gateways (old and new, by link and by courier), a guest and two analysts with no refusal.
- `passphrase` is refused beside a running node, so the passphrase cannot change under the check of helm7.
- The title, `/healthz` and the metrics of a laptop and an archive were right with four, one and no archives, and after their return.

## Changed tests

I read these changes, and ran no Rust test.

- `dashboard/main.rs`, `revocation/couriers.rs` and `roster/main.rs` only gain tests.
- `revocation/fresh_facts.rs`, `generations.rs`, `guests.rs` and `stolen_gateways.rs` gain only `--unclosed`, and are as strict. So is `last_copies.rs`, which also gains three tests.
- `revocation/cutoffs.rs`, `revocation/envelopes.rs` and `generation_for_nobody_loses_nothing.py` have a gateway bring the generation. Their assertions are unchanged.
- `upgrade/tests/rules/power_cuts.rs` is stricter, since it tells a failed read from a missing file.
- `left14_gateway_is_retired_beside…` is stricter. `left14_closed_gateway…` adds `--unclosed` to its reopened form only, and keeps its checks.
- `roster/seats.rs` is weaker in one case, by design. A key that leaks after its will, and before the removal, now takes the seat from the true heir, and leaves it with the old archive.
- The ids' other scripts are not in `2e17df333` under `bugs/`, so I did not compare them. I did not read each of the other scripts that gained `--unclosed`.

## Leads

- A gateway that is closed in the middle of its trial may hold up the rollout until the trial's limit.
- A first gateway that stands by and cannot take the fix reports `failing`, and not `refused`, so nobody takes its place.
- A generation whose envelopes were lost, and whose minter is still a member, may make `leave_every_generation` refuse every laptop's retirement, even after it has been superseded.
- With four archives all stopped and three started again, a laptop's `sync` exited 3 with "too few archives answered". `2e17df333` does the same.
