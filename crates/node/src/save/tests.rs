use std::collections::BTreeSet;
use std::fs;

use blindmesh_seal::{CHAIN_LINKS, CapsuleId};
use tempfile::TempDir;

use super::*;
use crate::walk::OutboxWalk;
use crate::{Error, Folder, Node, Options, Role, admin};

async fn founder() -> (Node, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path());
    admin::init(&folder, "analyst").unwrap();
    (Node::open(&folder, Options::default()).await.unwrap(), dir)
}

async fn restart(node: Node) -> Node {
    let folder = node.folder().clone();
    node.shutdown().await;
    drop(node);
    let options = Options { lock_timeout: std::time::Duration::from_secs(60), ..Options::default() };
    Node::open(&folder, options).await.unwrap()
}

async fn save_many(node: &Node, count: u32) -> Vec<Saved> {
    let mut savings = Vec::new();
    for _ in 0..count {
        savings.push(node.upload().unwrap().finish(Meta::named("level.csv")).await.unwrap());
    }
    let mut saved = Vec::new();
    for saving in savings {
        saved.push(saving.await.unwrap());
    }
    saved
}

async fn capsules(node: &Node) -> BTreeSet<CapsuleId> {
    let (mut walk, mut capsules) =
        (OutboxWalk::new([node.saver().unwrap().outbox()], 0..u64::MAX), BTreeSet::new());
    while let Some(cut) = walk.next().await.unwrap() {
        capsules.insert(cut.capsule.id());
    }
    capsules
}

#[tokio::test]
async fn a_chain_ends_at_a_restart_when_spent_and_at_a_removal() {
    let (node, _dir) = founder().await;
    save_many(&node, 1).await;
    save_many(&node, 1).await;
    assert_eq!(capsules(&node).await.len(), 1);

    let node = restart(node).await;
    save_many(&node, CHAIN_LINKS).await;
    assert_eq!(capsules(&node).await.len(), 2);
    save_many(&node, 1).await;
    assert_eq!(capsules(&node).await.len(), 3);

    let elsewhere = tempfile::tempdir().unwrap();
    let request =
        admin::request(&Folder::new(elsewhere.path()), Role::Gateway, "stolen", None, None).unwrap();
    node.admin().admit(admin::Admission::of(request.to_string(), Role::Gateway)).await.unwrap();
    let removal = admin::Removal { targets: vec!["stolen".into()], force: true, ..Default::default() };
    node.admin().remove(node.admin().plan_removal(&removal).await.unwrap()).await.unwrap();
    save_many(&node, 1).await;
    assert_eq!(capsules(&node).await.len(), 4);
}

#[tokio::test]
async fn an_object_that_is_refused_at_its_end_leaves_nothing() {
    let (node, _dir) = founder().await;
    let mut large = vec![0; 2 << 20];
    blindmesh_seal::Entropy::fill(&mut blindmesh_seal::OsEntropy, &mut large);
    let outcome = node.save(Meta::named("../outside"), &large).await;
    assert!(matches!(outcome, Err(Error::Seal(_))));
    let outbox = node.folder().data_dir().join("outbox");
    let is_empty = async {
        while fs::read_dir(&outbox).unwrap().any(|file| file.unwrap().file_name() != "cursor") {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), is_empty).await.unwrap();
}

#[tokio::test]
async fn a_node_that_has_shut_down_saves_nothing() {
    let (node, _dir) = founder().await;
    node.shutdown().await;
    assert!(matches!(node.save(Meta::named("level.csv"), b"1.42").await, Err(Error::Stopped)));
}
