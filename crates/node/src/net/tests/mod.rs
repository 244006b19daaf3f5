mod by_hand;
mod transport;
