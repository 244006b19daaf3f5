# K41: the program asks the host's metadata service, unasked

**How it showed.** A model that ran our recorded check saw it: `recover read` of a folder that names a bucket, with no keys set, asked the metadata address for a token.

**Cause.** That is the S3 library's default when it has no keys.

**Fix.** `tier/credentials.rs` gives the client a source of keys that asks nobody and fails, unless `BLINDMESH_HOST_ROLE=true`. So no path can ask, whoever forgets to check. `run` and `verify` fail at once, and `recover read` goes on with what is on the disk. `status` of a stopped archive needs no bucket, and still works.

**Other options.** A flag of `run` would not reach `recover read`, which has no settings of the archive. Taking `AWS_METADATA_ENDPOINT` for consent would need no new name, but that says where the service is, and not that it is wanted.

**Cost.** An archive that relied on its host's role must set the variable before the upgrade.

**Test.** `the_hosts_role_is_asked_for_only_if_the_operator_says_so`, against a mock on loopback. Its second half is the old behaviour, and shows that the mock would have been asked.
