//! One folder, many processes: the socket, the lock, the config file and the log.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use blindmesh_lab::harness::{Fleet, Launcher, Node, Role, State, noise_bytes, side_by_side, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{BINARY, assert_fails, run};

#[test]
fn a_second_run_fails_and_the_first_goes_on() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    node.start().unwrap();
    assert_fails(&run(node.plain_command(["run"]), b""), "already in use");
    assert_ne!(node.status().unwrap().state, State::Stopped);
    assert!(node.stop().unwrap().success());
}

#[test]
fn a_node_whose_socket_is_deleted_makes_it_again() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    node.start().unwrap();
    fs::remove_file(node.dir().join("run/socket")).unwrap();
    node.put("level", b"1.42").unwrap();
    fs::remove_dir_all(node.dir().join("run")).unwrap();
    node.put("level", b"1.43").unwrap();
    assert_ne!(node.status().unwrap().state, State::Stopped);
    assert_fails(&run(node.plain_command(["run"]), b""), "already in use");
}

#[test]
fn a_check_fails_on_a_node_that_is_stopped_or_frozen() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    let stopped = run(node.command(["status", "--check"]), b"");
    assert_eq!(stopped.status.code(), Some(3));
    assert_eq!(serde_json::from_slice::<Value>(&stopped.stdout).unwrap()["alerts"][0]["code"], "stopped");

    node.start().unwrap();
    node.pause();
    assert_fails(&run(node.plain_command(["status", "--check", "--timeout", "1s"]), b""), "frozen");
    assert_fails(&run(node.plain_command(["sync", "--timeout", "0s"]), b""), "frozen");
}

#[test]
fn a_run_that_cannot_start_says_only_why() {
    let fleet = Fleet::found(BINARY).unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    let failed = run(fleet["analyst-0"].plain_command(["run", "--listen", &address]), b"");
    assert_fails(&failed, "cannot listen");
    assert!(!String::from_utf8_lossy(&failed.stderr).contains("stopped"), "{failed:?}");
}

#[test]
fn a_run_waits_for_a_command_that_has_the_folder() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    let mut put = node.command(["put", "--name", "slow", "-"]);
    let mut put = put.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    put.stdin.as_ref().unwrap().write_all(&noise_bytes(7, 1 << 20)).unwrap();

    std::thread::scope(|scope| {
        let started = scope.spawn(|| node.start());
        wait_until("the run to be waiting", || Ok(node.dir().join("run/lock").exists())).unwrap();
        assert!(put.wait().unwrap().success());
        started.join().unwrap().unwrap();
    });
    assert_eq!(node.status().unwrap().objects.unreplicated, 1);
}

#[test]
fn commands_take_turns_at_a_stopped_node() {
    let fleet = Fleet::found(BINARY).unwrap();
    let (node, names) = (&fleet["analyst-0"], ["a", "b", "c", "d", "e", "f", "g", "h"]);
    side_by_side(&names, |name| node.put(name, b"1.42").unwrap());
    assert_eq!(node.ls().unwrap().len(), names.len());
}

#[test]
fn a_killed_node_with_a_very_long_path_is_reached_again() {
    let temp = tempfile::tempdir().unwrap();
    let deep = temp.path().join("deep/".repeat(60));
    fs::create_dir_all(&deep).unwrap();
    let mut fleet = Fleet::empty(Launcher::new(BINARY).unwrap(), &deep).unwrap();
    let node = fleet.add(Role::Analyst);
    fleet.init(&node).unwrap();

    node.start().unwrap();
    node.kill();
    assert_eq!(node.status().unwrap().state, State::Stopped);
    node.start().unwrap();
}

#[test]
fn the_socket_is_private_and_survives_nonsense() {
    let fleet = Fleet::found(BINARY).unwrap();
    let (node, folder) = (&fleet["analyst-0"], fleet["analyst-0"].dir().join("run"));
    node.start().unwrap();
    assert_eq!(fs::metadata(&folder).unwrap().permissions().mode() & 0o777, 0o700);
    for nonsense in [&b"\x01\xff\xff\xff\xff"[..], b"\x09\0\0\0\0", b"\x01\x03\0\0\0\"x\"", b"\x01"] {
        UnixStream::connect(folder.join("socket")).unwrap().write_all(nonsense).unwrap();
    }
    assert_ne!(node.status().unwrap().state, State::Stopped);
}

