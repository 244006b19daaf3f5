# lead2: an archive with short runs never erased

**How it showed.** A model that followed other testers' leads found it. After one and a half periods of running, in runs of an eightieth of one, the removed laptop still opened every file.

**Cause.** The time served was saved only after a 64th of the period.

**Fix.** It is saved at a clean stop, and whenever the run has grown by an eighth. So a power cut costs about that share of a run.

**Cost.** Some sixty more small writes in the first hours after a start, while a period runs.

**Test.** `short_runs_add_up_to_a_grace_period`.

## Each start still lost a part of a second

The script then failed three times of three on an overloaded host. The time served was stored in whole seconds, so a run of 1.2 s counted for 1 s, or for nothing if its start took a fifth of a second. One such play was credited with 87 s of 144.
The file now has the milliseconds too, under a key that earlier releases ignore. Rounding to the nearest second could have made a period shorter. The script is unchanged, and still needs each start to take under 0.4 s.

**Test.** `no_start_loses_a_part_of_a_second_of_a_grace_period`.
