# reed2: `put --tar` saves a file under a cut name, and hides another

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A PAX entry has an extended attribute or a comment that ends with a line feed, before its `path` record. The file is saved under the old header's stand-in name, which is cut to 100 bytes and may have a `?` for each letter that is not ASCII. `put --wait` exits 0. Two files with different names, in two streams, became two versions of `??.csv`, and neither true name was found. The streams came from Python's `tarfile`. GNU tar writes `path` first, and was not affected. It breaks P16. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed2_tar_saves_a_file_under_a_cut_name_and_hides_another.py`.

**Cause.** The `tar` crate splits PAX records at line feeds, and not by their lengths, and stops at the first empty piece (`PaxExtensions::next` in 0.4.47). So `entry.path()` (`crates/cli/src/commands/put/feed.rs:182`) never sees the later records. `is_pax_sparse` passes over the same errors, so by the code it can miss a sparse file too. This comes from reading the code, and was not proved by a patch.

**Fix.** `put/pax.rs` reads the records by their lengths. The `tar` crate does not give out their bytes, so they are noted as it reads them. The name, a link's target and the signs of a sparse file come from there.
A damaged record is refused. So is a `size` that the crate missed, which takes a file of over 8 GiB, since the crate decides where the entry ends. A line inside a value no longer passes for a `path`.

Refusing every record that the crate cannot parse was shorter, but a Mac's attributes often have a line feed in them.

**Cost.** An entry's headers are copied once, and may take at most 16 MiB.

**Tests.** Its script in `testing/known/settled`, and `a_line_feed_in_a_value_neither_hides_a_record_nor_makes_one`.