#[test]
fn a_flag_outranks_the_config_file() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    fs::write(node.dir().join("config.toml"), "monthly_budget = \"2MB\"\nhttp = 0\n").unwrap();
    let budget = || node.json::<Value>(&["status"]).unwrap()["link"]["budget"].take();
    node.start().unwrap();
    assert_eq!(budget(), 2_000_000);

    node.stop();
    node.add_flags(["--monthly-budget", "1KiB"]);
    node.start().unwrap();
    assert_eq!(budget(), 1024);
    assert_eq!(node.log().matches("serving the dashboard").count(), 2);
}

#[test]
fn the_log_names_an_archive_that_cannot_be_dialled() {
    let fleet = Fleet::running(BINARY, 0, 3, 1).unwrap();
    fleet["archive-1"].kill();
    let is_named = |line: &str| line.contains("cannot dial") && line.contains("archive-1");
    let analyst = &fleet["analyst-0"];
    let earlier = analyst.log().len();
    analyst.stop();
    analyst.start().unwrap();
    wait_until("the log to say so", || Ok(analyst.log()[earlier..].lines().any(is_named))).unwrap();
}

#[test]
fn events_name_every_object_as_replicated_and_then_as_announced_and_end_with_the_node() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let gateway = &fleet["gateway-0"];
    let mut follower =
        gateway.command(["events"]).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), r#"{"event":"following"}"#);

    let mut awaited = std::collections::BTreeSet::new();
    let objects = (0..5000).map(|n| (n.to_string(), b"1.42"));
    gateway.put_many(&[], objects, |saved| assert!(awaited.insert(saved.id))).unwrap();
    let mut replicated = std::collections::BTreeSet::new();
    while !awaited.is_empty() {
        let event: blindmesh_lab::harness::Event = serde_json::from_str(&lines.next().unwrap()).unwrap();
        if event.event == "replicated" {
            assert!(event.holders.len() >= 3);
            replicated.extend(event.ids);
        } else if event.event == "announced" {
            assert!(event.ids.iter().all(|id| replicated.remove(id) && awaited.remove(id)));
        }
    }
    assert!(fs::read_dir(format!("/proc/{}/task", gateway.pid().unwrap())).unwrap().count() <= 4);
    gateway.kill();
    assert_eq!(follower.wait().unwrap().code(), Some(1));
}

#[test]
fn logs_are_structured_and_hold_no_name_and_no_key() {
    let mut fleet = Fleet::found(BINARY).unwrap();
    fleet.enrol(Role::Archive, 3).unwrap();
    fleet.enrol(Role::Gateway, 1).unwrap();
    for node in fleet.nodes() {
        node.set_env("BLINDMESH_LOG", "trace");
        node.add_flags(["--json"]);
    }
    fleet.start_all().unwrap();
    fleet["gateway-0"].put_replicated("otter-holt.csv", b"1.42").unwrap();
    fleet["gateway-0"].put("otter-holt//bad", b"").unwrap_err();
    fleet["analyst-0"].get("gateway-0/otter-holt.csv").unwrap();
    fleet["analyst-0"].get("gateway-0/otter-holt.missing").unwrap_err();

    for node in fleet.nodes() {
        node.stop();
        let (log, key) = (node.log(), fs::read(node.dir().join("identity/machine.key")).unwrap());
        assert!(log.lines().all(|line| serde_json::from_str::<Value>(line).is_ok()), "{log}");
        assert!(
            log.contains("running") && !log.contains("otter") && !log.contains(&hex::encode(key)),
            "{log}"
        );
    }
}

