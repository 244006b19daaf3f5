//! Finding what a name or an id stands for, while the archives are asked whether there is anything newer.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::ObjectId;
use futures_util::future::{join, join_all};

use crate::catalog::Details;
use crate::layout::Layout;
use crate::object::{Located, Opened};
use crate::{Absence, Contents, Doubts, Error, File, Reader, Result, Stat, Target};

const FILES_AT_ONCE: usize = 256;
const PIECES_AT_ONCE: usize = 4096;

impl Reader {
    /// Finds a name or an id. A node that cannot be sure that it is missing says that it is behind.
    pub async fn open(&self, target: &Target) -> Result<File> {
        match target {
            Target::Id(id) => self.open_id(*id).await,
            Target::Name(name) => match self.open_unsent(name).await? {
                Some(file) => Ok(file),
                None => self.open_checked(name, &self.check(name).await?).await,
            },
            Target::Version(name, id) => self.open_version(name, *id).await,
        }
    }

    /// Opens a file, and starts to read whichever range of it `choose` gives.
    ///
    /// Most often the latest version is the one that this node knows already. So it starts on that at once, and
    /// throws the bytes away if the archives then tell of a later one.
    pub async fn read(
        &self,
        target: &Target,
        choose: impl Fn(&File) -> Option<Range<u64>>,
    ) -> Result<(File, Option<Contents>)> {
        let start = |file: &File| choose(file).map(|range| file.read(range)).transpose();
        let guess = async {
            let Target::Name(name) = target else { return None };
            let file = self.open_checked(name, &Doubts::default()).await.ok()?;
            Some((start(&file).ok()??.begun(), file))
        };
        let (file, guess) = join(self.open(target), guess).await;
        let file = file?;
        let contents = match guess {
            Some((contents, guessed)) if guessed.is_same_as(&file) => Some(contents),
            _ => start(&file)?,
        };
        Ok((file, contents))
    }

    /// Opens the latest version of a name, given the doubts of a [`check`](Self::check) that covered it.
    pub async fn open_checked(&self, name: &str, doubts: &Doubts) -> Result<File> {
        let wanted = name.to_owned();
        self.judge(
            name,
            self.query(move |snapshot, visibility| Layout::named(&wanted, snapshot, visibility)).await,
            doubts,
        )
        .await
    }

    /// The same for the first few of some names, and at least one. It takes as many as one query should.
    pub async fn open_some(
        &self,
        names: impl IntoIterator<Item = &str>,
        doubts: &Doubts,
    ) -> Vec<Result<File>> {
        let names: Arc<[String]> = names.into_iter().take(FILES_AT_ONCE).map(str::to_owned).collect();
        let wanted = names.clone();
        let found = self.query(move |snapshot, visibility| {
            let (mut found, mut pieces) = (Vec::new(), 0);
            for name in wanted.iter() {
                let layout = match Layout::named(name, snapshot, visibility) {
                    Err(error) if !matches!(error, Error::Hidden(_)) => return Err(error),
                    layout => layout,
                };
                pieces += layout.iter().flatten().map(|layout| layout.pieces.len()).sum::<usize>();
                found.push(layout);
                if pieces >= PIECES_AT_ONCE {
                    break;
                }
            }
            Ok(found)
        });
        let found = found.await.unwrap_or_else(|error| vec![Err(error)]);
        join_all(names.iter().zip(found).map(|(name, found)| self.judge(name, found, doubts))).await
    }

    async fn judge(&self, name: &str, found: Result<Option<Layout>>, doubts: &Doubts) -> Result<File> {
        let mut doubts = doubts.clone();
        doubts.extend(self.rotten_under(name));
        match found {
            Ok(Some(layout)) => {
                let layout = layout.without_copies(|id| self.digest_of(id)).await;
                let doubts = self.accept(layout.doubts_among(&doubts))?;
                Ok(File::new(self, layout, doubts))
            }
            Ok(None) => Err(self.not_found(name.to_owned(), doubts)),
            Err(hidden @ Error::Hidden(_)) => self.accept(doubts).and(Err(hidden)),
            Err(error) => Err(error),
        }
    }

    /// Nothing under this machine's name is later than what it has yet to send, so no archive need be asked.
    async fn open_unsent(&self, name: &str) -> Result<Option<File>> {
        let has_unsent =
            self.may_be_own(name) && self.0.host.outbox().is_some_and(|outbox| outbox.pending() > 0);
        if !has_unsent || self.update_catalog(name).await?.is_some() {
            return Ok(None);
        }
        Ok(self.open_checked(name, &Doubts::default()).await.ok().filter(File::is_unsent))
    }

    /// An id stands for the same bytes for ever, so the archives are asked only if it is not known.
    async fn open_id(&self, id: ObjectId) -> Result<File> {
        let mut located = self.locate(id).await?;
        if located.places.is_empty() {
            let doubts = self.check("").await?;
            located = self.locate(id).await?;
            if located.places.is_empty() {
                return Err(self.not_found(
                    id.to_string(),
                    doubts.without(&Absence::Sealed).without(&Absence::Reported).without(&Absence::Lost),
                ));
            }
        }
        let layout = Layout::whole(self.stat_of(&self.open_object(&located).await?), located);
        Ok(File::new(self, layout, Doubts::default()))
    }

    async fn open_version(&self, name: &str, id: ObjectId) -> Result<File> {
        let (doubts, wanted) = (self.check(name).await?, name.to_owned());
        let found =
            self.query(move |snapshot, visibility| Layout::version(&wanted, id, snapshot, visibility));
        let layout = found.await?.ok_or_else(|| self.not_found(format!("version {id} of {name}"), doubts))?;
        let gaps = layout.doubts_among(&Doubts::default());
        Ok(File::new(self, layout, gaps))
    }

    pub(crate) async fn locate(&self, id: ObjectId) -> Result<Located> {
        self.update_catalog("").await?;
        Ok(Located { id, time_ns: 0, places: self.query(move |snapshot, _| snapshot.places(&id)).await? })
    }

    fn stat_of(&self, object: &Opened) -> Stat {
        let Details { size, time_ns, media_type, has_attributes, .. } =
            Details::new(object.plaintext_len(), object.label.clone());
        let name = self.0.host.roster().station_of(object.producer).name.full_name(&object.label.name);
        Stat { name, id: object.id, size, time_ns, media_type, has_attributes, file: None }
    }
}
