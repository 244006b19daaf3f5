#!/bin/sh
# Runs the program that a machine has: the first release's, until a test sets PROGRAM for it.
exec "${PROGRAM:-$BLINDMESH_OLD}" "$@"
