//! `put` and `get` among real files, and input that goes wrong halfway.

use std::cell::RefCell;
use std::fs::{self, Permissions};
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output, Stdio};

use blindmesh_lab::harness::{Fleet, Role, Saved, noise_bytes, wait_until};

use crate::{BINARY, assert_fails, run};

fn lone_gateway() -> Fleet {
    let mut fleet = Fleet::found(BINARY).unwrap();
    fleet.enrol(Role::Gateway, 1).unwrap();
    fleet
}

/// One file of a tar stream. Its name is not checked, as a library's would be.
fn tar_entry(name: &str, bytes: &[u8]) -> Vec<u8> {
    let mut header = tar::Header::new_gnu();
    header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
    header.set_size(bytes.len() as u64);
    header.set_cksum();
    [header.as_bytes(), bytes, &vec![0; bytes.len().next_multiple_of(512) - bytes.len()]].concat()
}

fn saved_names(output: &Output) -> Vec<String> {
    output.stdout.lines().map(|line| serde_json::from_str::<Saved>(&line.unwrap()).unwrap().name).collect()
}

#[test]
fn a_folder_comes_back_as_it_went_in_with_neither_end_running() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let (gateway, analyst, logger) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("logger"));
    gateway.stop();
    analyst.stop();
    let files =
        [("a/empty", vec![]), ("a/größe 1.csv", b"1.42".to_vec()), ("large", noise_bytes(7, 1_000_000))];
    fs::create_dir_all(logger.join("a")).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(logger.join(name), bytes).unwrap());
    std::os::unix::fs::symlink("/etc/passwd", logger.join("link")).unwrap();

    let put = run(gateway.command(["put", "--wait", logger.to_str().unwrap()]), b"");
    assert_eq!(saved_names(&put), ["logger/a/empty", "logger/a/größe 1.csv", "logger/large"], "{put:?}");
    assert_eq!(fleet["archive-0"].status().unwrap().objects.held, 3);

    let out = fleet.root().join("out");
    analyst.output(analyst.command(["get", "-r", "gateway-0/", "-o", out.to_str().unwrap()])).unwrap();
    for (name, bytes) in files {
        assert!(fs::read(out.join("gateway-0/logger").join(name)).unwrap() == bytes, "{name} differs");
    }
}

#[test]
fn a_tar_stream_that_goes_wrong_keeps_what_came_before_and_no_part_of_the_rest() {
    let fleet = lone_gateway();
    let (gateway, good) = (&fleet["gateway-0"], tar_entry("./good", b"1.42"));
    let cut = &tar_entry("cut", &[7; 2000])[..1500];
    let mut sparse = tar::Builder::new(Vec::new());
    sparse.append_pax_extensions([("GNU.sparse.major", &b"1"[..])]).unwrap();
    let sparse = [&sparse.get_ref()[..], &tar_entry("GNUSparseFile.0/holes", b"1\n4096\n1\n")].concat();
    let up = tar_entry("../up", b"x");
    for (rest, because) in [(cut, "ends inside"), (&up, "`..`"), (&[1; 512], "tar"), (&sparse, "sparse")] {
        let put = run(gateway.command(["put", "--tar", "-"]), &[&good, rest].concat());
        assert_fails(&put, because);
        assert_eq!(saved_names(&put), ["good"]);
    }
    assert_eq!(gateway.ls().unwrap().len(), 4);
}

#[test]
fn each_file_of_a_slow_tar_stream_is_acknowledged_before_the_next_is_sent() {
    let fleet = lone_gateway();
    let mut put = fleet["gateway-0"].command(["put", "--tar", "-"]);
    let mut put = put.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut lines) =
        (put.stdin.take().unwrap(), BufReader::new(put.stdout.take().unwrap()).lines());
    for name in ["first", "second"] {
        input.write_all(&tar_entry(name, b"1.42")).unwrap();
        assert!(lines.next().unwrap().unwrap().contains(name));
    }
    input.write_all(&[0; 1024]).unwrap();
    drop(input);
    assert!(put.wait().unwrap().success());
}

