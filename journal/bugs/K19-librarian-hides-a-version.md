# K19: a librarian can leave a version out

**Who found it.** A model that read the project's own records.

**How it showed.** A read gave the version before, with no warning.

**Cause.** An index is believed until it is checked.

**Not fixed.** Gateways could sign a count that a manifest must keep, or readers could ask two librarians.

**Test.** No unchanged program can be made to do it, so the test is `a_read_is_not_misled_by_a_librarian_that_hides_a_version`, in `crates/cli/tests/history`. It is expected to panic.
