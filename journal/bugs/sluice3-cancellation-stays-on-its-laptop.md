# sluice3: a cancellation for a removed gateway never leaves its laptop

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** The laptop was put back from a backup, a restatement brought the gateway back, and it carried the order out.

**Cause.** `PostOffice::post` keeps such a cancellation only among the laptop's lapsed mail, and archives call it unfit.

**Fix.** An archive takes an admin's cancellation for a removed gateway into its lapsed mail, where one that came before the removal already went. The laptop posts it to three archives, like any other mail.
Lapsed mail is in no digest, so nothing would show later that an archive lacks it. So the laptop also gives its own to each archive once on each connection, which covers a cancellation that was made with no link.

An archive also said that it had kept mail once its file had reached the mailbag's edition. The file's edition counts the drawer and these cancellations too, so it could be there before the mail was saved. It now waits for the file's own.

**Cost.** Each such cancellation goes to each archive at each connection of its laptop. An archive of an earlier release turns it away, and does not count as having kept it. Archives do not pass it on until the gateway is back, and a courier's file does not carry it.

**Test.** `sluice3` in `testing/known/settled`, and `a_cancellation_for_a_removed_gateway_reaches_an_archives_disk_though_its_laptop_has_restarted`.