#[test]
fn a_put_that_is_killed_saves_no_part_of_its_object() {
    let fleet = lone_gateway();
    let gateway = &fleet["gateway-0"];
    gateway.start().unwrap();
    let mut put = gateway.command(["put", "--name", "half", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    // Far more than the pipe and the socket hold, so the node has begun on it.
    put.stdin.as_ref().unwrap().write_all(&noise_bytes(7, 8 << 20)).unwrap();
    put.kill().unwrap();
    put.wait().unwrap();

    let whole = gateway.put("whole", b"1.42").unwrap();
    gateway.stop();
    assert_eq!(gateway.ls().unwrap().iter().map(|listed| listed.id).collect::<Vec<_>>(), [whole.id]);
}

#[test]
fn a_get_that_fails_leaves_the_old_file_and_nothing_else() {
    let fleet = lone_gateway();
    let (gateway, out) = (&fleet["gateway-0"], fleet.root().join("out"));
    let id = gateway.put("large", &noise_bytes(7, 4 << 20)).unwrap().id.to_string();
    fs::create_dir(&out).unwrap();
    fs::write(out.join("file"), "old").unwrap();
    let get = |flags: &[&str]| {
        run(
            gateway.plain_command([&["get", &id, "-o", out.join("file").to_str().unwrap()], flags].concat()),
            b"",
        )
    };
    assert_fails(&get(&[]), "cannot read");

    // Rot near the end is found only after most of the object has been written out.
    let files = walkdir::WalkDir::new(gateway.data_dir()).into_iter().flatten();
    let large = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap().into_path();
    let mut bytes = fs::read(&large).unwrap();
    bytes[3 << 20] ^= 1;
    fs::write(large, bytes).unwrap();
    assert_fails(&get(&["--raw"]), "error");

    assert_eq!(fs::read_dir(&out).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(out.join("file")).unwrap(), "old");
}

#[test]
fn a_get_writes_through_a_link_and_leaves_a_private_file_private() {
    let fleet = lone_gateway();
    let (gateway, file, link) = (&fleet["gateway-0"], fleet.root().join("file"), fleet.root().join("link"));
    let id = gateway.put("level.csv", b"1.42").unwrap().id;
    fs::write(&file, "old").unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o600)).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();

    gateway.output(gateway.command(["get", "--raw", &id.to_string(), "-o", link.to_str().unwrap()])).unwrap();
    assert!(link.is_symlink() && fs::read(&file).unwrap() == gateway.get_raw(id).unwrap());
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn names_that_clash_or_would_lead_outside_cost_only_themselves() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    for name in ["a", "a/b", "link/escaped", "z"] {
        fleet["gateway-0"].put(name, name.as_bytes()).unwrap();
    }
    fleet.converge().unwrap();
    let (out, outside) = (fleet.root().join("out"), tempfile::tempdir().unwrap());
    fs::create_dir_all(out.join("gateway-0")).unwrap();
    std::os::unix::fs::symlink(&outside, out.join("gateway-0/link")).unwrap();

    let get = run(fleet["analyst-0"].plain_command(["get", "-r", "", "-o", out.to_str().unwrap()]), b"");
    assert_fails(&get, "1 file could not");
    assert_eq!(fs::read_to_string(out.join("gateway-0/a")).unwrap(), "a");
    assert_eq!(fs::read_to_string(out.join("gateway-0/a~folder/b")).unwrap(), "a/b");
    assert_eq!(fs::read_to_string(out.join("gateway-0/z")).unwrap(), "z");
    assert_eq!(fs::read_dir(&outside).unwrap().count(), 0);
}

#[test]
fn a_folder_has_the_files_that_were_saved_here_and_not_yet_sent() {
    let fleet = Fleet::running(BINARY, 0, 3, 1).unwrap();
    let (analyst, out) = (&fleet["analyst-0"], fleet.root().join("out"));
    analyst.put_replicated("level", b"1.42").unwrap();
    ["archive-0", "archive-1"].iter().for_each(|archive| fleet[archive].kill());
    for (version, text) in (2..).zip(["1.57", "1.61"]) {
        analyst.put("level", text.as_bytes()).unwrap();
        analyst.output(analyst.command(["get", "-r", "", "-o", out.to_str().unwrap()])).unwrap();
        assert_eq!(fs::read_to_string(out.join("analyst-0/level")).unwrap(), text);
        assert_eq!(analyst.ls().unwrap().len(), version);
    }

    ["archive-0", "archive-1"].iter().for_each(|archive| fleet[archive].start().unwrap());
    analyst.sync().unwrap();
    assert_eq!((analyst.ls().unwrap().len(), analyst.get("analyst-0/level").unwrap()), (3, b"1.61".into()));
    analyst.output(analyst.command(["verify"])).unwrap();
}

