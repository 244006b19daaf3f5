# H28: a laptop's loss stays an alert for good

**How it showed.** A laptop lost a save, and its disk was replaced. `gateway_saved_lost` stood on every archive, whatever anyone did.

**Cause.** Archives kept a laptop's visit only if it had a report, and a laptop with nothing wrong makes none.

**Fix.** They keep every visit, so a silent one ends the alert. That alone left a hole, which the simulator found with `--cards` (seeds 60503 and 61075). A laptop checks in once,
and not now and then. If it does so at an archive that missed the alert, the end gets a lesser stamp than the beginning. So a laptop that is told of an alert
of its own, which it does not have, now checks in again. And if only another laptop still has the greater stamp, as after an archive's power cut (seed 2800), that one hands the report back to the archives.

**Test.** `a_laptops_loss_is_no_longer_an_alert_once_its_disk_is_replaced`, and `a_laptop_says_again_that_its_alert_has_ended` in the simulator. Without the fixes the alert stays in both.

**Cost.** One more visit in that case.

**Attacked.** An archive that had the alert was killed before the laptop got its new disk, and came back after the others had restarted. The alert ended on all four.
