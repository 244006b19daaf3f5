# H80: reads stayed stopped after a held-up object had come by courier

**How it showed.** A tester of couriers gave an unsent object a bad sector, which came back. The object was carried home, but reads exited 3 and `gateway_saved_lost` stood, until the gateway saved something new.

**Cause.** The report that all was well reached one position less far than that of the trouble, and was put aside as an old one.

**Fix.** That of [H73](H73-courier-only-image-keeps-its-alert.md): a carried report counts if its alarm is later, and ends an alert.

**Test.** `a_couriers_file_ends_the_alert_for_what_was_held_up_though_nothing_has_been_saved_since` came after the fix. A checker later took the fix out, and saw it fail. The script that showed the bug found all well.

**Cost.** None beyond H73's.

**Attacked.** A tester read the change and played the script again, which found all well. No variant was tried.
