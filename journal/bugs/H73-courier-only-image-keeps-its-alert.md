# H73: a gateway that only exports could not end its loss's alert after an image was put back

**How it showed.** A tester who attacked the fix of [A15](A15-loss-taken-back.md) found it, and it was so before that fix too. `gateway_saved_lost` stood on the archives until the gateway first visited one.

**Cause.** A carried report that reaches less far than a known loss was taken for an old one, and its alarm was put aside with it. An image's alarm also kept the number that it had before the loss.
A gateway that imported the file passed on no report without holes.

**Fix.** Each courier's file has a new alarm, whose number is at least the time. A carried report counts, however far it reaches, if its alarm is later than the one that stands and ends one of its alerts. An importing gateway passes on every signed report.
The signed loss itself stays on record, as it does after a visit.

**Test.** `a_card_that_is_put_back_and_only_exports_ends_the_alert_of_its_loss` timed out without the fix. `a_carried_report_with_a_later_number_ends_an_alert_though_its_disk_was_put_back` came with it.
The script that showed the bug finds all well if a second passes between the loss and the image's export.

**Cost.** An importing gateway sends one report of about 200 bytes for each machine whose file it has taken.

**Still open, with no fix possible.** A gateway with no clock has only a count, so it ends the alert once it has made as many exports as its predecessor had. If it is put back before each, it never does.
Such a file is byte for byte one that it could have exported before the loss, and an old file must not end an alert. A visit ends it. The same holds for a card that is put back to a build which signs no alerts
([A15](A15-loss-taken-back.md)): that all is well with it is then only an archive's word, which a liar could give as well. The script in `testing/known` shows the first.

**Attacked.** Old files that came after a loss, through a laptop or a gateway, did not end its alert. One hole showed, and is mended. A gateway that was offline imported a file from before the loss, and then one from the card that was put back.
It took the second report for a repeat of the first, since their signatures leave out the alarm, and the alert stood. It now keeps the one with the later alarm.
`of_two_reports_that_say_the_same_the_one_with_the_later_alarm_is_passed_on` failed without that.
