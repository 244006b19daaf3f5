"""The sides of compare_syncthing.py and compare_bytes.py."""
