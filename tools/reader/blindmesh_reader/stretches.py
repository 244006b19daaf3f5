"""What is intact of a file that grew, and that cannot be given back whole."""

from collections import defaultdict
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .dataset import Object


def sound_stretches(parts: list["Object"], latest: "Object") -> list[list["Object"]]:
    """The unbroken rows of sound parts on the way to `latest`, in order."""
    stretches: list[list[Object]] = []
    for part in reversed(_way_back(parts, latest)):
        if part.hidden or not part.sound_place():
            continue
        if stretches and stretches[-1][-1].end() == _offset(part):
            stretches[-1].append(part)
        else:
            stretches.append([part])
    return stretches


def _way_back(parts: list["Object"], latest: "Object") -> list["Object"]:
    """It follows the marks. It crosses a part that has no batch only if a single history ends before that."""
    by_end: dict[int, dict[int | None, Object]] = defaultdict(dict)
    for part in sorted(parts, key=lambda it: not it.hidden and bool(it.sound_place())):
        if part.label.part and _offset(part) < part.end():
            by_end[part.end()][part.label.part.after] = part
    line: list[Object] = []
    end, mark = latest.end(), latest.label.part.after if latest.label.part else None
    while end > 0:
        step = by_end[end].get(mark)
        step = step or _only_tip([it for at in by_end.values() for it in at.values() if it.end() < end])
        if step is None or step.label.part is None:
            break
        line.append(step)
        end, mark = step.label.part.offset, step.label.part.before
    return line


def _only_tip(parts: list["Object"]) -> "Object | None":
    followed = {(it.label.part.offset, it.label.part.before) for it in parts if it.label.part}
    tips = [it for it in parts if it.label.part and (it.end(), it.label.part.after) not in followed]
    tips.sort(key=lambda it: it.end())
    is_forked = any(_offset(part) < tip.end() <= part.end() and part is not tip for tip in tips for part in parts)
    return tips[-1] if tips and not is_forked else None


def _offset(part: "Object") -> int:
    return part.label.part.offset if part.label.part else 0
