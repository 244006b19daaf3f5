//! A real archive, and peers that speak to it by hand.

use blindmesh_seal::{
    Batch, Capsule, Chain, Draft, Encryptor, LARGE_OBJECT_BYTES, Label, MeshId, OsEntropy, Signer,
};
use blindmesh_sync::Keyed;
use blindmesh_sync::wire::{self, Contents, Lane, Message};
use tempfile::TempDir;

use crate::net::*;
use crate::{Event, Folder, Node, Options, Role, admin};

/// Ends a hung test. It is no speed limit.
const PATIENCE: Duration = Duration::from_secs(60);

struct Scene {
    archive: Node,
    address: SocketAddr,
    gateway: Signer,
    _dir: TempDir,
}

struct Parcel {
    capsule: Capsule,
    batch: Vec<u8>,
    contents: Contents,
    body: Vec<u8>,
}

impl Scene {
    async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let [analyst, archive, gateway] = ["a", "b", "c"].map(|name| Folder::new(dir.path().join(name)));
        let mesh = admin::init(&analyst, "analyst").unwrap().mesh;
        let analyst = Node::open(&analyst, Options::default()).await.unwrap();
        for (folder, role) in [(&gateway, Role::Gateway), (&archive, Role::Archive)] {
            let request = admin::request(folder, role, &role.to_string(), None, None).unwrap();
            let ticket =
                analyst.admin().admit(admin::Admission::of(request.to_string(), role)).await.unwrap().ticket;
            admin::join(folder, &ticket).unwrap();
        }
        let archive = Node::open(&archive, Options::default()).await.unwrap();
        let options = NetOptions { listen: Some(([127, 0, 0, 1], 0).into()), ..NetOptions::default() };
        let address = archive.start(options).await.unwrap().unwrap();
        Self { archive, address, gateway: Signer::new(gateway.machine_key().unwrap(), mesh), _dir: dir }
    }

    fn hello(&self, version: u32, mesh: MeshId) -> Vec<u8> {
        let mut out = Vec::new();
        let heads = self.archive.roster().heads().clone();
        wire::put_message(&mut out, &Message::hello(version, mesh, heads));
        out
    }

    fn parcel(&self, producer: &Signer, size: usize) -> Parcel {
        let (mesh, audience) = (producer.mesh(), self.archive.roster().audience());
        let mut chain = Chain::start(mesh, producer.id(), &audience, &mut OsEntropy);
        let (mut encryptor, mut body) = (Encryptor::new(mesh, producer.id(), &mut OsEntropy), Vec::new());
        encryptor.update(&vec![0; size], &mut body);
        let sealed = encryptor.finish(&Label::new("level.csv", 0), &mut body).unwrap();
        let (first_link, record) = chain.wrap(&sealed.key, &sealed.item.id);
        let (id, size, capsule) = (sealed.item.id, sealed.item.size, chain.capsule().clone());
        let draft = Draft {
            items: vec![sealed.item],
            records: vec![record],
            ..Draft::new(0, capsule.id(), first_link)
        };
        let batch: Batch = draft.sign(producer, None, None);
        let contents = if size > LARGE_OBJECT_BYTES {
            Contents::Large { id, size }
        } else {
            Contents::Small { first: 0, size }
        };
        Parcel { capsule, batch: batch.bytes().to_vec(), contents, body }
    }

    fn upload(&self, parcel: &Parcel) -> Vec<u8> {
        let mut out = self.hello(wire::VERSION, self.archive.mesh());
        let Parcel { capsule, batch, contents, body } = parcel;
        let lane = if matches!(contents, Contents::Large { .. }) { Lane::UrgentLarge } else { Lane::Urgent };
        wire::put_message(
            &mut out,
            &Message::Offer {
                lane,
                contents: *contents,
                offset: 0,
                producer: None,
                priority: Default::default(),
            },
        );
        body.chunks(16 << 10).for_each(|piece| wire::put_data(&mut out, lane, piece));
        wire::put_message(&mut out, &Message::Capsule(Keyed::from(capsule.to_bytes())));
        wire::put_batch(&mut out, lane, batch);
        out
    }

    async fn send(&self, sender: &Signer, bytes: &[u8]) -> Link {
        let network = Network::new(sender.key(), Role::Gateway, &NetOptions::default()).unwrap();
        let (mut link, _) = network
            .connect(self.archive.id(), &self.address.to_string(), Queue::Senior, false, &|| {})
            .await
            .unwrap();
        link.queue(bytes).unwrap();
        link.flush().await.ok();
        link
    }

    /// Something must be refused and counted, nothing stored, and an honest upload must work afterwards.
    async fn assert_refuses<T>(&self, attack: impl Future<Output = T>, reason: &str) {
        let mut events = self.archive.events();
        let _connection = attack.await;
        let refusal = async {
            loop {
                if let Event::Refused { reason, .. } = events.next().await.unwrap() {
                    return reason;
                }
            }
        };
        let refusal = timeout(PATIENCE, refusal).await.expect("nothing was refused");
        assert!(refusal.contains(reason), "{refusal}");
        let status = self.archive.status();
        assert_eq!(status.link.refused + status.counters.refused.values().sum::<u64>(), 1);
        assert_eq!(status.objects.known, 0);
        self.assert_serves().await;
    }

    async fn assert_serves(&self) {
        let mut changes = self.archive.changes();
        let _link = self.send(&self.gateway, &self.upload(&self.parcel(&self.gateway, 10))).await;
        while self.archive.status().objects.held != 1 {
            timeout(PATIENCE, changes.changed()).await.unwrap().unwrap();
        }
        self.archive.shutdown().await;
    }
}

