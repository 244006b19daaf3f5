"""Disks and records that are awkward, and must still give the right files."""

import errno
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from blindmesh_reader.__main__ import write_whole
from blindmesh_reader.cbor import one_cbor_item
from blindmesh_reader.conventions import Refused
from blindmesh_reader.folder import Folder

ARCHIVE = Path(__file__).parents[3] / "testing/vectors/frozen/archive"


class Awkward(unittest.TestCase):
    def test_two_names_that_the_disk_takes_for_one_do_not_overwrite_each_other(self):
        with tempfile.TemporaryDirectory() as out:
            out, written = Path(out), {}
            # To this disk, `gauge` and `GAUGE` are now one folder.
            (out / "gauge").mkdir()
            (out / "GAUGE").symlink_to("gauge")
            write_whole(out, "GAUGE/a", [b"first"], written)
            with self.assertRaises(FileExistsError):
                write_whole(out, "gauge/a", [b"second"], written)
            self.assertEqual((out / "GAUGE/a").read_bytes(), b"first")
            write_whole(out, "gauge/a", [b"a later run"], {})

    def test_a_bad_sector_costs_only_what_lies_on_it(self):
        def pread(file, count, offset, read=os.pread):
            if offset < 128:
                raise OSError(errno.EIO, "Input/output error")
            return read(file, count, offset)

        complaints = []
        sound = list(Folder(ARCHIVE, lambda *said: None).batches())
        with mock.patch("os.pread", pread), mock.patch("blindmesh_reader.folder._SECTOR_BYTES", 128):
            found = list(Folder(ARCHIVE, lambda *said: complaints.append(said)).batches())
        self.assertTrue(complaints and 0 < len(found) < len(sound))
        self.assertEqual(found, sound[-len(found) :])

    def test_an_extra_field_may_be_any_cbor_that_is_well_formed(self):
        for extra in (b"\x81" * 5000 + b"\0", b"\xc0\x61x", b"\xbf\0\x9f\xff\xff", b"\xf9\x7e\0", b"\x5f\x41a\xff"):
            self.assertEqual(one_cbor_item(b"\x82\x07" + extra)[0], 7)
        for extra in (b"\xff", b"\x82\0\xff", b"\x9f\xc0\xff", b"\x61\xff", b"\x1c", b"\x81"):
            self.assertRaises(Refused, one_cbor_item, b"\x82\x07" + extra)
