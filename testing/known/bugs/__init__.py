"""One script for each way in which a known bug shows. Its name begins with the id of the bug."""
