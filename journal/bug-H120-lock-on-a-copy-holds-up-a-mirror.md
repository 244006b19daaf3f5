# H120: another program's lock on one copy holds up `get -r`

**This bug is open.**

**How it showed.** A tester who attacked the fix of [W163](bug-W163-two-mirrors-splice-a-copy.md) found it, on real processes. A program held a shared `flock` on one copy in a mirror, and that file grew.
`get -r` waited with no word, and brought no later file up to date. It ended, with the right bytes, once the lock was let go. That breaks P42, since the copies that wait are neither current nor named.

**Cause.** That fix takes a lock on a copy before it adds to it, on Unix, and waits for that without limit. A run that is paused while it holds one would hold up others too.

**Why it is not fixed.** No fix has been tried. To go on without the lock would bring back W163. To fail that one file after a short wait would probably do.

**Meanwhile** have the other program let go, or lock some file that is not a copy.
