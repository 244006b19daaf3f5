r"""A gateway does not start with patterns that 3246982c took, such as `camera\`, and so saves nothing after its upgrade.

The changelog names only an unclosed brace. With --control, the patterns are spelt as the documents do.
"""

# Play: 20 s, race

from _mesh import FAULT, ROOT, RUNNING, mesh, start, stop, verdict

mesh()
PATTERNS = ["camera\\", r".\camera\*.mp4", r"\System Volume Information", "*.mp4, *.avi, ", "camera/, *.avi"]
refused = []
for pattern in PATTERNS if FAULT else ["camera", "camera/*.mp4"]:
    (ROOT / "gauge/config.toml").write_text(f"hold-back = ['{pattern}']\n")
    start("gauge")
    refused += [pattern] * (RUNNING["gauge"].poll() is not None)
    stop("gauge")
verdict(refused, f"it does not start with {refused}")
