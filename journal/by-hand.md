# What is written by hand, where a crate exists

Status: replaced in part by [one way to wait](waiting-commands.md), for backoff

A well-kept crate beats code of our own. Six were weighed against the code that they would replace, by reading both. None of the six was built in.

| Crate | For | Why not |
|---|---|---|
| `prometheus-client` | `/metrics` | Every figure is read from the node at the scrape. For that the crate wants a collector, and an encoder for each figure. Our three helpers are 25 lines, and `promtool` checks their output. |
| `atomic-write-file` | Write, then rename | The store and the tier write through `Disk`, so that tests can cut the power at each step, and the crate knows only real paths. The one version for real paths, in `platform`, also has to make the file private on Windows. |
| `lru` | The tier's cache | It would replace five lines that look for the oldest of 64 blocks. Blocks also expire by age, and go when their file is replaced, which we would still write. |
| `tokio-util` | Frames on the local socket | Its tokens and task tracker are used. Its codecs are asynchronous, and a command reads the socket with no runtime, so the five-byte header would still be parsed here. |
| `backon` | Backoff | It retries one future in a loop. The notifier and the tier keep a time to try again beside other state, and do other work meanwhile. Each takes two lines. |
| `cargo-deb` | The package | See [other machines](platforms.md#packages). |
