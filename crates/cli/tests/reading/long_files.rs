//! Files of very many parts, which a reader looks up a page at a time.

use std::fs;
use std::ops::Range;

use blindmesh_lab::harness::{self, Fleet};
use blindmesh_node::{Doubts, Marks, Meta, Part, ReadError};
use blindmesh_seal::ObjectId;

use crate::files::{adopt, read};
use crate::{Result, mesh};

const ROW_BYTES: u64 = 8;

fn rows(numbers: Range<u64>) -> String {
    numbers.map(|number| format!("{number:07}\n")).collect()
}

/// Saves each row as a part of its own, and returns their ids.
async fn save_rows(fleet: &Fleet, (name, file): (&str, u64), numbers: Range<u64>) -> Result<Vec<ObjectId>> {
    let gateway = adopt(&fleet["gateway-0"]).await?;
    let mut saving = Vec::new();
    for number in numbers {
        // The file has one history, so an offset can stand for the bytes before it.
        let offset = number * ROW_BYTES;
        let marks = Some(Marks { before: offset, after: offset + ROW_BYTES, follows_unmarked: false });
        let meta = Meta { part: Some(Part { file, offset, marks, ..Part::default() }), ..Meta::named(name) };
        let mut upload = gateway.upload()?;
        upload.write(rows(number..number + 1).as_bytes()).await?;
        saving.push(upload.finish(meta).await?);
    }
    let mut ids = Vec::new();
    for saved in saving {
        ids.push(saved.await?.id);
    }
    gateway.sync().await?;
    gateway.shutdown().await;
    Ok(ids)
}

fn run(node: &harness::Node, args: &[&str]) -> Result<String> {
    Ok(String::from_utf8(node.output(node.plain_command(args))?)?)
}

fn peak_kib(node: &harness::Node) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap()))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    Ok(peak.trim().trim_end_matches(" kB").parse()?)
}

#[tokio::test]
async fn an_analysts_memory_does_not_grow_with_a_files_parts() -> Result {
    // The reader's cache holds up to 64,000 parts, so even the short file must have more than that.
    let (fleet, few, many) = (mesh(1, 3, 1)?, 70_000, 340_000);
    let analyst = &fleet["analyst-0"];
    save_rows(&fleet, ("short", 1), 0..few).await?;
    save_rows(&fleet, ("long", 2), 0..many).await?;
    analyst.sync()?;
    // Filling the catalog is no part of this. A laptop does that at its first listing, and not in a sync.
    analyst.ls()?;
    analyst.stop();
    // glibc would come to keep large blocks in its heap, where their holes add some megabytes by chance.
    analyst.set_env("MALLOC_MMAP_THRESHOLD_", "131072");
    analyst.start()?;

    let peak_after = |name, parts| {
        assert!(run(analyst, &["get", name])? == rows(0..parts));
        assert_eq!(run(analyst, &["ls", "--versions", "--json", name])?.lines().count(), 1);
        assert_eq!(run(analyst, &["ls", "--objects", "--json", name])?.lines().count() as u64, parts);
        peak_kib(analyst)
    };
    let (short_kib, long_kib) = (peak_after("gateway-0/short", few)?, peak_after("gateway-0/long", many)?);
    println!("{short_kib} KiB, and then {long_kib} KiB");
    assert!(long_kib < short_kib + (16 << 10), "{short_kib} KiB, and then {long_kib} KiB");
    Ok(())
}

#[tokio::test]
async fn a_long_file_reads_as_written_in_every_way() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (analyst, name) = (&fleet["analyst-0"], "gateway-0/log");
    let [mirror, rescued, phrase] = ["mirror", "rescued", "phrase"].map(|it| fleet.root().join(it));
    let mirrored = || {
        run(analyst, &["get", "-r", "gateway-0/", "-o", mirror.to_str().unwrap()])?;
        anyhow::Ok(fs::read_to_string(mirror.join(name))?)
    };
    let ids = save_rows(&fleet, ("log", 1), 0..1500).await?;
    assert!(mirrored()? == rows(0..1500));

    // The copy now ends in the middle of a page, and is still only added to.
    let copy = fleet.root().join("link");
    fs::hard_link(mirror.join(name), &copy)?;
    save_rows(&fleet, ("log", 1), 1500..3500).await?;
    assert!(mirrored()? == rows(0..3500) && fs::read_to_string(copy)? == rows(0..3500));

    run(analyst, &["retract", &ids[1100].to_string()])?;
    let cut = rows(0..1100) + &rows(1101..3500);
    assert!(mirrored()? == cut);
    assert!(run(analyst, &["get", name, "--range", "8003-25004"])? == cut[8003..25005]);

    fleet["archive-0"].sync()?;
    fleet["archive-0"].stop();
    fs::write(&phrase, fleet.recovery_phrase())?;
    let [from, phrase, to] = [fleet["archive-0"].dir(), &phrase, &rescued].map(|it| it.to_str().unwrap());
    run(analyst, &["recover", "read", "--stale", "--from", from, "--phrase-file", phrase, "-o", to])?;
    assert!(fs::read_to_string(rescued.join(name))? == cut);
    Ok(())
}

#[tokio::test]
async fn a_long_file_whose_part_is_retracted_after_it_was_opened_fails_and_does_not_shift() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let ids = save_rows(&fleet, ("log", 1), 0..1500).await?;
    let analyst = adopt(&fleet["analyst-0"]).await?;
    let reader = analyst.reader()?;
    let file = reader.open(&"gateway-0/log".into()).await?.despite_doubts();

    let retraction = analyst.admin().plan_retraction(&[ids[5].to_string()], &mut Doubts::default()).await?;
    analyst.admin().retract(retraction, false).await?;
    let first = file.read(0..file.stat().size)?.next().await;
    assert!(matches!(first, Err(ReadError::Changed(_))), "{first:?}");
    assert!(read(&reader, "gateway-0/log", None).await? == (rows(0..5) + &rows(6..1500)).as_bytes());
    analyst.shutdown().await;
    Ok(())
}
