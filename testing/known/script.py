"""What a script says about how to play it, in a line such as `# Play: 40 s, race, --slow`. See README.md here."""

import re
from dataclasses import dataclass
from pathlib import Path

ID = r"[A-Za-z]+\d+"
USUAL_S = 30


@dataclass(frozen=True)
class Script:
    path: Path
    seconds: int
    is_race: bool
    is_heavy: bool
    has_control: bool
    form: list[str]
    variants: list[list[str]]

    @classmethod
    def read(cls, path: Path) -> "Script":
        text = path.read_text()
        # Scripts that are built on outcome.py mark their own races. Any other is one until somebody has judged it.
        unsaid = f"{USUAL_S} s, {'steady' if 'from ..outcome import' in text else 'race'}"
        line = next(iter(re.findall(r"^# Play: (.*)", text, re.MULTILINE)), unsaid)
        said = re.fullmatch(r"(\d+) s, (steady|race)(, heavy)?(?:, ([\w -]+))?", line)
        if not said:
            raise SystemExit(f"{path.name}: write its line as `# Play: 40 s, steady|race[, heavy][, ARGUMENTS]`")
        form = (said[4] or "").split()
        flags = dict.fromkeys(re.findall(r'"(--[a-z0-9-]+)" (?:not )?in sys\.argv', text))
        variants = [[], *([flag] for flag in flags if flag != "--control")]
        return cls(path, int(said[1]), said[2] == "race", bool(said[3]), "FAULT" in text, form, variants)

    @property
    def id(self) -> str:
        """The bug's id, which some settled scripts do not have."""
        first = self.path.name.partition("_")[0]
        return first if re.fullmatch(ID, first) else ""

    @property
    def module(self) -> str:
        return f"{self.path.parent.name}.{self.path.stem}"

    @property
    def is_settled(self) -> bool:
        return self.path.parent.name == "settled"

    def is_named(self, word: str) -> bool:
        """By its id, by the letters of that, or by the first words of its file's name."""
        return word == self.id.rstrip("0123456789") or f"{self.path.stem}_".startswith(f"{word.rstrip('_')}_")
