//! Reading and following files whose parts arrive in any order, under any names, and cut anywhere.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use blindmesh_node::{Browse, Priority, ReadError};

use crate::following::Running;
use crate::*;

const TEXT: &str = "one\ntwo\nsix\nten\n";
const SENT_LOGS: [Priority; 3] = [Priority::High, Priority::Normal, Priority::Low];

/// A part: its file's key, its name, and its bytes of the text.
type Piece<'a> = (u64, &'a str, Range<usize>);

struct Scene {
    fleet: Fleet,
    bookmarks: BTreeMap<String, String>,
    ends: u64,
}

impl Scene {
    fn new() -> Result<Self> {
        Ok(Self { fleet: Fleet::running(BINARY, 1, 3, 1)?, bookmarks: BTreeMap::new(), ends: 0 })
    }

    fn laptop(&self) -> &Node {
        &self.fleet["analyst-0"]
    }

    fn save(&self, text: &str, pieces: &[Piece]) -> Result<Vec<ObjectId>> {
        self.save_each(pieces.iter().map(|piece| (Priority::Normal, text, piece.clone())))
    }

    fn save_each<'a>(
        &self,
        pieces: impl Iterator<Item = (Priority, &'a str, Piece<'a>)>,
    ) -> Result<Vec<ObjectId>> {
        as_node(&self.fleet["gateway-0"], async |node| {
            let mut ids = Vec::new();
            for (log, text, (file, name, bytes)) in pieces {
                let mark = |at: usize| {
                    Marks::ending((at as u64) << 16, at > 0 && !text[..at].ends_with(['\n', '\r']))
                };
                let marks =
                    Marks { before: mark(bytes.start), after: mark(bytes.end), follows_unmarked: false };
                let (offset, displaces) = (bytes.start as u64, Some(blindmesh_seal::Displaces::Log));
                let part = Part { file, offset, marks: Some(marks), displaces, ..Part::default() };
                let priority = Some(log);
                let mut upload = node.upload()?;
                upload.write(text[bytes].as_bytes()).await?;
                ids.push(
                    upload.finish(Meta { part: Some(part), priority, ..Meta::named(name) }).await?.await?.id,
                );
            }
            Ok(ids)
        })
    }

    /// The ended rows that a new follower of `in/` prints, from where the last one stopped.
    fn follow(&mut self) -> Result<Vec<String>> {
        let ends = SENT_LOGS.map(|log| {
            self.ends += 1;
            (log, 1000 + self.ends, format!("in/end-{}", self.ends))
        });
        self.save_each(ends.iter().map(|(log, file, name)| (*log, "end\n", (*file, &**name, 0..4))))?;
        let input = self.fleet.root().join("bookmarks");
        fs::write(&input, String::from_iter(self.bookmarks.values().cloned()))?;
        let mut command = self.laptop().command(["tail", "--follow", "--all", "--bookmarks", "-", "*/in/"]);
        command.stdin(fs::File::open(input)?);
        let (follower, mut rows, mut ends) = (Running::start(command)?, Vec::new(), 0);
        loop {
            let line = follower.next()?;
            if let Some(station) = line["station"].as_str() {
                self.bookmarks.insert(station.to_owned(), line.to_string());
                if ends == SENT_LOGS.len() {
                    return Ok(rows);
                }
            } else if line["row"] == "end" {
                ends += 1;
            } else if line["ended"] == true {
                rows.push(line["row"].as_str().unwrap().to_owned());
            }
        }
    }

    fn after(&mut self, pieces: &[Piece]) -> Result<String> {
        self.save(TEXT, pieces)?;
        Ok(self.follow()?.join(" "))
    }
}

#[test]
fn a_file_is_followed_through_its_rotation_whichever_part_comes_first() -> Result {
    let mut scene = Scene::new()?;
    assert_eq!(scene.after(&[(1, "in/a", 0..4), (1, "a.1", 4..4), (1, "a.1", 4..8)])?, "one two");
    assert_eq!(scene.after(&[(1, "a.2", 8..8), (1, "a.2", 8..12), (2, "b.1", 4..8)])?, "six");
    assert_eq!(scene.after(&[(2, "b.1", 4..4), (3, "c", 0..4), (3, "c.1", 4..4), (3, "c.1", 4..8)])?, "");
    assert_eq!(scene.after(&[(2, "in/b", 0..4), (2, "b.1", 8..12)])?, "two one six");
    Ok(())
}

