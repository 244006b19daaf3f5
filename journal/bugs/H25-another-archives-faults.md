# H25: another archive's full disk was never told

**How it showed.** One archive had `disk_full`. The one with `--notify` sent nothing, and said "Nothing is wrong".

**Cause.** Only gateways reported their alerts.

**Fix.** An archive's `Room` also carries those of its alerts that no other machine could see, and is sent when they change.
Archives and laptops show them with `archive_` in front. Each archive speaks only for itself, and only while it is a member.

**Test.** `an_archives_full_disk_is_an_alert_on_the_others_until_it_has_room` waited in vain for the alert.

**Cost.** On the wire, `Room` has a second field. An alert in `status` may have `archives`.

Two archives that both only dial out have no connection, and do not hear of each other's faults. Every archive that listens does.

**Attacked.** The alert came back after a kill of either archive, and ended when the full one started with room.
