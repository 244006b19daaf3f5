# ford1: a small change was refused for want of room for parity

**Who found it.** A model that attacked the newest fixes.

**How it showed.** A change of three bytes to an unsent file of 200 MB failed as "disk full", with 24 MB free. It came with the fix of left21, and was loss9 again.

**Cause.** Parity asked for twice the room that it takes, and without it the file had to go whole.

**Fix.** It asks for a fifteenth of the base. If that does not fit, the delta is saved all the same.

**Test.** Its script.