#[test]
fn a_file_that_is_moved_in_brings_each_earlier_row_once_however_late() -> Result {
    let mut scene = Scene::new()?;
    assert_eq!(scene.after(&[(1, "new", 4..8), (1, "in/a", 8..8)])?, "two");
    assert_eq!(scene.after(&[(1, "new", 0..4)])?, "one");
    assert_eq!(scene.after(&[(1, "in/b", 8..8)])?, "");
    assert_eq!(scene.after(&[(1, "in/b", 8..12)])?, "six");
    Ok(())
}

#[test]
fn the_rest_of_a_row_waits_for_its_start_and_holds_up_no_other() -> Result {
    let mut scene = Scene::new()?;
    assert_eq!(scene.after(&[(1, "in/a", 6..12)])?, "six");
    assert_eq!(scene.after(&[(1, "in/a", 0..6), (1, "in/a", 12..16)])?, "one two ten");
    Ok(())
}

#[test]
fn zeros_and_carriage_returns_cost_no_row() -> Result {
    let mut scene = Scene::new()?;
    scene.save("one\rt\0o\r\nsix\r", &[(1, "in/a", 0..8), (1, "in/a", 8..13)])?;
    assert_eq!(scene.follow()?, ["one", "t\0o", "six"]);
    assert_eq!(run(scene.laptop(), &["tail", "-n", "1", "gateway-0/in/a"])?, "gateway-0/in/a  six\n");
    Ok(())
}

#[test]
fn rows_whose_retraction_is_undone_are_printed_then() -> Result {
    let mut scene = Scene::new()?;
    let ids =
        scene.save(TEXT, &[(1, "in/a", 0..4), (2, "in/b", 0..12), (1, "in/a", 4..8), (2, "in/b", 12..16)])?;
    let retracted = [("gateway-0/in/a".to_owned(), "one two"), (ids[3].to_string(), "ten")];
    for (what, _) in &retracted {
        run(scene.laptop(), &["retract", what])?;
    }
    assert_eq!(scene.after(&[])?, "one two six");
    for (what, rows) in retracted {
        run(scene.laptop(), &["retract", "--undo", &what])?;
        assert_eq!(scene.after(&[])?, rows);
    }
    Ok(())
}

#[test]
fn all_gives_the_history_that_an_earlier_follower_skipped() -> Result {
    let mut scene = Scene::new()?;
    scene.save(TEXT, &[(1, "in/a", 0..8)])?;
    let mut command =
        scene.laptop().command(["tail", "--follow", "-n", "0", "--bookmarks", "-", "gateway-0/in/"]);
    command.stdin(std::process::Stdio::null());
    scene.bookmarks.insert("gateway-0".to_owned(), Running::start(command)?.next()?.to_string());
    assert_eq!(scene.follow()?, ["one", "two"]);
    Ok(())
}

#[test]
fn too_few_last_rows_beside_a_gap_are_a_lack() -> Result {
    let scene = Scene::new()?;
    scene.save(TEXT, &[(1, "a", 0..4), (1, "a", 12..16)])?;
    assert!(failure(scene.laptop(), &["tail", "-n", "2", "gateway-0/a"], 3)?.contains("ten"));
    for flag in ["-n1", "--stale"] {
        assert_eq!(run(scene.laptop(), &["tail", flag, "gateway-0/a"])?, "gateway-0/a  ten\n");
    }
    Ok(())
}

#[test]
fn a_whole_name_at_one_station_is_still_the_start_of_names_at_another() -> Result {
    let fleet = Fleet::running(BINARY, 2, 3, 1)?;
    fleet["gateway-0"].put_replicated("level", b"1\n")?;
    fleet["gateway-1"].put_replicated("level/a", b"2\n")?;
    assert_eq!(run(&fleet["analyst-0"], &["tail", "*/level"])?, "gateway-0/level  1\ngateway-1/level/a  2\n");
    Ok(())
}

