# reed2: `put --tar` saves a file under a cut name, and hides another

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A PAX entry has an extended attribute or a comment that ends with a line feed, before its `path` record. The file is saved under the old header's stand-in name, which is cut to 100 bytes and may have a `?` for each letter that is not ASCII. `put --wait` exits 0. Two files with different names, in two streams, became two versions of `??.csv`, and neither true name was found. The streams came from Python's `tarfile`. GNU tar writes `path` first, and was not affected. It breaks P16. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed2_tar_saves_a_file_under_a_cut_name_and_hides_another.py`.

**Cause.** The `tar` crate splits PAX records at line feeds, and not by their lengths, and stops at the first empty piece (`PaxExtensions::next` in 0.4.47). So `entry.path()` (`crates/cli/src/commands/put/feed.rs:182`) never sees the later records. `is_pax_sparse` passes over the same errors, so by the code it can miss a sparse file too. This comes from reading the code, and was not proved by a patch.

**A fix to try.** Parse the records by their lengths. Or refuse an entry that has a record which does not parse, unless its `path` came before that.
