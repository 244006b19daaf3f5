# H66: an alert that had ended came back when every archive crashed

**How it showed.** `gateway_disk_full` ended on all archives, which were killed within two seconds. They came back with the alert, until the gateway's next sync. A tester who recorded what clients saw under faults found it.

**Cause.** Archives saved reports two seconds after a change, and a gateway that has been welcomed does not say the same again. The beginning of a loss could be forgotten in the same way.

**Fix.** An archive saves at once what a visit has changed of a gateway's alerts or losses, and welcomes that visit only when this is durable. The others hear it from that one after a restart.

**Test.** `what_a_gateway_has_told_of_a_loss_outlasts_a_crash_of_every_archive` waited in vain without the fix. The tester's script finds all well with it.

**Cost.** One commit before such a welcome. An archive whose disk is full or has failed does not wait.

**Attacked.** A tester played the first script again, and all was well. No other form was tried.
