# W187: two more kinds of binary `.dat` were joined to the deleted one before them, with no warning

**How it showed.** A tester of fixes attacked [W174](W174-padded-binary-dat-is-joined.md), under `--watch-delete` and with no fault. Two files of 16-bit samples near 2,660 or 3,400 read as one, with no warning.
So did a file of text and a later one that had only a short header of text at its first look, and was binary afterwards.

**Cause.** The high byte of such a sample is a line feed or a carriage return, so they passed for rows of one letter. And the new file was judged only at its first look.

**Fix.** Bytes count as binary if nearly every other one is a control character, tabs and the ends of lines among those, unless the rest are mostly digits. A file that was joined is judged again whenever it changes. If it is binary by then,
it is saved again as a file of its own, and a read warns of the old one.

**Test.** `dat_files_of_samples_whose_high_byte_ends_a_line_are_not_joined` and `a_dat_file_that_was_joined_by_its_header_of_text_stands_alone_once_it_is_binary` fail without the fix. The tester's script now finds all well.
Of its 29 pairs of files, only the three of text are joined in silence. Six binary ones are joined with a warning, and the rest read as the new file, with a warning.

**Cost.** A `.dat` whose rows are each one letter, or are flags of one letter between tabs, is taken for binary. If it is deleted and made again, its name warns until an admin settles that.

**It is still a guess.** Samples that have the very bytes of rows of digits cannot be told from those, which is [W99](W99-daily-log-is-spliced.md).

**Attacked.** A tester tried 44 shapes of `.dat`. No split was silent, and no row was lost. But noise in a file of text can now split it, which is [W200](W200-noise-splits-a-joined-log.md), and is open.