#[test]
fn a_page_fails_if_a_file_has_moved_onto_the_one_before_and_for_no_other_news() -> Result {
    let scene = Scene::new()?;
    scene.save(TEXT, &[(1, "b", 0..4), (2, "m", 0..8), (3, "n", 0..12)])?;
    let browse = |request: &Browse| {
        as_node(scene.laptop(), async |node| {
            let reader = node.reader()?;
            reader.check("").await?;
            Ok(reader.browse(request.clone()).await.map(|it| it.despite_doubts()))
        })
    };
    let first = Browse { limit: 1, ..Browse::default() };
    let second = first.following(&browse(&first)??).unwrap();
    scene.save(TEXT, &[(1, "b", 4..16), (4, "a", 0..0), (3, "z", 12..12)])?;
    assert_eq!(browse(&second)??.files[0].name, "gateway-0/m");
    scene.save(TEXT, &[(2, "archive/m", 8..8)])?;
    assert!(matches!(browse(&second)?, Err(ReadError::MovedMeanwhile)));
    Ok(())
}

#[test]
fn a_copy_that_any_laptop_made_follows_its_file_out_of_the_pattern_and_is_made_whole() -> Result {
    let mut scene = Scene::new()?;
    let (other, folder) = (new_laptop(&mut scene.fleet)?, scene.fleet.root().join("mirror"));
    let words = ["get", "-r", "*/level.csv", "-o", folder.to_str().unwrap()];
    scene.save(TEXT, &[(1, "level.csv", 0..4)])?;
    blindmesh_lab::harness::wait_until("its keys", || Ok(run(&other, &words).is_ok()))?;
    scene.save(TEXT, &[(1, "level.csv", 4..12), (1, "level.csv.1", 12..12), (1, "level.csv.1", 12..16)])?;
    scene.save("new\n", &[(2, "level.csv", 0..4)])?;
    run(scene.laptop(), &words)?;
    assert_eq!(fs::read_to_string(folder.join("gateway-0/level.csv.1"))?, TEXT);
    assert_eq!(fs::read_to_string(folder.join("gateway-0/level.csv"))?, "new\n");
    Ok(())
}

#[test]
fn with_no_link_everything_at_hand_counts_as_arrived() -> Result {
    let scene = Scene::new()?;
    scene.save(TEXT, &[(1, "a", 0..4)])?;
    run(scene.laptop(), &["pin", "gateway-0/"])?;
    scene.fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    assert!(
        run(scene.laptop(), &["ls", "--arrived-since", "1d", "--stale", "--no-wait"])?
            .contains("gateway-0/a")
    );
    Ok(())
}

#[test]
fn each_version_is_printed_though_it_equals_the_one_before() -> Result {
    let mut scene = Scene::new()?;
    let row = "2026-01-01,tip,0.2";
    for _ in 0..3 {
        scene.fleet["gateway-0"].put_replicated("in/tip", format!("{row}\n").as_bytes())?;
    }
    assert_eq!(scene.follow()?, [row; 3]);
    Ok(())
}

#[test]
fn a_version_gives_only_the_rows_that_the_table_gains_and_another_name_may_be_another_gauge() -> Result {
    let mut scene = Scene::new()?;
    for (name, minutes, due) in [
        ("in/day", "12", "12"),
        ("in/day", "123", "3"),
        ("in/day", "234", "4"),
        ("in/day", "234", ""),
        ("in/day", "2356", "56"),
        ("in/another", "23567", "23567"),
        ("in/stuck", "00", "00"),
        ("in/stuck", "000", "0"),
    ] {
        let rows =
            |minutes: &str| Vec::from_iter(minutes.chars().map(|it| format!("2026-01-01 00:0{it},0.2")));
        scene.fleet["gateway-0"].put_replicated(name, (rows(minutes).join("\n") + "\n").as_bytes())?;
        assert_eq!(scene.follow()?, rows(due));
    }
    Ok(())
}

#[test]
fn a_file_is_followed_though_its_bookmark_has_dropped_its_move() -> Result {
    let mut scene = Scene::new()?;
    let mut after = |folders: [&str; 2], bytes: Range<usize>| {
        let names = Vec::from_iter((0..200).map(|number| format!("{}/{number}", folders[number % 2])));
        scene.after(&Vec::from_iter((0..).zip(&names).map(|(file, name)| (file, &**name, bytes.clone()))))
    };
    assert_eq!(after(["in", "out"], 0..4)?, ["one"; 100].join(" "));
    for (folder, at, row) in [("old", 4, "two"), ("older", 8, "six")] {
        assert_eq!(after([folder; 2], at..at)?, "");
        assert_eq!(after([folder; 2], at..at + 4)?, [row; 100].join(" "));
    }
    Ok(())
}

