# A settled race that could not set up was only skipped

**Who found it.** A model that attacked the first fixes.

**How it showed.** Two hundred of the scripts of fixed bugs are races. An exception or a hang in one was a skip, so a change could end that test in silence. One that lost a step marked with `race` even passed as "all is well".

**Cause.** The rule was made for open bugs, which must not refuse good work, and was applied to both folders.

**Fix.** Such a script is set up again at once, and a third time after all the others, when the machine is quiet. Then it fails. A verdict is never tried again.

**Not chosen.** Failing at the first try would refuse good work on a busy host. A limit on the number of skips would still let any one test end.

**What stays.** A bug that breaks a set-up only now and then is printed as `unready`, and fails nothing.

**Test.** `testing/known/test_results.py`.