#[test]
fn other_commands_are_answered_while_one_follows_with_no_node_running() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let (analyst, copy) = (&fleet["analyst-0"], fleet.root().join("copy"));
    analyst.stop();
    fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    let mut follow = analyst.plain_command(["get", "-r", "gateway-0/", "--follow", "-o"]);
    let mut following = follow.arg(&copy).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the copy", || Ok(copy.join("gateway-0/level.csv").exists())).unwrap();

    assert_eq!(analyst.ls().unwrap().len(), 1);
    assert_eq!(analyst.get("gateway-0/level.csv").unwrap(), b"1.42");
    assert!(following.try_wait().unwrap().is_none());
    following.kill().unwrap();
    following.wait().unwrap();
    assert_eq!(analyst.status().unwrap().state, State::Stopped);
}

#[test]
fn get_can_be_piped_into_put_with_no_node_running_whichever_has_the_folder_first() {
    let fleet = Fleet::found(BINARY).unwrap();
    let (node, rows) = (&fleet["analyst-0"], noise_bytes(0, 1 << 20));
    node.put("rows", &rows).unwrap();
    let get = || node.command(["get", "--stale", "analyst-0/rows"]);
    let put = |name: &str| node.command(["put", "--name", name, "-"]);

    let mut first = put("put-first").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // More than a pipe holds, so it has begun to read.
    first.stdin.as_mut().unwrap().write_all(&rows).unwrap();
    assert!(get().stdout(first.stdin.take().unwrap()).status().unwrap().success());
    assert!(first.wait_with_output().unwrap().status.success());

    let mut first = get().stdout(Stdio::piped()).spawn().unwrap();
    first.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    assert!(put("get-first").stdin(first.stdout.take().unwrap()).output().unwrap().status.success());
    assert!(first.wait().unwrap().success());

    let read = |name| node.command(["get", "--stale", name]).output().unwrap().stdout;
    assert!(read("analyst-0/put-first") == rows.repeat(2) && read("analyst-0/get-first") == rows[1..]);
}

/// Starts a `put` from a pipe, and returns once it has the node.
fn put_under_way(node: &Node, name: &str) -> Child {
    let mut put = node.command(["put", "--name", name, "-"]);
    let mut put = put.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // More than a pipe holds.
    put.stdin.as_mut().unwrap().write_all(&noise_bytes(7, 1 << 20)).unwrap();
    put
}

#[test]
fn a_command_neither_waits_for_nor_fails_with_one_that_had_the_folder_first() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    let [first, mut killed, last] = ["first", "killed", "last"].map(|name| put_under_way(node, name));
    killed.kill().unwrap();
    killed.wait().unwrap();
    assert!(first.wait_with_output().unwrap().status.success());
    assert!(last.wait_with_output().unwrap().status.success());
    assert_eq!(node.ls().unwrap().len(), 2);
}

#[test]
fn a_save_does_not_wait_behind_a_sync_that_waits_for_dark_archives() {
    let fleet = Fleet::running(BINARY, 0, 3, 1).unwrap();
    let node = &fleet["analyst-0"];
    fleet.nodes().iter().for_each(|it| it.kill());
    let mut sync = node.command(["sync"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let lock = fs::File::open(node.dir().join("lock")).unwrap();
    let is_taken = || lock.try_lock().is_err() || lock.unlock().is_err();
    wait_until("the sync to have the folder", || Ok(is_taken())).unwrap();

    let saved = node.put("notes", b"1.42");
    let (state, is_waiting) = (node.status().map(|it| it.state), sync.try_wait().unwrap().is_none());
    sync.kill().unwrap();
    sync.wait().unwrap();
    saved.unwrap();
    assert!(is_waiting && state.unwrap() == State::Stopped);
}

#[test]
fn a_command_that_is_killed_while_its_node_is_being_opened_leaves_nothing_running() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    // Reading this waits until the test has opened it too, and then for ever.
    let config = node.dir().join("config.toml");
    assert!(Command::new("mkfifo").arg(&config).status().unwrap().success());
    let mut status = node.command(["status"]).spawn().unwrap();
    let _writer = fs::File::options().write(true).open(&config).unwrap();
    status.kill().unwrap();
    status.wait().unwrap();
    let claim = fs::File::open(node.dir().join("run/stand-in/lock")).unwrap();
    wait_until("its node to end", || Ok(claim.try_lock().is_ok())).unwrap();
}

/// Whether no process has the node's folder.
fn is_free(node: &Node) -> bool {
    fs::File::open(node.dir().join("lock")).unwrap().try_lock().is_ok()
}

#[test]
fn killing_the_only_command_ends_its_node_even_if_that_is_stuck() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    let mut put = put_under_way(node, "killed");
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", put.id())).unwrap();
    let stand_in = Pid::from_raw(children.trim().parse().unwrap()).unwrap();
    kill_process(stand_in, Signal::STOP).unwrap();
    put.kill().unwrap();
    put.wait().unwrap();
    let freed = wait_until("the folder to be free", || Ok(is_free(node)));
    freed.inspect_err(|_| _ = kill_process(stand_in, Signal::KILL)).unwrap();
}

