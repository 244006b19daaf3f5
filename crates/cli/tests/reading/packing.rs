//! What is saved is packed unasked, and nobody who reads it can tell.

use std::fs;

use blindmesh_lab::harness::Node;
use blindmesh_lab::sensor::Set;
use serde_json::Value;

use crate::files::{adopt, read};
use crate::{Result, mesh, noise_bytes};

const BLOCK: usize = 128 << 10;

/// The size that a node lists for its only object.
fn listed_size(node: &Node) -> Result<Value> {
    Ok(node.json::<Value>(&["ls", "--stale"])?["size"].take())
}

#[test]
fn rows_take_a_fifth_of_their_bytes_and_come_back_whole() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let rows = Set::Toa5.excerpt(1, 29_000);
    let saved = fleet["gateway-0"].put_replicated("mast.dat", &rows)?;

    assert!(fleet["analyst-0"].get("gateway-0/mast.dat")? == rows);
    assert_eq!(saved.size, 29_000);
    assert_eq!(listed_size(&fleet["analyst-0"])?, 29_000);
    assert!(fleet["gateway-0"].get_raw(saved.id)?.len() < 29_000 / 5);
    Ok(())
}

#[test]
fn a_laptop_reads_and_lists_what_it_has_packed_and_not_yet_sent() -> Result {
    let fleet = mesh(0, 3, 1)?;
    (0..3).for_each(|number| fleet[&*format!("archive-{number}")].kill());
    let rows = Set::Schwingbach.excerpt(1, 9 * BLOCK + 5);
    let saved = fleet["analyst-0"].put("weather.csv", &rows)?;

    assert!(fleet["analyst-0"].get(saved.id)? == rows);
    assert!(fleet["analyst-0"].get_raw(saved.id)?.len() < rows.len() / 2);
    assert_eq!(listed_size(&fleet["analyst-0"])?, rows.len());
    Ok(())
}

#[test]
fn a_gateway_that_is_told_not_to_compress_does_not() -> Result {
    let fleet = mesh(1, 3, 1)?;
    fleet["gateway-0"].stop();
    fs::write(fleet["gateway-0"].dir().join("config.toml"), "no_compress = true\n")?;
    fleet["gateway-0"].put("mast.dat", &Set::Toa5.excerpt(1, 29_000))?;
    assert_eq!(listed_size(&fleet["gateway-0"])?, 29_000);
    Ok(())
}

#[tokio::test]
async fn any_range_of_a_packed_file_costs_only_its_blocks() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let rows = Set::Toa5.excerpt(1, 10 * BLOCK);
    let bytes = [noise_bytes(0, BLOCK + 7), rows.clone(), noise_bytes(1, 60 * BLOCK), rows].concat();
    let stored = fleet["gateway-0"].put_replicated("mixed", &bytes)?;
    let stored = fleet["gateway-0"].get_raw(stored.id)?.len() as u64;
    let analyst = adopt(&fleet["analyst-0"]).await?;
    let (reader, size) = (analyst.reader()?, bytes.len());

    for range in [0..1, 5..5, 2 * BLOCK - 1..2 * BLOCK + 1, 77..9 * BLOCK + 3, size - 20..size] {
        let read = read(&reader, "gateway-0/mixed", Some(range.start as u64..range.end as u64)).await?;
        assert!(read == bytes[range]);
    }
    let before = analyst.status().link.received;
    assert!(before < stored / 4);
    assert!(read(&reader, "gateway-0/mixed", None).await? == bytes);
    assert!(analyst.status().link.received - before < stored + stored / 20, "no chunk is fetched twice");
    analyst.shutdown().await;
    Ok(())
}

#[tokio::test]
async fn pictures_shrink_and_come_back_whole_or_in_ranges_though_one_is_cut_short() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/workloads/sensor/pictures");
    let pictures =
        ["colour", "grey", "restarts", "scans"].map(|name| fs::read(format!("{folder}/{name}.jpg")));
    let pictures = pictures.into_iter().collect::<std::io::Result<Vec<_>>>()?;
    let bytes = [&pictures[0][..5000], &noise_bytes(0, 90_000), &pictures[1..].concat()[..]].concat();
    let saved = fleet["gateway-0"].put_replicated("film.mjpeg", &bytes)?;
    let stored = fleet["gateway-0"].get_raw(saved.id)?.len();
    assert!(stored - 90_000 < (bytes.len() - 90_000) * 9 / 10, "{stored} of {}", bytes.len());

    let analyst = adopt(&fleet["analyst-0"]).await?;
    let reader = analyst.reader()?;
    for range in [0..bytes.len(), 700..701, BLOCK - 9..BLOCK + 9] {
        let read = read(&reader, "gateway-0/film.mjpeg", Some(range.start as u64..range.end as u64)).await?;
        assert!(read == bytes[range]);
    }
    analyst.shutdown().await;
    Ok(())
}
