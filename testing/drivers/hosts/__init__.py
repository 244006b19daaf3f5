"""The storm drain on separate machines. See README.md in this folder."""
