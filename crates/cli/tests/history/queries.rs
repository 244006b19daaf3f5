//! S3, the other views of `ls` and a folder that is kept current all go by a manifest, and give what a whole catalog does.

use crate::following::Running;
use crate::librarians::new_librarian;
use crate::*;

const DAYS: usize = 8;
/// A listing of the whole station costs more than this. One leaf's batches cost less, even if each is asked for twice.
const WHOLE_BYTES: u64 = DAYS as u64 * DAY_BYTES;

const S3_CALLS: &str = r#"
import boto3, botocore, hashlib, sys
s3 = boto3.client("s3", "us-east-1", endpoint_url=sys.argv[1], aws_access_key_id=sys.argv[2], aws_secret_access_key=sys.argv[3])
bucket = {"Bucket": "blindmesh"}
day = bucket | {"Key": "gateway-0/2026/01/02.csv"}
head = s3.head_object(**day)
print(head["ETag"], hashlib.md5(s3.get_object(**day, IfUnmodifiedSince=head["LastModified"])["Body"].read()).hexdigest())
print(s3.get_object(**day, IfModifiedSince=head["LastModified"], Range="bytes=0-19")["Body"].read())
print([page["Contents"] for page in s3.get_paginator("list_objects_v2").paginate(**bucket, MaxKeys=3)])
print(s3.list_objects_v2(**bucket, Delimiter="/")["CommonPrefixes"], s3.list_object_versions(**bucket)["Versions"])
"#;

fn through_s3(laptop: &Node) -> Result<String> {
    let (keys, log): (Value, _) = (laptop.json(&["s3-credentials"])?, laptop.log());
    let line = log.lines().rfind(|line| line.contains("serving S3")).unwrap();
    let mut python =
        std::process::Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python"));
    python
        .env_clear()
        .args(["-c", S3_CALLS])
        .args(line.split([' ', '=', '"']).find(|it| it.starts_with("http://127.")));
    let Output { status, stdout, stderr } =
        python.args(["access_key", "secret_key"].map(|it| keys[it].as_str().unwrap())).output()?;
    anyhow::ensure!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    Ok(String::from_utf8(stdout)?)
}

#[test]
fn no_way_of_reading_lists_a_whole_history_even_on_a_laptop_that_has_not_heard_of_the_librarian() -> Result {
    let mut fleet = mesh_with_history(1, DAYS)?;
    let (laptop, whole) =
        (fleet.enrol(Role::Analyst, 1)?.remove(0), fleet.enrol(Role::Analyst, 1)?.remove(0));
    let librarian = new_librarian(&mut fleet)?;
    fleet["gateway-0"].sync()?;
    for text in [b"old", b"new"] {
        fleet["gateway-0"].put_replicated("state", text)?;
    }
    run(&librarian, &["librarian", "update"])?;
    assert_eq!(run(&laptop, &["ls", "--names", "--json"])?.lines().count(), DAYS + 1);
    let listed = walkdir::WalkDir::new(laptop.data_dir().join("segments")).into_iter().flatten();
    assert!(listed.flat_map(|it| it.metadata()).map(|it| it.len()).sum::<u64>() < DAY_BYTES);

    whole.add_flags(["--keep", "catalog"]);
    for node in [&laptop, &whole] {
        node.add_flags(["--s3", "0"]);
        node.start()?;
    }
    let (said, bytes) = received_during(&laptop, || through_s3(&laptop))?;
    assert_eq!(said, through_s3(&whole)?);
    assert!(bytes < DAY_BYTES, "{bytes}");

    let mirror = fleet.root().join("mirror");
    let ((), bytes) = received_during(&laptop, || {
        let words = ["get", "-r", "--follow", "gateway-0/s", "-o", mirror.to_str().unwrap()];
        let follower = Running::start(laptop.command(words))?;
        assert_eq!(follower.next()?["name"], "gateway-0/state");
        fleet["gateway-0"].put_replicated("summary", b"1")?;
        assert_eq!(follower.next()?["name"], "gateway-0/summary");
        Ok(())
    })?;
    assert!(bytes < DAY_BYTES, "{bytes}");

    for (view, prefix, lines) in
        [("--versions", "gateway-0/", DAYS + 3), ("--objects", "gateway-0/2026/01/02", ROWS_A_DAY)]
    {
        let (words, without_copies) = (["ls", "--json", view, prefix], |text: &str| {
            Vec::from_iter(text.split(',').filter(|field| !field.starts_with("\"copies\""))).concat()
        });
        let (said, bytes) = cost_of(&laptop, &words)?;
        assert!(said.lines().count() == lines && bytes < WHOLE_BYTES, "{view}: {bytes}: {said:.500}");
        assert!(without_copies(&said) == without_copies(&run(&whole, &words)?), "{view}");
    }
    laptop.sync()?;
    assert!(run(&laptop, &["ls", "--json", "gateway-0/state"])?.contains("\"copies\":3"));
    Ok(())
}

#[test]
fn a_file_that_was_just_read_is_not_fetched_again_and_the_disk_has_none_of_it() -> Result {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (laptop, mut noise) = (&fleet["analyst-0"], vec![0; 400_000]);
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let id = fleet["gateway-0"].put_replicated("noise", &noise)?.id;
    assert!(laptop.get("gateway-0/noise")? == noise);
    // The reply to a hedged request may still be on its way.
    while received_during(laptop, || Ok(laptop.sync()?))?.1 >= 20_000 {}
    let (again, bytes) = received_during(laptop, || Ok(laptop.get("gateway-0/noise")?))?;
    assert!(again == noise && bytes < 100_000, "{bytes}");

    let ciphertext = fleet["archive-0"].get_raw(id)?;
    laptop.stop();
    for file in walkdir::WalkDir::new(laptop.dir()) {
        let kept = std::fs::read(file?.path()).unwrap_or_default();
        assert!(
            [&noise, &ciphertext].iter().all(|it| memchr::memmem::find(&kept, &it[1000..1032]).is_none())
        );
    }
    Ok(())
}
