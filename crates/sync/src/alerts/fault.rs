//! Every fault that an operator is told of, with its cause and its cure.

use minicbor::{Decode, Encode};

/// Each row is `Name = number, "code", "cause", "cure";`.
macro_rules! faults {
    ($($name:ident = $number:literal, $code:literal, $cause:literal, $cure:literal;)*) => {
        /// A kind of alert. Its number is all that other machines are told, so no row names a file, and
        /// no number is used twice or is over 63.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Fault {
            $(#[doc = $cause] $name = $number,)*
        }

        impl Fault {
            /// The worst first.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// Its name in `status --json`, and in docs/OPERATIONS.md.
            pub fn code(self) -> &'static str {
                match self { $(Self::$name => $code),* }
            }

            /// What is wrong.
            pub fn cause(self) -> &'static str {
                match self { $(Self::$name => $cause),* }
            }

            /// What to do about it, on the machine that has it.
            pub fn cure(self) -> &'static str {
                match self { $(Self::$name => $cure),* }
            }
        }
    };
}

faults! {
    Removed = 16, "removed",
        "this machine is out of the mesh",
        "Ask an admin.";
    FolderGone = 7, "folder_gone",
        "the data folder was deleted, moved or replaced while the node ran, so nothing more is saved",
        "Stop the node, and start it again where its folder now is.";
    DiskFailed = 0, "disk_failed",
        "a write to the disk failed",
        "Check the disk, and restart the node.";
    DiskErrors = 8, "disk_errors",
        "the disk gives errors",
        "Check the disk, and who may write to the folder. This ends when the same work succeeds, or at a restart.";
    StoreStuck = 13, "store_stuck",
        "the index cannot be rebuilt, or old data cannot be dropped",
        "Check that the disk has room and can be written. The node tries again by itself.";
    BatchRefused = 9, "batch_refused",
        "archives refuse this machine's objects, as they do beyond its allowance, or once its folder has been put back to one image 32 times",
        "If an archive has the alert over_allowance, raise that, and nothing is lost. If it has fork_refused, keep this folder on a disk that outlives a boot; then stop it, move `data` aside, and save again what was waiting.";
    NotReplicating = 10, "not_replicating",
        "archives answer, but one after another fails to replicate this machine's objects",
        "Run `blindmesh status` on an archive. Three must be live, have room, and reach each other.";
    OtherVersion = 52, "other_version",
        "members speak another version of the protocol, so nothing is exchanged with them",
        "Upgrade the older side. Whatever it has saved is kept, and is sent afterwards.";
    TooFewArchives = 11, "too_few_archives",
        "objects are waiting, and the mesh has fewer than three archives",
        "Admit more: blindmesh admit --help";
    RemovalUnstored = 44, "removal_unstored",
        "a removal is not on the disk, so nothing is published or exported",
        "Make room, or replace the disk. If the node has restarted since, sync it, or import a fresh roster.";
    RosterFlooded = 45, "roster_flooded",
        "a stolen admin has flooded the roster, so nothing is published or exported",
        "On an admin's laptop: blindmesh recover restate --without NAME";
    Offline = 38, "offline",
        "this machine is offline: it reaches no archive, and so cannot count copies",
        "Check its link. If that works, look at the archives. Meanwhile: blindmesh get --stale";
    BelowThree = 17, "below_three",
        "objects have fewer than three live copies",
        "Bring dark archives back. For what is gone for good: blindmesh write-off";
    SavedLost = 1, "saved_lost",
        "saved objects rotted before they were sent",
        "Replace the card, and save again what you still have. Then: blindmesh write-off";
    Cloned = 32, "cloned",
        "two copies of this machine's folder are publishing in turn",
        "Find the other, delete its folder, and enrol it afresh. Then: blindmesh write-off";
    WatchGone = 2, "watch_gone",
        "the watched folder cannot be read",
        "Mount the logger's card again, or correct the `watch` setting.";
    WatchUnsaved = 3, "watch_unsaved",
        "files in the watched folder are not being saved",
        "Mend or move the files that `blindmesh status` names on that machine.";
    NoData = 61, "no_data",
        "stations have sent no data for longer than is expected of them",
        "`blindmesh stations` shows for how long. If the gateway still checks in, look at the logger; if not, at its power and its radio. If the station is meant to be quiet: blindmesh expect --help";
    NotifyFailed = 62, "notify_failed",
        "nobody is being told of alerts",
        "Check the `notify` setting, and try it: blindmesh test-notify. The messages are kept, and tried again.";
    HoldersDark = 18, "holders_dark",
        "archives are dark",
        "Look at each. If one is gone for good, admit another, and remove it.";
    AuditFailed = 19, "audit_failed",
        "archives claim what they cannot produce",
        "Run `blindmesh verify` on each. If one is not yours to look at, remove it.";
    OneSite = 25, "one_site",
        "every live archive is at one site, so one fire could take every copy",
        "Bring back, or admit, an archive somewhere else.";
    ForkRefused = 26, "fork_refused",
        "a machine has written too many rival histories, and its latest is refused",
        "Look for a folder that is put back at each boot. If the machine was stolen, remove it.";
    ListFull = 60, "list_full",
        "this archive's list of what it holds is full, so other archives cannot copy or count some objects",
        "Nothing is lost. Restoring or cloning a gateway lengthens the list, and so can a thief: remove any stolen machine.";
    DiskFull = 4, "disk_full",
        "the disk is full, so this node takes and signs nothing more",
        "Make room. The node resumes by itself.";
    Damaged = 5, "damaged",
        "batches on the disk are damaged",
        "Wait for good copies to be fetched. If it keeps coming back, replace the disk.";
    CatalogBehind = 20, "catalog_behind",
        "the catalog of names cannot be brought up to date",
        "Check that the disk has room and can be written. The node tries again by itself.";
    CannotAccept = 12, "cannot_accept",
        "connections cannot be accepted",
        "Raise the node's limit on open files, or free some memory.";
    KeysStuck = 27, "keys_stuck",
        "this analyst cannot make or pass on keys, so others may be unable to read",
        "Check that the disk has room and can be written, and restart the node.";
    PinsBehind = 39, "pins_behind",
        "not all that is pinned can be read with no link yet",
        "Run `blindmesh sync` with a link, and check that the disk has room.";
    SuspectCap = 21, "suspect_cap",
        "a removed machine's late objects are no longer taken",
        "If they are honest: blindmesh vouch NAME";
    VoidMembers = 22, "void_members",
        "machines are out, because their admin was being removed as it admitted them",
        "Check that each is yours. Then: blindmesh readmit NAME";
    OverAllowance = 49, "over_allowance",
        "producers are beyond their allowance, so their new objects are declined",
        "If one is stolen, remove it. If it is honest: blindmesh allow SIZE NAME";
    UnaccountedMembers = 46, "unaccounted_members",
        "machines that a removed admin admitted are still members",
        "Check that each is yours, and remove the rest. Then: blindmesh keep --admitted-by NAME";
    DoubtedRemoval = 47, "doubted_removal",
        "an admin that a restatement left out had removed machines, perhaps rightly",
        "For each: blindmesh remove NAME, or blindmesh keep NAME. An analyst is out until you do.";
    ContestedName = 48, "contested_name",
        "names were given twice at once, so nothing is read under them",
        "Remove the machine that should not have the name, or give it to the other: blindmesh keep NAME~ID";
    BudgetSpent = 6, "budget_spent",
        "this month's byte budget is spent, so until next month only roster news and alerts are exchanged",
        "Raise `monthly-budget`, or wait for the next month. Saving goes on.";
    ColdStoreDown = 23, "cold_store_down",
        "objects cannot be moved to the bucket, or read from it",
        "Check the bucket and its credentials, or this disk if a file is named. Nothing is lost meanwhile.";
    Stopped = 24, "stopped",
        "this node is not running, so it cannot tell whether all is well",
        "Start it: blindmesh run";
}

/// A set of faults. It takes a byte on the wire for the commonest, and a fault that only a later version
/// knows is passed on unread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Faults(u64);

impl Faults {
    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether it has this one.
    pub fn contains(self, fault: Fault) -> bool {
        self.0 & (1 << fault as u8) != 0
    }

    /// The worst first.
    pub fn iter(self) -> impl Iterator<Item = Fault> {
        Fault::ALL.iter().copied().filter(move |&fault| self.contains(fault))
    }
}

impl FromIterator<Fault> for Faults {
    fn from_iter<I: IntoIterator<Item = Fault>>(faults: I) -> Self {
        Self(faults.into_iter().fold(0, |bits, fault| bits | (1 << fault as u8)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_fault_fits_in_a_report_and_is_in_the_handbook() {
        let handbook = include_str!("../../../../docs/OPERATIONS.md");
        assert!(Fault::ALL.iter().copied().collect::<Faults>().iter().eq(Fault::ALL.iter().copied()));
        for code in Fault::ALL.iter().map(|fault| fault.code()) {
            assert!(handbook.contains(&format!("| `{code}` |")), "docs/OPERATIONS.md lacks {code}");
        }
    }
}
