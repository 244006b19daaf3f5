//! An archive's or a laptop's part: its mailbag, and who hears of what comes into it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use bytes::Bytes;

use super::attachments::{Attachments, Change};
use super::bag_file::BagFile;
use super::counter::{Counter, tell_time};
use super::drawer::Drawer;
use super::exchange::{Exchange, send, send_mail};
use super::mailbag::Verdict;
use super::posting::{Posting, copies_wanted};
use super::vouching::{Canvass, Question};
use super::{Attachment, Description, Docket, Finished, Mail, Mailbag, Paper, Program, Slot, heirs};
use crate::cx::Cx;
use crate::limits::MAIL_PER_MESSAGE;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::Post;
use crate::{ConnId, Event, Nonce, Now, Refusal};

/// In a large mesh, an archive passes on what it was the first to hear no more often than this.
const GATHER_FOR: Duration = Duration::from_secs(1);
/// That takes no more of its line than this, beyond a burst. So neither a fleet's upgrade nor a thief can fill it.
const NEWS_BYTES_PER_S: u32 = 8_000;
const NEWS_BURST: Duration = Duration::from_secs(15);
/// A laptop offers a file to further archives once none has asked for a piece for this long.
const OFFER_PATIENCE: Duration = Duration::from_secs(2);
const SWEEP_EVERY: Duration = Duration::from_secs(3600);
/// How many lapsed orders a laptop can still list.
const LAPSED: usize = 20_000;

pub(crate) struct PostOffice {
    bag: Mailbag,
    drawer: Drawer,
    /// On a laptop: the orders and transcripts of admins who are out, and its own orders to gateways that are. None is passed on.
    lapsed: Vec<Mail>,
    /// Whether some of those are to be handed down, once the archives have told which have ended.
    owes_heirs: bool,
    /// The files of the lapsed orders that are this laptop's own. They may stand again, and nobody else has kept them.
    own_lapsed_files: BTreeSet<Attachment>,
    file: BagFile,
    /// The edition of the mailbag that has what was last posted here.
    posted_edition: u64,
    /// The laptops that wait for an edition to be saved, each with its number for the question.
    askers: BTreeMap<ConnId, (u64, u64)>,
    /// Those of which some mail was unfit, since they last asked.
    turned_away: BTreeSet<ConnId>,
    /// The descriptions of the gateways that are kept waiting until this archive has caught up.
    early: BTreeMap<ConnId, Mail>,
    /// What this archive was the first to hear, and has yet to pass on.
    news: BTreeSet<Slot>,
    next_news: Now,
    /// When all the news so far will have been paid for.
    news_paid_at: Now,
    next_offer: Now,
    next_sweep: Now,
    /// It grows with each piece that this laptop serves.
    pieces_served: u64,
    /// What this process runs, until it has had to correct its description once. Two clones must not take turns for ever.
    program: Option<Program>,
    exchange: Exchange,
    posting: Posting,
    counter: Counter,
    canvass: Canvass,
    pub files: Attachments,
}

/// The open orders, or their files, take all the room that archives have for them.
#[derive(Debug)]
pub struct NoRoom;

/// How far an archive or a laptop has come with its mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PostalState {
    /// Whether the disk has what was posted here. `None` during the write.
    pub is_saved: Option<bool>,
    /// Whether it has what the archives had at the last refresh, and those in reach have answered for its own mail.
    pub is_in_step: bool,
    /// Whether archives in reach have yet to fetch a file of it.
    pub is_uploading: bool,
    /// Whether it is fetching a file of theirs.
    pub is_downloading: bool,
    /// Whether three archives have that mail, and every file that is here.
    pub is_kept: bool,
    /// It changes for as long as any of that is getting on.
    pub progress: [u64; 4],
}

