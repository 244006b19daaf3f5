# reed8: a presigned upload ignores what its query asks

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A presigned `PUT` has `x-amz-` values in its signed query, in the place of headers. S3 answers 200 and ignores them. The metadata is lost, tags are not refused, and `x-amz-copy-source` saves an empty file as the destination's latest version. A wrong `x-amz-checksum-crc32` passed too, in one try by hand. The requests were signed with botocore's query signer. Some other SDKs are known to move headers into the query by default, but none was tried. It breaks Q240 and P16. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed8_presigned_upload_ignores_what_its_query_asks.py`.

**Cause.** `unknown_call_in` (`crates/frontends/src/s3/guard.rs:167`) refuses only unknown parameters that have no value, and `KeptHeaders::of_request` and `Digests::claimed_in` read only headers. This comes from reading the code, and was not proved by a patch.

**Fix.** Each of the six calls that write passes through `s3/query.rs`. Metadata and checksums in the query become headers, if the signature is of version 4, which covers the query. Any other `x-amz-` value there is refused,
unless the same header came too, or it would change nothing as a header either. So a parameter that nobody has thought of is refused, and not ignored.

One value is still passed over: a checksum of no bytes. A presigner that is given no body may sign that, whatever is then uploaded. No such presigner was tried.

**Cost.** A presigned copy must send `x-amz-copy-source` as a header. `s3s` chooses the call before we may change the request.

**Test.** Its script in `testing/known/settled`.
