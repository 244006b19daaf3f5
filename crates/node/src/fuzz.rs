//! The fuzzer's way in to this crate's decoders. The program never calls it.

use futures_util::FutureExt;
use tokio_socks::tcp::Socks5Stream;

use crate::admin::{admit, authority};
use crate::courier::dir;
use crate::net::tls;
use crate::passphrase::{FileKey, split_salt};
use crate::{IdentityFile, MeshId, Profile, Role, Spending};

/// Reads bytes as each of the small files in a node's folder. Says how many of them took it.
pub fn files(mesh: MeshId, bytes: &[u8]) -> usize {
    // The key is not derived, as that is slow by design.
    let open = |sealed| FileKey([0; _].into()).open(IdentityFile::Passphrase, sealed);
    let text = String::from_utf8_lossy(bytes);
    let taken = [
        serde_json::from_slice::<Profile>(bytes).is_ok(),
        serde_json::from_slice::<Spending>(bytes).is_ok(),
        split_salt(bytes).map(|(_, sealed)| open(sealed)).is_some(),
        !authority::parse_envelopes(mesh, bytes).is_empty(),
        admit::parse_requests(&text, Role::Gateway).is_ok(),
        dir::parse(&text).is_some(),
    ];
    taken.into_iter().filter(|&taken| taken).count()
}

/// Dials through a proxy that gives these replies, and says whether it connected.
pub fn socks(target: &str, replies: &[u8]) -> bool {
    let mut proxy = tokio::io::join(replies, Vec::new());
    matches!(Socks5Stream::connect_with_socket(&mut proxy, target).now_or_never(), Some(Ok(_)))
}

/// Says whether the key that a peer shows in a handshake names a machine.
pub fn raw_key(bytes: &[u8]) -> bool {
    tls::machine_id(&bytes.into()).is_ok()
}
