//! The Debian package, built from this binary, unpacked, and tried.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Command;

use blindmesh_lab::harness::{Fleet, PATIENCE};

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn shell(folder: &Path, script: &str) -> String {
    succeed(Command::new("bash").args(["-e", "-c", script]).current_dir(folder))
}

fn build_deb(folder: &Path, binary: &str) -> Command {
    let mut command = Command::new(format!("{REPOSITORY}/scripts/build-deb.sh"));
    command.arg(folder).arg(binary);
    command
}

#[test]
fn a_build_with_planted_bugs_is_not_packaged() {
    let temp = tempfile::tempdir().unwrap();
    let planted = blindmesh_plant::planted(env!("CARGO_BIN_EXE_blindmesh"));
    let refused = build_deb(temp.path(), planted.to_str().unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("bugs planted"), "{refused:?}");
    assert_eq!((refused.status.code(), fs::read_dir(&temp).unwrap().count()), (Some(1), 0));
}

#[test]
fn it_has_a_working_program_a_hardened_unit_completions_and_man_pages() {
    let temp = tempfile::tempdir().unwrap();
    let root = temp.path();
    succeed(&mut build_deb(root, BINARY));
    shell(root, "dpkg-deb --raw-extract blindmesh_*.deb .; for s in DEBIAN/p*; do sh -n $s; done");
    assert!(shell(root, "dpkg-deb --field blindmesh_*.deb Depends").contains("libc6 (>="));
    assert!(shell(root, "usr/bin/blindmesh --dir node init --name ada").contains("Founded"));

    // It fails for an exposure above 2.0 out of 10, and warns of any line that it does not understand.
    let unit = "systemd-analyze security --offline=true --threshold=20 lib/systemd/system/blindmesh.service";
    assert!(!shell(root, &format!("{unit} 2>&1 >/dev/null")).contains("blindmesh.service"));

    let complete = ". usr/share/bash-completion/completions/blindmesh
        COMP_WORDS=(blindmesh run --lis) COMP_CWORD=2; _blindmesh blindmesh --lis run; echo $COMPREPLY";
    assert_eq!(shell(root, complete), "--listen\n");
    assert!(shell(root, "zcat usr/share/man/man1/blindmesh-put.1.gz").contains("three archives"));
    assert_eq!(
        shell(root, "cat DEBIAN/conffiles | while read -r hook; do test -x .$hook && echo; done").len(),
        3
    );
}

#[test]
fn a_node_tells_systemd_when_it_is_ready() {
    let fleet = Fleet::found(BINARY).unwrap();
    let path = fleet.root().join("notify");
    let systemd = UnixDatagram::bind(&path).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    fleet["analyst-0"].set_env("NOTIFY_SOCKET", path.to_str().unwrap());
    fleet["analyst-0"].start().unwrap();

    let mut message = [0; 64];
    let len = systemd.recv(&mut message).unwrap();
    assert_eq!(message[..len].trim_ascii(), b"READY=1");
}

#[test]
fn the_link_up_hook_makes_an_idle_gateway_sync() {
    let fleet = Fleet::running(BINARY, 2, 3, 1).unwrap();
    fleet["gateway-1"].put_replicated("level.csv", b"1.42").unwrap();
    fleet["analyst-0"].wait_for("the object", |status| status.objects.known == 1).unwrap();
    for archive in ["archive-0", "archive-1", "archive-2"] {
        fleet[archive].wait_for("the object", |status| status.objects.known == 1).unwrap();
    }
    // Left alone, a gateway would learn the mesh's count only at its next hourly sync.
    let idle = &fleet["gateway-0"];
    assert_eq!(idle.status().unwrap().objects.known, 0);

    let programs = fs::canonicalize(BINARY).unwrap().with_file_name("");
    let mut hook = Command::new(format!("{REPOSITORY}/packaging/debian/link-up"));
    succeed(hook.env("PATH", programs).env("BLINDMESH_DIR", idle.dir()));
    idle.wait_for("the count", |status| status.objects.known == 1).unwrap();
}
