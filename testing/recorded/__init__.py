"""A record of every kind of request while machines fail, and its judge: see README.md here."""

import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(REPOSITORY / "python"), str(REPOSITORY / "tools/reader")]