/// What the node asks.
impl PostOffice {
    /// Blocks.
    pub fn open(cx: &mut Cx) -> Self {
        let (bag, drawer) = BagFile::load(cx);
        let mut office = Self {
            bag,
            drawer,
            lapsed: Vec::new(),
            owes_heirs: false,
            own_lapsed_files: BTreeSet::new(),
            file: BagFile::default(),
            posted_edition: 0,
            askers: BTreeMap::new(),
            turned_away: BTreeSet::new(),
            early: BTreeMap::new(),
            news: BTreeSet::new(),
            next_news: Now::ZERO,
            news_paid_at: Now::ZERO,
            next_offer: Now::ZERO,
            next_sweep: Now::ZERO,
            pieces_served: 0,
            program: None,
            exchange: Exchange::default(),
            posting: Posting::default(),
            counter: Counter::default(),
            canvass: Canvass::default(),
            files: Attachments::open(cx),
        };
        office.drop_lapsed(cx);
        office.file = BagFile::having(office.edition());
        office.want_files();
        office
    }

    pub fn bag(&self) -> &Mailbag {
        &self.bag
    }

    pub fn lapsed(&self) -> impl Iterator<Item = &Mail> {
        self.lapsed.iter()
    }

    pub fn drawer(&self) -> impl Iterator<Item = &Mail> {
        self.drawer.iter()
    }

    /// It grows at each change to what is saved.
    fn edition(&self) -> u64 {
        self.bag.edition() + self.drawer.edition()
    }

    /// Signs a description of this machine, unless the one that stands is true.
    pub fn describe(&mut self, cx: &mut Cx, program: Program) {
        self.correct_description(cx, &program);
        self.program = Some(program);
    }

    fn correct_description(&mut self, cx: &mut Cx, program: &Program) -> bool {
        let standing = self.bag.description(cx.me());
        if standing.is_some_and(|it| it.program == *program) {
            return false;
        }
        let serial =
            standing.map_or(0, |it| it.serial.saturating_add(1)).max((cx.config.clock)().unwrap_or(0).into());
        let description = Description {
            machine: cx.me(),
            serial,
            program: program.clone(),
            station: None,
            docket: Docket::default(),
            deliveries: None,
            diagnosis: None,
        };
        let mail = Mail::sign(cx.signer, Paper::Description(description.into()));
        // The others find it by the digest. So an empty disk that is about to be shown the same thing troubles nobody.
        self.bag.add(cx.roster, &mail, || true);
        true
    }

    /// Takes what this machine has signed: all of it, or none.
    pub fn post(&mut self, cx: &mut Cx, mail: &[Mail]) -> Result<(), NoRoom> {
        let slots = mail.iter().map(Slot::of).collect();
        let mut bag = self.bag.clone();
        if mail.iter().any(|it| bag.add(cx.roster, it, || true) == Verdict::Unfit) {
            return Err(NoRoom);
        }
        self.bag = bag;
        self.lapsed.retain(|it| self.bag.get(Slot::of(it)).is_none());
        mail.iter().for_each(|it| self.drawer.account_for(&self.bag, it));
        self.on_posted(cx, slots);
        Ok(())
    }

    /// Takes what is good in a courier's file.
    pub fn take_carried(&mut self, cx: &mut Cx, mail: &[Mail]) {
        let new = mail.iter().filter(|it| self.add(cx, it) == Verdict::New).map(Slot::of).collect();
        self.on_posted(cx, new);
    }

    fn on_posted(&mut self, cx: &mut Cx, slots: Vec<Slot>) {
        if cx.role == Role::Archive {
            self.news.extend(slots)
        } else {
            self.posting.add(slots)
        }
        (self.posted_edition, self.next_offer) = (self.edition(), cx.now);
        self.advance(cx);
    }

    pub fn refresh(&mut self, cx: &mut Cx) {
        self.exchange.refresh(cx);
        self.advance(cx);
    }

