//! Record framing.

use blindmesh_store::MemDisk;
use blindmesh_store::log::{HEADER_BYTES, Log};

use crate::fixture::noise;

fn payloads(log: &Log) -> Vec<Vec<u8>> {
    log.reader(0, u64::MAX).map(|record| record.unwrap().payload.to_vec()).collect()
}

fn write(disk: &MemDisk, payloads: &[Vec<u8>]) -> (Log, u64) {
    let log = Log::create(disk, "logs", 0).unwrap();
    let records: Vec<(u8, &[u8])> = payloads.iter().map(|payload| (1, &payload[..])).collect();
    let end = log.append(0, &records).unwrap();
    (log, end)
}

#[test]
fn any_flipped_bit_costs_only_its_own_record() {
    let disk = MemDisk::new();
    let written: Vec<_> = (0..3).map(|seed| noise(seed, 30)).collect();
    let (log, end) = write(&disk, &written);
    for bit in 0..end * 8 {
        disk.flip_bit(&log.name().path("logs"), bit);
        let mut expected = written.clone();
        expected.remove((bit / 8 / (HEADER_BYTES + 30)) as usize);
        assert_eq!(payloads(&log), expected, "bit {bit}");
        disk.flip_bit(&log.name().path("logs"), bit);
    }
}

#[test]
fn a_record_is_found_wherever_it_lies_after_long_damage() {
    for len in (256 << 10) - 30..(256 << 10) + 30 {
        let disk = MemDisk::new();
        let (log, _) = write(&disk, &[vec![0; len], vec![5; 10]]);
        disk.flip_bit(&log.name().path("logs"), 0);
        assert_eq!(payloads(&log), [vec![5; 10]], "after {len} bytes");
    }
}

#[test]
fn a_record_planted_inside_a_payload_is_not_believed() {
    // The attacker knows the format and the very offset, but not this log's marker.
    let forgery = Log::create(&MemDisk::with_seed(1), "logs", 0).unwrap();
    let end = forgery.append(HEADER_BYTES, &[(1, b"planted")]).unwrap();
    let planted = forgery.file().read_at(HEADER_BYTES, end as usize).unwrap().to_vec();

    let disk = MemDisk::with_seed(2);
    let (log, _) = write(&disk, &[planted, b"honest".to_vec()]);
    disk.flip_bit(&log.name().path("logs"), 0);
    assert_eq!(payloads(&log), [b"honest"]);
}

#[test]
fn a_record_that_lands_at_the_wrong_offset_is_not_believed() {
    let (log, end) = write(&MemDisk::new(), &[b"once".to_vec()]);
    log.file().write_at(end, &[&log.file().read_at(0, end as usize).unwrap()]).unwrap();
    assert_eq!(payloads(&log), [b"once"]);
}
