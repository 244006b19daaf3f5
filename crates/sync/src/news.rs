//! What one part has to tell the others, and who hears it.

use crate::{ConnId, Engine, Now};

/// One part's output, and other parts' input. Grouped by the part that tells it.
#[derive(Debug)]
pub(crate) enum News {
    // From any part, through `Cx`.
    Close {
        conn: ConnId,
        flush: bool,
    },
    Shun {
        conn: ConnId,
        until: Now,
    },
    /// The connection's frames are to wait for a check.
    Hold(ConnId),
    // From membership.

    // From the publisher.

    // From transfer and the holder.

    // From the follower.

    // From keys.
}

impl Engine {
    /// Hands on all news, in order, and any that its handlers add.
    pub(crate) fn route_news(&mut self) {
        while let Some(news) = self.out.next_news() {
            self.route(news);
        }
    }

    fn route(&mut self, news: News) {
        match news {
            News::Close { conn, flush } => self.close(conn, flush),
            News::Shun { conn, until } => self.conns.shun(conn, until),
            News::Hold(conn) => self.conns.hold(conn),
            // From membership.

            // From the publisher.

            // From transfer and the holder.

            // From the follower.

            // From keys.
        }
    }
}
