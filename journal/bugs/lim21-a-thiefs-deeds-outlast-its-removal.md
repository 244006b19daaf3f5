# lim21: a thief's deeds outlast its removal

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A stolen admin's archives, gateways, removals, promoted admins and inbox files outlast its removal, and can disturb reads after a restatement. It takes a thief or a liar.

**What it breaks.** P87 P91 P135.

**A fix to try.** Suspend them all by default.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim21_thiefs_gateway_and_file_outlast_its_removal.py) shows the gateway and the file in the inbox. The others were not played.
