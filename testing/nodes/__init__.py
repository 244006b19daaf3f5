"""What `together` and `promises` share: running the program, cutting links, and things to save."""
