# H51: an alert that came and went during a slow delivery was never told

**How it showed.** In the recorded check, seed 9013. An alert stood for longer than `--notify-after`, and no message told of it (P101).

**Cause.** One loop looked at the alerts and delivered the messages. While a target hung, for up to 30 s a message, it looked at nothing.

**Fix.** Messages are written and delivered side by side (`monitor/notifier.rs`).

**Test.** `alerts_are_looked_at_while_a_delivery_hangs`. Without the fix the next message is written only once the delivery has timed out.

**Cost.** None.

**Attacked.** A tester took the fix out, and saw the test fail for the right reason: "it waited for the delivery to time out". Reading the change showed nothing more.
