# client16: S3 said 404 of a file whose only version is suspect

**How it showed.** A model that tested the clients found it. `get` exited with 1.

**Cause.** A read by name dropped the reason for which the name was hidden.

**Fix.** The reader refuses it as not whole, so `get` exits with 3 and S3 gives 503.

**Test.** `no_client_passes_over_a_doubtful_file_or_folder`.
