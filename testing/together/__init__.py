"""One seeded test of every feature together, on real nodes. README.md says how it works."""
