# wire12: Python could not use a relative passphrase file

**How it showed.** A model that tested the connectors found it. Every command worked, and every read failed.

**Cause.** The program that Python starts runs in another folder.

**Fix.** The path is made absolute.

**Test.** `test_a_relative_passphrase_file_is_found_from_the_callers_folder`.