    pub fn state(&self, cx: &Cx) -> PostalState {
        let in_reach = cx.conns.archive_count().min(copies_wanted(cx));
        let fewest_sources =
            self.files.whole().map(|file| self.files.sources(file).count()).min().unwrap_or(usize::MAX);
        let is_reading_spools = self.files.is_reading_spools();
        PostalState {
            is_saved: self.file.has(self.posted_edition),
            is_in_step: self.exchange.is_fresh(cx)
                && !self.may_hand_down(cx)
                && (self.posting.is_idle() || in_reach == 0),
            is_uploading: cx.role != Role::Archive
                && !cx.frugal
                && (is_reading_spools || fewest_sources < in_reach),
            is_downloading: self.files.is_using_disk()
                || self.may_fetch(cx) && self.files.has_more_to_fetch(cx.now),
            is_kept: self.posting.is_kept(cx) && !is_reading_spools && fewest_sources >= copies_wanted(cx),
            progress: [
                self.posting.backlog() as u64,
                self.exchange.steps(),
                self.pieces_served,
                self.files.bytes_at_hand(),
            ],
        }
    }

    /// Blocks.
    pub fn flush(&mut self, cx: &Cx) {
        self.file.flush(cx, self.edition(), self.lapsed.iter().chain(self.bag.iter()), &self.drawer);
    }
}

/// What peers say.
impl PostOffice {
    pub fn on_greeted(&mut self, cx: &mut Cx, peer: Peer) {
        if cx.role == Role::Archive
            && matches!(peer.role, Role::Archive | Role::Analyst)
            && !cx.roster.is_guest(peer.id)
        {
            // The files first, so that a laptop that has the digest knows of those too.
            Attachments::offer(cx, &[peer.conn], self.files.whole());
            self.exchange.tell_digest(cx, &mut self.bag, peer.conn);
        }
    }

    /// A gateway's visit has named its description.
    pub fn on_described(&mut self, cx: &mut Cx, gateway: Peer, short_hash: u32) {
        if !self.exchange.has_caught_up(cx) && self.bag.orders_to(gateway.id).next().is_some() {
            send(cx, gateway.conn, Post::WantDescription)
        } else {
            self.counter.on_described(cx, &self.bag, &self.files, gateway, short_hash)
        }
    }

    pub fn on_visit(&self, cx: &mut Cx, visitor: Peer) {
        if self.bag.orders_to(visitor.id).next().is_some() {
            tell_time(cx, visitor.conn);
        }
    }

    /// A table of our role, the sender's and the message.
    pub fn on_post(&mut self, cx: &mut Cx, peer: Peer, post: Post) -> Handled {
        use Role::{Analyst, Archive, Gateway};
        let conn = peer.conn;
        match (cx.role, peer.role, post) {
            (Archive, Gateway, Post::WantVouchers(nonce)) => {
                // With neither, it has been reminded, and will ask again about its next description.
                if let Some(description) =
                    self.early.get(&conn).or(self.counter.description_on(conn)).cloned()
                {
                    self.canvass.begin(cx.now, conn, Question { nonce, description });
                }
            }
            (Archive, Archive, Post::Vouch(nonce, description)) => {
                self.on_vouch(cx, conn, nonce, description)?
            }
            (Archive, Archive, Post::Vouched(nonce, voucher)) => {
                self.canvass.on_voucher(cx, peer.id, nonce, voucher)
            }
            (Archive, Archive, Post::Objection(nonce, reminder)) => {
                self.canvass.on_objection(cx, nonce, &Mail::parse(reminder).ok_or(Refusal::Malformed)?)
            }
            (Archive, Archive | Analyst | Gateway, Post::Mail(mail)) | (_, Archive, Post::Mail(mail)) => {
                mail.into_iter().try_for_each(|bytes| self.on_mail(cx, peer, bytes))?
            }
            (Archive, Archive | Analyst, Post::WantBagDigest) => {
                self.exchange.tell_digest(cx, &mut self.bag, conn)
            }
            (Archive, Archive | Analyst, Post::CompareBags(theirs)) => {
                Exchange::on_compare(cx, &mut self.bag, conn, &theirs)
            }
            (Archive, Archive | Analyst, Post::WantMail { parts, have }) => {
                Exchange::on_want_mail(cx, &self.bag, conn, parts, have)
            }
            (_, Archive, Post::BagDigest(digest)) => self.exchange.on_digest(cx, conn, digest),
            (_, Archive, Post::BagsDiffer(parts)) => self.exchange.on_differing(cx, &self.bag, conn, parts),
            (_, Archive, Post::MailSent(lacked)) => {
                let lacked = self.exchange.on_mail_sent(cx, &self.bag, conn, lacked);
                self.posting.add(lacked.into_iter().filter(|_| cx.role == Analyst));
            }
            (Archive, Analyst, Post::WantKept(number)) if self.turned_away.remove(&conn) => {
                send(cx, conn, Post::Kept(number, false))
            }
            (Archive, Analyst, Post::WantKept(number)) => {
                _ = self.askers.insert(conn, (self.edition(), number))
            }
            (Analyst, Archive, Post::Kept(number, is_kept)) => self.posting.on_kept(conn, number, is_kept),
            (_, Archive | Analyst, Post::HasFiles(names)) => self.files.on_offer(conn, names),
            (_, Archive | Analyst, Post::Pieces(pieces)) => _ = self.files.on_pieces(cx, conn, &pieces)?,
            (_, Gateway, Post::WantPieces { file, .. }) if !self.is_for(peer, file) => {
                send(cx, conn, Post::Pieces(Bytes::new()))
            }
            (_, Archive | Analyst | Gateway, Post::WantPieces { file, offset, count }) => {
                (self.pieces_served, self.next_offer) = (self.pieces_served + 1, cx.now + OFFER_PATIENCE);
                self.files.serve(cx, conn, file, offset, count)?
            }
            _ => return Err(Refusal::Unexpected),
        }
        self.advance(cx);
        Ok(())
    }

