# W164: a binary `.dat` was cut at its last newline

**How it showed.** A tester of the clients suspected it, and it was then shown on real processes. A logger overwrote a `.dat` of 5,000 binary bytes more often than once an hour. Each version read as about 4,900, with no warning, and the rest was never saved.

**Cause.** Its name made it a file of rows, whose last line waits for its ending until the file is finished.

**Fix.** A `.dat` is binary if its last 4 kB have zeros or many bytes beyond ASCII, and also control characters. It is then saved once two looks find it unchanged, as a photograph is.
Both signs are needed, since some sensors frame their rows with control characters, and a power cut leaves zeros in text. Bytes that pass for text are rows, as WATCHING.md says.

**Test.** `a_dat_file_that_is_not_text_is_saved_whole_before_it_is_finished` fails without the fix.

**Cost.** Such a file is first saved one look later. A `.dat` with an unended line has 4 kB more read at each look.

**Attacked.** A tester's binary `.dat` files read whole, whether they came at once or grew behind a header of text. Under `--watch-delete` they were still joined as rows are, which was [W173](W173-binary-dat-is-joined.md).
