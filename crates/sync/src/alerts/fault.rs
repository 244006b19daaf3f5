//! Every fault that an operator is told of, with its cause and its cure.

use minicbor::{Decode, Encode};

/// Each row is `Name = number, "code", "cause", "cure";`.
macro_rules! faults {
    ($($name:ident = $number:literal, $code:literal, $cause:literal, $cure:literal;)*) => {
        /// A kind of alert. Its number is all that other machines are told, so no row names a file, and
        /// no number is used twice. One over 63 is never sent: it is for what each machine works out by itself.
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
        "this machine has been removed from the mesh, so it can neither send nor fetch",
        "Ask an admin why. If a thief removed it, the admin can bring it back with `blindmesh recover restate`.";
    Closed = 28, "closed",
        "this gateway has been closed: it has sent all that it saved, and saves no more",
        "If it is to be retired, an admin runs `blindmesh remove NAME --not-stolen`. If not, run `blindmesh close --undo`.";
    FolderGone = 7, "folder_gone",
        "the data folder was deleted, moved or replaced while the node ran, so nothing more is saved",
        "Stop the node, and start it again where its folder now is.";
    DiskFailed = 0, "disk_failed",
        "a write to the disk failed, so this machine stores nothing more",
        "Check the disk, and then restart the node.";
    DiskErrors = 8, "disk_errors",
        "the disk gives errors",
        "Check the disk, and who may write to the folder. This ends when the same work succeeds, or at a restart.";
    StoreStuck = 13, "store_stuck",
        "the node cannot rebuild its index, or cannot delete data that it no longer needs",
        "Check that the disk has room and can be written. The node tries again by itself.";
    BatchRefused = 9, "batch_refused",
        "the archives refuse this machine's new data, which stays on this machine",
        "Run `blindmesh status` on an archive. It shows the alert over_allowance or fork_refused, and what to do about that.";
    NotReplicating = 10, "not_replicating",
        "archives answer, but none of them gets this machine's data to three copies, so it stays on this machine",
        "Run `blindmesh status` on an archive. At least three must be running, have room, and be able to reach each other. If they are well, this machine's link is losing packets.";
    NoProgress = 63, "no_progress",
        "an archive is in reach, and yet this machine's sending or fetching has got no further for ten minutes",
        "Deal with any other alert first, here and on an archive. If there is none, keep the node's log, which `blindmesh diagnose STATION` fetches from a gateway, and restart it. Nothing is deleted meanwhile.";
    OtherVersion = 52, "other_version",
        "some machines run a release that cannot talk to this one",
        "Upgrade the older of the two. Whatever it has saved is kept, and is sent afterwards.";
    TooFewArchives = 11, "too_few_archives",
        "data is waiting to be copied, and the mesh has fewer than three archives",
        "Admit more archives. `blindmesh admit --help` says how.";
    RemovalUnstored = 44, "removal_unstored",
        "this machine heard of a removal and could not write that to its disk, so to be safe it sends nothing",
        "Make room, or replace the disk. If the node has restarted since, run `blindmesh sync`, or import a fresh courier's file.";
    RemovalAwaited = 53, "removal_awaited",
        "this machine has been shown a removal, and still lacks the changes to the roster before it, so to be safe it sends nothing",
        "Saving goes on, and this usually ends by itself. If it lasts, import a fresh courier's file here, or run `blindmesh recover restate` without any stolen laptop.";
    TooFewAnswer = 40, "too_few_answer",
        "too few of the archives have answered since this machine started. The rest could know of a removal, so to be safe it sends nothing",
        "Saving goes on. Bring back the archives that do not answer. If they are gone for good, run `blindmesh remove NAME` on an admin's laptop.";
    RosterFlooded = 45, "roster_flooded",
        "a stolen admin has made so many changes to the roster that a removal could be hidden among them, so nothing is sent",
        "Saving goes on. On an admin's laptop, run `blindmesh recover restate --without NAME`, with the stolen laptop's name.";
    Offline = 38, "offline",
        "this machine is offline: it reaches no archive, so it cannot tell whether the data is safe",
        "Check its network, and then the archives. Meanwhile, `blindmesh get --stale` reads what you have pinned.";
    BelowThree = 17, "below_three",
        "some objects are on fewer than three of the archives that answer, so another failure could lose them",
        "Bring back any archive that does not answer, and new copies are made without you. If some objects are gone for good, run `blindmesh write-off`.";
    SavedLost = 1, "saved_lost",
        "some saved objects rotted on the disk before they were sent",
        "A watched folder is saved again without you; `put` any other files again. Then run `blindmesh write-off`. Replace the card, but keep it until `blindmesh sync` has succeeded with it: files that are held back have no other copy, and need `blindmesh export`.";
    Cloned = 32, "cloned",
        "two copies of this machine's folder are both in use",
        "Find the other copy, and run `blindmesh sync` there. If it holds files back, `blindmesh export` them. Once that sync has succeeded, delete its folder, and enrol that machine under a new name. Then run `blindmesh sync` and `blindmesh write-off` here, in that order.";
    WatchGone = 2, "watch_gone",
        "the watched folder cannot be read, so new readings are not being saved",
        "Its status gives the reason, and `blindmesh diagnose STATION` fetches that to an admin's laptop. Mount the logger's card again, let the node's user read the folder, or correct the `watch` setting.";
    WatchUnsaved = 3, "watch_unsaved",
        "some files in the watched folder are not being saved",
        "Mend or move the files that its status names. `blindmesh diagnose STATION` fetches that to an admin's laptop.";
    ReleaseFailing = 64, "release_failing",
        "these gateways' upgraded program does not stay up, so their loggers' readings are not being saved",
        "Roll out a release that mends it, or sign the earlier programs with a higher serial. `blindmesh upgrade --status` shows how each stands.";
    NoData = 61, "no_data",
        "stations have sent no data for longer than is expected of them",
        "`blindmesh stations` shows for how long. If the gateway still checks in, look at the logger; if not, at its power and its radio. If the station is meant to be quiet, see `blindmesh expect --help`.";
    NotifyFailed = 62, "notify_failed",
        "messages about alerts cannot be delivered",
        "Check the `notify` setting, and try it with `blindmesh test-notify`. The messages are kept, and are sent when it works.";
    ListUnsettled = 57, "list_unsettled",
        "the mesh cannot settle its list of archives",
        "Bring back the archives that it waits for. If they are gone for good, run `blindmesh remove NAME --force` on an admin's laptop. If half are, run `blindmesh recover restate` without them.";
    QuorumAtRisk = 58, "quorum_at_risk",
        "dead archives count until they are removed, and removing them takes more than half",
        "Bring them back. If one is gone for good, run `blindmesh remove NAME` on an admin's laptop while that still works.";
    HoldersDark = 18, "holders_dark",
        "these archives do not answer",
        "Look at each. The others make new copies if they can. If one is gone for good, admit another, and then run `blindmesh remove NAME`.";
    CannotVouch = 33, "cannot_vouch",
        "this archive has restarted, and too few others answer for it to learn what is announced; these are dark",
        "Bring them back. If one is gone for good, run `blindmesh remove NAME --force` on an admin's laptop.";
    AuditFailed = 19, "audit_failed",
        "these archives could not produce data that they claim to have, so their copies are not counted",
        "Run `blindmesh verify` on each. If you cannot log in to one, remove it.";
    Overclaim = 36, "overclaim",
        "these archives claim more data than their room could hold, which would keep others from making copies of it",
        "Run `blindmesh verify` on each. If you cannot log in to one, remove it.";
    SharesChanging = 34, "shares_changing",
        "the archives' shares are changing",
        "If an admin of yours did this, nothing is wrong, and it ends within 30 days. Otherwise remove the stolen laptop and the archives that it admitted, and run `blindmesh copies` again.";
    KeepsPart = 37, "keeps_part",
        "this gateway is set to keep others' objects, but it gets only a part of them, since it hears one archive at a time and the archives keep shares",
        "Its own data is not affected. Run it with `--keep own`. For a whole copy, use an archive that declares no room, or a laptop.";
    RoomLow = 35, "room_low",
        "the archives are running out of room",
        "Admit more archives. Or give one a larger disk, and admit a new request of its with a greater `--room`.";
    SlowArchive = 54, "slow_archive",
        "an archive held up this machine's data and gave no reason, and another then took it at speed",
        "Nothing is lost, and this ends within an hour. Its status names the archive, and `blindmesh diagnose STATION` fetches that. Look at its line, and remove it if that is well.";
    OneSite = 25, "one_site",
        "all the archives that answer are at one site, so one fire could destroy every copy",
        "Bring back an archive at another site, or admit one.";
    ForkRefused = 26, "fork_refused",
        "too many copies of one machine's folder have each sent different data, so its new data is refused",
        "If it was stolen, remove it. Otherwise its folder is being reset at each boot: put that on a disk that lasts, stop its node, move `data` out of the folder, and save again what was waiting.";
    ListFull = 60, "list_full",
        "this archive's list of what it holds is full, so other archives cannot copy or count some objects",
        "Nothing is lost. The list grows each time that a gateway is restored or copied, and a thief can fill it on purpose. Remove any of these machines that is stolen.";
    DiskFull = 4, "disk_full",
        "the disk is full, so this machine takes no more data",
        "What it has is safe. Make room, and the node carries on without a restart.";
    Damaged = 5, "damaged",
        "some data on this disk is damaged",
        "Wait for good copies to be fetched from other archives. If this keeps happening, replace the disk.";
    Uninvited = 59, "uninvited",
        "this guest's invitation has expired, or has lapsed with the admin who gave it, so it can read nothing",
        "Ask an admin to run `blindmesh admit --role guest` again. If it should not have expired, check this machine's clock.";
    AwaitsKeys = 55, "awaits_keys",
        "this guest lacks the keys to some of its stations' data, so reads of those stations fail",
        "Ask an analyst to run `blindmesh sync`, or to leave `blindmesh run` going.";
    FalseManifest = 56, "false_manifest",
        "a librarian's manifest is false, so this laptop no longer goes by it",
        "If that laptop may be stolen, `blindmesh remove` it. Otherwise end its work with `blindmesh librarian dismiss`, and appoint another.";
    CatalogBehind = 20, "catalog_behind",
        "this laptop cannot update its list of the files' names, so it may not find the newest files",
        "Check that the disk has room and can be written. The node tries again by itself.";
    CannotAccept = 12, "cannot_accept",
        "other machines cannot connect to this one",
        "If an address is named, bring it up or free its port, and the node takes it by itself. If a client's clock is, set that. Otherwise raise the node's limit on open files, or free some memory.";
    NotDialled = 50, "not_dialled",
        "no machine reaches this archive at its address, so gateways and laptops cannot use it",
        "Open its port in the firewall, and check `listen`. If it has moved, run `blindmesh request --address HOST:PORT` on it, and admit that.";
    KeysLost = 43, "keys_lost",
        "every archive has lost the keys to some data, which only the recovery phrase opens now",
        "Run `blindmesh recover keys` on an admin's laptop.";
    NoKey = 29, "no_key",
        "no laptop has a current key for the mesh",
        "Run `blindmesh sync` on an admin's laptop, which makes one. No other laptop can. If reads then say that no key opens some files, run `blindmesh recover keys` there.";
    KeysStuck = 27, "keys_stuck",
        "this analyst cannot make or pass on keys, so others may be unable to read",
        "Check that the disk has room and can be written. If the alert then stays, restart the node.";
    PinsBehind = 39, "pins_behind",
        "some of what is pinned has not been fetched, so it cannot be read offline yet",
        "Run `blindmesh sync` while you have a network, and check that the disk has room. A guest also needs an analyst's laptop to sync.";
    SuspectCap = 21, "suspect_cap",
        "so much suspect data has come from these removed machines that no more is taken",
        "If you know that the data is honest, run `blindmesh vouch NAME` on an admin's laptop.";
    VoidMembers = 22, "void_members",
        "these machines' admission does not count, because their admin was being removed as it admitted them",
        "Check that each is yours, and then run `blindmesh readmit NAME`.";
    UnknownMembers = 42, "unknown_members",
        "these machines were admitted by an admin that was removed before it had told anybody, so nothing that they save is taken",
        "Check that each is yours, and then admit its request again. This ends a day after a machine's last call.";
    RemovalUnheard = 41, "removal_unheard",
        "these gateways had not heard of a removal when they were last seen, over a day ago, so the removed machine may be able to read what they send",
        "See that each can reach an archive of yours, or import a fresh courier's file there. If one is gone, remove it.";
    OverAllowance = 49, "over_allowance",
        "these machines are sending more than their allowance, so their new data is refused, and stays with them",
        "If one is stolen, remove it. Otherwise raise its allowance on an admin's laptop, as in `blindmesh allow 500GB NAME`.";
    UnaccountedMembers = 46, "unaccounted_members",
        "these machines were admitted by an admin that has since been removed, so they could be a thief's",
        "Check each with `blindmesh members`, and remove any that is not yours. Then run `blindmesh keep --admitted-by NAME`, with that admin's name.";
    DoubtedRemoval = 47, "doubted_removal",
        "an admin that you shut out with `recover restate` had removed these machines, perhaps with good reason",
        "For each, run `blindmesh remove NAME` if it should be out, or `blindmesh keep NAME` if not. They may be out until you do. `blindmesh keep --doubted` keeps all the gateways and archives that are left.";
    TheftUnanswered = 51, "theft_unanswered",
        "nobody has said whether these removed machines were stolen, so whatever a thief sent before the removal reads as true",
        "For each, run `blindmesh remove NAME --trust-before TIME` with the time of the theft, or `blindmesh remove NAME --not-stolen`.";
    ContestedName = 48, "contested_name",
        "two machines were given the same name, so nothing can be read under it",
        "Remove the machine that should not have the name. Or give the name to one of them with `blindmesh keep NAME~ID`. If a gateway may belong to a station, give its true one with `blindmesh keep STATION/NAME~ID`, even if it has been removed.";
    BudgetSpent = 6, "budget_spent",
        "this month's budget for the link is spent, so no data is sent until next month",
        "Saving goes on. To send sooner, run `blindmesh set STATION monthly-budget=SIZE` on an admin's laptop.";
    BudgetKept = 15, "budget_kept",
        "bulky files are not being sent, since the rest of this month's budget is kept for small ones",
        "Saving goes on, and sending them resumes next month at the latest. To send them sooner, use a courier, or run `blindmesh set STATION monthly-budget=SIZE` on an admin's laptop.";
    SentWhole = 14, "sent_whole",
        "a large file was uploaded again through S3, and each such upload crosses the radio whole",
        "Have its program write it to a watched folder, from which only changes are sent. This ends at a restart, or with `blindmesh write-off`.";
    ColdStoreDown = 23, "cold_store_down",
        "objects cannot be moved to the bucket, or read from it",
        "Check the bucket and its credentials, or this disk if a file is named. Nothing is lost meanwhile.";
    Unsure = 31, "unsure",
        "this node cannot tell yet whether all is well",
        "Leave `blindmesh run` going, and ask again in a minute. Or ask an archive.";
    Stopped = 24, "stopped",
        "this node is not running, so it cannot tell whether all is well",
        "Start it with `blindmesh run`, or with `systemctl start blindmesh` on a server.";
}

impl Fault {
    fn bit(self) -> u64 {
        1_u64.checked_shl(self as u32).unwrap_or(0)
    }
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
        self.0 & fault.bit() != 0
    }

    /// The worst first.
    pub fn iter(self) -> impl Iterator<Item = Fault> {
        Fault::ALL.iter().copied().filter(move |&fault| self.contains(fault))
    }
}

impl FromIterator<Fault> for Faults {
    fn from_iter<I: IntoIterator<Item = Fault>>(faults: I) -> Self {
        Self(faults.into_iter().fold(0, |bits, fault| bits | fault.bit()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_fault_fits_in_a_report_and_is_in_the_handbook() {
        let handbook = include_str!("../../../../docs/OPERATIONS.md");
        let sent = Fault::ALL.iter().copied().filter(|&it| it != Fault::ReleaseFailing);
        assert!(Fault::ALL.iter().copied().collect::<Faults>().iter().eq(sent));
        for code in Fault::ALL.iter().map(|fault| fault.code()) {
            assert!(handbook.contains(&format!("| `{code}` |")), "docs/OPERATIONS.md lacks {code}");
        }
    }
}