    /// An archive that may have an old disk says nothing, and is asked again.
    fn on_vouch(&mut self, cx: &mut Cx, conn: ConnId, nonce: Nonce, description: Bytes) -> Handled {
        let description =
            Mail::parse(description).filter(|it| it.description().is_some()).ok_or(Refusal::Malformed)?;
        if let Some(reminder) = self.drawer.reminder_for(cx, &self.bag, &description) {
            send(cx, conn, Post::Objection(nonce, reminder.bytes().clone()));
        } else if self.exchange.has_caught_up(cx)
            && matches!(self.add(cx, &description), Verdict::New | Verdict::Old)
        {
            send(cx, conn, Post::Vouched(nonce, Question { nonce, description }.vouch(cx)));
        }
        Ok(())
    }

    fn is_for(&self, gateway: Peer, file: Attachment) -> bool {
        self.bag.orders_to(gateway.id).any(|(order, _)| order.attachment == Some(file))
    }

    fn on_mail(&mut self, cx: &mut Cx, sender: Peer, bytes: Bytes) -> Handled {
        // A later release may have other kinds.
        let Some(mail) = Mail::parse(bytes) else { return Ok(()) };
        let slot = Slot::of(&mail);
        let is_customers = sender.role == Role::Gateway && slot == Slot::Description(sender.id);
        if is_customers && !self.exchange.has_caught_up(cx) {
            self.early.insert(sender.conn, mail);
            return Ok(());
        }
        if is_customers && let Some(reminder) = self.drawer.reminder_for(cx, &self.bag, &mail) {
            // Its card was wiped or put back. It gets no order until it has said that it knows what it has done.
            self.counter.forget(sender.conn);
            send_mail(cx, &[sender.conn], [reminder]);
            send(cx, sender.conn, Post::Noted(mail.short_hash()));
            return Ok(());
        }
        match self.add(cx, &mail) {
            Verdict::Forged => return Err(Refusal::BadStatement),
            Verdict::New if !sender.is_archive() => _ = self.news.insert(slot),
            Verdict::Unfit if sender.role == Role::Analyst => _ = self.turned_away.insert(sender.conn),
            Verdict::New | Verdict::Unfit | Verdict::Old => {}
        }
        if is_customers {
            self.counter.on_description(cx, &self.bag, &self.files, sender.conn, &mail);
            send(cx, sender.conn, Post::Noted(mail.short_hash()));
        }
        Ok(())
    }

