# brook8: a listing beside an odd name misses a moved file

**Who found it.** A model that tested the clients.

**How it showed.** Beside a name in Latin-1, both calls that list objects gave four files of five.

**Cause.** `Bucket::browse` in `s3/list.rs` reads all names afresh if one is escaped, and `KeyedPage::into_page` gives no seam. By the code, a delimiter other than a slash does the same.

**Fix.** Such a page has a seam too, and is refused like any other if its marker's seam has changed. A seam is taken before its page is read, so the page is put together twice.
The seam goes by the order of names. That differs from the order of keys only among names that have an odd byte at the very place where they first differ.

**Cost.** Such a listing reads all names twice for each page but its last.

**Test.** Its script in `testing/known/settled`, which failed before the fix.
