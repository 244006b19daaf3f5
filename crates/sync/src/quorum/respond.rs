//! An archive's side of a roll call: answering it, and passing it on to an archive that the caller cannot dial.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Domain, MachineId};

use super::announcement::{Verified, in_frames};
use super::book::Parts;
use super::call::verify_all;
use super::knowledge::Mark;
use super::{Finished, Knowledge, View};
use crate::cx::Cx;
use crate::job::Outcome;
use crate::limits::{
    ANNOUNCEMENT_PAGE_BYTES, ANSWER_BYTES, BACKLOG_BYTES, CALLS_PER_CONN, HEDGE, QUERY_SILENCE, QUERY_TIMEOUT,
};
use crate::refusal::Handled;
use crate::wire::{Call, Message, Piece, Response};
use crate::{ConnId, Nonce, Now, Refusal};

/// How long a gift waits for its roster and for the disk. The caller then hears that it is not kept, before it gives up.
const KEEPING: Duration = QUERY_SILENCE.saturating_sub(Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Responses {
    /// The calls whose gifts are not durable yet, by number.
    waiting: BTreeMap<u64, Waiting>,
    /// The calls that we have passed on, by the archive's connection.
    passed_on: BTreeMap<(ConnId, Nonce), PassedOn>,
}

struct Waiting {
    question: Question,
    since: Now,
    bytes: usize,
    stage: Stage,
}

enum Stage {
    AwaitingRoster,
    Checking,
    /// The answer is made, and leaves once the disk has all that it says.
    Storing(Mark, Answer),
}

struct Question {
    conn: ConnId,
    call: Call,
    parts: Parts,
    /// The hash of a call that was passed on, and so needs a signature.
    to_sign: Option<[u8; 32]>,
}

struct Answer {
    announcements: Vec<Verified>,
    response: Response,
}

struct PassedOn {
    caller: ConnId,
    heard_at: Now,
}

impl Responses {
    pub fn on_call(
        &mut self,
        cx: &mut Cx,
        knowledge: &mut Knowledge,
        conn: ConnId,
        call: Call,
        is_passed_on: bool,
    ) -> Handled {
        let parts = Parts::of_call(call.producers.clone(), call.have.len()).ok_or(Refusal::Malformed)?;
        let question = Question { conn, to_sign: is_passed_on.then(|| call.digest()), call, parts };
        let bytes = question.call.gift.as_ref().map(|gift| minicbor::to_vec(gift).map_or(0, |it| it.len()));
        match bytes.filter(|&bytes| self.has_room(conn, bytes)) {
            Some(bytes) => {
                let waiting = Waiting { question, since: cx.now, bytes, stage: Stage::AwaitingRoster };
                self.waiting.insert(cx.next_number(), waiting);
            }
            None => question.answer(cx, knowledge).send(cx, &question),
        }
        Ok(())
    }

    pub fn is_storing(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn has_room(&self, conn: ConnId, bytes: usize) -> bool {
        let theirs = || self.waiting.values().filter(|it| it.question.conn == conn);
        theirs().count() < CALLS_PER_CONN
            && theirs().map(|it| it.bytes).sum::<usize>() + bytes <= ANSWER_BYTES / 4
    }

    /// Takes each waiting gift as far as it can go.
    pub fn advance(&mut self, cx: &mut Cx, view: View, knowledge: &mut Knowledge) {
        self.waiting.retain(|&number, waiting| {
            if matches!(waiting.stage, Stage::AwaitingRoster) {
                waiting.open_gift(cx, knowledge, number);
            }
            if let Stage::Storing(mark, answer) = &mut waiting.stage
                && answer.response.start_number == knowledge.start_number
                && knowledge.is_durable(cx, *mark)
                && view.is_roster_stored
            {
                answer.response.is_kept = true;
                answer.send(cx, &waiting.question);
                return false;
            }
            let is_in_vain = knowledge.cannot_save() || cx.is_due(waiting.since + KEEPING);
            if is_in_vain {
                waiting.question.answer(cx, knowledge).send(cx, &waiting.question);
            }
            !is_in_vain
        });
    }

    /// A gift's signatures have been checked.
    pub fn on_checked(
        &mut self,
        cx: &mut Cx,
        knowledge: &mut Knowledge,
        number: u64,
        gift: Option<Vec<Verified>>,
    ) {
        let is_taken = gift.is_some_and(|gift| knowledge.add(cx, gift));
        if let Some(waiting) = self.waiting.get_mut(&number).filter(|_| is_taken) {
            waiting.begin_storing(cx, knowledge);
        } else if let Some(Waiting { question, .. }) = self.waiting.remove(&number) {
            question.answer(cx, knowledge).send(cx, &question);
        }
    }

    pub fn pass_on(&mut self, cx: &mut Cx, caller: ConnId, archive: MachineId, call: Box<Call>) -> Handled {
        // The archive would hang up on us for a call that it refuses.
        Parts::of_call(call.producers.clone(), call.have.len()).ok_or(Refusal::Malformed)?;
        let open = self.passed_on.values().filter(|it| it.caller == caller).count();
        let has_room = |&to: &ConnId| {
            open < CALLS_PER_CONN
                && cx.out.queued_bytes(to) < ANSWER_BYTES / 4
                && !self.passed_on.contains_key(&(to, call.nonce))
        };
        match cx.conns.to_archive(archive).filter(has_room) {
            Some(to) => {
                self.passed_on.insert((to, call.nonce), PassedOn { caller, heard_at: cx.now });
                cx.send(to, &Message::Call { call, is_passed_on: true });
            }
            None => cx.send(caller, &Message::Called { nonce: call.nonce, piece: Piece::Unreached }),
        }
        Ok(())
    }

    /// Sends a piece back to the caller, if we passed its call on.
    pub fn pass_back(&mut self, cx: &mut Cx, conn: ConnId, nonce: Nonce, piece: Piece) {
        let Some(PassedOn { caller, .. }) = self.passed_on.remove(&(conn, nonce)) else { return };
        // An archive must not be able to fill our queue for the caller, so that we hang up on that.
        let piece = if cx.out.queued_bytes(caller) < BACKLOG_BYTES / 2 { piece } else { Piece::Unreached };
        if matches!(piece, Piece::Announcements(_)) {
            self.passed_on.insert((conn, nonce), PassedOn { caller, heard_at: cx.now });
        }
        cx.send(caller, &Message::Called { nonce, piece });
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        self.waiting.retain(|_, waiting| waiting.question.conn != conn);
        self.passed_on.retain(|&(to, nonce), it| {
            if to == conn {
                cx.send(it.caller, &Message::Called { nonce, piece: Piece::Unreached });
            }
            to != conn && it.caller != conn
        });
    }

    /// A caller cannot tell an answer that is arriving from all else that we send it, so we say when none will come.
    pub fn expire(&mut self, cx: &mut Cx) {
        self.passed_on.retain(|&(to, nonce), it| {
            let is_silent = cx.conns.get(to).is_none_or(|open| {
                cx.now > it.heard_at.max(open.heard_at) + QUERY_SILENCE + HEDGE + 3 * open.rtt
            });
            let is_over = is_silent || cx.now >= it.heard_at + QUERY_TIMEOUT;
            if is_over {
                cx.send(it.caller, &Message::Called { nonce, piece: Piece::Unreached });
            }
            !is_over
        });
    }
}

impl Waiting {
    /// Only the caller's roster tells whose signatures count.
    fn open_gift(&mut self, cx: &mut Cx, knowledge: &mut Knowledge, number: u64) {
        let Some(gift) = self.question.call.gift.take_if(|gift| cx.roster.has_caught_up_with(&gift.heads))
        else {
            return;
        };
        let (mut news, mesh) = (knowledge.news_among(cx, gift.announcements), cx.roster.mesh());
        if self.question.parts.count() == 0 {
            news = knowledge.put_off(cx, news);
        }
        if news.is_empty() {
            return self.begin_storing(cx, knowledge);
        }
        self.stage = Stage::Checking;
        cx.run(super::effort_to_check(&news), move || {
            Outcome::Quorum(Finished::Gift(number, verify_all(mesh, news)))
        });
    }

    fn begin_storing(&mut self, cx: &mut Cx, knowledge: &mut Knowledge) {
        let answer = self.question.answer(cx, knowledge);
        self.stage = Stage::Storing(knowledge.mark(), answer);
    }
}

impl Question {
    /// This is the only place where an answer is made.
    fn answer(&self, cx: &mut Cx, knowledge: &mut Knowledge) -> Answer {
        knowledge.empty_tray(cx, &self.parts);
        knowledge.consulted += u64::from(self.call.consults);
        let digests = knowledge.book.digests(&self.parts).into_iter().zip(&self.call.have).zip(0..);
        let differing = Vec::from_iter(
            digests.filter(|((ours, theirs), _)| ours != *theirs).map(|((ours, _), part)| (part, ours)),
        );
        let announcements = self.page(cx, knowledge, differing.iter().map(|&(part, _)| part as usize));
        let (start_number, is_sure) = (knowledge.start_number, knowledge.is_sure());
        let heads = cx.roster.heads().clone();
        Answer {
            announcements,
            response: Response {
                start_number,
                is_sure,
                heads,
                is_kept: false,
                differing,
                stage: knowledge.lists.stage().clone(),
                consulted: knowledge.consulted,
            },
        }
    }

    /// As many whole parts as the caller has asked for. One that does not read what we send gets none.
    fn page(
        &self,
        cx: &Cx,
        knowledge: &Knowledge,
        parts: impl ExactSizeIterator<Item = usize>,
    ) -> Vec<Verified> {
        if parts.len() == 0 || cx.out.queued_bytes(self.conn) > ANSWER_BYTES / 4 {
            return Vec::new();
        }
        let (contents, mut page) = (knowledge.book.contents(&self.parts), Vec::new());
        let mut room = ANNOUNCEMENT_PAGE_BYTES.min(self.call.max_bytes as usize);
        for part in parts {
            let bytes: usize = contents[part].iter().map(|it| it.wire_bytes()).sum();
            let begins_whole_page = room == ANNOUNCEMENT_PAGE_BYTES && bytes <= ANSWER_BYTES;
            if bytes <= room || begins_whole_page {
                room = room.saturating_sub(bytes);
                page.extend(contents[part].iter().map(|&it| it.clone()));
            }
        }
        page
    }
}

impl Answer {
    fn send(&self, cx: &mut Cx, question: &Question) {
        let signature = question
            .to_sign
            .map(|call| cx.signer.sign(Domain::Response, &signed_bytes(call, &self.response)));
        let pieces =
            in_frames(&self.announcements, ANNOUNCEMENT_PAGE_BYTES / 8).into_iter().map(Piece::Announcements);
        for piece in pieces.chain([Piece::Response(Box::new(self.response.clone()), signature)]) {
            cx.send(question.conn, &Message::Called { nonce: question.call.nonce, piece });
        }
    }
}

impl Call {
    /// A signature covers the whole call, so that a go-between can change neither the question nor the gift.
    pub(super) fn digest(&self) -> [u8; 32] {
        blake3::derive_key("blindmesh 1 call", &minicbor::to_vec(self).expect("a Vec takes any write"))
    }
}

pub(super) fn signed_bytes(call: [u8; 32], response: &Response) -> Vec<u8> {
    [&call[..], &minicbor::to_vec(response).expect("a Vec takes any write")].concat()
}
