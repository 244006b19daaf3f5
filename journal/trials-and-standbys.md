# Mending trials under a launcher that cannot be changed

**Status: current.** The options here were argued, and not measured.

A gateway keeps its installed launcher until somebody visits it. Two bugs lay in what that launcher concludes, so each fix had to change what it is told.

## The last word before a pass

The launcher passes a trial at the first `Works` after an hour. The program said `Works` every ten seconds once it had made one call, so [a stop could go unheard](bugs/helm5-stopped-release-passes-its-trial.md).

| Option | Verdict |
|---|---|
| Call before every `Works`. | That is 360 rounds of three handshakes in the hour, on a metered link. |
| Count the hour in the program. | It needs a second stored clock, which must agree with the launcher's across power cuts. |
| Read the launcher's own count from the slot's label, and call once that is due. | **Chosen.** It stores nothing, and costs one round of calls. The label lags by up to five minutes. |

The answer serves for one word only. If a `put` holds the restart off, the program asks again afterwards. One archive may be cut off from the stop, so it takes as many answers as it took to begin the trial.

A gateway that only couriers reach cannot ask. It passes on a file that came during the trial, if nobody answers its calls. That file must have every rollout that the gateway knows of.

Our first try failed two tests of a change of protocol. Their next program had the default hour, while their launcher had half a second. So a release that lengthens the proof makes its own trial longer, and one that shortens it only calls more often.

## Telling a power cut from a crash

The launcher counts starts, and stands by at the fourth. It has replaced itself with the program by the time that ends, so [power cuts counted as crashes](bugs/lim15-power-cuts-make-a-gateway-stand-by.md).

| Option | Verdict |
|---|---|
| The launcher counts only the starts of one boot. | It reaches no installed gateway. It also never stands by for a program that is started once in each boot. |
| The program clears the count once it is running. | A crash just after that would never be counted. And a flat battery gives way as the modem starts, which can be earlier. |
| A child process outlives the program, and notes its death. | It is exact, but costs a process, and systemd kills it with the service. |
| The program excuses the last start if that was in another boot, and left no note of failure. | **Chosen.** |

The note is written when `run` returns or unwinds. A missing or torn note excuses the start, since a power cut is what loses unflushed writes. A program that dies before it reads the note excuses nothing, so it is counted as before.
