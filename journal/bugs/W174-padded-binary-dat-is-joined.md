# W174: a binary `.dat` whose end passed for text was joined to the next

**How it showed.** A tester who attacked the fix of [W173](W173-binary-dat-is-joined.md) found it, on real processes, with no fault. A logger wrote 9,000 binary bytes to `burst.dat` over three looks, and then 5,000 zeros. `--watch-delete` deleted it.
The logger made another under that name. `get` gave both as one, and exited 0 with no word. With no padding, or named `.bin`, it read as the new file, and warned of the old.

So it was with padding of `0xFF`, with a trailer of text, and when a binary file followed one of text. Samples of 16 bits near 600, with no padding, were joined with a warning, which ended when the new file grew.

**Cause.** That fix judged only the last 4 kB, and only of the deleted file. It also needed either zeros or many bytes beyond ASCII, and small samples have neither.

**Fix.** Two `.dat` files are not joined if either end of either is binary. Bytes of which nearly half are control characters count as binary too.

**Test.** `no_dat_files_are_joined_if_either_begins_as_binary` fails without the fix. The tester's script now finds all well. Of its 17 pairs of files, only the two of text are joined, and the rest read as the new file, with a warning.

**Cost.** Such a name warns until an admin settles that. A binary file of which both ends pass for rows is taken for rows, as in [W99](W99-daily-log-is-spliced.md).

**Attacked.** A tester found two more kinds that were joined in silence, which is [W187](W187-samples-that-pass-for-lines.md).

**Attacked again.** A tester tried 29 pairs of files, most of them with a kill too, and found [W187](W187-samples-that-pass-for-lines.md).