#[test]
fn a_tar_stream_that_breaks_off_between_files_is_a_failure() {
    let fleet = lone_gateway();
    let put = |stream: &[u8]| run(fleet["gateway-0"].command(["put", "--tar", "-"]), stream);
    assert_fails(&put(b""), "end marker");
    assert_fails(&put(&tar_entry("a", b"1")), "end marker");
    assert!(put(&[tar_entry("a", b"1"), vec![0; 1024]].concat()).status.success());
}

#[test]
fn no_file_of_a_second_tar_stream_is_dropped_or_hides_one_of_the_first() {
    let fleet = lone_gateway();
    let tar = |name| [tar_entry(name, b"1"), vec![0; 1024]].concat();
    let put = |paths: &[&str], stream: &[u8]| {
        let mut put = fleet["gateway-0"].command([&["put", "--tar"], paths].concat());
        put.current_dir(fleet.root());
        run(put, stream)
    };
    assert_fails(&put(&["-"], &[tar("a"), tar("b")].concat()), "goes on after");

    fs::write(fleet.root().join("first.tar"), tar("a")).unwrap();
    assert_fails(&put(&["first.tar", "-"], &tar("a")), "an earlier tar stream");
    assert!(put(&["first.tar", "-"], &tar("b")).status.success());

    let repeating = [tar_entry("a", b"0"), tar("a")].concat();
    assert_fails(&put(&["-"], &repeating), "--new-versions");
    let versions = put(&["--new-versions", "first.tar", "-"], &repeating);
    assert!(versions.status.success() && String::from_utf8_lossy(&versions.stdout).lines().count() == 3);
}

#[test]
fn a_file_that_is_rewritten_as_it_is_put_is_not_saved_and_one_that_grows_is() {
    let fleet = lone_gateway();
    let (gateway, path, old) = (&fleet["gateway-0"], fleet.root().join("survey"), noise_bytes(0, 16 << 20));
    gateway.start().unwrap();
    let put_between = |prepare: &dyn Fn() -> io::Result<()>, change: &dyn Fn() -> io::Result<()>| {
        fs::write(&path, &old).unwrap();
        prepare().unwrap();
        let mut file = fs::File::open(&path).unwrap();
        gateway.pause();
        let mut put = gateway.command(["put", "--name", "survey", "-"]);
        let put = put
            .stdin(file.try_clone().unwrap())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        wait_until("it to begin reading", || Ok(file.stream_position()? > 0)).unwrap();
        change().unwrap();
        gateway.resume();
        (put.wait_with_output().unwrap(), gateway.ls().unwrap().len())
    };
    let put_while = |change: &dyn Fn() -> io::Result<()>| put_between(&|| Ok(()), change);
    let (put, saved) = put_while(&|| fs::write(&path, noise_bytes(1, 16 << 20)));
    assert_fails(&put, "changed while it was being read");
    assert_eq!(saved, 0);
    let (put, saved) = put_while(&|| fs::File::options().append(true).open(&path)?.write_all(b"more"));
    assert_eq!((put.status.code(), saved), (Some(0), 1));

    // Stores to pages that are dirty already change none of the file's times.
    let mapper = RefCell::new(None);
    let map = || {
        let mut python = Command::new("python3");
        python.args(["-c", MAPPER]).arg(&path).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = python.spawn()?;
        child.stdout.take().unwrap().read_exact(&mut [0])?;
        mapper.replace(Some(child));
        Ok(())
    };
    let (put, saved) = put_between(&map, &|| mapper.take().unwrap().wait().map(drop));
    assert_fails(&put, "changed while it was being read");
    assert_eq!(saved, 1);
}

/// Changes both ends of a file through a map. Once that is not recent it says so, and does it again when its input ends.
const MAPPER: &str = "import mmap, sys, time
file = open(sys.argv[1], 'r+b')
memory = mmap.mmap(file.fileno(), 0)
memory[:3] = memory[-3:] = b'old'
time.sleep(5)
print(flush=True)
sys.stdin.read()
memory[:3] = memory[-3:] = b'new'";
