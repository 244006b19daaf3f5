//! Finding what a name or an id stands for, while the archives are asked whether there is anything newer.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::ObjectId;
use futures_util::FutureExt;
use futures_util::future::join_all;

use crate::catalog::visibility::Visibility;
use crate::catalog::{Bases, Details, Snapshot};
use crate::error::Hint;
use crate::excerpt::few_positions;
use crate::fetch::bases::listed_bases;
use crate::fetch::by_id::Direct;
use crate::fetch::object::{Located, Opened};
use crate::fetch::own::Unsent;
use crate::reader::Parts;
use crate::resolve::layout::{Layout, Lookup, fingerprint};
use crate::resolve::naming::Files;
use crate::resolve::{Reading, Resolved, Which, resolve};
use crate::tasks::beside;
use crate::whole::producers_under;
use crate::{
    Absence, Answer, Cause, Contents, Doubt, Doubts, Error, File, Flaw, Reader, Result, Stat, Target,
    Uninvited, Want,
};

const FILES_AT_ONCE: usize = 256;
const CATALOGS_AT_ONCE: usize = 16;
const PIECES_AT_ONCE: usize = 4096;

type Found = Resolved<Answer<Reading>>;

impl Reader {
    /// Finds a name or an id. A node that cannot be sure that it is missing says that it is behind.
    pub async fn open(&self, target: &Target) -> Result<Answer<File>> {
        let opened = self.open_target(target).await;
        if let Ok(Answer { doubts, .. })
        | Err(Error::NotFound { doubts, .. } | Error::Behind { doubts, .. } | Error::NotWhole(doubts)) =
            &opened
        {
            self.note_told(doubts);
        }
        self.hold_to_invitation(opened?)
    }

    /// An id or a version gets a guest nothing that a name would not.
    fn hold_to_invitation(&self, mut file: Answer<File>) -> Result<Answer<File>> {
        let (roster, me) = (self.parts.store.roster(), self.parts.store.id());
        if roster.is_guest(me) && file.doubts.iter().any(|it| matches!(it, Doubt::Flaw(_, Flaw::Retracted))) {
            return Err(Error::Uninvited(Uninvited::Retracted));
        }
        if let Some(why) = Uninvited::to(&roster, me, &file.value.stat().name) {
            file.doubts.extend(self.demand().accept(Doubt::Uninvited(why).into())?);
        }
        Ok(file)
    }

    async fn open_target(&self, target: &Target) -> Result<Answer<File>> {
        let (name, which) = match target {
            Target::Id(id) => return self.open_id(*id).await,
            Target::Name(name) => (name, Which::Latest),
            Target::Version(name, id) => (name, Which::Version(*id)),
        };
        if let Some(file) = self.open_unsent(name, which).await? {
            // Its bytes are in this machine's outbox, so it reads with no archive in reach.
            self.accept(which, file.doubts.only(|doubt| !doubt.is_cut_off()))?;
            return Ok(file);
        }
        let want = match which {
            Which::Latest => Want::File { name: name.clone(), last_bytes: None },
            Which::Version(id) => Want::Version { name: name.clone(), id },
        };
        let wants = [want];
        let (reader, known) =
            beside(self.check_for(name, &wants).boxed(), self.list_ahead(name).boxed()).await.0?;
        let file = reader.at(name).open_checked(name, which, known).await?;
        Ok(Answer { value: file.value, doubts: self.accept(which, file.doubts)? })
    }

    /// Lists what the archives' have-lists show of a name's station, if a check would. That saves it the round trip of its roll call.
    async fn list_ahead(&self, name: &str) {
        let Parts { store, checker, indexer, .. } = &*self.parts;
        let producers = producers_under(&store.roster(), store.id(), name);
        if !name.contains('/') || self.demand().takes_what_is_at_hand() {
            return;
        }
        let claimed =
            Vec::from_iter(producers.iter().map(|&id| (id, Vec::from_iter(checker.claimed_runs(id)))));
        let unlisted =
            claimed.iter().map(|(id, runs)| self.unlisted_of(*id, runs)).fold(0, u64::saturating_add);
        if (1..=few_positions(claimed.iter().flat_map(|(_, runs)| runs))).contains(&unlisted) {
            checker.list_shown(&producers).await;
            // The check meets the same fault, and tells of it.
            _ = indexer.update(name).await;
        }
    }

    /// Whoever names a version has chosen it, and is refused nothing.
    fn accept(&self, which: Which, doubts: Doubts) -> Result<Doubts> {
        if which == Which::Latest { self.demand().accept(doubts) } else { Ok(doubts) }
    }

