//! The library's outward-facing traits. Each call becomes an [`Event`].

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Encode;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Certificate, Context};
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter, Viewable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::channel::{mpsc, oneshot, ring};
use commonware_utils::sync::Mutex;
use selex_types::{Digest, ReplicaId, ReplicaSet};

use super::{Committee, LibraryDigest, Scheme, Statement};
use crate::wire::Channel;

/// An output of the engine.
pub enum Event {
    Send {
        channel: Channel,
        recipients: ReplicaSet,
        bytes: Bytes,
    },
    /// A verified certificate, once each.
    Certificate(Statement, Bytes),
    /// The engine accepted the certification of a view, and moves to the next one.
    Certified {
        view: u64,
    },
    Propose(ProposeRequest),
    Verify(VerifyRequest),
    Certify(CertifyRequest),
    /// The replica sent an invalid or conflicting message.
    Misbehaved(ReplicaId),
}

/// Asks for the digest of a block to propose. The engine closes `reply` when it loses interest.
pub struct ProposeRequest {
    pub view: u64,
    pub parent: Digest,
    /// Whether the views between the parent and this proposal were nullified.
    pub follows_nullification: bool,
    pub reply: oneshot::Sender<LibraryDigest>,
}

/// Asks whether to cast a notarize vote.
pub struct VerifyRequest {
    pub view: u64,
    pub parent: Digest,
    pub digest: Digest,
    pub reply: oneshot::Sender<bool>,
}

/// Asks whether to cast a finalize vote for a notarized block, and build on it.
pub struct CertifyRequest {
    pub digest: Digest,
    pub reply: oneshot::Sender<bool>,
}

#[derive(Clone)]
pub struct Adapter {
    pub committee: Arc<Committee>,
    pub events: Arc<Mutex<Vec<Event>>>,
}

impl Adapter {
    fn emit_event(&self, event: Event) -> Feedback {
        self.events.lock().push(event);
        Feedback::Ok
    }

    fn emit_request<T>(
        &self,
        create_event: impl FnOnce(oneshot::Sender<T>) -> Event,
    ) -> oneshot::Receiver<T> {
        let (reply, receiver) = oneshot::channel();
        self.emit_event(create_event(reply));
        receiver
    }

    /// Returns a sender, a receiver, and the queue that feeds the receiver.
    pub fn create_channel(&self, channel: Channel) -> (ChannelSender, ChannelReceiver, InputQueue) {
        let (queue, receiver) = mpsc::unbounded_channel();
        let sender = ChannelSender { adapter: self.clone(), channel, recipients: Recipients::All };
        (sender, ChannelReceiver(receiver), queue)
    }
}

impl Automaton for Adapter {
    type Context = Context<LibraryDigest, PublicKey>;
    type Digest = LibraryDigest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<LibraryDigest> {
        let parent = Digest(context.parent.1.0);
        let follows_nullification = context.parent.0.next() != context.view();
        self.emit_request(|reply| {
            Event::Propose(ProposeRequest {
                view: context.view().get(),
                parent,
                follows_nullification,
                reply,
            })
        })
    }

    async fn verify(
        &mut self,
        context: Self::Context,
        payload: LibraryDigest,
    ) -> oneshot::Receiver<bool> {
        let (parent, digest) = (Digest(context.parent.1.0), Digest(payload.0));
        self.emit_request(|reply| {
            Event::Verify(VerifyRequest { view: context.view().get(), parent, digest, reply })
        })
    }
}

impl CertifiableAutomaton for Adapter {
    async fn certify(&mut self, _round: Round, payload: LibraryDigest) -> oneshot::Receiver<bool> {
        let digest = Digest(payload.0);
        self.emit_request(|reply| Event::Certify(CertifyRequest { digest, reply }))
    }
}

/// The proposer sends a block when it builds it, so nothing is left to relay.
impl Relay for Adapter {
    type Digest = LibraryDigest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, _payload: LibraryDigest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Adapter {
    type Activity = Activity<Scheme, LibraryDigest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let certificate = match activity {
            Activity::Notarization(inner) => Certificate::Notarization(inner),
            Activity::Nullification(inner) => Certificate::Nullification(inner),
            Activity::Finalization(inner) => Certificate::Finalization(inner),
            Activity::Certification(inner) => {
                return self.emit_event(Event::Certified { view: inner.view().get() });
            }
            _ => return Feedback::Ok,
        };
        let bytes = certificate.encode();
        let statement = Statement::decode(&bytes).expect("the engine's own certificate decodes");
        self.emit_event(Event::Certificate(statement, bytes))
    }
}

impl Blocker for Adapter {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let replica = self.committee.find_replica(&peer);
        replica.map_or(Feedback::Ok, |replica| self.emit_event(Event::Misbehaved(replica)))
    }

    /// Returns a closed subscription: bans are short, and applied before the engine.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}

#[derive(Clone)]
pub struct ChannelSender {
    adapter: Adapter,
    channel: Channel,
    recipients: Recipients<PublicKey>,
}

impl ChannelSender {
    fn resolve_recipients(&self) -> ReplicaSet {
        let committee = &self.adapter.committee;
        let keys = match &self.recipients {
            Recipients::All => return committee.get_replicas(),
            Recipients::Some(keys) => keys.as_slice(),
            Recipients::One(key) => std::slice::from_ref(key),
        };
        keys.iter().filter_map(|key| committee.find_replica(key)).collect()
    }
}

impl LimitedSender for ChannelSender {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        Ok(Self { adapter: self.adapter.clone(), channel: self.channel, recipients })
    }
}

impl CheckedSender for ChannelSender {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        let committee = &self.adapter.committee;
        self.resolve_recipients().iter().filter_map(|id| committee.get_key(id).cloned()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let bytes = message.into().coalesce().into();
        let recipients = self.resolve_recipients();
        Unreliable::new(self.adapter.emit_event(Event::Send {
            channel: self.channel,
            recipients,
            bytes,
        }))
    }
}

/// Unbounded only in type: the engine runs until the queue is empty after each input.
pub type InputQueue = mpsc::UnboundedSender<Message<PublicKey>>;

#[derive(Debug)]
pub struct ChannelReceiver(mpsc::UnboundedReceiver<Message<PublicKey>>);

impl Receiver for ChannelReceiver {
    type Error = commonware_runtime::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        self.0.recv().await.ok_or(commonware_runtime::Error::Closed)
    }

    fn capacity(&self) -> NonZeroUsize {
        super::MAILBOX_CAPACITY
    }
}
