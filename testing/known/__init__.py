"""Each known bug, as a test that is expected to fail: see README.md here."""