    /// Opens a file, and starts to read whichever range of it `choose` gives.
    ///
    /// Most often the latest version is the one that this node knows already. So it starts on that at once, and
    /// throws the bytes away if the archives then tell of a later one.
    pub async fn read(
        &self,
        target: &Target,
        choose: impl Fn(&File) -> Option<Range<u64>> + Sync,
    ) -> Result<Answer<(File, Option<Contents>)>> {
        let start = |file: &File| choose(file).map(|range| file.read(range)).transpose();
        let guess = async {
            let Target::Name(name) = target else { return None };
            // A guess that fails costs nothing: the real read meets the same fault, and tells of it.
            let file = self.open_checked(name, Which::Latest, Doubts::default()).await.ok()?.value;
            Some((start(&file).ok()??.begun(), file))
        };
        let (answer, guess) = beside(self.open(target).boxed(), guess.boxed()).await;
        let answer = answer?;
        let contents = match guess.flatten() {
            Some((contents, guessed)) if guessed.is_same_as(&answer.value) => Some(contents),
            _ => start(&answer.value).map_err(|error| error.explained_by(&answer.doubts))?,
        };
        Ok(answer.map(|file| (file, contents)))
    }

    /// `known` are the doubts of a [`check`](Self::check) that covered the name.
    async fn open_checked(&self, name: &str, which: Which, known: Doubts) -> Result<Answer<File>> {
        let (reader, wanted, doubts) = (self.clone(), name.to_owned(), known.clone());
        let found = self
            .query(move |snapshot, visibility| reader.find(&wanted, which, &doubts, snapshot, visibility));
        self.judge(name, which, found.await?, &known).await
    }

    /// Opens the first few of some names, and at least one, given the doubts of a [`check`](Self::check) that
    /// covered them. It takes as many as one query of each catalog should.
    pub async fn open_some(&self, names: Vec<String>, known: &Doubts) -> Vec<Result<Answer<File>>> {
        let catalog = |name: &String| self.at(name).view().map(|view| Arc::as_ptr(&view.excerpt).addr());
        let names = &names[..names.len().min(FILES_AT_ONCE * CATALOGS_AT_ONCE)];
        let lots =
            Vec::from_iter(names.chunk_by(|one, next| catalog(one) == catalog(next)).take(CATALOGS_AT_ONCE));
        // What follows a lot that is cut short would be opened in vain.
        let count = lots.iter().position(|it| it.len() > FILES_AT_ONCE).map_or(lots.len(), |at| at + 1);
        let open = |lot: &[String]| {
            let (reader, names) = (self.at(&lot[0]), lot.iter().take(FILES_AT_ONCE).cloned().collect());
            async move { reader.open_together(names, known).await }
        };
        let (opened, mut all) =
            (join_all(Vec::from_iter(lots[..count].iter().copied().map(open))).await, Vec::new());
        for (lot, files) in lots.iter().zip(opened) {
            let is_short = files.len() < lot.len();
            all.extend(files);
            if is_short {
                break;
            }
        }
        all
    }

    async fn open_together(&self, names: Arc<[String]>, known: &Doubts) -> Vec<Result<Answer<File>>> {
        let (reader, wanted, doubts) = (self.clone(), names.clone(), known.clone());
        let found = self.query(move |snapshot, visibility| {
            let (mut all, mut pieces) = (Vec::new(), 0);
            for name in wanted.iter() {
                let found = reader.find(name, Which::Latest, &doubts, snapshot, visibility)?;
                if let Resolved::Found(layout) = &found {
                    pieces += layout.value.layout.pieces.len();
                }
                all.push(found);
                if pieces >= PIECES_AT_ONCE {
                    break;
                }
            }
            Ok(all)
        });
        let found = match found.await {
            Ok(found) => found,
            Err(error) => return vec![Err(error)],
        };
        let open = async |(name, found): (&String, _)| {
            let file = self.judge(name, Which::Latest, found, known).await?;
            Ok(Answer { value: file.value, doubts: self.demand().accept(file.doubts)? })
        };
        join_all(names.iter().zip(found).map(open)).await
    }

