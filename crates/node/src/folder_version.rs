//! The version of a folder, so that no program ever takes a format that it does not know for damage.
//!
//! It is written in two places, since either can be restored without the other: in the profile, and as the
//! name of an empty file in `data/`. The first release looks at neither. But it stops at a profile that it
//! cannot parse, before it has touched anything, and it cannot parse ours. In case its own profile is put back, a
//! producer's `data/` also has a folder where it expects a log. It fails at that before it comes to the outbox.

use std::io;

use blindmesh_platform::files::{create_private_dir, sync_dir};
use blindmesh_roster::Role;
use blindmesh_seal::MeshId;
use blindmesh_store::log::LogName;
use serde::{Deserialize, Serialize};

use crate::upgrade::{Launch, Part, slots, stamp};
use crate::{Error, Folder, IdentityFile, Profile, Result};

/// Raise it with any change that the last release would misread, whatever file that is in.
pub(crate) const VERSION: u32 = 7;
/// A program on trial must write a gateway's folder as [`Folder::version`] has it, so that the old program can come back.
/// So keep each earlier version's writers, down to this one, until fleets have left it. The index and every file that
/// `load_state` reads count too, since the old program would silently forget what it cannot decode.
pub(crate) const OLDEST_WRITTEN: u32 = 7;
pub(crate) const KEYS: &str = "keys";
const MARKER_PREFIX: &str = "version-";

/// For whoever the first release has told that the profile is damaged.
const NOTE: &str = "If blindmesh calls this file damaged, that program is older than this folder. Install the \
    newer one again. Do not restore this file from a backup: the older program cannot use the data.";

/// `profile.json`.
#[derive(Serialize, Deserialize)]
struct ProfileFile {
    folder_version: u32,
    note: String,
    name: String,
    role: Role,
    address: Option<String>,
    /// A list of one or none. The first release expects a string, and that alone makes it refuse the folder.
    site: Vec<String>,
    #[serde(default)]
    offer: blindmesh_roster::Offer,
    mesh: Option<MeshId>,
}

impl From<Profile> for ProfileFile {
    fn from(Profile { name, role, address, site, offer, mesh }: Profile) -> Self {
        let site = Vec::from_iter(site);
        Self { folder_version: stamp().folder, note: NOTE.to_owned(), name, role, address, site, offer, mesh }
    }
}

impl From<ProfileFile> for Profile {
    fn from(ProfileFile { name, role, address, site, offer, mesh, .. }: ProfileFile) -> Self {
        Self { name, role, address, site: site.into_iter().next(), offer, mesh }
    }
}

/// What every version's profile can be read as.
#[derive(Deserialize)]
struct AnyProfileFile {
    folder_version: Option<u32>,
}

impl Folder {
    /// The machine's profile. It fails with [`Error::NoIdentity`] before `init` or `request`, and if this
    /// program must not open the folder.
    pub fn profile(&self) -> Result<Profile> {
        let bytes = self.require(IdentityFile::Profile)?;
        self.check_version()?;
        let parsed = serde_json::from_slice::<ProfileFile>(&bytes).map(Profile::from);
        // Versions 1 and 2 wrote the profile bare.
        let parsed = parsed.or_else(|_| serde_json::from_slice(&bytes));
        parsed.map_err(|_| self.damaged(IdentityFile::Profile))
    }

    /// Replaces the profile. From then on the first release refuses the folder.
    pub(crate) fn save_profile(&self, profile: &Profile) -> Result<()> {
        let file = ProfileFile::from(profile.clone());
        let json = serde_json::to_vec_pretty(&file).map_err(io::Error::from)?;
        self.write_identity(IdentityFile::Profile, &json)
    }

    /// Durably marks the folder as of this version, unless an older program may come back. Call it under the lock, before `data/` is written to.
    pub(crate) fn upgrade(&self, profile: &Profile) -> Result<()> {
        let stated = self.check_version()?;
        if self.is_standing_by || self.version() < stamp().folder && !self.has_left_older_programs() {
            return Ok(());
        }
        match stated {
            Some(version) if version == stamp().folder => {}
            // Whoever wrote a version also looks at the marker, which takes no block. The next start tries again.
            Some(_) => {
                if let Err(error) = self.save_profile(profile) {
                    tracing::debug!(%error, "the profile still states an earlier version");
                }
            }
            None => self.save_profile(profile)?,
        }
        self.mark_data(&format!("{MARKER_PREFIX}{}", stamp().folder))
    }

    /// A program that came from afar must have been proved, and be in both slots. If the card has no room for that, the
    /// next start tries again.
    fn has_left_older_programs(&self) -> bool {
        match Launch::part() {
            Part::Installed => true,
            Part::Proved => slots(self.path()).mend(stamp().serial.into()).unwrap_or(false),
            Part::OnTrial | Part::Standby => false,
        }
    }

    /// The version in which the folder is to be written.
    pub(crate) fn version(&self) -> u32 {
        self.check_version().ok().flatten().max(self.version_of_data()).unwrap_or_default()
    }

    /// Makes the first release fail at this `data/`, whose backlog it would take for rot and delete.
    pub(crate) fn bar_first_release(&self) {
        let keys = self.data_dir().join(KEYS);
        let bar = keys.join(LogName::RESERVED.to_string());
        let make = || {
            create_private_dir(&bar).and_then(|()| sync_dir(&keys)).and_then(|()| sync_dir(&self.data_dir()))
        };
        // A full card must still send its backlog. The next start tries again.
        if !bar.exists()
            && let Err(error) = make()
        {
            tracing::warn!(%error, "this folder could not be closed to the first release");
        }
    }

    /// Fails if this program must not open the folder. Otherwise gives the version that its profile states.
    pub(crate) fn check_version(&self) -> Result<Option<u32>> {
        // An archive's data can be read without its profile, so a bad one is for `profile` to report.
        let bytes = self.read_identity(IdentityFile::Profile).unwrap_or_default();
        let file = bytes.and_then(|bytes| serde_json::from_slice::<AnyProfileFile>(&bytes).ok());
        let of_profile = file.and_then(|file| file.folder_version);
        match of_profile.max(self.version_of_data()) {
            Some(version) if version > stamp().folder && !self.is_standing_by => {
                Err(Error::NewerFolder { path: self.path().to_owned(), version, known: stamp().folder })
            }
            _ => Ok(of_profile),
        }
    }

    fn version_of_data(&self) -> Option<u32> {
        self.marks_of_data(MARKER_PREFIX).filter_map(|version| version.parse().ok()).max()
    }
}
