"""What `together`, `promises` and `known` share: running the program, cutting links, and things to save."""
