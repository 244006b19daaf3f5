# W166: a restored or wiped card brought back a retracted row, with no warning

**How it showed.** A tester of the clients suspected it, and it was then shown on real processes. An admin retracted a bad row. The gateway's card was put back, or wiped, and the gateway saved the row again from the logger's file.
Reads had it again, and said nothing.

**Cause.** A retraction names an object, and these bytes were now in another. A gateway cannot read what it saved before, so it cannot know.

**Fix.** The reader compares each retracted part with what it is about to give at that offset, if that is not cut out. It does so for the file's own parts, and for the files before it that no gateway saw the logger replace.
The same bytes are a conflict that names the retracted part, so `get` warns and S3 refuses. The row is not cut out, since the new object may have good rows too. An admin retracts that one, or settles the old.

**Test.** `a_retracted_row_that_another_card_saves_again_is_warned_of_until_that_is_settled` fails without the fix, and the Python reader has its like.

**Cost.** One rule in FORMAT.md. Once anything is retracted, the catalog's parts of a watched file are gone through once more. A retracted part whose place is taken is fetched, to compare it.

**Attacked.** A tester retracted rows, whole logs and photographs, and then had the logger append, rotate and overwrite, also while the gateway was killed. None of that raised the warning. A wiped card raised it for just the three files that had retracted bytes again, one of them under its rotated name.
