"""Tests that must find all well: of bugs that are fixed, and of safe defaults."""
