# W22: a file that was open in Python changed version

**How it showed.** A pickled copy read the latest version, and undoing a retraction shifted the later blocks.

**Cause.** fsspec reopens a pickled file by name. A version's id does not change when one of its parts is retracted or restored.

**Fix.** A pickled file carries its version. `ls --json` gives each file's fingerprint, and each block is read with `get --fingerprint`, which fails if that has changed.

**Test.** `test_an_open_file_stays_one_version_when_it_is_pickled` read the newer bytes without the fix, and `test_an_open_file_fails_once_a_retraction_in_it_is_undone` raised nothing.

**Cost.** The Python package needs the program of the same version, which its wheel has.

**Attacked.** A half-read file was pickled twice while it grew, and kept its version. After one of its parts was retracted, the pickled copy raised an error.
