//! Ranges, folders and appended files, through the library that the front ends use.

use std::ops::Range;

use blindmesh_lab::harness;
use blindmesh_node::{Browse, Folder, Marks, Meta, NetOptions, Node, Options, Part, ReadError, Reader};

use crate::{Result, mesh, noise_bytes};

/// Moves a node into this process.
pub async fn adopt(process: &harness::Node) -> Result<Node> {
    process.stop();
    let node = Node::open(&Folder::new(process.dir()), Options::default()).await?;
    node.start(NetOptions::default()).await?;
    Ok(node)
}

pub async fn read(reader: &Reader, name: &str, range: Option<Range<u64>>) -> Result<Vec<u8>> {
    let file = reader.open(&name.into()).await?.despite_doubts();
    let (mut contents, mut bytes) = (file.read(range.unwrap_or(0..file.stat().size))?, Vec::new());
    while let Some(more) = contents.next().await? {
        bytes.extend(more);
    }
    Ok(bytes)
}

/// Every file and folder, fetched `limit` at a time.
async fn browse(reader: &Reader, prefix: &str, delimiter: Option<&str>, limit: usize) -> Result<Vec<String>> {
    let mut request =
        Browse { prefix: prefix.into(), delimiter: delimiter.map(Into::into), limit, ..Browse::default() };
    let mut entries = Vec::new();
    reader.check(prefix).await?;
    loop {
        let page = reader.browse(request.clone()).await?.despite_doubts();
        assert!(page.files.len() + page.folders.len() <= limit);
        entries.extend(page.files.into_iter().map(|file| file.name).chain(page.folders));
        request.after = page.next;
        if request.after.is_none() {
            entries.sort();
            return Ok(entries);
        }
    }
}

#[tokio::test]
async fn any_range_reads_as_written_and_costs_only_its_chunks() -> Result {
    const CHUNK: u64 = 64 << 10;
    let fleet = mesh(1, 3, 1)?;
    let bytes = noise_bytes(0, 4 << 20 | 17);
    fleet["gateway-0"].put("empty", b"")?;
    fleet["gateway-0"].put_replicated("large", &bytes)?;
    let analyst = adopt(&fleet["analyst-0"]).await?;
    let (reader, size) = (analyst.reader()?, bytes.len() as u64);

    for range in [0..1, 5..5, CHUNK - 1..CHUNK + 1, 3 * CHUNK..6 * CHUNK, 77..9 * CHUNK + 3, size - 20..size]
    {
        let expected = &bytes[range.start as usize..range.end as usize];
        assert_eq!(read(&reader, "gateway-0/large", Some(range)).await?, expected);
    }
    assert!(analyst.status().link.received < size / 2);
    assert!(read(&reader, "gateway-0/large", Some(1..size + 1)).await.is_err());
    assert_eq!(read(&reader, "gateway-0/empty", None).await?, b"");
    analyst.shutdown().await;
    Ok(())
}

#[tokio::test]
async fn pages_of_any_size_give_each_file_and_folder_once() -> Result {
    let fleet = mesh(2, 3, 1)?;
    let names = ["a", "a", "a.csv", "a/1", "a/2", "a/b/3", "b/\u{10ffff}/1", "b/\u{10ffff}x", "c"];
    fleet["gateway-0"].put_many(
        &["--wait", "--new-versions"],
        names.map(|name| (name.to_owned(), name)),
        drop,
    )?;
    fleet["gateway-1"].put_replicated("z", b"")?;
    let analyst = adopt(&fleet["analyst-0"]).await?;
    let reader = analyst.reader()?;

    let full = |names: &[&str]| names.iter().map(|name| format!("gateway-0/{name}")).collect::<Vec<_>>();
    for limit in [1, 2, 1000] {
        assert_eq!(browse(&reader, "", Some("/"), limit).await?, ["gateway-0/", "gateway-1/"]);
        assert_eq!(browse(&reader, "gateway-0/", None, limit).await?, full(&names[1..]));
        assert_eq!(
            browse(&reader, "gateway-0/", Some("/"), limit).await?,
            full(&["a", "a.csv", "a/", "b/", "c"])
        );
        assert_eq!(browse(&reader, "gateway-0/a/", Some("/"), limit).await?, full(&["a/1", "a/2", "a/b/"]));
    }
    assert_eq!(browse(&reader, "gateway-0/d", None, 10).await?, full(&[]));
    analyst.shutdown().await;
    Ok(())
}

