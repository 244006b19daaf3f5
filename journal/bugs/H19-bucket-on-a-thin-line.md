# H19: nothing large moved to the bucket on a thin line

**How it showed.** Below 2.3 Mbit/s, an 8 MiB part was sent again and again, and `cold_store_down` blamed a sound bucket.

**Cause.** The S3 client gives a whole request 30 s.

**Fix.** That limit is off. A download is given up after 30 s in which no byte came. The client does not show how far an upload
is, and the kernel's buffers would blur that, so there it is TCP that ends a connection on which the bytes have stopped: after 30
s on Linux, and by its keepalive elsewhere. A server that takes every byte and then never answers is waited for as if the line
carried 8 kbit/s.

**Test.** `a_file_moves_and_is_read_however_long_its_bytes_take_to_cross_the_line` never got its bytes.

**Cost.** Such a server holds up the moves for as long as 2.3 hours before the alert. `AWS_TIMEOUT` has no effect.

**Attacked.** At 0.9 Mbit/s, a file of 9 MB crossed the line once, and moved with no alert.