    fn add(&mut self, cx: &mut Cx, mail: &Mail) -> Verdict {
        let verdict = self.drawer.add_to(cx, &mut self.bag, mail);
        if verdict != Verdict::New {
            return verdict;
        }
        match Slot::of(mail) {
            Slot::Order(gateway, _) => self.counter.serve(cx, &self.bag, &self.files, gateway),
            Slot::Description(machine) if machine == cx.me() => {
                self.program = self.program.take().filter(|program| !self.correct_description(cx, program));
            }
            // It may have the key that an order of ours is waiting for.
            Slot::Description(gateway)
                if self.bag.orders_to(gateway).any(|(it, _)| it.awaits_seal_by(cx.me())) =>
            {
                cx.emit(Event::Orders)
            }
            Slot::Description(_) | Slot::Transcript(_) => {}
        }
        verdict
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.askers.remove(&conn);
        self.early.remove(&conn);
        self.turned_away.remove(&conn);
        self.exchange.on_closed(conn);
        self.posting.on_closed(conn);
        self.counter.forget(conn);
        self.canvass.forget(conn);
        self.files.on_closed(conn);
    }
}

/// What happens here.
impl PostOffice {
    pub fn on_roster_changed(&mut self, cx: &mut Cx) {
        self.drop_lapsed(cx);
        self.exchange.retry();
        if self.owes_heirs {
            self.exchange.refresh(cx);
        }
    }

    /// Any start may be from a backup, which takes an order for open that has ended since.
    fn may_hand_down(&self, cx: &Cx) -> bool {
        self.owes_heirs && self.exchange.has_what_archives_have(cx)
    }

    /// What finds no room is tried again at the next start, or change of the roster.
    fn hand_down(&mut self, cx: &mut Cx) {
        self.owes_heirs = false;
        let owed = heirs::owed(cx, &self.bag, &self.lapsed, &self.drawer);
        if owed.is_empty() {
            return;
        }
        match self.post(cx, &owed) {
            // The node seals them.
            Ok(()) => cx.emit(Event::Orders),
            Err(NoRoom) => tracing::warn!("a new gateway's orders find no room: cancel some others"),
        }
    }

    fn drop_lapsed(&mut self, cx: &Cx) {
        let dropped = self.bag.drop_lapsed(cx.roster);
        // Only its author would know if an order were cancelled while its gateway is removed.
        let is_listed = |mail: &Mail| mail.author() == cx.me() || !cx.roster.is_admin(mail.author());
        let is_kept =
            |mail: &Mail| cx.role == Role::Analyst && mail.description().is_none() && is_listed(mail);
        // Their author or their gateway may be back.
        for mail in std::mem::take(&mut self.lapsed).into_iter().chain(dropped) {
            if self.bag.add(cx.roster, &mail, || true) == Verdict::Unfit {
                self.lapsed.extend(Some(mail).filter(is_kept));
            } else if mail.author() == cx.me() {
                self.drawer.account_for(&self.bag, &mail);
            }
        }
        self.lapsed.drain(..self.lapsed.len().saturating_sub(LAPSED));
        let own = self.lapsed.iter().filter(|mail| mail.author() == cx.me());
        self.own_lapsed_files = own.filter_map(|mail| mail.order()?.attachment).collect();
        self.owes_heirs = !heirs::owed(cx, &self.bag, &self.lapsed, &self.drawer).is_empty();
    }

    pub fn on_finished(&mut self, cx: &mut Cx, finished: Finished) {
        match finished {
            Finished::Saved(edition, is_saved) => self.file.on_saved(edition, is_saved),
            Finished::Spool(finished) => match self.files.on_finished(cx, finished) {
                Some(Change::Whole(file)) => {
                    Attachments::offer(cx, &self.exchange.listeners(), [file]);
                    self.counter.serve_all(cx, &self.bag, &self.files);
                    self.next_offer = cx.now;
                }
                Some(Change::Rotten(file)) => self.counter.withdraw_offers(file),
                None => {}
            },
        }
        self.advance(cx);
    }

