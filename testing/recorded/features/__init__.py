"""A second recording, of what the first leaves out: priorities, deltas, `tail`, librarians, orders and guests."""
