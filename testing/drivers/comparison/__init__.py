"""The two sides of compare_syncthing.py."""
