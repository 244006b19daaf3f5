# Earlier runs of the drain

Medians, each commit with its own lab. The machines differ between columns, so only large differences mean anything. The baseline, tagged
`baseline`, is the first commit that played the storm with every promise held. Each commit's own `docs/BENCHMARKS.md` has its runs.

| p99 over floor; worst gateway; link bytes | Baseline, `d453b51` | First release, `bdbcb7d` | `0b27b38` | `9415b0e` | `ec75940` |
|---|---|---|---|---|---|
| `storm`, packet links¹ | 1.12; 1.3; 1.098 | 1.12; 1.2; 1.097 | 1.08; 1.8; 1.089 | 1.06; 1.5; 1.085 | 1.09; 1.4; 1.084 |
| `rough-storm` | | | 1.46; 4.1; 1.200 | 1.40; 5.3; 1.187 | 1.44; 7.1; 1.215 |
| `home-servers` | | | 1.17; 4.1; 1.113 | 1.24; 2.7; 1.118 | 1.12; 2.1; 1.104 |
| `field` | | | 1.54; 6.1; 1.204 | 1.40; 5.0; 1.156 | 1.36; 3.7; 1.138 |
| `sick-archives` | | | 1.28; 2.9; 1.162 | 1.18; 3.2; 1.145 | 1.14; 2.6; 1.131 |
| `overload` | | 4.20 | 5.98; 67; 1.29 | 4.10; 44; 1.120 | 4.11; 41; 1.122 |
| `trickle` | | 1.24 | 1.27; 1.4; 1.80 | 1.10; 1.2; 1.79 | 1.18; 1.3; 1.79 |
| `dark-third` | | 1.41 | 1.59; 5.6; 1.21 | 1.38; 4.1; 1.19 | 1.27; 2.2; 1.19 |
| `bad-links` | | | 1.13; 1.3; 1.220 | | 1.12; 1.4; 1.239 |

¹ The first two had all their history, on 32 cores. Since `9415b0e` small objects overtake large ones, which shortens the wait and lowers the floor too.

![The first release's storm, on stream links](../docs/storm.svg)

## Storms with failures

Three runs of each build, on packet links, on a 32-core virtual machine that ran nothing else. The first two builds ran in turn, and the third some hours later.
The first run of `090a275` waited long for its host, and broke the promise `noticed` in `churn`. No other run broke one.

| | `090a275` | `4e958c68` | `50abd790` |
|---|---|---|---|
| `churn`: p99 over floor | 1.71, 1.68, 1.75 | 1.23, 1.34, 1.27 | 1.18, 1.16, 1.14 |
| Its worst gateway | 4.9 to 6.4 | 4.2 to 4.3 | 3.6 to 4.2 |
| Its link bytes | 1.19 to 1.20 | 1.16 to 1.18 | 1.17 to 1.19 |
| Its fresh p99, s | 29 to 35 | 24 to 28 | 20 to 22 |
| `rough-storm`: p99 over floor | 1.45, 1.51, 1.43 | 1.48, 1.42, 1.42 | 1.28, 1.29, 1.31 |
| Its worst gateway | 4.7 to 6.2 | 9.2 to 11.8 | 3.0 to 5.7 |
| Its link bytes | 1.20 to 1.23 | 1.18 | 1.17 to 1.18 |
| Its fresh p99, s | 23 to 27 | 15 to 23 | 17 to 23 |
| Its archives' processor time for each copy, ms | 1.4 to 1.6 | 1.7 to 1.8 | 1.7 to 2.1 |
