mod hostile;
mod transport;
