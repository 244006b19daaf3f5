# spec8: the cold store ignores the proxy and the rate limit

**Who found it.** A model that tested what the code assumes of outside formats and services.

**How it showed.** An archive with `--proxy` dialled its bucket directly, and sent it 42 MB in 0.8 s under a limit of 1 MB a second.

**Cause.** By reading, the bucket's client is given neither setting.

**Not fixed.** The finder proposed to give that client the proxy, as `--notify` has it, and to charge its traffic to the meter. That was not built.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
