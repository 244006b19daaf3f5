//! Ages a stopped admin's roster by so many years of a national fleet's churn, for `testing/drivers/ageing.py`.
//!
//! Without a history, the same roster and years give the same records, so it can be run again with more.

#[allow(clippy::unwrap_used, clippy::cast_possible_truncation, reason = "it is the tests' code")]
#[path = "../../../crates/roster/tests/roster/years.rs"]
mod years;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use blindmesh_lab::disks::backfill::{Gateway, open_store};
use blindmesh_lab::disks::{opening_key, roster};
use blindmesh_roster::{Roster, Tip};
use blindmesh_seal::{MachineId, MachineKey, MeshId, OsEntropy, Signer};
use blindmesh_store::Store;
use blindmesh_unseal::OpeningKey;
use clap::Parser;
use years::{SECRET, Years};

const ROWS_A_YEAR: u64 = 365 * 1_440;

#[derive(Parser)]
struct Age {
    /// The mesh's id
    #[arg(long)]
    mesh: String,
    /// The admin's folder
    #[arg(long)]
    admin: PathBuf,
    /// How many years pass
    #[arg(long)]
    years: u64,
    /// How many busy logs each gateway has
    #[arg(long, default_value_t = 1)]
    logs: u64,
    /// A stopped archive's folder. It gets one file of each station's before each year, and one after the last
    #[arg(long)]
    history: Option<PathBuf>,
    /// The midnight at which that history begins, in seconds since 1970
    #[arg(long, default_value_t = 0)]
    start_s: u64,
    /// How many rows each of those files has, each in a batch of its own
    #[arg(long, default_value_t = 4)]
    rows: u64,
    /// The same for the last
    #[arg(long, default_value_t = 48)]
    last_rows: u64,
}

struct History {
    store: Store,
    gateways: BTreeMap<MachineId, Gateway>,
}

impl Age {
    fn write_files(
        &self,
        history: &mut History,
        years: &mut Years,
        roster: &Roster,
        year: u64,
    ) -> Result<()> {
        let (audience, written) = (roster.audience(), years.written.get_or_insert_default());
        let rows = if year == self.years { self.last_rows } else { self.rows };
        for (key, profile) in &years.gateways {
            let new = || Gateway::new(Signer::new(key.clone(), roster.mesh()));
            let gateway = history.gateways.entry(profile.id).or_insert_with(new);
            let tips = written.entry(profile.id).or_default();
            for row in year * ROWS_A_YEAR..year * ROWS_A_YEAR + rows {
                let (capsule, batch, bodies) = gateway.publish(&audience, self.start_s, row..row + 1)?;
                let start = tips.first().map_or(batch.first(), |it| it.start);
                tips.push(Tip { start, end: batch.end(), id: batch.id() });
                capsule.map(|it| history.store.put_capsule(&it)).transpose()?;
                history.store.put(&batch, bodies)?;
            }
        }
        history.store.checkpoint_next();
        history.store.commit()?;
        Ok(())
    }

    /// The admin then grants them to the other laptops by itself.
    fn grant_generations(&self, roster: &Roster, admin: &Signer) -> Result<()> {
        let (secret, own) = (OpeningKey::from_seed(SECRET), opening_key(&self.admin)?.sealing_key());
        let mut file = File::options().append(true).open(self.admin.join("identity/envelopes"))?;
        for (id, _) in roster.generations().filter(|(_, key)| **key == secret.sealing_key()) {
            let envelope =
                secret.seal_envelope(admin, roster.heads(), id, (admin.id(), &own), &mut OsEntropy);
            writeln!(file, "{}", hex::encode(envelope.bytes()))?;
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let age = Age::parse();
    let mesh: MeshId = age.mesh.parse().ok().context("that is no mesh's id")?;
    let seed = fs::read(age.admin.join("identity/machine.key"))?[..].try_into()?;
    let (admin, mut roster) = (Signer::new(MachineKey::from_seed(seed), mesh), roster(&age.admin, mesh)?);
    let store = age.history.as_deref().map(|archive| open_store(archive, mesh)).transpose()?;
    let mut history = store.map(|store| History { store, gateways: BTreeMap::new() });
    let (mut years, mut merged) = (Years::begin(&admin, roster.heads().clone(), age.logs), 0);
    for year in 0..=age.years {
        if year > 0 {
            years.pass();
        }
        merged += roster
            .merge(&Vec::from_iter(years.records[merged..].iter().map(|it| it.bytes().clone())), true)?;
        anyhow::ensure!(!roster.is_full(), "the roster is full in year {year}");
        if let Some(history) = &mut history {
            age.write_files(history, &mut years, &roster, year)?;
        }
    }
    if history.is_some() {
        age.grant_generations(&roster, &admin)?;
    }
    Ok(fs::write(age.admin.join("identity/roster"), roster.to_bytes())?)
}
