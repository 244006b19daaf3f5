//! Every fault that an operator is told of, with its cause and its cure.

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
    DiskFailed = 0, "disk_failed",
        "a write to the disk failed",
        "Check the disk, and restart the node.";
    BelowThree = 17, "below_three",
        "objects have fewer than three live copies",
        "Bring dark archives back. For what is gone for good: blindmesh write-off";
    SavedLost = 1, "saved_lost",
        "saved objects rotted before they were sent",
        "Replace the card, and save again what you still have. Then: blindmesh write-off";
    WatchGone = 2, "watch_gone",
        "the watched folder cannot be read",
        "Mount the logger's card again, or correct the `watch` setting.";
    WatchUnsaved = 3, "watch_unsaved",
        "files in the watched folder are not being saved",
        "Mend or move the files that `blindmesh status` names on that machine.";
    HoldersDark = 18, "holders_dark",
        "archives are dark",
        "Look at each. If one is gone for good, admit another, and remove it.";
    AuditFailed = 19, "audit_failed",
        "archives claim what they cannot produce",
        "Run `blindmesh verify` on each. If one is not yours to look at, remove it.";
    DiskFull = 4, "disk_full",
        "the disk is full",
        "Make room. The node resumes by itself.";
    Damaged = 5, "damaged",
        "batches on the disk are damaged",
        "Wait for good copies to be fetched. If it keeps coming back, replace the disk.";
    CatalogBehind = 20, "catalog_behind",
        "the catalog of names cannot be brought up to date",
        "Check that the disk has room and can be written. The node tries again by itself.";
    SuspectCap = 21, "suspect_cap",
        "a removed machine's late objects are no longer taken",
        "If they are honest: blindmesh vouch NAME";
    VoidMembers = 22, "void_members",
        "machines are out, because their admin was being removed as it admitted them",
        "Check that each is yours. Then: blindmesh readmit NAME";
    BudgetSpent = 6, "budget_spent",
        "this month's byte budget is spent",
        "Raise `monthly-budget`, or wait for the next month. Saving goes on.";
    ColdStoreDown = 23, "cold_store_down",
        "the bucket is out of reach, so old objects cannot be served or new ones moved",
        "Check the bucket and its credentials. Nothing is lost meanwhile.";
    Stopped = 24, "stopped",
        "this node is not running, so it cannot tell whether all is well",
        "Start it: blindmesh run";
}
