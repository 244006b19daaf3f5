//! Deliberate bugs, each of which proves that some checker can fail. No release contains them.

/// Whether this build has them. Any that `cargo test` leaves behind does, even under `--release`.
pub const COMPILED_IN: bool = cfg!(feature = "planted");

/// Whether `BLINDMESH_PLANT`, a comma-separated list, names this bug.
#[cfg(feature = "planted")]
pub fn active(name: &str) -> bool {
    static PLANTED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("BLINDMESH_PLANT").unwrap_or_default());
    PLANTED.split(',').any(|planted| planted == name)
}

/// Always false: this build has no planted bugs.
#[cfg(not(feature = "planted"))]
#[inline(always)]
pub fn active(_name: &str) -> bool {
    false
}

/// Writes a secret to the node's log, if this bug is planted.
pub(crate) fn log_secret(name: &str, secret: &[u8]) {
    if active(name) {
        let _ = std::io::Write::write_all(&mut std::io::stderr(), secret);
    }
}
