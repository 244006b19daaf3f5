//! A producer's own word on its alerts, which no archive can take back.
//!
//! It signs them, with a number that grows, at each visit while it has any, and once more when the last has ended. If it
//! has forgotten that it must, or that visit was lost, an archive shows it the word that still stands.

use minicbor::{Decode, Encode};

use crate::cx::Cx;
use crate::wire::Alarm;
use crate::{ConnId, Fault, Faults};

const FILE: &str = "alarm";

#[derive(Default, Encode, Decode)]
pub(super) struct OwnAlarm {
    #[n(0)]
    serial: u64,
    #[n(1)]
    faults: Faults,
    /// The last serial with which this disk has outdone a `cloned`. None up to that is news.
    #[n(2)]
    outdone_clone: Option<u64>,
    /// The folder that has taken `cloned` over from another copy. An image of it has not.
    #[n(3)]
    adopted_in: Option<u64>,
    /// Whether the next visit is to have it, though all is well.
    #[cbor(skip)]
    is_due: bool,
    /// Where it was last shown an outdated one. Each connection may cost only one visit for any that it has outdone.
    #[cbor(skip)]
    shown_on: Option<ConnId>,
    #[cbor(skip)]
    is_asked_for: bool,
}

impl OwnAlarm {
    pub fn load(cx: &mut Cx) -> Self {
        let alarm = cx.load_state::<Option<Self>>(FILE).unwrap_or_default();
        alarm.raise_adopted(cx);
        alarm
    }

    fn raise_adopted(&self, cx: &Cx) {
        if self.adopted_in == Some(cx.config.folder_made_ns) {
            cx.config.alerts.raise(Fault::Cloned, "another copy has reported that");
        }
    }

    /// Takes over another copy's `cloned`, which would end if this one outdid it. Says whether it has.
    pub fn adopt_clone(&mut self, cx: &mut Cx, standing: Alarm) -> bool {
        let is_news = standing.faults.contains(Fault::Cloned)
            && !self.faults.contains(Fault::Cloned)
            && Some(standing.serial) > self.outdone_clone
            && standing.is_signed_by(cx.roster.mesh(), cx.me());
        if is_news {
            // With the same serial, a write-off on either copy covers it.
            (self.serial, self.faults) = (self.serial.max(standing.serial), standing.faults);
            self.adopted_in = Some(cx.config.folder_made_ns);
            cx.save_state(FILE, self);
            self.raise_adopted(cx);
        }
        is_news
    }

    pub fn write_off_clone(&mut self, cx: &mut Cx) {
        if self.adopted_in.take().is_some() {
            cx.save_state(FILE, self);
        }
    }

    /// Whether an archive waits for a visit that has it.
    pub fn is_asked_for(&self) -> bool {
        self.is_asked_for
    }

    pub fn for_visit(&mut self, cx: &mut Cx, faults: Faults) -> Option<Alarm> {
        if faults != self.faults {
            self.renew(cx, faults);
        }
        self.is_asked_for = false;
        let is_due = std::mem::take(&mut self.is_due) || !faults.is_empty();
        is_due.then(|| Alarm::sign(cx.signer, self.serial, faults))
    }

    /// The visit that had it was never welcomed, so the next has it too.
    pub fn on_unheard(&mut self) {
        (self.is_due, self.is_asked_for) = (true, true);
    }

    /// A courier's file always has it, since nobody can ask for it there. It is a new one, since this disk may have been put
    /// back to before the last that was signed.
    pub fn for_courier(&mut self, cx: &mut Cx, faults: Faults) -> Alarm {
        self.renew(cx, faults);
        Alarm::sign(cx.signer, self.serial, faults)
    }

    /// An archive has this one. It may be from another disk, or from before this one was put back.
    pub fn on_shown(&mut self, cx: &mut Cx, conn: ConnId, standing: Alarm) {
        let is_due = self.shown_on.replace(conn) != Some(conn) || standing.serial >= self.serial;
        if is_due && standing.is_signed_by(cx.roster.mesh(), cx.me()) {
            self.serial = self.serial.max(standing.serial);
            self.renew(cx, self.faults);
            (self.is_due, self.is_asked_for) = (true, true);
        }
    }

    /// A courier's file has this one, which may be from before this disk was put back.
    pub fn on_carried(&mut self, cx: &mut Cx, standing: Alarm) {
        if standing.serial > self.serial && standing.is_signed_by(cx.roster.mesh(), cx.me()) {
            self.serial = standing.serial;
            self.renew(cx, self.faults);
        }
    }

    /// The clock only spares a new disk from being shown its predecessor's.
    fn renew(&mut self, cx: &mut Cx, faults: Faults) {
        self.is_due |= !self.faults.is_empty();
        let had_clone = self.faults.contains(Fault::Cloned);
        let time = (cx.config.clock)().unwrap_or(0).into();
        (self.serial, self.faults) = (self.serial.saturating_add(1).max(time), faults);
        if had_clone {
            self.outdone_clone = Some(self.serial);
        }
        cx.save_state(FILE, self);
    }
}
