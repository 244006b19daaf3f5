# lead10: a restored founder began a second first list

**Who found it.** A model that followed up other testers' leads, on real processes.

**How it showed.** The founder was put back from just after `init`, and admitted five archives. With all eight in its roster, a new laptop called a confirmed file "not found".

**Cause.** Each copy of the roster took whichever of the founder's two records it had first.

**Fix.** A machine that knows of both is certain of nothing, until one hand-over has heard every archive. See [the design](../proof-for-one-list.md).

**Cost.** That hand-over needs every archive up, or removed. Before the rosters meet, each half is a mesh to itself.

**Test.** The simulator with `--lists`, which failed before the fix. `ignore-rivals` plants the bug again.
