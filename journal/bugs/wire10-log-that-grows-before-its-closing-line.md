# wire10: a GPX, XML or JSON log was wrong under every setting

**How it showed.** A model that tested files as loggers really write them found it. Each append overwrote the closing line. By default the log left the listing when it was begun again. If it was declared, each append was one more listed file.

**Cause.** The file never counted as grown, and the gateway could not tell that the new one had all its rows.

**Fix.** The gateway now proves that, byte for byte: what it saved is the start of the new file, followed by its closing lines. That is [proof](../leaving-a-listing.md), so the earlier state becomes a version with no warning, and the log counts as grown. A header that counts the rows still defeats it.

**Test.** `a_document_that_grows_before_its_closing_lines_is_listed_once_and_stays_when_it_is_begun_again`.

## Today

**It came back.** [The four rules](../four-rules.md) folded every file that never grew, and this script was changed to accept the warning. A model that read the known issues against the tests' history found that.

**Fix.** The proof by bytes is back, in `closings.rs`. A document that has grown before its closing lines is a version, declared or not, and counts as grown, so it stays when it is begun again.

**Cost.** Readers trust a *sure* warrant only for a database, so the listing still warns of those folds, though they hide no point. `settle` ends that.

**Test.** Its script in `testing/known/settled` demands each point once again, and fails on `2e17df333`. `a_document_that_grows_before_its_closing_lines_is_listed_once_and_stays_when_it_is_begun_again` tests the rule.
