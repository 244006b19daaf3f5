# oper2: a boot with a slow clock ended `no_data`

**Found by** a model that tested the operator's tools.

**How it showed.** A dead station was shown as sending, and the end of its alert was told.

**Cause.** Times that lay in the slow clock's future were cut to its present, and the habits were dropped.

**Fix.** When the clock has gone back, a station's whole history moves with it, and keeps its age.

**Cost.** The time for which the machine was off before such a boot is not counted as silence.

**Test.** `a_boot_with_a_slow_clock_ends_no_alert_and_forgets_no_habit`.
