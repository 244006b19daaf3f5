"""A forced removal that says nothing was stolen takes its turn, so it does not also go ahead beside a plain one."""

# Play: 45 s, race, --not-stolen

import runpy
from pathlib import Path

(script,) = Path(__file__).parents[1].glob("bugs/left17_*.py")
runpy.run_path(str(script))