    async fn judge(&self, name: &str, which: Which, found: Found, known: &Doubts) -> Result<Answer<File>> {
        let rotten = self.parts.indexer.rotten_under(name);
        let Resolved::Found(answer) = found else {
            let mut doubts = known.about(name);
            doubts.extend(rotten);
            return Err(match (found, which) {
                // Until an admin has decided, nobody may take it for a name that was never saved.
                (Resolved::Hidden { is_suspect: true, .. }, Which::Latest)
                    if !self.demand().takes_what_is_at_hand() =>
                {
                    doubts.extend([Doubt::Flaw(name.to_owned(), Flaw::Hidden { is_suspect: true })]);
                    Error::NotWhole(doubts)
                }
                (Resolved::Hidden { .. }, _) => match self.demand().accept(doubts) {
                    Err(error) => error,
                    Ok(doubts) if which == Which::Latest && doubts.may_hide_replicated() => {
                        self.demand().not_found(name.to_owned(), doubts, Hint::List)
                    }
                    Ok(_) => Error::Hidden(name.to_owned()),
                },
                (_, Which::Latest) => {
                    self.demand().not_found(name.to_owned(), doubts, self.hint(name).await?)
                }
                (_, Which::Version(id)) => {
                    self.demand().not_found(format!("version {id} of {name}"), doubts, Hint::List)
                }
            });
        };
        let mut answer = answer.without_repeats(self).await?;
        if which == Which::Latest {
            answer.doubts.extend(rotten);
        }
        Ok(answer.map(|layout| File::new(self, layout)))
    }

    /// A listing takes every version that could conflict for one that does. This looks closer, as a read would.
    pub(crate) async fn confirm_conflicts(&self, name: &str, doubts: &mut Doubts) {
        // A gateway's word that two files may share rows stands.
        if !doubts.iter().any(|doubt| matches!(doubt, Doubt::Conflict(it) if it.cause != Cause::SharedRows)) {
            return;
        }
        // If the name cannot be opened now, they all stand.
        if let Ok(answer) = self.at(name).open_checked(name, Which::Latest, Doubts::default()).await {
            let losses = doubts.written_off();
            *doubts = answer.doubts;
            doubts.extend(losses);
        }
    }

    /// What a user may have meant by a name that is not there.
    async fn hint(&self, name: &str) -> Result<Hint> {
        let folder = format!("{}/", name.trim_end_matches('/'));
        if producers_under(&self.parts.store.roster(), self.parts.store.id(), &folder).is_empty() {
            return Ok(Hint::NoStation);
        }
        let wanted = name.to_owned();
        let moved_to = self.query(move |snapshot, visibility| {
            let files = Files { snapshot, visibility };
            let Some(last) = files.last_of_each_era(&wanted)?.into_iter().next() else { return Ok(None) };
            files.follow(last).map(|(end, place)| place.name(&end))
        });
        if let Some(name) = moved_to.await? {
            return Ok(Hint::Moved(name));
        }
        Ok(if self.next_name(&folder, None).await?.is_some() { Hint::Folder } else { Hint::List })
    }

    /// What this machine has yet to send can be read with no archive in reach.
    ///
    /// If this process saved it, nothing under our name is later, and no archive is asked. But an older outbox may have
    /// come back from an image, and only the archives can show what this machine went on to save.
    async fn open_unsent(&self, name: &str, which: Which) -> Result<Option<Answer<File>>> {
        let own = self.parts.indexer.own();
        let unsent = own.unsent();
        if unsent == Unsent::Nothing || !own.may_have(name) {
            return Ok(None);
        }
        let answer = self.open_if_unsent(name, which).await?;
        if answer.is_none() || unsent == Unsent::OfThisProcess {
            return Ok(answer);
        }
        let doubts = self.check(name).await?;
        let Some(mut answer) = self.open_if_unsent(name, which).await? else { return Ok(None) };
        let is_unheard =
            |doubt: &Doubt| doubt.is_cut_off() || doubt.may_hide_replicated() && !doubt.is_lack();
        answer.doubts.extend(doubts.only(is_unheard));
        Ok(Some(answer))
    }

    async fn open_if_unsent(&self, name: &str, which: Which) -> Result<Option<Answer<File>>> {
        if self.parts.indexer.update(name).await?.is_some() {
            return Ok(None);
        }
        let (reader, wanted) = (self.clone(), name.to_owned());
        let found = self.query(move |snapshot, visibility| {
            let known = reader.parts.indexer.own().sealed_among_unsent(snapshot)?;
            Ok((reader.find(&wanted, which, &known, snapshot, visibility)?, known))
        });
        // After a failure the name is opened in the usual way, which tells of it.
        let Ok((found, known)) = found.await else { return Ok(None) };
        let answer = self.judge(name, which, found, &known).await.ok();
        let is_short =
            |answer: &Answer<File>| !self.demand().takes_what_is_at_hand() && answer.doubts.any_lack();
        Ok(answer.filter(|answer| answer.value.is_unsent() && !is_short(answer)))
    }

