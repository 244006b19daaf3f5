# spec8: the cold store ignores the proxy and the rate limit

**Who found it.** A model that tested what the code assumes of outside formats and services.

**How it showed.** An archive with `--proxy` dialled its bucket directly, and sent it 42 MB in 0.8 s under a limit of 1 MB a second.

**Cause.** By reading, the bucket's client is given neither setting.

**Fix.** The client is given the proxy, but not for link-local addresses, where a host's role is asked for. Its traffic takes turns on the node's own meter (`tier/src/line.rs`).

**Also weighed.** Paying for a part before it is sent keeps the average, but hands the line 8 MiB at once. The S3 client takes no streamed body, so under a limit uploads go through a client of our own. That heeds the `AWS_*` settings for proxies, plain HTTP and invalid certificates, and no others.

**Cost.** 42 MB took 43.7 s under a limit of 1 MB a second. Reads and scrubs of moved data are held to the limit too. A proxy that cannot reach the bucket now needs `AWS_PROXY_EXCLUDES`.

**Test.** Its script in `testing/known/settled`, which failed before. The exception for link-local addresses, and paced uploads over TLS, were not tried.
