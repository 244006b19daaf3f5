//! The bare frame for the usual `Receipts` to a producer: the sender's word, and two signatures. It follows every batch.

use blindmesh_seal::Signature;
use bytes::Buf;

use super::Message;
use crate::Receipt;

/// `None` for any other message.
pub(super) fn encode(message: &Message) -> Option<Vec<u8>> {
    let Message::Receipts { batch, receipts } = message else { return None };
    let [word, signed @ ..]: &[Receipt; 3] = receipts[..].try_into().ok()?;
    if !word.is_senders_word()
        || receipts.iter().any(|it| it.heads.is_some() || it.life.is_some() || it.unread.is_some())
    {
        return None;
    }
    let mut bytes = batch.to_be_bytes().to_vec();
    for receipt in signed {
        bytes.extend(receipt.signer.to_be_bytes());
        bytes.extend(receipt.signature.lone()?.as_bytes());
    }
    Some(bytes)
}

pub(super) fn decode(mut bytes: &[u8]) -> Option<Message> {
    let batch = bytes.try_get_u64().ok()?;
    let receipts = vec![Receipt::senders_word(), read_signed(&mut bytes)?, read_signed(&mut bytes)?];
    bytes.is_empty().then_some(Message::Receipts { batch, receipts })
}

fn read_signed(bytes: &mut &[u8]) -> Option<Receipt> {
    let signer = bytes.try_get_u32().ok()?;
    let signature = Signature::from_bytes(bytes.split_off(..Signature::BYTES)?.try_into().ok()?).into();
    Some(Receipt { signer, signature, heads: None, life: None, unread: None })
}
