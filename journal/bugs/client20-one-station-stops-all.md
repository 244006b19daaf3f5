# client20: one station's doubt stopped `--arrived-since` and `--follow` for all

**How it showed.** A model that tested the clients found it. The admin who had set a gateway's cut-off had been removed.

**Cause.** The first error of any station ended the command.

**Fix.** All of that station's files count as arrived, with a warning. A follower warns of that gateway, and goes on with the others.

**Test.** `a_lapsed_cut_off_of_one_station_stops_no_other`.
