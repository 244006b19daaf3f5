# spec8: the cold store ignores the proxy and the rate limit

**Who found it.** A model that tested what the code assumes of outside formats and services.

**How it showed.** An archive with `--proxy` dialled its bucket directly, and sent it 42 MB in 0.8 s under a limit of 1 MB a second.

**Cause.** By reading, the bucket's client is given neither setting.

**Fix.** The client is given the proxy, but not for link-local addresses, where a host's role is asked for. Its uploads take turns on the node's own meter (`tier/src/line.rs`).

**Also weighed.** Paying for a part before it is sent keeps the average, but hands the line 8 MiB at once. The S3 client takes no streamed body, so under a limit uploads go through a client of our own. That heeds the `AWS_*` settings for proxies, plain HTTP and invalid certificates, and no others.

**Cost.** 42 MB took 43.7 s under a limit of 1 MB a second. A proxy that cannot reach the bucket now needs `AWS_PROXY_EXCLUDES`.

**Downloads are still not limited.** That part was built, and undone. With its other holders dark, 1 kB of a large, moved file took 196 s to read under 50 kB a second, and 1.7 s before.
A model that attacked the fix then found blocks fetched again and again (mead2): 1.5 MB under 20 kB a second took 411 s and 22 MB, and once gave nothing in 330 s.
By reading, the archive fetches blocks of 1 MiB, four ahead, and drops each after ten idle seconds. Those must follow the rate first.

**Test.** Its script in `testing/known/settled` failed before. The one in `bugs` shows the downloads. The exception for link-local addresses, and paced uploads over TLS, were not tried.
