# quay14: a log whose first line is `P4` was taken for a picture

**Who found it.** A model that tested the newest fixes.

**How it showed.** It read with half a row, and no warning.

**Cause.** The fix of port12 knew a picture of Netpbm's by four bytes.

**Fix.** The header must go on with a width and a height. A log that begins with `P4` and two short whole numbers still passes for one.

**Test.** Its script in `testing/known/settled`.
