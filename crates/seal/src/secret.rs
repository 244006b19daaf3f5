use zeroize::Zeroizing;

/// Thirty-two secret bytes, from which others are derived. Wiped on drop, and never printed.
#[derive(Clone)]
pub(crate) struct Secret(pub(crate) Zeroizing<[u8; 32]>);

impl Secret {
    pub(crate) fn new(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// Keyed BLAKE3 of `parts`, joined. The first part is a label, and the rest have fixed lengths.
    pub(crate) fn derive(&self, parts: &[&[u8]]) -> Self {
        // This runs several times an object, and a `Hasher` is two kilobytes to set up and to wipe.
        let mut input = [0; 128];
        let mut len = 0;
        for part in parts {
            input[len..len + part.len()].copy_from_slice(part);
            len += part.len();
        }
        Self::new(blake3::keyed_hash(&self.0, &input[..len]).into())
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}
