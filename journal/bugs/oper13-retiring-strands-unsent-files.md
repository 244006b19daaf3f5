# oper13: retiring a gateway stranded its unsent files in silence

**How it showed.** A model that tested the operator's tools found it. The plan of `remove --not-stolen` said nothing of five held-back videos, and the gateway then advised an empty folder.

**Cause.** The plan never looked at the gateway's last report.

**Fix.** `--not-stolen` is refused, without `--force`, while that report has objects which have not arrived. Any other removal, and a restatement, names them in its plan. The gateway's own message names `export` first. What it has saved since its last report cannot be known.

**Cost.** A dead gateway with a backlog takes `--force`.

**Test.** `a_gateway_is_not_retired_until_its_unsent_files_have_arrived`.
