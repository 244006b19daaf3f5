//! A whole mesh, in which the input says who lies to whom, and how.
//!
//! Each move is six bytes. Lies are real messages with one number changed, so that they get past the
//! decoder and the first checks. They are told on every kind of connection, in both directions.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use blindmesh_seal::{BatchId, MAX_POSITION};
use blindmesh_sync::wire::{Lane, Message};
use bytes::Bytes;
use minicbor::data::Token;

use super::pick;
use super::samples::{FORGED, FRAMES};
use crate::*;

const MOVES: usize = 48;
const VICTIMS: [Who; 5] = [ADMIN, ARCHIVES[0], ARCHIVES[1], ARCHIVES[2], GATEWAY];
const EDGES: [u64; 8] = [0, 255, 1 << 18, u32::MAX as u64, MAX_POSITION - 1, MAX_POSITION, 1 << 63, u64::MAX];

/// The frames that engines sent lately, and what is to become of one that they have yet to send.
#[derive(Default)]
struct Wiretap {
    recent: Vec<Bytes>,
    pending: Option<[u8; 3]>,
}

struct Play {
    ring: Ring,
    thief: Thief,
    /// The ends and ids of the batches forged so far.
    forged: Vec<(u64, BatchId)>,
    wiretap: Rc<RefCell<Wiretap>>,
}

pub fn play(input: &[u8]) -> bool {
    let mut ring = Ring::of(VICTIMS, |config| config.audit_interval = Duration::from_secs(2));
    let wiretap = Rc::new(RefCell::new(Wiretap::default()));
    let tapped = Rc::clone(&wiretap);
    ring.tap = Box::new(move |_, frame| tapped.borrow_mut().pass(frame));
    let line = ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
    ring.write(line, &FORGED.parcel(Lane::Urgent));
    let forged = vec![(1, FORGED.batch.id())];
    let mut play = Play { ring, thief: Thief::of(STOLEN_GATEWAY), forged, wiretap };
    input.as_chunks().0.iter().take(MOVES).for_each(|&bytes| play.make(bytes));
    play.ring.run_for(Duration::from_secs(1));
    VICTIMS.into_iter().for_each(|who| _ = play.ring.engine(who).status(Duration::from_secs(600)));
    input.len() >= 6
}

impl Play {
    fn make(&mut self, [kind, a, b, c, d, then]: [u8; 6]) {
        let lines = self.ring.lines();
        match (kind % 12, lines.get(usize::from(a) % lines.len().max(1))) {
            (0..=2, Some(&line)) => self.ring.inject(line, spoil(pick(&FRAMES, b), c, d)),
            (3, Some(&line)) => {
                let recent = self.wiretap.borrow().recent.iter().rev().nth(b.into()).cloned();
                recent.into_iter().for_each(|frame| self.ring.inject(line, spoil(&frame, c, d)));
            }
            (4, Some(&line)) => self.ring.hang_up(line),
            (5, _) => self.wiretap.borrow_mut().pending = Some([b % 32, c, d]),
            (6, _) => _ = self.ring.break_in(usize::from(a) % (STRANGER + 1), *pick(&VICTIMS, b)),
            (7, _) => _ = self.ring.save(*pick(&[GATEWAY, ADMIN], a)),
            (8, _) => self.ring.run_for(Duration::from_millis(125) * u32::from(a % 64)),
            (9, _) if a == 0 => self.remove(usize::from(b) % STRANGER),
            _ => self.upload(a, b, c, d),
        }
        (0..then % 8).for_each(|_| _ = self.ring.step());
    }

    /// Forks, holes, and parents that are not where they should be.
    fn upload(&mut self, archive: u8, parent: u8, shift: u8, form: u8) {
        let (end, prev) = *pick(&self.forged, parent);
        let first = [end, end, end, end + 1, end - 1, 0, MAX_POSITION][usize::from(shift) % 7];
        let size = if form == 255 { 270_000 } else { 10 };
        let forged = self.thief.forge(first.min(MAX_POSITION - 1), (form & 7 != 0).then_some(prev), size);
        self.forged.push((forged.batch.end(), forged.batch.id()));
        if let Some(&archive) = ARCHIVES[..3].get(usize::from(archive) % 4) {
            let line = self.ring.break_in(STOLEN_GATEWAY, archive);
            self.ring.write(line, &forged.parcel(*pick(&Lane::ALL, form >> 3)));
            self.ring.say(line, &Message::Attest(forged.batch.reference()));
        }
    }

    fn remove(&mut self, who: Who) {
        let (mut roster, now) = (self.ring.engine(ADMIN).roster().clone(), self.ring.now);
        if let Ok(record) = roster.remove(&CAST.signers[ADMIN], vec![distrust(who)]) {
            _ = self.ring.engine(ADMIN).add_records(now, &[record.bytes().clone()]);
        }
    }
}

impl Wiretap {
    fn pass(&mut self, frame: Bytes) -> Vec<Bytes> {
        self.recent.push(frame.clone());
        match self.pending.take() {
            Some([0, 255, _]) => Vec::new(),
            Some([0, 254, _]) => vec![frame; 2],
            Some([0, which, how]) => vec![spoil(&frame, which, how)],
            later => {
                self.pending = later.map(|[wait, which, how]| [wait - 1, which, how]);
                vec![frame]
            }
        }
    }
}

/// Changes one number, flag or id of a control message.
fn spoil(frame: &Bytes, which: u8, how: u8) -> Bytes {
    let tokens: Result<Vec<_>, _> = minicbor::Decoder::new(&frame[1..]).tokens().collect();
    let (0, Ok(mut tokens)) = (frame[0], tokens) else { return frame.clone() };
    let id = pick(&CAST.signers, how).id();
    let number = if how < 128 { *pick(&EDGES, how) } else { u64::from(how - 128) };
    match tokens.get_mut(usize::from(which % 32)) {
        Some(Token::Bool(flag)) => *flag = !*flag,
        Some(Token::Bytes(bytes)) if bytes.len() == 32 => *bytes = id.as_bytes(),
        Some(token @ (Token::U8(_) | Token::U16(_) | Token::U32(_) | Token::U64(_))) => {
            *token = Token::U64(number)
        }
        _ => {}
    }
    let mut encoder = minicbor::Encoder::new(vec![0]);
    encoder.tokens(&tokens).unwrap();
    encoder.into_writer().into()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let moves = |seed: u8| {
        let mut bytes = vec![0; 6 * MOVES];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        bytes
    };
    (0..64).map(moves).collect()
}
