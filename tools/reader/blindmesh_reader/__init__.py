"""Reads a blindmesh dataset from an archive's folder and the recovery phrase, as docs/FORMAT.md says."""
