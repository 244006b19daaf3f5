# K25: some S3 clients keep an old copy of the same size

**Who found it.** A model that turned the known limits into scripts.

**Cause.** `aws s3 sync` never looks at an ETag, and fetches a file of the same size only if that is *older* than its copy. `rclone --checksum` goes by size alone when an ETag is no MD5.

**Still open.** Both cures were only argued. For the first, each version would need a false date, earlier than the last one's. For the second, a `HEAD` could give
`x-amz-meta-md5chksum`, but would have to fetch the whole file for that.
