//! No log or journal is laid beside a later version of its database.

use std::fs;

use crate::field::*;

#[test]
fn a_side_file_leaves_a_mirror_once_its_database_is_put_without_it() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let (card, mirror) = (mesh.root().join("card"), mesh.root().join("mirror"));
    let pairs = [
        ("a.db", "a.db-wal"),
        ("b.db", "b.db-journal"),
        ("c.duckdb", "c.duckdb.wal"),
        ("field", "field-journal"),
    ];
    let put_and_mirror = || -> Result<_> {
        gateway.output(gateway.command(["put", "--wait", &card.join(".").to_string_lossy()]))?;
        let got = attempt(analyst, &["get", "-r", "gateway-0/", "-o", &mirror.to_string_lossy()])?;
        assert!(got.status.success(), "{got:?}");
        Ok((
            pairs.map(|(_, side)| mirror.join("gateway-0").join(side).exists()),
            String::from_utf8_lossy(&got.stderr).into_owned(),
        ))
    };
    let write =
        |name: &str, byte| fs::write(card.join(name), vec![byte; if name == "field" { 100 } else { 4096 }]);
    fs::create_dir(&card)?;
    for (database, side) in pairs {
        write(side, 1).and_then(|()| write(database, 1))?;
    }
    assert_eq!(put_and_mirror()?, ([true; 4], String::new()));

    for (database, side) in pairs {
        write(database, 2).and_then(|()| fs::remove_file(card.join(side)))?;
    }
    let (are_there, said) = put_and_mirror()?;
    assert_eq!(
        (are_there, said.matches("an earlier version of its database").count()),
        ([false, false, false, true], 3)
    );
    Ok(())
}
