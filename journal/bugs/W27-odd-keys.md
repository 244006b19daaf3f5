# W27: S3 listed odd keys wrongly

**How it showed.** Keys with tabs were out of order, and a delimiter other than `/` invented folders and hid keys.

**Cause.** A listing sorted and cut the names under which such keys are saved, and not the keys.

**Fix.** If the prefix has an escaped name, which a small index of the catalog tells, or the marker or the delimiter is odd, `KeyedPage` puts the page together by keys.

**Test.** `keys_with_tabs_are_listed_in_order_and_any_delimiter_cuts_the_key_itself` found the wrong order without the fix.

**Cost.** Such a page goes through every name under its prefix. The catalog has one more index.

**Attacked.** Keys with `..`, `.` and empty steps, of this station and of another, were listed and then read by their listed keys. All were served.

**No bug.** A name of over 1,024 bytes with its station is listed, and its read is refused with 400. S3 has no such keys. To leave it out of the listing would hide a file in silence, and `get` reads it.
