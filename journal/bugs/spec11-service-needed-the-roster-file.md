# spec11: the service did not start without `identity/roster`

**Found by** a model that checked the program against its documents.

**How it showed.** The program ran without that file, but the unit's condition failed.

**Cause.** The condition named only one of the roster's two copies.

**Fix.** Either copy satisfies it. That was judged by `systemd-analyze condition`, and no service was started.

**Cost.** None.

**Test.** The script `spec11_service_does_not_start_without_the_roster_file.py`.
