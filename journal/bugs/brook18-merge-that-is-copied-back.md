# brook18: a merge that is copied back is listed twice

**Who found it.** A model that tested the clients.

**How it showed.** After `cat year today > year.new; cp year.new year; rm year.new today`, with looks between, all 200 rows were in two files, with no warning.

**Cause.** By the code, `may_be_a_copy_of` in `watch/matching/following.rs` rules out an older log that grew, and nothing then calls the two twins.

**Not fixed.** A file that goes while a log has just its bytes could be called that log's twin.

**Expected to fail.** [A script](../../testing/known/bugs/brook18_merge_that_is_copied_back_is_listed_twice.py) demands that the files have each row once. They have it twice, though `get -r` now warns.
