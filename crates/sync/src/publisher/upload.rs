//! What a publisher writes to its archive's connection: `Offer`, `Data`..., `Capsule`, `Batch`.

use super::flight::Stage;
use super::flights::Flights;
use super::route::Route;
use super::session::Session;
use crate::cx::Cx;
use crate::limits::DATA_FRAME_BYTES;
use crate::wire::{self, Keyed, Message};

/// What an archive keeps of a cut upload is whole frames, so on a radio they are small.
const RADIO_FRAME_BYTES: usize = 8 << 10;

/// Appends one step of one flight, or nothing if all have to wait.
pub(super) fn step(
    cx: &mut Cx,
    session: &mut Session,
    flights: &mut Flights,
    route: &mut Route,
    out: &mut Vec<u8>,
) {
    flights.take_unasked().for_each(|batch| wire::put_message(out, &Message::Attest(batch.reference())));
    let Some(index) = flights.next() else { return flights.cut_more(cx) };
    let (departure, flight) = (flights.pace().depart(cx.now), flights.get_mut(index));
    let (contents, lane) = (flight.contents(), flight.contents().urgent_lane());
    if flight.stage == Stage::Queued {
        // Bodies give nothing away, so new ones fill the round trip that the roster check takes.
        if !flight.is_new && !session.is_welcomed() {
            return;
        }
        let offset = session.resume_at(contents);
        wire::put_message(out, &Message::Offer { lane, contents, offset, producer: None });
        flight.departure = (offset == 0).then_some(departure);
        if flight.begin_stint(offset) {
            route.on_success();
        }
        if flight.is_large() {
            route.save_home(cx);
        }
    }
    let bytes = flight.take_bytes(DATA_FRAME_BYTES);
    if let Some(bytes) = &bytes {
        bytes.chunks(RADIO_FRAME_BYTES).for_each(|chunk| wire::put_data(out, lane, chunk));
        session.on_sent(bytes.len());
    }
    if flight.stage == Stage::Sending(contents.size()) {
        if session.is_cleared() && flights.lineage().may_sign() {
            publish(cx, session, flights, index, out);
        }
    } else if bytes.is_none() {
        flights.read_more(cx, index);
    }
}

/// The moment of publishing: the batch is signed, and follows its bodies.
fn publish(cx: &mut Cx, session: &mut Session, flights: &mut Flights, index: usize, out: &mut Vec<u8>) {
    flights.sign(cx, index);
    let flight = flights.get_mut(index);
    let Some(batch) = flight.batch() else { return };
    for capsule in flight.capsules().filter(|capsule| session.needs_capsule(capsule.id())) {
        wire::put_message(out, &Message::Capsule(Keyed { capsule: capsule.to_bytes(), rewraps: Vec::new() }));
    }
    let lane = flight.contents().urgent_lane();
    // A resumed upload keeps its ids, so that its archive can tell spoilt bodies from a forged batch.
    let sent = if batch.is_large() || flight.departure.is_none() {
        wire::put_batch(out, lane, batch.bytes());
        batch.bytes().len()
    } else {
        let bytes = batch.without_ids();
        wire::put_batch_without_ids(out, lane, &bytes);
        bytes.len()
    };
    flight.stage = Stage::Sent(session.on_sent(sent));
}
