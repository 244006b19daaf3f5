//! Deliberate bugs, each of which proves that some checker can fail. No release contains them.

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
