//! What a disk keeps, loses and leaves behind.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use blindmesh_links::Disk;

const SIZE_BYTES: u64 = 64 << 20;

fn with_folder(test: impl FnOnce(&Path)) {
    match Disk::check_available() {
        Ok(()) => test(&tempfile::tempdir().unwrap().path().join("disk")),
        Err(error) => blindmesh_links::skip_test(error),
    }
}

fn mounts_on(path: &Path) -> usize {
    fs::read_to_string("/proc/mounts").unwrap().matches(path.to_str().unwrap()).count()
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_drops_the_rest() {
    with_folder(|path| {
        let mut disk = Disk::create(path, SIZE_BYTES).unwrap();
        let log = path.join("log");
        for cuts in 1..=3 {
            let mut file = File::options().create(true).append(true).open(&log).unwrap();
            file.write_all(b"synced").unwrap();
            file.sync_all().unwrap();
            file.write_all(b"unsynced").unwrap();
            fs::write(path.join("never synced"), b"anything").unwrap();
            drop(file);
            disk.cut_power().unwrap();
            assert_eq!(fs::read_to_string(&log).unwrap(), "synced".repeat(cuts));
            assert!(!path.join("never synced").exists());
        }
    });
}

#[test]
fn a_disk_comes_back_although_another_program_has_copied_the_machines_mounts() {
    with_folder(|path| {
        let mut disk = Disk::create(path, SIZE_BYTES).unwrap();
        File::create(path.join("synced")).unwrap().sync_all().unwrap();
        fs::write(path.join("never synced"), b"anything").unwrap();
        let mut other = Command::new("unshare");
        other.args(["--mount", "sh", "-c", "echo; cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut other = other.spawn().unwrap();
        other.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

        disk.cut_power().unwrap();
        other.wait().unwrap();
        fs::write(path.join("new"), b"taken").unwrap();
        assert!(path.join("synced").exists() && !path.join("never synced").exists());
    });
}

#[test]
fn a_small_disk_fills_up_and_can_be_emptied() {
    with_folder(|path| {
        let _disk = Disk::create(path, 8 << 20).unwrap();
        let file = path.join("file");
        assert_eq!(fs::write(&file, vec![1; 8 << 20]).unwrap_err().kind(), ErrorKind::StorageFull);
        fs::remove_file(&file).unwrap();
        fs::write(&file, vec![1; 1 << 20]).unwrap();
    });
}

#[test]
fn a_dropped_disk_leaves_no_mount_or_image_even_while_in_use() {
    with_folder(|path| {
        let disk = Disk::create(path, SIZE_BYTES).unwrap();
        let _in_use = File::create(path.join("file")).unwrap();
        assert_eq!(mounts_on(path), 1);
        drop(disk);
        assert_eq!(mounts_on(path), 0);
        assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1, "only the folder is left");
    });
}

#[test]
fn a_new_disk_replaces_one_that_a_killed_run_left() {
    with_folder(|path| {
        std::mem::forget(Disk::create(path, SIZE_BYTES).unwrap());
        fs::write(path.join("old"), b"").unwrap();
        let _disk = Disk::create(path, SIZE_BYTES).unwrap();
        assert_eq!(mounts_on(path), 1);
        assert_eq!(fs::read_dir(path).unwrap().count(), 0);
    });
}
