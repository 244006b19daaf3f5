//! No copy is lost unnoticed: the census, repair, audits, and old, empty, rotten or full disks.

mod census;
mod liars;
mod mesh;
mod repair;
mod returning;
mod rot;
mod shares;
mod signers;
mod uplinks;

type Result<T = ()> = anyhow::Result<T>;