#[test]
fn a_command_that_has_opened_a_node_can_dump_no_keys() {
    let fleet = Fleet::found(BINARY).unwrap();
    let put = put_under_way(&fleet["analyst-0"], "notes");
    let filter = fs::read_to_string(format!("/proc/{}/coredump_filter", put.id())).unwrap();
    assert!(put.wait_with_output().unwrap().status.success());
    assert_eq!(filter.trim(), "00000000");
}

#[test]
fn a_command_keeps_out_of_a_stand_in_that_a_run_waits_for_but_not_for_ever() {
    let fleet = Fleet::found(BINARY).unwrap();
    let node = &fleet["analyst-0"];
    let first = put_under_way(node, "first");
    let mut run = node.plain_command(["run"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.contains("waiting for the commands")));

    let began = Instant::now();
    let (saved, waited) = (node.put("second", b"1.42"), began.elapsed());
    let first = first.wait_with_output().unwrap();
    let has_started = log.any(|line| line.contains(" running "));
    run.kill().unwrap();
    run.wait().unwrap();
    saved.unwrap();
    assert!(first.status.success() && has_started);
    assert!(waited >= Duration::from_secs(3), "a stream of such commands would keep it waiting");
}

fn wait_for_a_stand_in(node: &Node) {
    let is_there = || UnixStream::connect(node.dir().join("run/stand-in/socket")).is_ok();
    wait_until("a command to have the folder", || Ok(is_there())).unwrap();
}

#[test]
fn commands_that_wait_for_dark_archives_give_way_to_a_run_and_go_on_beside_it() {
    let fleet = Fleet::running(BINARY, 0, 3, 1).unwrap();
    let (node, copies, file) = (&fleet["analyst-0"], fleet.root().join("copies"), fleet.root().join("notes"));
    fleet.nodes().iter().for_each(|it| it.kill());
    fs::write(&file, b"1.42").unwrap();
    let spawn = |args: &[&str]| node.command(args).stdout(Stdio::piped()).spawn().unwrap();
    let put = spawn(&["put", "--wait", file.to_str().unwrap()]);
    wait_for_a_stand_in(node);
    let sync = spawn(&["sync"]);
    let mut follow = spawn(&["get", "-r", "analyst-0/", "--follow", "-o", copies.to_str().unwrap()]);
    wait_until("the save", || Ok(node.status()?.objects.unreplicated == 1)).unwrap();

    let followed = (|| {
        node.start()?;
        fleet.nodes().iter().filter(|it| it.dir() != node.dir()).try_for_each(|it| it.start())?;
        node.put("later", b"1.43")?;
        wait_until("the copy", || Ok(copies.join("analyst-0/later").exists()))
    })();
    follow.kill().unwrap();
    follow.wait().unwrap();
    let outputs = [put, sync].map(|mut command| {
        followed.as_ref().inspect_err(|_| _ = command.kill()).ok();
        command.wait_with_output().unwrap()
    });
    followed.unwrap();
    assert!(outputs.iter().all(|it| it.status.success() && !it.stdout.is_empty()), "{outputs:?}");
}

#[test]
fn a_gateway_starts_though_a_command_waits_for_input_that_never_ends() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let node = &fleet["gateway-0"];
    node.kill();
    let put = put_under_way(node, "endless");
    node.start().unwrap();
    assert!(!put.wait_with_output().unwrap().status.success());
    assert!(node.ls().unwrap().is_empty());
}