#[tokio::test]
async fn an_appended_file_reads_whole_through_repeats_and_rotation_but_never_across_a_gap() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (gateway, analyst) = (adopt(&fleet["gateway-0"]).await?, adopt(&fleet["analyst-0"]).await?);
    let parts = [
        ("log", 1, 0, "ab"),
        ("log", 1, 2, "cd"),
        ("log", 1, 0, "abcde"),
        ("log.1", 1, 5, "f"),
        ("log", 2, 0, "new"),
        ("torn", 3, 0, "ab"),
        ("torn", 3, 4, "ef"),
    ];
    for (name, file, offset, text) in parts {
        // Each file has one history here, so an offset can stand for the bytes before it.
        let marks = Marks { before: offset, after: offset + text.len() as u64, follows_unmarked: false };
        let meta = Meta {
            part: Some(Part { file, offset, marks: Some(marks), ..Part::default() }),
            ..Meta::named(name)
        };
        gateway.save(meta, text.as_bytes()).await?;
    }
    gateway.sync().await?;
    analyst.sync().await?;
    let reader = analyst.reader()?;

    assert_eq!(read(&reader, "gateway-0/log.1", None).await?, b"abcdef");
    assert_eq!(read(&reader, "gateway-0/log.1", Some(1..6)).await?, b"bcdef");
    assert_eq!(read(&reader, "gateway-0/log", None).await?, b"new");
    assert_eq!(read(&reader, "gateway-0/torn", Some(4..6)).await?, b"ef");
    let torn = read(&reader, "gateway-0/torn", None).await.unwrap_err();
    assert!(
        matches!(torn.downcast_ref(), Some(ReadError::Incomplete { gap, .. }) if *gap == (2..4)),
        "{torn}"
    );

    let page = reader.browse(Browse { limit: 10, ..Browse::default() }).await?.despite_doubts();
    let sizes = page.files.into_iter().filter_map(|entry| Some(entry.answer.despite_doubts()?.size));
    assert_eq!(sizes.collect::<Vec<_>>(), [3, 6, 6]);
    tokio::join!(gateway.shutdown(), analyst.shutdown());
    drop((reader, analyst));

    for (flag, code, text) in [("--range=0-", 3, ""), ("--range=-2", 0, "ef"), ("--stale", 0, "abef")] {
        let output = fleet["analyst-0"].plain_command(["get", "gateway-0/torn", flag]).output()?;
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(code), text.as_bytes()), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("gap: bytes 2 to 4"), "{output:?}");
    }

    // What lies before the gap can be read whole, as a version of its own.
    let run = |args: [&str; 4]| fleet["analyst-0"].plain_command(args).output().map(|output| output.stdout);
    let versions = run(["ls", "--versions", "--json", "gateway-0/torn"])?;
    let earliest = versions.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap();
    let earliest: serde_json::Value = serde_json::from_slice(earliest)?;
    assert_eq!(run(["get", "gateway-0/torn", "--version", earliest["id"].as_str().unwrap()])?, b"ab");
    Ok(())
}

#[tokio::test]
async fn a_file_that_has_all_that_arrived_of_one_with_gaps_takes_its_place_in_a_listing() -> Result {
    const UNVOUCHED: u64 = 0xFF_FFFF << 40;
    let fleet = mesh(1, 3, 1)?;
    let gateway = adopt(&fleet["gateway-0"]).await?;
    // What arrived of the earlier file, the file that took its name, and whether the earlier stays listed.
    let torn = [(0, "ab"), (4, "ef"), (8, "i"), (9, "j")];
    let cases: [(&[_], _, _); 8] = [
        (&torn, "abcdefghijk", false),
        (&torn, "abcdefghij", false),
        (&torn[1..], "abcdefghijk", false),
        (&torn, "abcdefghi", true),
        (&torn, "abcdefgh?jk", true),
        (&torn, "abcd?fghijk", true),
        (&torn, "?bcdefghijk", true),
        (&[(0, "ab"), (4, "")], "abcde", true),
    ];
    for (case, (arrived, next, _)) in (1..).zip(cases) {
        let earlier = arrived.iter().map(|&(offset, text)| (case, offset, text));
        for (file, offset, text) in earlier.chain([(UNVOUCHED | case, 0, next)]) {
            let marks = Marks { before: offset, after: offset + text.len() as u64, follows_unmarked: false };
            let part = Part { file, offset, marks: Some(marks), ..Part::default() };
            let meta = Meta { part: Some(part), ..Meta::named(format!("log-{case}")) };
            gateway.save(meta, text.as_bytes()).await?;
        }
    }
    gateway.sync().await?;
    gateway.shutdown().await;

    for (case, (_, next, stays)) in (1..).zip(cases) {
        let name = format!("gateway-0/log-{case}");
        assert_eq!(fleet["analyst-0"].get(&name)?, next.as_bytes());
        let listed = fleet["analyst-0"].plain_command(["ls", "--stale", &name]).output()?;
        assert_eq!(String::from_utf8_lossy(&listed.stdout).contains('~'), stays, "{case}: {listed:?}");
    }
    Ok(())
}
