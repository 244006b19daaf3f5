# client12: `ListObjectVersions` left out a renamed name

**How it showed.** A model that tested the clients found it. It led to one picture of three.

**Cause.** It took its names from the listing of files.

**Fix.** It also asks for the names that their last files have left.

**Test.** `a_rotation_fails_the_page_that_would_miss_it_and_hides_no_version`.
