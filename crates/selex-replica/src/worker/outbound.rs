//! The links on which this worker fetches. Each is dialed at its first request.

use std::collections::HashMap;
use std::task::{Context, Poll, ready};

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll};
use selex_protocol::worker::{Input, Peer};
use selex_transport::{Endpoint, FrameSender, Limits, Link, LinkEvent, Purpose};
use selex_types::limits::MAX_PEER_MESSAGE_BYTES;
use selex_types::{Directory, FetchMessage, WorkerAddress, WorkerInfo, decode};

use super::faults::FaultInjector;

const LINK_LIMITS: Limits = Limits::new(MAX_PEER_MESSAGE_BYTES, 1 << 20);

pub struct OutboundLinks {
    endpoint: Endpoint,
    faults: FaultInjector,
    workers: Vec<Vec<WorkerInfo>>,
    /// Dropping a sender ends its stream in `events`.
    links: HashMap<WorkerAddress, (WorkerInfo, FrameSender)>,
    events: SelectAll<BoxStream<'static, (WorkerAddress, LinkEvent)>>,
}

fn find_worker(workers: &[Vec<WorkerInfo>], address: WorkerAddress) -> Option<&WorkerInfo> {
    workers.get(address.replica.index())?.iter().find(|info| info.id == address.worker)
}

impl OutboundLinks {
    pub fn new(endpoint: Endpoint, faults: FaultInjector) -> Self {
        Self {
            endpoint,
            faults,
            workers: Vec::new(),
            links: HashMap::new(),
            events: SelectAll::new(),
        }
    }

    pub fn set_directory(&mut self, directory: &Directory) {
        self.workers.clone_from(&directory.workers);
        self.links.retain(|&address, (info, _)| find_worker(&self.workers, address) == Some(info));
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        source: WorkerAddress,
        message: FetchMessage,
    ) {
        let Some(info) = find_worker(&self.workers, source) else { return };
        let (_, sender) = self.links.entry(source).or_insert_with(|| {
            let (sender, link) =
                Link::dial(&self.endpoint, &info.address, info.key, Purpose::Fetch, LINK_LIMITS);
            self.events.push(link.map(move |event| (source, event)).boxed());
            // The new stream can wake this task only after it has been polled.
            context.waker().wake_by_ref();
            (info.clone(), sender)
        });
        self.faults.send_message(sender, Some(source.replica), message);
    }

    /// Returns `None` for an event that is not an input.
    pub fn poll_input(&mut self, context: &mut Context) -> Poll<Option<Input>> {
        let Some((source, event)) = ready!(self.events.poll_next_unpin(context)) else {
            return Poll::Pending;
        };
        Poll::Ready(match event {
            LinkEvent::Connected => None,
            LinkEvent::Frame(_) if self.faults.is_partitioned_from(Some(source.replica)) => None,
            LinkEvent::Frame(frame) => match decode(&frame) {
                Ok(message @ FetchMessage::Response { .. }) => {
                    Some(Input::Message { sender: Peer::Worker(source), message })
                }
                _ => Some(Input::Unreachable(source)),
            },
            LinkEvent::Disconnected(error) => {
                tracing::debug!(?source, %error, "fetch link failed");
                Some(Input::Unreachable(source))
            }
        })
    }
}
