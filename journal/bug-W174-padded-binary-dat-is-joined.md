# W174: a binary `.dat` whose end passes for text is joined to the next

**This bug is open.**

**How it showed.** A tester who attacked the fix of [W173](bug-W173-binary-dat-is-joined.md) found it, on real processes, with no fault. A logger wrote 9,000 binary bytes to `burst.dat` over three looks, and then 5,000 zeros. `--watch-delete` deleted it.
The logger made another under that name. `get` gave both as one, and exited 0 with no word. With no padding, or named `.bin`, it read as the new file, and warned of the old.

So it was with padding of `0xFF`, with a trailer of text, and when a binary file followed one of text. Samples of 16 bits near 600, with no padding, were joined with a warning, which ended when the new file grew.

**Cause.** That fix asks `files::is_binary`, which judges only the last 4 kB, and only of the deleted file. It takes zeros at the end for no sign, and needs both control characters and either zeros or many bytes beyond ASCII.

**Why it is not fixed.** No fix has been tried. To judge the start of both files too would probably do for all but those samples.

**Meanwhile** give binary files another ending, such as `.bin`, or a new name each time.

**Test.** Its script in `testing/known`.
