use tokio::io::AsyncWriteExt;

use crate::net::*;

struct Pair {
    server: Network,
    client: Network,
    listener: TcpListener,
}

fn key(seed: u8) -> MachineKey {
    MachineKey::from_seed([seed; 32])
}

impl Pair {
    fn new(client: &NetOptions) -> Self {
        Self {
            server: Network::new(&key(1), Role::Archive, &NetOptions::default()).unwrap(),
            client: Network::new(&key(2), Role::Gateway, client).unwrap(),
            listener: listen(([127, 0, 0, 1], 0).into()).unwrap(),
        }
    }

    async fn send(&self, expected: MachineId, message: &[u8]) -> io::Result<Link> {
        let (mut link, _) = self
            .client
            .connect(expected, &self.listener.local_addr()?.to_string(), Queue::Senior, false, &|| {})
            .await?;
        link.queue(message)?;
        link.flush().await?;
        Ok(link)
    }

    async fn answer(&self) -> io::Result<(Link, MachineId)> {
        self.server.answer(self.listener.accept().await?.0).await
    }

    async fn receive(&self, len: usize) -> Link {
        let (mut link, _) = self.answer().await.unwrap();
        while link.inbox.len() < len {
            link.progress(true).await.unwrap();
        }
        link
    }
}

#[tokio::test]
async fn the_first_frames_arrive_with_a_handshake_of_under_a_kilobyte() {
    let pair = Pair::new(&NetOptions::default());
    let (_client, answered) = tokio::join!(pair.send(key(1).id(), b"hello"), pair.answer());
    let (link, peer) = answered.unwrap();
    assert_eq!((peer, &link.inbox[..]), (key(2).id(), &b"hello"[..]));
    let (client, server) = (&pair.client.meter, &pair.server.meter);
    assert_eq!((client.sent(), client.received()), (server.received(), server.sent()));
    assert!(client.total() < 1000, "{client:?}");
}

#[tokio::test]
async fn a_server_with_another_key_is_refused_and_learns_nothing() {
    let pair = Pair::new(&NetOptions::default());
    let (sent, answered) = tokio::join!(pair.send(key(3).id(), b"hello"), pair.answer());
    assert_eq!(sent.err().unwrap().kind(), ErrorKind::InvalidData);
    assert!(answered.is_err());
}

#[tokio::test]
async fn what_is_not_tls_is_refused() {
    let pair = Pair::new(&NetOptions::default());
    let mut stream = TcpStream::connect(pair.listener.local_addr().unwrap()).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(pair.answer().await.err().unwrap().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn bulk_travels_intact_in_full_records() {
    let pair = Pair::new(&NetOptions::default());
    let bulk: Vec<u8> = (0..1u32 << 20).flat_map(u32::to_le_bytes).collect();
    let (_client, link) = tokio::join!(pair.send(key(1).id(), &bulk), pair.receive(bulk.len()));
    assert!(link.inbox == bulk);
    assert!(((pair.client.meter.sent() + pair.client.meter.received()) as f64) < bulk.len() as f64 * 1.002);
}

#[tokio::test]
async fn a_rate_limit_is_kept() {
    let pair = Pair::new(&NetOptions { bytes_per_s: Some(100_000), ..NetOptions::default() });
    let started = std::time::Instant::now();
    let (_client, _) = tokio::join!(pair.send(key(1).id(), &[0; 55_000]), pair.receive(55_000));
    assert!(started.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn a_new_handshake_pushes_out_the_oldest_unfinished_one() {
    let mut handshakes = Handshakes { tasks: VecDeque::new(), max: 2 };
    let [oldest, second, third] = [(); 3].map(|()| tokio::spawn(std::future::pending::<()>()));
    [&oldest, &second, &third]
        .into_iter()
        .for_each(|task| handshakes.add([10, 0, 0, 1].into(), task.abort_handle()));
    assert!(oldest.await.unwrap_err().is_cancelled());
    assert!(!second.is_finished() && !third.is_finished());
}

#[tokio::test]
async fn handshakes_that_never_end_push_out_only_those_of_their_own_address() {
    let mut handshakes = Handshakes { tasks: Default::default(), max: 4 };
    let mut begin = |host| {
        let task = tokio::spawn(std::future::pending::<()>()).abort_handle();
        handshakes.add([10, 0, 0, host].into(), task.clone());
        task.id()
    };
    let newcomer = begin(1);
    (0..100).for_each(|_| _ = begin(2));
    assert_eq!((handshakes.tasks.len(), handshakes.tasks[0].1.id()), (4, newcomer));
}

#[tokio::test]
async fn last_words_are_sent_for_as_long_as_they_are_arriving_and_no_longer() {
    const BYTES: usize = 6 << 20;
    for is_read in [true, false] {
        let pair = Pair::new(&NetOptions::default());
        let (sent, answered) = tokio::join!(pair.send(key(1).id(), b""), pair.answer());
        let (mut speaker, (mut hearer, _)) = (sent.unwrap(), answered.unwrap());
        speaker.queue(&vec![0; BYTES]).unwrap();
        let hear = async move {
            // It ends by hanging up. The pauses make it slow, and the whole takes longer than any silence may.
            while hearer.inbox.len() < BYTES {
                let due = Instant::now() + Duration::from_secs(2);
                let wanted = BYTES.min(hearer.inbox.len() + BYTES / 12);
                while hearer.inbox.len() < wanted {
                    hearer.progress(is_read).await.unwrap();
                }
                tokio::time::sleep_until(due).await;
            }
        };
        let hearing = tokio::spawn(hear);
        assert_eq!(speaker.close().await.is_ok(), is_read);
        hearing.abort();
    }
}
