# user21: a replacement's log hid a suspect one in silence

**How it showed.** A model that tested the handbook found it. After `--trust-nothing` and a replacement, `get -r` gave 3 of 303 rows with no warning.

**Cause.** Only a file with a trusted part could be listed aside. Where one was, only its last part was asked whether it was suspect.

**Fix.** `naming/suspects.rs` asks where the file would be listed if an admin vouched for it. That name counts as hidden and suspect, which stops a listing, while any of its rows awaits a decision.

A random history of `testing/together` then showed a second silence. The replacement had saved the log's trusted start again, so that left the listing, and took its warning along. Such a file now stays until the admin decides.

**Cost.** The station's listings are refused until the admin decides, even if the replacement has saved the same rows. A suspect file that would only be an earlier version raises nothing.

**Test.** `a_suspect_log_stops_listings_beside_its_replacements_until_its_one_version_is_retracted` and `a_logs_suspect_end_is_warned_of_though_the_replacement_has_saved_its_trusted_start`.
