//! Versions of the protocol, and what an archive does for a gateway that still has the first.
//!
//! Gateways are in the field, and are upgraded last. So an archive takes their uploads in version 1, for as
//! long as the roster suits them. All other pairs of machines must have the same version.

use blindmesh_seal::{Heads, MeshId};

use super::Message;

/// The version of the protocol. Version 2 was never released.
pub const VERSION: u32 = 3;
/// Counts the releases that have added messages to this version. A peer hangs up on a message that it does not know.
const REVISION: u32 = 3;
/// That of the first release.
pub const FIRST_VERSION: u32 = 1;

impl Message {
    /// The `Hello` of a machine that has this version.
    ///
    /// The first release hangs up, before its own `Hello` has left, unless the first field is 1. It would
    /// then be taken for a bad link. So later versions put 1 there, and their own at the end.
    pub fn hello(version: u32, mesh: MeshId, heads: Heads) -> Self {
        if version < VERSION {
            Self::Hello {
                version,
                mesh,
                heads,
                later_version: None,
                can_pull: None,
                revision: None,
                is_hidden: None,
            }
        } else {
            Self::Hello {
                version: FIRST_VERSION,
                mesh,
                heads,
                later_version: Some(version),
                can_pull: Some(true),
                revision: Some(REVISION),
                is_hidden: None,
            }
        }
    }

    /// Whether a gateway of the first version may be sent this. It hangs up on anything else.
    #[rustfmt::skip]
    pub(crate) fn is_in_first_version(&self) -> bool {
        use Message::*;
        matches!(
            self,
            Hello { .. } | Records { .. } | KnownRecords(_)
                | Welcome { .. } | Answer(_) | Progress(_) | Queue(_)
                | Resume { .. } | Receipts { .. } | Lack(_) | Decline { .. }
                | Want(_) | Reply { .. } | Pong(..)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Nonce;

    /// Field for field as the first release declared them.
    #[derive(minicbor::Encode, minicbor::Decode)]
    #[rustfmt::skip]
    enum FirstMessage {
        #[n(0)] Hello { #[n(0)] version: u32, #[n(1)] mesh: MeshId, #[n(2)] heads: Heads },
        #[n(11)] Visit {
            #[n(0)] challenge: Option<Nonce>, #[n(1)] runs: Vec<blindmesh_store::Run>, #[n(2)] progress_ms: u16,
        },
    }

    fn reread<T: for<'b> minicbor::Decode<'b, ()>>(message: impl minicbor::Encode<()>) -> T {
        minicbor::decode(&minicbor::to_vec(message).unwrap()).unwrap()
    }

    #[test]
    fn the_first_release_can_read_how_a_connection_opens() {
        let hello = Message::hello(VERSION, MeshId::from_bytes([1; 32]), Heads::default());
        assert!(matches!(reread(hello), FirstMessage::Hello { version: 1, .. }));

        let challenge = Some(Nonce([7; 16]));
        let visit = reread(FirstMessage::Visit { challenge, runs: Vec::new(), progress_ms: 0 });
        let mut visit @ Message::Visit { challenge: Some(_), .. } = visit else { panic!("{visit:?}") };
        if let Message::Visit { witnesses, .. } = &mut visit {
            *witnesses = Some(vec![1, 2]);
        }
        assert!(matches!(reread(visit), FirstMessage::Visit { challenge: Some(_), .. }));
    }
}
