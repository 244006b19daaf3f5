# L12: checking a backup cut the live archive's segment short

**How it showed.** `verify` on a copy of an archive's folder obeyed its `config.toml`, and uploaded its half of a segment over the
whole one.

**Cause.** Any command that opened the folder moved files, and an upload replaced whatever had its name.

**Fix.** Only `run` moves files. Before each upload the bucket is asked for that name. If it has a longer object, that stays: ours
is compared with its start, and then only the stub is written, with the longer length. If they differ, ours stays on the disk, and
`cold_store_down` names it.

**Test.** `only_a_running_archive_writes_to_its_bucket` found that `verify` had written to the bucket.
`an_older_copy_of_the_disk_never_cuts_the_buckets_segment_short` lost the second batch.

**Cost.** One more request for each file that moves.

**Attacked.** The older backup was itself run, with the same bucket, and caught up. No object in the bucket lost a byte, and `recover read`
gave every file from either folder.
