# W07: S3 gave 200 where `get` warns

**How it showed.** S3 served an old version behind a backlog, and a file that a written-off loss had cut short. By its listings, `aws s3 sync` kept a suspect or an older copy and exited 0.

**Cause.** `is_grave` named the doubts that refuse, and left the rest to a header that no client shows. A listing ignored the doubts of its files.

**Fix.** Every warning refuses a read by name, but for fewer than three dark archives and a gap, whose own bytes fail. That covers a name that is not found. A request first waits while a backlog is arriving. A listing is refused for a backlog, for versions whose order is not known, and for a name with only suspect versions. Any other doubtful file is listed with its true size, no date and an ETag that no copy has, so that a client fetches it and is told why not.

**Test.** `a_backlog_that_could_hide_a_version_or_a_name_is_refused_until_that_is_accepted` and `no_listing_lets_a_copy_of_a_doubtful_file_pass_for_current`. Without the fix, the read and the listing were allowed.

**Cost.** Availability. While a gateway has a backlog, its older files and its listings get 503 after a wait of 3 to 20 s. After a loss, its older files get 409, and its unknown names 503, until `--s3-despite lost`.

**Attacked.** A gateway was killed with a backlog. Reads and listings of another station were answered, as promised, but the list of the stations themselves (`aws s3 ls s3://blindmesh/`) got 503 for as long as that gateway
was away. A backlog hides no station, so that listing now ignores it. The first test above has one more line for that, which was added after the refusal had been seen on a real node. A listing of the gateway's own files, or of the whole
bucket, stays refused until the gateway returns, or is removed and written off, or the node has `--s3-despite unsent`.

Later, six listings were tried beside a killed gateway's backlog. Only the three that give nothing but stations were answered, and they were right.

**No bug.** `aws s3 sync --size-only` keeps a doubtful copy of the same size. It keeps an old copy of a sound file in just the same way, since it was told to look at nothing else, and no listing can know the copy's size.