    pub fn keep_house(&mut self, cx: &mut Cx) {
        if cx.now >= self.next_sweep {
            self.next_sweep = cx.now + SWEEP_EVERY;
            self.drawer.sweep(cx, &self.bag, &self.lapsed);
            self.bag.drop_spent_transcripts(cx.roster);
        }
        // News goes ahead of the digest that it has changed, or everyone would pull it.
        self.advance(cx);
        self.exchange.keep_house(cx, &mut self.bag, self.news.is_empty());
    }

    /// Does whatever has become due.
    pub fn advance(&mut self, cx: &mut Cx) {
        self.exchange.advance(cx, &mut self.bag);
        if self.may_hand_down(cx) {
            self.hand_down(cx);
        }
        self.answer_the_early(cx);
        self.canvass.advance(cx);
        self.pass_on_news(cx);
        self.posting.advance(cx, &self.bag);
        self.want_files();
        self.files.advance(cx, self.may_fetch(cx));
        self.offer_files(cx);
        self.save(cx);
    }

    fn want_files(&mut self) {
        self.files.want(self.bag.attachments().chain(self.own_lapsed_files.iter().copied()));
    }

    fn answer_the_early(&mut self, cx: &mut Cx) {
        while self.exchange.has_caught_up(cx)
            && let Some((conn, description)) = self.early.pop_first()
        {
            if let Some(Err(refusal)) =
                cx.conns.peer(conn).map(|it| self.on_mail(cx, it, description.bytes().clone()))
            {
                cx.refuse(conn, refusal);
            }
        }
    }

    /// Files must not take the last of a disk. Their room is not counted in an archive's share, which may be full.
    fn may_fetch(&self, cx: &Cx) -> bool {
        !cx.frugal && !cx.store.is_full()
    }

    /// What is too much is left for the others to pull, from each other too.
    fn pass_on_news(&mut self, cx: &mut Cx) {
        if self.news.is_empty() || cx.now < self.next_news && !cx.is_small_mesh() {
            return;
        }
        self.next_news = cx.now + GATHER_FOR;
        let news = std::mem::take(&mut self.news);
        if news.len() < MAIL_PER_MESSAGE && self.news_paid_at <= cx.now + NEWS_BURST {
            let (mail, listeners) =
                (news.iter().filter_map(|&slot| self.bag.get(slot)), self.exchange.listeners());
            let bytes = listeners.len() * mail.clone().map(|it| it.bytes().len()).sum::<usize>();
            self.news_paid_at =
                self.news_paid_at.max(cx.now) + Duration::from_secs(bytes as u64) / NEWS_BYTES_PER_S;
            send_mail(cx, &listeners, mail);
        }
    }

    /// A laptop offers each file to as many archives as it lacks copies.
    fn offer_files(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive || cx.frugal || cx.now < self.next_offer || !self.posting.is_idle() {
            return;
        }
        for file in self.files.whole() {
            let sources = BTreeSet::from_iter(self.files.sources(file));
            let mut others = cx.conns.archive_ids();
            others.retain(|conn| !sources.contains(conn));
            // Each try draws others, in case these are full or have stopped.
            others.sort_by_cached_key(|_| cx.random_u32());
            others.truncate(copies_wanted(cx).saturating_sub(sources.len()));
            Attachments::offer(cx, &others, [file]);
        }
        self.next_offer = cx.now + OFFER_PATIENCE;
    }

    fn save(&mut self, cx: &mut Cx) {
        for (conn, (edition, number)) in std::mem::take(&mut self.askers) {
            match self.file.has(edition) {
                Some(is_saved) => send(cx, conn, Post::Kept(number, is_saved)),
                None => _ = self.askers.insert(conn, (edition, number)),
            }
        }
        let awaited = self.askers.values().map(|it| it.0).fold(self.posted_edition, u64::max);
        if self.file.is_due(cx.now, self.edition(), awaited) {
            self.file.begin_save(cx, self.edition(), self.lapsed.iter().chain(self.bag.iter()), &self.drawer);
        }
    }
}
