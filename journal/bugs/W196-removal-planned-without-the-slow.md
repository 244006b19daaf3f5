# W196: a plain `remove` distrusted what only slow or dark archives had

**How it showed.** A tester of the core had a write on three of seven archives. Two were dark, and the third was paused for 3 s, or dark too. `remove` of the gateway said "0 suspect", and not that it might lack anything.
The write was then suspect, and reads gave the older version, with a warning.

**Cause.** The fixes of [W168](W168-sync-gave-up-on-slow-dials.md) and [W170](W170-laptops-sync-beside-three-dark.md) were in `sync` alone.

**Fix.** `remove` and `recover restate` make the same roll call before their plan. If that runs out of time, or finds three dark, the plan says that the laptop could not sync. The removal is still passed on.

**Test.** `the_plan_of_a_removal_says_that_three_dark_archives_could_have_later_data` fails without it.

**Cost.** Beside silent archives, a removal is made up to `--sync-timeout` later, which is 5 s by default.

**Attacked.** Plans warn beside three dark archives, and not beside one frozen or two switched off. Beside two frozen, 2 of 6 warned. A holder that was paused for 2 s or more brought the warning, and its write still became suspect.
A laptop that follows no archive gave no warning. It now counts the dark too (`so_does_the_plan_of_an_admin_that_keeps_only_its_own_objects`). With `--yes --json` no plan is printed, and `synced` says only that the removal was passed on: `--dry-run` has the plan's.

**Attacked again.** With `--keep own`, plans warn beside three dark archives, and not beside one frozen or two switched off. Beside two frozen of six, 10 of 12 warned. On a running laptop that took up to 15 s, against 10.6.
