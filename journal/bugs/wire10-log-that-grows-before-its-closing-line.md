# wire10: a GPX, XML or JSON log was wrong under every setting

Status: replaced by [the four rules](../four-rules.md)

**How it showed.** A model that tested files as loggers really write them found it. Each append overwrote the closing line. By default the log left the listing when it was begun again. If it was declared, each append was one more listed file.

**Cause.** The file never counted as grown, and the gateway could not tell that the new one had all its rows.

**Fix.** The gateway now proves that, byte for byte: what it saved is the start of the new file, followed by its closing lines. That is [proof](../leaving-a-listing.md), so the earlier state becomes a version with no warning, and the log counts as grown. A header that counts the rows still defeats it.

**Test.** `a_document_that_grows_before_its_closing_lines_is_listed_once_and_stays_when_it_is_begun_again`.
