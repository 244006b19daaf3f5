# H22: `ListObjectVersions` failed when a file grew between pages

**How it showed.** The next page was refused with 400.

**Cause.** A growing file's id is that of its last part, so the marker no longer named a version.

**Fix.** A marker that names a part stands for the version of that part's file.

**Test.** `a_list_of_versions_goes_on_after_a_file_that_has_grown`. Without the fix: "The markers name no version".

**Cost.** None.

**Attacked.** Between two pages the file grew, and was then renamed or replaced, or had the marker's part retracted. Each second page had all the rest.
