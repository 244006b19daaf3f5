use crate::{GenerationId, Heads, MachineId, SealingKey};

/// Whom a new capsule is sealed to, according to one roster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audience {
    /// That roster's heads.
    pub heads: Heads,
    /// The recovery key, which can open every capsule.
    pub recovery: SealingKey,
    /// Who else can.
    pub readers: Readers,
}

/// The everyday readers of a capsule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readers {
    /// Whoever has this generation's secret.
    Generation(GenerationId, SealingKey),
    /// These analysts, one by one, because no generation is usable.
    Direct(Vec<(MachineId, SealingKey)>),
}
