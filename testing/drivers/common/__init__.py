"""What the measuring scripts share. They need only Python 3.11 and its standard library."""
