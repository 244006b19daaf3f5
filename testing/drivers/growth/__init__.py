"""How blindmesh grows. See docs/GROWTH.md."""
