//! Why an act of administration was refused.

use std::path::PathBuf;

use blindmesh_roster::{MachineName, Role, StationName};
use blindmesh_seal::{BatchId, ObjectId};

use super::Unclear;

/// Why an act of administration was refused. Nothing has changed after any of these, unless it says so.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum AdminError {
    /// `retire` was run elsewhere than on an archive.
    #[error(
        "`retire` is run on the archive that is to go, and this machine is none. To retire any other, an admin runs `blindmesh remove NAME --not-stolen`"
    )]
    NoArchiveToRetire,
    /// The machine is no other archive.
    #[error("{0} cannot be the heir: name another archive that is a member")]
    NoHeir(MachineName),
    /// Two seats in one hand count as one.
    #[error("{0} has a seat already: name an archive that has none, such as the one that replaces this")]
    HeirHasSeat(MachineName),
    /// A will is of an archive that the removal does not name.
    #[error("one will is of {0}, which you are not removing")]
    WillOfAnother(MachineName),
    #[error("{} already holds the keys of the {role} {name}: choose another --dir", path.display())]
    HasIdentity { path: PathBuf, role: Role, name: String },
    #[error("this machine belongs to another mesh: to join this one, make a request in another --dir")]
    OtherMesh,
    #[error("this ticket does not admit {0}: run `blindmesh admit` on this machine's request")]
    NotInTicket(String),

    #[error("{0} is not an admin of this mesh: run this on an admin's laptop")]
    NotAdmin(String),
    #[error("there are no requests in that: each machine prints its own with `blindmesh request`")]
    NoRequests,
    /// Fewer than three archives make no list.
    #[error(
        "a mesh is founded with at least three archives, and there are requests of only {0}, so nothing was changed"
    )]
    TooFewFirstArchives(usize),
    /// There are more lines than any mesh could admit.
    #[error("there are {count} requests, and a mesh can have at most {} {role}s, so nothing was changed", .role.most_members())]
    TooManyRequests {
        /// How many.
        count: usize,
        /// The role that they were to get.
        role: Role,
    },
    #[error("request {number}: {source}")]
    BadRequest { number: usize, source: blindmesh_roster::Error },
    #[error("{name} asks for the role {asked}, and not {expected}: admit each role on its own")]
    WrongRole { name: String, asked: Role, expected: Role },
    #[error(
        "the requests of {0} and {1} differ and have one key, so nothing was changed. If they are of two machines whose folders were copied from one image, run `blindmesh request` on each again, in an empty folder"
    )]
    OneKey(String, String),

    #[error(
        "that would leave no admin, so that only the recovery phrase could change the list of members: admit another first, or add --force"
    )]
    LastAdmin,
    #[error(
        "that would leave only {0} of the three archives that new data needs to be safe, so nothing was removed. Admit another first, or add --force if this one is a thief's"
    )]
    TooFewArchives(usize),
    #[error("{0} is not one of the mesh's archives, so it has nothing to drain")]
    NothingToDrain(MachineName),
    #[error(
        "that would leave only {0} archives to take its data, and each object needs three: admit another first"
    )]
    TooFewToDrainTo(usize),
    #[error(
        "{0} objects would be left with fewer than three live copies: keep those archives until the others have filled, which `blindmesh drain NAME --wait` or `blindmesh sync` on each waits for, or add --force"
    )]
    TooFewCopies(u64),
    #[error(
        "too few archives answer to tell what those hold, so their copies cannot be counted: reach more of them first, or add --force"
    )]
    UncountedCopies,
    #[error(
        "too few archives answer to warn other admins of this removal, so nothing was removed: reach more of them first, or add --force"
    )]
    NoticeUnheard,
    #[error(
        "{admin} is removing {archive}, so nothing was removed here: try again once that has ended. If that command was cut short, `blindmesh drain {archive} --undo` ends the wait"
    )]
    OtherRemoval { admin: MachineName, archive: MachineName },
    #[error(
        "{admin} may have signed the removal of {archives}, and it is not safe for these to go at the same time, so nothing was removed. Run `blindmesh sync` on {admin}, and `blindmesh drain NAME --undo` there for one that is still a member. Or remove {archives} first"
    )]
    RemovalInDoubt { admin: MachineName, archives: String },
    #[error(
        "these archives do not answer, so their copies cannot be counted: {}. Three such, with any that were forced out before, may hold a write that no other knows of. Bring some back first, or add --force",
        .0.join(", ")
    )]
    Unheard(Vec<String>),
    #[error(
        "some data may be sealed only to {0}, and would then take the recovery phrase to read. Run `blindmesh sync` on an admin's laptop and then on {0}, until `status` shows 0 to rewrap, and try again with a link. Or add --force, and run `blindmesh recover keys` afterwards"
    )]
    LastToOpen(String),
    #[error(
        "unsent data of {gateways} may be sealed only to {laptops}, and would then take the recovery phrase to read. Let each gateway sync, or carry a courier's file there and back, or remove one that has never been used. Then run `blindmesh sync` on {laptops}, until `status` shows 0 to rewrap, and try again with a link. Or add --force, and run `blindmesh recover keys` once that data has arrived"
    )]
    LastToOpenBacklog { laptops: String, gateways: String },
    #[error(
        "these gateways are not closed, so each may have the only copies of files that it saved since it was last heard: {0}. Run `blindmesh close` on each, and try again. If one is dead or out of reach, add --unclosed, and keep its card"
    )]
    Unclosed(String),
    #[error(
        "that would leave no live archive with an address, so that no machine could reach any other: admit and start one first, or add --force"
    )]
    LastAddress,
    #[error(
        "{name} last said that it has {objects} unsent objects, of which it has the only copies. Sync it first, or carry them with `blindmesh export` and `import`. If they are gone for good, add --force"
    )]
    Unsent { name: String, objects: u64 },
    #[error(
        "a laptop that removes itself cannot say what stays trusted, so all that {0} wrote would become suspect. Run this on another admin's laptop. Or add --force, and have that admin run `blindmesh vouch {0}`"
    )]
    RetiringItself(String),
    #[error(
        "{0} took another gateway's place on the word of an admin that this laptop cannot account for, so it may be a thief's. If it is honest, run `blindmesh keep {0}` first. If not, give --trust-nothing in place of --not-stolen"
    )]
    MayBePlanted(String),
    #[error(
        "too few archives would be left answering to hand the list over, since these do not, or cannot write to their disks: {}. Bring them back, or remove them all with --force",
        .0.join(", ")
    )]
    NoQuorum(Vec<String>),
    #[error(
        "half of the archives on the list would be gone, and nothing could be read with certainty until `blindmesh recover restate`: start or readmit others first, or add --force"
    )]
    HalfWouldGo,
    #[error(
        "{0} signed for objects that no live archive has, and their last copy could go with this removal: see `blindmesh status` there, or add --force"
    )]
    LastToHold(MachineName),
    #[error(
        "this laptop has not read all that {0} wrote before that, and no archive in reach gives it the rest. Try again with a link; or use --trust-nothing now, and `blindmesh vouch` later"
    )]
    Unread(MachineName),
    #[error("{} were removed, but not the rest: {why}", removed.join(", "))]
    PartlyRemoved { removed: Vec<String>, why: Box<AdminError> },
    #[error("no gateway or archive owes its place to that admin alone, so there is nothing to remove")]
    NothingLeft,
    #[error("only one gateway can replace another: admit it on its own")]
    ReplacingMany,
    #[error("a guest needs --stations, and no other role takes it")]
    StationsAreForGuests,
    #[error("{0} is out of the mesh, and only `blindmesh readmit` or a restatement can bring it back")]
    NotKeepable(MachineName),
    #[error(
        "{0} was admitted under several names, and a thief may have chosen one: say which is right, as NAME~ID"
    )]
    SeveralNames(MachineName),
    #[error(
        "{name} was admitted for the stations {stations}, and a thief may have chosen one: say which is right, as STATION/{name}"
    )]
    SeveralStations { name: MachineName, stations: String },
    #[error("{0} is not at that station: see `blindmesh members`")]
    OtherStation(MachineName),
    #[error(
        "{0} was put out of the mesh while you were asked, so nothing was changed: see `blindmesh members`"
    )]
    WentMeanwhile(String),
    #[error(
        "{0} is already removed: to trust less of it, add --trust-before; to trust more, run `blindmesh vouch`"
    )]
    AlreadyRemoved(String),
    #[error("{0} is a member, so all its objects are trusted already")]
    StillMember(String),
    #[error(
        "this laptop knows no object {object} from {name}: `blindmesh ls --objects {station}/` lists them"
    )]
    NotItsObject { object: ObjectId, name: MachineName, station: StationName },
    #[error(
        "this laptop knows no batch {batch} from {name}: run `blindmesh sync`, and copy the whole of the id"
    )]
    NotItsBatch { batch: BatchId, name: MachineName },
    #[error("it is not clear what to trust of {name}: {why}")]
    Unclear { name: MachineName, why: Unclear },
    #[error("a laptop cannot keep deeds while it removes itself: run this on another admin's")]
    KeepingOwnDeeds,
    #[error(
        "several machines list the object {0}, and all but one are thieves' copies: retract it by its name"
    )]
    SharedId(ObjectId),
    #[error(
        "{0} has the rows that one card added to a file with which another went on, so to retract it would hide both: \
         retract its rows by their ids, which `blindmesh ls --objects` gives"
    )]
    Branch(String),
    #[error(
        "{0} only records that {1} was renamed or touched, so to retract it would hide no row. Give that name to hide the whole file, \
         or the ids of its wrong rows, which `blindmesh ls --objects` gives"
    )]
    Hollow(ObjectId, String),
    #[error("{0} is not an admin's laptop. Every read takes a librarian's word, so only an admin can be one")]
    LibrarianNotAdmin(String),
    #[error("{0} is not retracted: `blindmesh ls --versions` marks what is")]
    NotRetracted(String),

    #[error("that is the recovery phrase of another mesh, so nothing was changed: check the words")]
    WrongPhrase,
    #[error("{} holds no roster of this phrase's mesh: check the folder, and the phrase", .0.display())]
    NoRosterIn(PathBuf),
    #[error("{0} is not an analyst: run this on a laptop, or make one with `blindmesh recover join`")]
    NotAnalyst(String),
    #[error("{0} cannot be both kept and left out: give it to --keep or to --without")]
    KeptAndLeftOut(MachineName),
    #[error(
        "the machines that you leave out removed these, perhaps rightly and before the theft: {}. Add a --without for each that must stay out, and --undo-removals to bring back the rest",
        .0.join(", ")
    )]
    WouldReturn(Vec<String>),
    #[error(
        "what was saved so far is recovered, but gateways still seal to a key that {0} made and nobody has: remove {0}, and run this again"
    )]
    KeyOfNobody(MachineName),
}
