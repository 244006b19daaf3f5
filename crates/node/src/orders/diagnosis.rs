//! A diagnosis: a gateway's status and the end of its log, sealed to the admin who asked.
//!
//! The question is an order that sets the admin's key, and the answer is part of the gateway's description for as long as
//! that is in force. So it needs no outbox, budget or quorum, any of which may be what is wrong.

use std::collections::VecDeque;

use blindmesh_pack::{BLOCK_BYTES, Effort, Planner, unpack_block};
use blindmesh_seal::{MachineId, MeshId, OrderKey, OsEntropy, saturating_u32};
use blindmesh_sync::orders::{OrderId, SealedDiagnosis};
use blindmesh_unseal::OrderSecret;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const LOG_BYTES: usize = 16 << 10;
const MOST_PACKED_BYTES: usize = 4 << 10;

static LOG: Mutex<VecDeque<u8>> = Mutex::new(VecDeque::new());

/// What a gateway has said of itself. A stolen one may have said anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Diagnosis {
    /// When, in seconds since 1970 by its clock.
    pub at: u64,
    /// As its own release's `status --json` has it.
    pub status: serde_json::Value,
    /// The last lines since its node started.
    pub log: Vec<String>,
}

/// Keeps the end of this process's log for a diagnosis.
pub fn remember_log(text: &[u8]) {
    let mut log = LOG.lock();
    log.extend(text);
    if let Some(excess) = log.len().checked_sub(LOG_BYTES) {
        let cut_line = log.iter().skip(excess).take_while(|&&byte| byte != b'\n').count();
        let end = log.len().min(excess + cut_line + 1);
        log.drain(..end);
    }
}

impl Diagnosis {
    pub(super) fn now(status: serde_json::Value) -> Self {
        let log = String::from_utf8_lossy(LOG.lock().make_contiguous()).lines().map(str::to_owned).collect();
        Self { at: super::clock().as_secs(), status, log }
    }

    /// It leaves out the oldest lines, and at last the status, until it is small enough. `None` if the key is none.
    pub(super) fn seal(
        mut self,
        to: OrderKey,
        order: OrderId,
        mesh: MeshId,
        me: MachineId,
    ) -> Option<SealedDiagnosis> {
        loop {
            let json = serde_json::to_vec(&self).ok()?;
            let plan = (json.len() <= BLOCK_BYTES).then(|| Planner::new(Effort::Thorough).plan(&json));
            let packed = plan.flatten().and_then(|plan| plan.pack(&json));
            let bytes = packed.as_ref().unwrap_or(&json);
            if bytes.len() <= MOST_PACKED_BYTES {
                let unpacked_bytes = packed.as_ref().map_or(0, |_| saturating_u32(json.len()));
                let said = [&unpacked_bytes.to_le_bytes()[..], bytes].concat();
                let sealed = to.seal(&said, &order.context_for(mesh, me), &mut OsEntropy).ok()?.into();
                return Some(SealedDiagnosis { order, sealed });
            } else if self.log.is_empty() {
                self.status = "too long".into();
            }
            self.log.drain(..self.log.len().div_ceil(3));
        }
    }

    pub(super) fn open(
        it: &SealedDiagnosis,
        secret: &OrderSecret,
        mesh: MeshId,
        gateway: MachineId,
    ) -> Option<Self> {
        let said = secret.open(&it.sealed, &it.order.context_for(mesh, gateway)).ok()?;
        let (unpacked_bytes, bytes) = said.split_first_chunk()?;
        match u32::from_le_bytes(*unpacked_bytes) as usize {
            0 => serde_json::from_slice(bytes).ok(),
            len @ ..=BLOCK_BYTES => serde_json::from_slice(&unpack_block(bytes, len).ok()?).ok(),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::{MachineKey, Signer};

    use super::*;

    #[test]
    fn only_the_admin_who_asked_opens_it_and_a_long_log_loses_its_oldest_lines() {
        let mesh = MeshId::from_bytes([1; 32]);
        let [ada, ben, weir] = [1, 2, 3].map(|seed| Signer::new(MachineKey::from_seed([seed; 32]), mesh));
        let log = Vec::from_iter((0..900_u32).map(|line| blake3::hash(&line.to_le_bytes()).to_string()));
        let whole = Diagnosis { at: 7, status: "ready".into(), log };
        let order = OrderId { author: ada.id(), serial: 1 };
        let sealed = whole.clone().seal(OrderSecret::of(&ada).key(), order, mesh, weir.id()).unwrap();
        assert!(sealed.sealed.len() < MOST_PACKED_BYTES + 64);

        let opened = Diagnosis::open(&sealed, &OrderSecret::of(&ada), mesh, weir.id()).unwrap();
        assert!(opened.log.len() > 50 && whole.log.ends_with(&opened.log) && opened.status == whole.status);
        assert!(Diagnosis::open(&sealed, &OrderSecret::of(&ben), mesh, weir.id()).is_none());
        assert!(Diagnosis::open(&sealed, &OrderSecret::of(&ada), mesh, ben.id()).is_none());
    }
}
