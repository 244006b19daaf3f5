//! Why a record, a request or a ticket was refused.

use blindmesh_seal::{MachineId, RecordId};

use crate::{MachineName, Role};

/// Why the roster refused something. It is unchanged after any of these.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A will is damaged, or was not signed by its archive in this mesh.
    #[error(
        "that is no will of an archive in this mesh: give the whole line that `blindmesh retire` printed"
    )]
    BadWill,
    /// A will counts only if it comes before its archive's removal.
    #[error("{0} has been removed already, so its will no longer counts")]
    LateWill(MachineName),
    /// An archive has only one will.
    #[error("{archive} has left its seat to {heir} already")]
    HasHeir {
        /// Its name.
        archive: MachineName,
        /// Its heir's.
        heir: MachineName,
    },
    /// The bytes are not a record.
    #[error("an entry in the list of members is malformed ({0}), so it was ignored")]
    Malformed(&'static str),
    /// The format is newer than this program.
    #[error(
        "a newer blindmesh has changed the list of members, and this one cannot read that; upgrade blindmesh on this machine"
    )]
    UnknownVersion,
    /// The record is forged, damaged, or from another mesh.
    #[error(
        "an entry in the list of members has a bad signature, or belongs to another mesh, so it was ignored"
    )]
    BadSignature,
    /// The record came before its past.
    #[error(
        "an entry in the list of members rests on an earlier one, {0}, that this machine lacks; run `blindmesh sync`, and try again"
    )]
    MissingParent(RecordId),
    /// The author lacked the right, in the record's own past.
    #[error(
        "machine {0} is not an admin of this mesh, so nothing was changed; run this on an admin's laptop"
    )]
    NotAdmin(MachineId),
    /// Only the recovery key founds and restates.
    #[error("only this mesh's recovery key can do that, so nothing was changed; check the phrase")]
    NotRecoveryKey,
    /// A non-member offered only records whose authors are out too (rule 7).
    #[error(
        "these changes to the list of members were ignored, because neither their sender nor their author is a member"
    )]
    Unsponsored,
    /// The key was once removed, or left out by a restatement (rule 1).
    #[error(
        "the key of {0} was removed from this mesh for good, so it cannot be admitted; run `blindmesh request` on that machine again, in an empty folder"
    )]
    Barred(String),
    /// The key is already a member, in another role or under another name.
    #[error(
        "the key of {0} is already a member, in another way than this request asks; run `blindmesh request` on that machine again, in an empty folder"
    )]
    AlreadyMember(String),
    /// Objects live under their producer's name, so a name is never given twice.
    #[error(
        "the name {0} belongs, or once belonged, to another machine. If this gateway takes the place of that one, remove that one first, and then admit this one with `--replaces {0}`. Otherwise make a request with a new name"
    )]
    NameTaken(String),
    /// The same, for an analyst or an archive, which cannot take another's place.
    #[error(
        "the name {0} belongs, or once belonged, to another machine, and only a gateway can take over a name. Make a request with a new name"
    )]
    NameSpent(String),
    /// Only a gateway replaces another, and only one that is removed.
    #[error(
        "{0} cannot replace that machine. Both must be gateways, and the old one must have been removed and not replaced yet; `blindmesh members` shows how it stands"
    )]
    CannotReplace(String),
    /// No machine has this name or id.
    #[error("there is no machine called {0}: `blindmesh members` lists them")]
    UnknownName(String),
    /// Several keys have asked for this name, or served the station that has it. Each is described.
    #[error("more than one machine was admitted as {name}, or for that station, so say which: {}", .machines.join("; "))]
    AmbiguousName {
        /// The name.
        name: String,
        /// Each machine's name with its id, its role, its standing and who admitted it.
        machines: Vec<String>,
    },
    /// The record names a machine that its past never admitted.
    #[error("no machine {0} was ever admitted; `blindmesh members` lists them")]
    UnknownMachine(MachineId),
    /// Only analysts can be admins.
    #[error("{0} is not an analyst, so it cannot be an admin; admit it without `--admin`")]
    AdminNotAnalyst(String),
    /// A machine's or a site's name has the wrong shape.
    #[error(
        "{0:?} is not a valid name: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"
    )]
    BadName(String),
    /// An address has the wrong shape.
    #[error("{0:?} is not a valid address: use HOST:PORT")]
    BadAddress(String),
    /// Analysts have a sealing key, and nothing else does.
    #[error(
        "the request does not fit its role, since analysts and guests, and no others, have a key for reading; run `blindmesh request` again"
    )]
    WrongKeyForRole,
    /// The offer does not fit the machine.
    #[error("{0}")]
    BadOffer(&'static str),
    /// Not one of the roles.
    #[error("{0:?} is not a role: use gateway, archive, analyst or guest")]
    UnknownRole(String),
    /// A bound of [`crate::limits`] would be passed.
    #[error("the list of members has no room for more {0}, so nothing was changed")]
    Full(&'static str),
    /// The signer has used its share of the room for retractions.
    #[error(
        "the list of members has no room for so many more retractions by this admin, so nothing was changed. Each admin has an equal share of that room, and `blindmesh recover restate` adds to it"
    )]
    NoRoomToRetract,
    /// This is no pattern of stations' names.
    #[error(
        "{0:?} is not a pattern of stations. Give whole names with no slash, such as gauge-7, 'gauge-*' or 'weir-[1-4]', with commas between them"
    )]
    BadPattern(String),
    /// A guest's patterns are too long.
    #[error(
        "the patterns of stations may have {} characters in all: use * for names that are alike",
        crate::limits::MAX_PATTERN_BYTES
    )]
    TooManyPatterns,
    /// An admission would give the mesh this many members of a role, which is more than [`Role::most_members`].
    #[error(
        "a mesh can have at most {} {role}s{}, and this would make {count}, so nothing was changed; remove some first, or admit fewer",
        .role.most_members(),
        if .role.reads() { " (analysts and guests count together)" } else { "" }
    )]
    TooMany {
        /// The role.
        role: Role,
        /// How many would have it.
        count: usize,
    },
    /// Only the recovery key can sign on a full roster (rule 8).
    #[error(
        "the list of members is full, which only a stolen admin's laptop can cause, and nothing is sent until that is put right; run `blindmesh recover restate --without NAME`, with that laptop's name"
    )]
    Flooded,
    /// The request was cut short or altered.
    #[error("the request is damaged; run `blindmesh request` again, and copy the whole line")]
    DamagedRequest,
    /// The ticket was cut short or altered.
    #[error(
        "that is no ticket, or is damaged; copy the file that `blindmesh admit --out` wrote, or run that again"
    )]
    DamagedTicket,
}
