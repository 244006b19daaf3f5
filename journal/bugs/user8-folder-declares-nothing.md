# user8: `watch-logs = ["daily"]` declared nothing

**How it showed.** A model that tested as a new user found it. Each day's row left the listing, although its folder was declared.

**Cause.** These two settings matched only a file's own name, where every other matches its folders too.

**Fix.** They match as the others do.

**Test.** `a_folder_that_is_declared_declares_its_files`.
