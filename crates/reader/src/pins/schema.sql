-- How far each walk has followed the store's arrivals, and for the pinned walk, under which prefixes and stations' names.
CREATE TABLE walks (walk INTEGER PRIMARY KEY, cursor BLOB NOT NULL, scope BLOB NOT NULL);

-- Batches that a walk has come to, and not yet kept.
CREATE TABLE owed (number INTEGER PRIMARY KEY AUTOINCREMENT, walk INTEGER NOT NULL, batch BLOB NOT NULL, UNIQUE (walk, batch));

-- A capsule with whatever opens it, as an archive sent them. `for_all` if the node keeps every byte.
CREATE TABLE capsules (id BLOB PRIMARY KEY, keyed BLOB NOT NULL, crc INTEGER NOT NULL, for_all INTEGER NOT NULL);

-- What is pinned, and the capsules that each needs.
CREATE TABLE objects (
    name    TEXT NOT NULL,
    id      BLOB NOT NULL,
    capsule BLOB NOT NULL,
    cover   BLOB,
    size    INTEGER NOT NULL,
    PRIMARY KEY (name, id, capsule)
) WITHOUT ROWID;

-- The growing files that have had a pinned name. All their parts are kept under it, whatever they were called at the time.
CREATE TABLE files (producer BLOB NOT NULL, file INTEGER NOT NULL, name TEXT NOT NULL, PRIMARY KEY (producer, file, name)) WITHOUT ROWID;

-- Their ciphertext, in blocks that each begin at a multiple of one size.
CREATE TABLE blocks (id BLOB NOT NULL, start INTEGER NOT NULL, crc INTEGER NOT NULL, bytes BLOB NOT NULL, UNIQUE (id, start));
