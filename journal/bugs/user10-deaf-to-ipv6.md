# user10: an archive with a host's name listens only on IPv4

**How it showed.** A model that tested as a user found it. Three archives whose names had only IPv6 addresses replicated nothing.

**Cause.** `run` listened on `0.0.0.0` for any address that was not a literal IPv6 one.

**Fix.** For a name it listens on both families, with one socket. A kernel that has no IPv6 gets IPv4 alone.

**Test.** The script in `testing/known/settled`.
