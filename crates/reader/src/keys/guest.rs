//! How a guest's reads differ from an analyst's: they are about some stations only, and their keys come by way of an analyst.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use blindmesh_roster::{Roster, Station, StationName};
use blindmesh_seal::{CapsuleId, MachineId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A laptop that is running hands out a new capsule's seed well within this.
const HANDOUT_WAIT: Duration = Duration::from_secs(3);

/// What ends every message about a key that a guest lacks.
pub(crate) const AWAITS_AN_ANALYST: &str = "a guest gets its keys from an analyst's laptop, so ask an analyst to run \
    `blindmesh sync`, or to leave `blindmesh run` going";

/// Why a guest may not read something.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Uninvited {
    /// It has no invitation in force.
    Lapsed,
    /// Its invitation has run out, by its own clock.
    Over,
    /// It has asked by its id for something that an admin has retracted.
    Retracted,
    /// It has asked for another station than those that its invitation names.
    Elsewhere {
        /// What it asked for.
        station: String,
        /// The invitation's patterns.
        stations: String,
    },
}

impl Uninvited {
    /// What keeps `reader` from the names that start with `prefix`. A listing of several stations just has those that it may read.
    pub(crate) fn to(roster: &Roster, reader: MachineId, prefix: &str) -> Option<Self> {
        if !roster.is_guest(reader) || roster.member(reader).is_none() {
            return None;
        }
        let Some(invitation) = roster.invitation(reader) else { return Some(Self::Lapsed) };
        if invitation.is_over(now_s()) {
            return Some(Self::Over);
        }
        let is_only_anothers = || {
            roster.find(prefix).is_some()
                && !roster.machines().any(|it| {
                    roster.is_invited_to(reader, it.id) && roster.station_of(it.id).name.may_hold(prefix)
                })
        };
        let station =
            prefix.split_once('/').map(|(station, _)| station).or(is_only_anothers().then_some(prefix))?;
        let is_a_laptops = roster.find(station).is_some_and(|machine| machine.role.reads());
        (is_a_laptops || !invitation.names(station))
            .then(|| Self::Elsewhere { station: station.to_owned(), stations: invitation.stations.clone() })
    }
}

impl fmt::Display for Uninvited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const CURE: &str = "An admin can run `blindmesh admit --role guest` again";
        match self {
            Self::Lapsed => {
                write!(f, "This guest's invitation has lapsed, because the admin who gave it is out. {CURE}.")
            }
            Self::Over => write!(
                f,
                "This guest's invitation has expired, by this machine's clock. {CURE}, with a later --until."
            ),
            Self::Retracted => write!(f, "An admin has retracted that, so no guest may read it."),
            Self::Elsewhere { station, stations } => {
                write!(
                    f,
                    "This guest is not invited to {station}. It may read only the gateways' stations that match {stations}."
                )
            }
        }
    }
}

/// Whether a producer's objects are among those that `reader` lists.
pub(crate) fn is_in_scope(roster: &Roster, reader: MachineId, producer: MachineId) -> bool {
    !roster.is_guest(reader) || roster.is_invited_to(reader, producer)
}

/// Where a producer's objects go in `reader`'s catalog. Those that are out of its scope go under no station's name, so the
/// catalog is made again when the scope changes, as it is when a station is renamed.
pub(crate) fn station_in_catalog(roster: &Roster, reader: MachineId, producer: MachineId) -> Station {
    if is_in_scope(roster, reader, producer) {
        roster.station_of(producer)
    } else {
        Station { name: StationName::from_stored(producer.to_string()), place: 0 }
    }
}

/// Seconds since 1970.
pub(crate) fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}

/// A guest waits a moment for a handout that may be on its way. It does so once for each gateway, until that handout has come,
/// so that reads fail promptly for as long as every laptop is shut.
#[derive(Default)]
pub(crate) struct Patience(Mutex<BTreeMap<MachineId, (CapsuleId, Instant)>>);

impl Patience {
    /// Notes that a capsule has no handout, and says whether to ask again shortly.
    pub fn waits_for(&self, producer: MachineId, capsule: CapsuleId) -> bool {
        self.0.lock().entry(producer).or_insert((capsule, Instant::now())).1.elapsed() < HANDOUT_WAIT
    }

    pub fn note_opened(&self, is_open: impl Fn(CapsuleId) -> bool) {
        self.0.lock().retain(|_, (capsule, _)| !is_open(*capsule));
    }
}