#[tokio::test]
async fn a_body_that_does_not_match_its_hash_is_refused() {
    for size in [10, 1 << 20] {
        let scene = Scene::new().await;
        let mut parcel = scene.parcel(&scene.gateway, size);
        parcel.body[size] ^= 1;
        scene.assert_refuses(scene.send(&scene.gateway, &scene.upload(&parcel)), "hash").await;
    }
}

#[tokio::test]
async fn a_bad_signature_is_refused() {
    let scene = Scene::new().await;
    let mut parcel = scene.parcel(&scene.gateway, 10);
    *parcel.batch.iter_mut().nth_back(40).unwrap() ^= 1;
    scene.assert_refuses(scene.send(&scene.gateway, &scene.upload(&parcel)), "signature").await;
}

#[tokio::test]
async fn a_stranger_is_refused() {
    let scene = Scene::new().await;
    let stranger = Signer::new(MachineKey::from_seed([9; 32]), scene.archive.mesh());
    let upload = scene.upload(&scene.parcel(&stranger, 10));
    scene.assert_refuses(scene.send(&stranger, &upload), "not a member").await;
}

#[tokio::test]
async fn another_meshs_machine_and_data_are_refused() {
    let other_mesh = MeshId::from_bytes([9; 32]);
    let scene = Scene::new().await;
    let hello = scene.hello(wire::VERSION, other_mesh);
    scene.assert_refuses(scene.send(&scene.gateway, &hello), "another mesh").await;

    let scene = Scene::new().await;
    let parcel = scene.parcel(&Signer::new(scene.gateway.key().clone(), other_mesh), 10);
    scene.assert_refuses(scene.send(&scene.gateway, &scene.upload(&parcel)), "").await;
}

#[tokio::test]
async fn an_unknown_version_is_refused() {
    let scene = Scene::new().await;
    let hello = scene.hello(wire::VERSION + 1, scene.archive.mesh());
    scene.assert_refuses(scene.send(&scene.gateway, &hello), "version").await;
}

#[tokio::test]
async fn an_oversized_or_garbled_frame_is_refused() {
    for (frame, reason) in [(&[0xff; 3][..], "size limit"), (&[0, 0, 2, 0, 0xff], "does not decode")] {
        let scene = Scene::new().await;
        scene.assert_refuses(scene.send(&scene.gateway, frame), reason).await;
    }
}

#[tokio::test]
async fn a_truncated_frame_is_refused() {
    let scene = Scene::new().await;
    let upload = scene.upload(&scene.parcel(&scene.gateway, 10));
    let attack = async { scene.send(&scene.gateway, &upload[..upload.len() - 1]).await.close().await };
    scene.assert_refuses(attack, "inside a frame").await;
}

#[tokio::test]
async fn connections_that_never_speak_do_not_keep_members_out() {
    let scene = Scene::new().await;
    let mut idle = Vec::new();
    for _ in 0..MAX_HANDSHAKES + 100 {
        idle.push(TcpStream::connect(scene.address).await.unwrap());
    }
    scene.assert_serves().await;
}

#[tokio::test]
async fn a_gateway_that_is_back_before_its_old_connection_has_ended_is_told_where_to_resume() {
    const SENT: u64 = 50_000;
    let scene = Scene::new().await;
    let Parcel { contents, body, .. } = scene.parcel(&scene.gateway, 1 << 20);
    let hello = scene.hello(wire::VERSION, scene.archive.mesh());
    let mut visit = Vec::new();
    wire::put_message(
        &mut visit,
        &Message::Visit {
            challenge: None,
            runs: Vec::new(),
            progress_ms: 0,
            report: None,
            tip: None,
            shown: None,
            witnesses: None,
            other_ends: None,
            description: None,
        },
    );
    let (mut upload, lane) = (hello.clone(), Lane::UrgentLarge);
    wire::put_message(
        &mut upload,
        &Message::Offer { lane, contents, offset: 0, producer: None, priority: Default::default() },
    );
    wire::put_data(&mut upload, lane, &body[..SENT as usize]);

    let mut old = scene.send(&scene.gateway, &[upload, visit.clone()].concat()).await;
    resume_offsets(&mut old).await;
    let mut new = scene.send(&scene.gateway, &[hello, visit].concat()).await;
    assert_eq!(resume_offsets(&mut new).await, [SENT]);
}

/// What the archive offers before its welcome.
async fn resume_offsets(link: &mut Link) -> Vec<u64> {
    let mut offsets = Vec::new();
    loop {
        match wire::split_frame(&mut link.inbox).unwrap().map(|frame| wire::Frame::decode(frame).unwrap()) {
            Some(wire::Frame::Message(Message::Resume { offset, .. })) => offsets.push(offset),
            Some(wire::Frame::Message(Message::Welcome { .. })) => return offsets,
            Some(_) => {}
            None => _ = timeout(PATIENCE, link.progress(true)).await.unwrap().unwrap(),
        }
    }
}
