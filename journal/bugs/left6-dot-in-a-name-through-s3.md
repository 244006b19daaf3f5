# left6: an S3 client's pattern misses a log with a dot in its name

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [wire18](wire18-dot-in-a-name.md).

**How it showed.** `PM2.5*.csv*` gave 300 rows of 600.

**Cause.** A lasting name has its key before the first dot, and an S3 client matches the pattern itself.

**Not fixed.** It takes another form of lasting name, which labels and mirrors already have.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