#[test]
fn last_rows_that_are_too_long_to_hold_are_all_given() -> Result {
    let scene = Scene::new()?;
    let rows = Vec::from_iter((0..20_000).map(|number| format!("{number:01000}\n")));
    scene.fleet["gateway-0"].put_replicated("wide", rows.concat().as_bytes())?;
    let printed = run(scene.laptop(), &["tail", "-n", "19000", "gateway-0/wide"])?;
    assert!(printed.replace("gateway-0/wide  ", "") == rows[1000..].concat());
    Ok(())
}

#[test]
fn a_lapsed_cut_off_of_one_station_stops_no_other() -> Result {
    let mut fleet = Fleet::running(BINARY, 2, 3, 1)?;
    let second = fleet.add(Role::Analyst);
    fleet.admit(&fleet["analyst-0"], std::slice::from_ref(&second), true)?;
    let (first, old) = (&fleet["analyst-0"], &fleet["gateway-0"]);
    [first, &second, first, &second].into_iter().try_for_each(|laptop| laptop.sync().map(drop))?;
    // A cut-off falls between batches, so the first part leaves before the second is saved.
    let trusted = save_parts(old, "a", TEXT, Some(0..4))?[0].to_string();
    save_parts(old, "a", TEXT, Some(4..8))?;
    fleet["gateway-1"].put_replicated("level", b"1.42\n")?;
    run(first, &["remove", "gateway-0", "--yes"])?;
    second.sync()?;
    run(&second, &["remove", "gateway-0", "--yes", "--trust-through", &trusted])?;
    first.sync()?;
    run(first, &["remove", second.name(), "--yes", "--not-stolen"])?;
    assert!(run(first, &["ls", "--arrived-since", "1d"])?.contains("gateway-1/level"));
    Running::start(first.command(["tail", "--follow", "*/lev*"]))?.expect_rows(&["1.42"])
}

#[test]
fn whatever_the_order_a_follower_gets_just_the_rows_of_the_files_that_have_had_a_followed_name() -> Result {
    let mut scene = Scene::new()?;
    let log_of = |bytes: &Range<usize>| SENT_LOGS[(bytes.start + 2 * bytes.len()) % 3];
    for round in 0..4 {
        let mut noise = blake3::Hasher::new().update(&[round]).finalize_xof();
        let mut below = |bound: usize| {
            let mut bytes = [0; 2];
            noise.fill(&mut bytes);
            usize::from(u16::from_le_bytes(bytes)) % bound
        };
        let (mut parts, mut due) = (Vec::new(), BTreeSet::new());
        for file in (0..12).map(|number| 100 * u64::from(round) + number) {
            let text = String::from_iter((0..8).map(|row| format!("{file},{row}\n")));
            let (mut is_in, mut at, mut moves) = (below(2) == 0, 0, 0);
            while at < text.len() {
                let has_moved = at > 0 && below(4) == 0;
                if has_moved {
                    (is_in, moves) = (below(3) == 0, moves + 1);
                }
                let name = format!("{}/{file}.{moves}", if is_in { "in" } else { "out" });
                let end = text.len().min(at + 1 + below(14));
                parts.extend(has_moved.then(|| (text.clone(), file, name.clone(), at..at)));
                parts.push((text.clone(), file, name, at..end));
                due.extend(text.lines().filter(|_| is_in).map(str::to_owned));
                at = end;
            }
        }
        let mut printed = Vec::new();
        while !parts.is_empty() {
            // They are saved as they are to arrive. So each log keeps its order, and no rows are saved before the move that they follow.
            let some = Vec::from_iter((0..parts.len().min(25)).map(|_| {
                let mut drawn = below(parts.len());
                while let Some(earlier) = parts[..drawn].iter().position(|(_, file, _, bytes)| {
                    *file == parts[drawn].1 && (bytes.is_empty() || log_of(bytes) == log_of(&parts[drawn].3))
                }) {
                    drawn = earlier;
                }
                parts.remove(drawn)
            }));
            scene.save_each(some.iter().map(|(text, file, name, bytes)| {
                (log_of(bytes), &**text, (*file, &**name, bytes.clone()))
            }))?;
            printed.extend(scene.follow()?);
        }
        printed.sort();
        assert_eq!(printed, Vec::from_iter(due), "round {round}");
    }
    Ok(())
}
