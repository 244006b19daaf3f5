# coot2: An uptime that is named `timestamp` beats the clock in the first column

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it takes only plain use. In `rtc,timestamp,level`, the first column has true times of 2026, and the second has the uptime in milliseconds. After twelve days of running, `rows` dates the rows in 2002, with exit 0 and no warning. It breaks P170. It showed in three plays of three, and the control passed. 2e17df333 does not have it, and nor does a build from before 5a1b19f4a.

**Cause.** The fix of teal2 chose this on purpose: in `rank_side_by_side`, `says_its_epoch` takes away the claim of a first column whose heading names no time. That page's cost names only `id,rtc,Time (ms)`, which is another case.

**A fix to try.** Compare the steps. A count that moves a thousand times as fast as the written time beside it is an uptime in milliseconds, and no Unix time in seconds. Where the steps cannot decide, refuse the file or warn.
