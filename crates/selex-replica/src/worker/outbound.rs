//! The links on which this worker fetches. A handshake takes three round trips, so each worker is
//! dialed when it is first announced. Lost links are dialed again slowly, since a worker learns from
//! its connections whether its address is reachable.
//!
//! A link ends if its source sends anything but one response per request. It also ends if it cannot
//! connect and is not used, since a faulty replica can announce any host's address.

use std::collections::HashSet;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::{self, AbortHandle, BoxStream, SelectAll};
use rand::seq::{IteratorRandom, SliceRandom};
use selex_protocol::worker::{Input, Peer};
use selex_transport::{Endpoint, Limits, Link, LinkEvent, Purpose};
use selex_types::limits::MAX_FETCH_RESPONSE_BYTES;
use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{Directory, FetchMessage, ReplicaId, WorkerAddress, WorkerInfo};

use super::faults::FaultInjector;
use super::fetch_frames::{FrameBuilder, decode_frame};

const LINK_LIMITS: Limits = Limits::new(MAX_FETCH_RESPONSE_BYTES, 1 << 20);
/// Limits [`OutboundLinks::dial_new_workers`], so that handshakes do not hold up requests.
const MAX_DIAL_COUNT: usize = 8;
/// The workers of one replica that are dialed again in each `REFRESH_INTERVAL`.
const MAX_REDIAL_COUNT: usize = 4;

struct OpenLink {
    info: WorkerInfo,
    frames: FrameBuilder,
    unanswered_count: usize,
    /// A request was sent since the last failure.
    is_used: bool,
    abort_handle: AbortHandle,
}

impl Drop for OpenLink {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

pub struct OutboundLinks {
    endpoint: Endpoint,
    faults: FaultInjector,
    workers: Vec<Vec<WorkerInfo>>,
    links: HashMap<WorkerAddress, OpenLink>,
    /// Every worker that was ever announced.
    known_workers: HashSet<WorkerAddress>,
    undialed_workers: Vec<WorkerAddress>,
    own_address: WorkerAddress,
    redialed_at: Instant,
    /// The links that have had a request since the last flush.
    unflushed_links: Vec<WorkerAddress>,
    pub rejected_count: u64,
    events: SelectAll<BoxStream<'static, (WorkerAddress, LinkEvent)>>,
}

fn find_worker(workers: &[Vec<WorkerInfo>], address: WorkerAddress) -> Option<&WorkerInfo> {
    workers.get(address.replica.index())?.iter().find(|info| info.id == address.worker)
}

impl OutboundLinks {
    pub fn new(own_address: WorkerAddress, endpoint: Endpoint, faults: FaultInjector) -> Self {
        Self {
            endpoint,
            faults,
            workers: Vec::new(),
            links: HashMap::default(),
            known_workers: HashSet::from([own_address]),
            undialed_workers: Vec::new(),
            own_address,
            redialed_at: Instant::now(),
            unflushed_links: Vec::new(),
            rejected_count: 0,
            events: SelectAll::new(),
        }
    }

    pub fn set_directory(&mut self, directory: &Directory) {
        self.workers.clone_from(&directory.workers);
        // A drain changes a worker's information too, and must not close its links.
        self.links.retain(|&address, link| {
            find_worker(&self.workers, address).is_some_and(|info| {
                (info.key, &info.address) == (link.info.key, &link.info.address)
            })
        });
        for (replica, workers) in directory.membership.quorums().all().iter().zip(&self.workers) {
            let addresses = workers.iter().map(|info| WorkerAddress { replica, worker: info.id });
            self.undialed_workers
                .extend(addresses.filter(|&address| self.known_workers.insert(address)));
        }
        // Otherwise all workers would dial the same ones at the same time.
        self.undialed_workers.shuffle(&mut rand::rng());
    }

    /// Dials some of the workers that have no link. Call it periodically.
    pub fn dial_new_workers(&mut self, context: &mut Context) {
        if self.undialed_workers.is_empty() && self.redialed_at.elapsed() >= REFRESH_INTERVAL {
            self.redialed_at = Instant::now();
            for (workers, replica) in self.workers.iter().zip((0..).map(ReplicaId)) {
                let addresses =
                    workers.iter().map(|info| WorkerAddress { replica, worker: info.id });
                let unlinked = addresses.filter(|address| {
                    *address != self.own_address && !self.links.contains_key(address)
                });
                self.undialed_workers
                    .extend(unlinked.choose_multiple(&mut rand::rng(), MAX_REDIAL_COUNT));
            }
        }
        let first_index = self.undialed_workers.len().saturating_sub(MAX_DIAL_COUNT);
        for source in self.undialed_workers.split_off(first_index) {
            self.open_link(context, source);
        }
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        source: WorkerAddress,
        message: FetchMessage,
    ) {
        self.open_link(context, source);
        let Some(link) = self.links.get_mut(&source) else { return };
        link.unanswered_count += 1;
        link.is_used = true;
        self.unflushed_links.extend(link.frames.is_empty().then_some(source));
        self.faults.send_message(&mut link.frames, Some(source.replica), message);
    }

    pub fn flush_requests(&mut self) {
        for source in self.unflushed_links.drain(..) {
            self.links.entry(source).and_modify(|link| link.frames.flush());
        }
    }

    /// Dials `source` unless it has a link.
    fn open_link(&mut self, context: &mut Context, source: WorkerAddress) {
        let Some(info) = find_worker(&self.workers, source) else { return };
        self.links.entry(source).or_insert_with(|| {
            let (sender, link) =
                Link::dial(&self.endpoint, &info.address, info.key, Purpose::Fetch, LINK_LIMITS);
            let (events, abort_handle) = stream::abortable(link.map(move |event| (source, event)));
            self.events.push(events.boxed());
            // The new stream can wake this task only after it has been polled.
            context.waker().wake_by_ref();
            OpenLink {
                info: info.clone(),
                frames: FrameBuilder::new(sender),
                unanswered_count: 0,
                is_used: true,
                abort_handle,
            }
        });
    }

    /// Handles the next event of any link, and appends its inputs.
    pub fn poll_inputs(&mut self, context: &mut Context, inputs: &mut Vec<Input>) -> Poll<()> {
        let Some((source, event)) = ready!(self.events.poll_next_unpin(context)) else {
            return Poll::Pending;
        };
        let Some(link) = self.links.get_mut(&source) else { return Poll::Ready(()) };
        match event {
            LinkEvent::Connected => {}
            LinkEvent::Frame(_) if self.faults.is_partitioned_from(Some(source.replica)) => {}
            LinkEvent::Frame(frame) => match decode_frame(&frame) {
                Ok(messages)
                    if messages.len() <= link.unanswered_count
                        && !messages.iter().any(FetchMessage::is_request) =>
                {
                    link.unanswered_count -= messages.len();
                    let sender = Peer::Worker(source);
                    inputs.extend(
                        messages.into_iter().map(|message| Input::Message { sender, message }),
                    );
                }
                _ => {
                    self.rejected_count += 1;
                    self.links.remove(&source);
                    inputs.push(Input::Unreachable(source));
                }
            },
            LinkEvent::Disconnected(error) => {
                tracing::debug!(?source, %error, "fetch link failed");
                if !std::mem::take(&mut link.is_used) {
                    self.links.remove(&source);
                }
                inputs.push(Input::Unreachable(source));
            }
        }
        Poll::Ready(())
    }
}
