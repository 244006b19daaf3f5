# card57: camera with no clock makes a confirmed picture vanish

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A confirmed picture leaves the listing, and is "not found". Only `ls --versions` has it.

**What it takes.** A camera with no clock deletes its oldest picture and takes another while the gateway is off. The inode is used again.

**What it breaks.** Q154, P60, P32, P29.

**Cause, from reading that commit.** `matching/following.rs:375` trusts equal birth times, even a constant.

**A fix to try.** Trust no round birth time when the bytes differ.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
