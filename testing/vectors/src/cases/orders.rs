//! Orders to a gateway, and their files.

use blindmesh_seal::{Entropy, Signer};
use blindmesh_sync::orders::{Mail, Order, OrderId, Paper, Stage, spool};
use blindmesh_unseal::OrderSecret;
use hex::encode as hex;
use serde_json::json;

use super::{Cases, Mesh, OTHER_MESH, flipped, shortened};

pub(super) fn orders() -> Cases {
    let mut mesh = Mesh::new();
    let (admin, other) = (mesh.machine(), mesh.machine());
    // `monthly-budget=2GB hold-back=*.raw --for 3d`
    let settings = ((0, (1, [2_000_000_000_u64])), (7, (3, [["*.raw"]])));
    let instruction =
        minicbor::to_vec((1_800_000_000, 8, (0, (settings, 259_200)))).expect("a Vec takes any write");
    let (id, gateway) = (OrderId { author: admin.id(), serial: 7 }, mesh.gateway.id());
    let key = OrderSecret::of(&mesh.gateway).key();
    let sealed = key
        .seal(&instruction, &id.context_for(mesh.id, gateway), &mut mesh.entropy)
        .expect("it is a good key");
    let order = Order { id, gateway, stage: Stage::Sealed(sealed.into()), prev: None, attachment: None };
    let mut ciphertext = [0; 4_100];
    mesh.entropy.fill(&mut ciphertext);
    let (attachment, pieces) = spool::chain(&ciphertext);

    let sign = |signer: &Signer, order: Order| Mail::sign(signer, Paper::Order(order)).bytes().clone();
    let with = |order: Order| json!({ "mail": hex(sign(&admin, order)) });
    let sending = sign(&admin, Order { prev: Some(6), attachment: Some(attachment), ..order.clone() });
    let with_spool = |pieces: &[u8]| json!({ "mail": hex(&sending), "spool": hex(pieces) });
    let seed = hex(*mesh.gateway.key().to_seed());

    let mut cases = Cases::new(
        json!({ "mesh": mesh.id, "signing_seed": seed, "mail": hex(sign(&admin, order.clone())) }),
    );
    cases.accept("two settings, for three days", json!({}));
    cases.accept("after another, and with a spool of two pieces", with_spool(&pieces));
    cases.accept("cancelled", with(Order { stage: Stage::Cancelled, ..order }));
    cases.refuse(
        "malformed",
        "with too long a seal",
        with(Order { stage: Stage::Sealed(vec![0; 801].into()), ..order }),
    );
    cases.refuse("bad-signature", "in another mesh", json!({ "mesh": OTHER_MESH }));
    cases.refuse("bad-signature", "signed by another", json!({ "mail": hex(sign(&other, order.clone())) }));
    cases.refuse("bad-seal", "at another gateway", json!({ "signing_seed": hex(*other.key().to_seed()) }));
    cases.refuse(
        "bad-seal",
        "given another serial",
        with(Order { id: OrderId { serial: 9, ..id }, ..order }),
    );
    cases.refuse("bad-hash", "with its last piece changed", with_spool(&flipped(&pieces, 4_100)));
    cases.refuse("bad-hash", "with its spool a byte short", with_spool(&shortened(&pieces)));
    cases
}
