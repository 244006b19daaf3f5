# user9: one station's alert was never told while another's came and went

**Found by** a model that followed the handbook.

**How it showed.** An alert stood for five times `notify-after`, and made no message.

**Cause.** The wait was kept for each code, and every change of the other station began it again.

**Fix.** Each name has its own time too. If a change that has stood for the wait is about to be undone, it is told then. Telling every name after its own wait would have made a storm many messages.

**Cost.** None.

**Test.** `an_alert_that_has_stood_is_told_though_it_ends_while_another_stations_flaps`.
