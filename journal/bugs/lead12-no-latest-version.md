# lead12: s3fs with `version_aware` left out a doubtful file

**How it showed.** A model that followed up earlier testers' leads found it. It read two files of three.

**Cause.** No version of such a file was marked as the latest.

**Fix.** The latest is `null`, whose read is a read by name, and is refused.

**Test.** `no_client_passes_over_a_doubtful_file_or_folder`.
