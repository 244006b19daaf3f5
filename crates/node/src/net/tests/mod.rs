mod by_hand;
mod radio;
mod transport;
