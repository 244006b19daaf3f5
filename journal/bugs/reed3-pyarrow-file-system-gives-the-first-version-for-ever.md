# reed3: a pyarrow file system gives a name's first version for ever

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A program wraps the mesh once, with `PyFileSystem(FSSpecHandler(fs))`, and reads a name again after a later version is confirmed. `read_table`, `pandas.read_parquet` and a new `dataset` of CSV files all give the first version, at every later read. There is a `Doubt`, but it says that the file was saved since this read began, which is false. A `Doubt` is also meant to say that the answer has all that was confirmed. It breaks P56. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed3_pyarrow_file_system_gives_the_first_version_for_ever.py`.

**Cause.** `first_opened_by` (`python/blindmesh/queries.py:30`) keeps the first version of each name on the handler. It assumes that pyarrow makes a handler for each read, which holds only if the user passes the fsspec object itself. This comes from reading the code, and was not proved by a patch.

**A fix to try.** Raise `NotWhole` once when the version has changed, and forget the old one, as `Listings.check` does. At the least, keep to the first version only while an opening of it is recent.
