//! A signed request, which holds its number in its session.

use std::sync::Arc;

use bytes::Bytes;
use selex_types::{ClientMessage, Digest, Request, RequestId, encode};

use super::session::Session;

/// A signed request. Sending it any number of times executes it at most once, and gives the same
/// answer.
///
/// Replicas retain its reply, and those of all later requests of the session, until every clone is
/// dropped. Retained replies count against the client's quota, so drop it when it is settled.
#[derive(Clone)]
pub struct PreparedRequest(Arc<Prepared>);

struct Prepared {
    request: Request,
    digest: Digest,
    submit_frame: Bytes,
    session: Option<Arc<Session>>,
}

impl Drop for Prepared {
    fn drop(&mut self) {
        if let Some(session) = &self.session {
            session.release_number(self.request.body.id.number);
        }
    }
}

impl PreparedRequest {
    pub(super) fn new(request: Request, session: Option<Arc<Session>>) -> Self {
        let submit_frame = encode(&ClientMessage::Submit(request.clone()));
        Self(Arc::new(Prepared {
            digest: request.compute_digest(),
            request,
            submit_frame,
            session,
        }))
    }

    /// Wraps a request that an earlier process prepared and stored, to learn its outcome.
    pub fn restore(request: Request) -> Self {
        Self::new(request, None)
    }

    pub fn request(&self) -> &Request {
        &self.0.request
    }

    pub fn id(&self) -> RequestId {
        self.0.request.body.id
    }

    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    pub(crate) fn submit_frame(&self) -> &Bytes {
        &self.0.submit_frame
    }

    /// Returns a frame that frees the replies which the session has dropped since this request was
    /// signed. Without it, a burst that exceeds the reply quota would be refused forever.
    pub(crate) fn prepare_acknowledgement(&self) -> Option<Bytes> {
        let session = self.0.session.as_ref()?;
        let request = session.sign_acknowledgement(self.request().body.acknowledged)?;
        Some(encode(&ClientMessage::Submit(request)))
    }

    /// Makes the identity's later requests use a new session.
    pub(crate) fn expire_session(&self) {
        if let Some(session) = &self.0.session {
            session.mark_expired();
        }
    }
}

impl std::fmt::Debug for PreparedRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("PreparedRequest").field(&self.id()).finish()
    }
}
