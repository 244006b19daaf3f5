# lead2: an archive with short runs never erased

**How it showed.** A model that followed other testers' leads found it. After one and a half periods of running, in runs of an eightieth of one, the removed laptop still opened every file.

**Cause.** The time served was saved only after a 64th of the period.

**Fix.** It is saved at a clean stop, and whenever the run has grown by an eighth. So a power cut costs about that share of a run.

**Cost.** Some sixty more small writes in the first hours after a start, while a period runs.

**Test.** `short_runs_add_up_to_a_grace_period`.
