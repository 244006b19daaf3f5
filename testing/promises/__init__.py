"""The recorded check of a whole fleet: see docs/PROMISES.md."""
