# yard10: a proxy with a login was accepted, and its password logged

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** No dial worked, and each wrote the password to the log.

**Cause.** All that followed the scheme was taken for an address.

**Fix.** Only `HOST:PORT` is accepted. The parser makes its own error, since the usual one quotes the value.

**Cost.** A node with such a setting no longer starts.

**Test.** `yard10` in `testing/known/settled`.
