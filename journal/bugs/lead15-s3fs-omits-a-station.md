# lead15: s3fs left out a station that had a loss

**How it showed.** A model that followed up earlier testers' leads found it. `cat('blindmesh/*/*.csv')` succeeded without it.

**Cause.** s3fs's walk passes over a folder whose listing gives any error of S3's.

**Fix.** It gets a reply that it cannot parse. See [clients that believe](../clients-that-believe.md).

**Test.** `no_client_passes_over_a_doubtful_file_or_folder`.
