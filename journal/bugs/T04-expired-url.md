# T04: an expired presigned URL worked for ever

**How it showed.** The signature of a version 2 URL, moved into `Authorization` with its `Expires` as the `Date`, read and wrote after it had expired.

**Cause.** Both forms sign the same text, and `s3s` never looks at the date of a version 2 header.

**Fix.** `guard::check_date`: with any `Authorization` that is not of version 4, every `Date` and `x-amz-date` must be a real date within 15 minutes. `s3s` checks the other three forms.

**Test.** `no_form_of_signature_outlives_its_date`. Without the fix, the expired URL was not refused.

**Cost.** A client of version 2 whose clock is over 15 minutes out is refused, as one of version 4 already was.

**Attacked.** An expired URL's signature was sent in twelve ways: with two dates, with `x-amz-date`, beside a version 4 header in either order, with a second `Expires`, and as URL and header at once. Each got 400 or 403.