    /// An id stands for the same bytes for ever, so it is read with no archive in reach. But only they can say whether
    /// it has been retracted, or has become suspect.
    async fn open_id(&self, id: ObjectId) -> Result<Answer<File>> {
        let indexer = &self.parts.indexer;
        let folder_of = |producer| self.parts.store.roster().station_of(producer).name.prefix();
        let mut checked = None;
        match self.open_directly(id).boxed().await {
            Direct::Opened(object, located, known) => return self.answer_for(&object, located, &known).await,
            Direct::Of(producer) => checked = Some(self.check(&folder_of(producer)).await?),
            Direct::Unknown => _ = indexer.update("").await?,
        }
        let mut located = indexer.locate(id).await?;
        let known = match (located.places.first(), checked) {
            _ if located.is_unsent() => Doubts::default(),
            (Some(_), Some(known)) => known,
            (place, _) => self.check(&place.map_or(String::new(), |it| folder_of(it.0.producer))).await?,
        };
        if located.places.is_empty() {
            let is_listed = || async {
                indexer.update("").await?;
                Ok(!indexer.locate(id).await?.places.is_empty())
            };
            // An id comes from whoever saved the object, so it may be known before the object is announced.
            if !known.is_cut_off() && !is_listed().await? {
                self.list_claimed(is_listed).await?;
            }
            located = indexer.locate(id).await?;
            if located.places.is_empty() {
                let doubts = known.without(&Absence::SEALED).without(&Absence::UNSENT);
                return Err(self.demand().not_found(id.to_string(), doubts, Hint::List));
            }
        }
        let object = self.parts.opener.open(&located, self.demand()).await?;
        self.answer_for(&object, located, &known).await
    }

    async fn answer_for(&self, object: &Opened, located: Located, known: &Doubts) -> Result<Answer<File>> {
        let stat = self.stat_of(object);
        let bases = listed_bases(object, self).await?;
        let flaws = self.flaws_of(object, &located, &bases).into_iter();
        let mut doubts = known.only(Doubt::may_miss_a_decision);
        doubts.extend(flaws.map(|flaw| Doubt::Flaw(stat.name.clone(), flaw)));
        let layout = Layout::whole(stat, located).resting_on(&bases);
        doubts.extend(layout.gaps().map(|gap| Doubt::Flaw(layout.stat.name.clone(), Flaw::Gap(gap))));
        Ok(Answer { value: File::new(self, layout), doubts })
    }

    fn flaws_of(&self, object: &Opened, located: &Located, bases: &Bases) -> Vec<Flaw> {
        let (visibility, part) = (Visibility::new(&*self.parts.store), object.label.part);
        let mut flaws = Vec::new();
        if visibility.are_all_suspect(object.producer, located.places.iter().map(|(batch, _)| batch))
            || visibility.has_suspect_base(object.producer, bases)
        {
            flaws.push(Flaw::Suspect);
        }
        if visibility.is_id_retracted(object.id, object.producer, part) {
            flaws.push(Flaw::Retracted);
        }
        flaws.extend(visibility.lapse_of_id(object.id, object.producer, part));
        if part.is_some_and(|part| part.offset > 0 || part.more_follows) {
            flaws.push(Flaw::OnePart(object.id));
        }
        flaws
    }

    fn stat_of(&self, object: &Opened) -> Stat {
        let details = Details::new(object.plaintext_len(), object.label.clone());
        let (is_put_when_old, Details { size, time_ns, media_type, has_attributes, .. }) =
            (details.is_put_when_old(), details);
        let name = self.parts.store.roster().station_of(object.producer).name.full_name(&object.label.name);
        let (id, fingerprint) = (object.id, fingerprint(object.id, size, &[]));
        Stat { name, id, size, fingerprint, time_ns, media_type, has_attributes, file: None, is_put_when_old }
    }

    /// A name is listed a moment before its pin has fetched it. If the link goes in that moment, it reads as it did.
    fn find(
        &self,
        name: &str,
        which: Which,
        known: &Doubts,
        snapshot: &Snapshot,
        visibility: &Visibility,
    ) -> Result<Found> {
        let find = |visibility: &Visibility| {
            resolve(name, which, snapshot, visibility)?.try_map(|choice| choice.read(known))
        };
        let found = find(visibility)?;
        let Resolved::Found(latest) = &found else { return Ok(found) };
        if which != Which::Latest || !known.is_cut_off() || !self.parts.pins.is_meant_to_keep(name)? {
            return Ok(found);
        }
        match find(&Visibility::new(&*self.parts.store).among(&|object| self.parts.pins.is_kept(object)))? {
            Resolved::Found(mut kept) if kept.value.layout.pieces != latest.value.layout.pieces => {
                kept.doubts.extend([Doubt::Flaw(name.to_owned(), Flaw::LaterNotKept)]);
                Ok(Resolved::Found(kept))
            }
            _ => Ok(found),
        }
    }
}
