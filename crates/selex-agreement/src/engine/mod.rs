//! One epoch of the library's Simplex engine, as a synchronous state machine.
//!
//! The engine decides every vote and checks every signature. It has no say in timing: a view times
//! out only when [`Engine::time_out_view`] is called. It signs nothing unless that is called or one
//! of its requests is answered.

mod adapter;
mod clock;
mod committee;
mod input;
mod runtime;
mod storage;

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::certificate::Scheme as _;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_utils::{NZDuration, NZU16, NZUsize};
use rand::rngs::StdRng;

use self::adapter::{Adapter, InputQueue};
pub use self::adapter::{CertifyRequest, Event, ProposeRequest, VerifyRequest};
pub use self::committee::{
    Committee, TERM_LENGTH, VIEW_LOOKAHEAD, get_leader, get_next_term_start, get_term,
};
pub use self::input::{Input, Kind, Statement};
use self::runtime::Executor;
use crate::log::{EpochRecord, Journal};
use crate::wire::{Channel, Position};
use crate::{Config, Error};

pub type Scheme = simplex::scheme::ed25519::Scheme;
pub type LibraryDigest = commonware_cryptography::blake3::Digest;
pub type Vote = simplex::types::Vote<Scheme, LibraryDigest>;

const MAILBOX_CAPACITY: NonZeroUsize = NZUsize!(256);
/// One step of the view clock. It expires each view timer that the library is configured with.
const VIEW_CLOCK_STEP: Duration = Duration::from_millis(2);
/// A duration that the view clock never reaches.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(1 << 40);

pub struct Engine {
    executor: Executor,
    adapter: Adapter,
    scheme: Scheme,
    /// Indexed by [`Channel`].
    queues: [InputQueue; 3],
    started_at: Instant,
    epoch: u64,
    view: u64,
    finalized_view: u64,
    /// The certificates above `finalized_view`.
    certificates: BTreeSet<(u64, Kind)>,
}

impl Engine {
    /// Starts the epoch of `record`. The first [`Self::process_inputs`] replays `journal`.
    pub fn start(
        config: &Config,
        record: &EpochRecord,
        journal: Journal,
        random: StdRng,
        now: Instant,
    ) -> Result<Self, Error> {
        let epoch = record.origin.epoch;
        let committee = Committee::new(epoch, &record.keys)?;
        let is_member = record.keys.get(config.replica.index()) == Some(&config.key.public_key());
        let scheme = committee.create_scheme(config.cluster, is_member.then_some(&config.key));
        let adapter = Adapter { committee: Arc::new(committee), events: Arc::default() };
        let executor = Executor::new(journal, random);
        let library_config = create_library_config(config, record, &scheme, &adapter);
        let [votes, certificates, resolver] =
            [Channel::Vote, Channel::Certificate, Channel::Resolver]
                .map(|channel| adapter.create_channel(channel));
        // The executor owns the task, so the handle is not needed.
        drop(simplex::Engine::new(executor.create_context(), library_config).start(
            (votes.0, votes.1),
            (certificates.0, certificates.1),
            (resolver.0, resolver.1),
        ));
        Ok(Self {
            executor,
            adapter,
            scheme,
            queues: [votes.2, certificates.2, resolver.2],
            started_at: now,
            epoch,
            view: 1,
            finalized_view: 0,
            certificates: BTreeSet::new(),
        })
    }

    /// Queues `input` and returns true, unless it is for another epoch or a certificate has made it
    /// obsolete.
    pub fn queue_input(&mut self, input: Input) -> bool {
        let is_obsolete = input.statement.is_some_and(|Statement { view, kind, .. }| {
            view <= self.finalized_view || self.certificates.contains(&(view, kind))
        });
        if input.epoch == self.epoch
            && !is_obsolete
            && let Some(key) = self.adapter.committee.get_key(input.sender)
        {
            let message = (key.clone(), input.bytes.into());
            self.queues[input.channel as usize].send(message).expect("the engine never stops");
            return true;
        }
        false
    }

    /// Makes the engine vote to nullify its current view, or repeat that vote.
    pub fn time_out_view(&mut self) {
        let clock = &self.executor.get_shared().view_clock;
        clock.set_elapsed(clock.get_elapsed() + VIEW_CLOCK_STEP);
    }

    /// Processes all queued inputs and replies, and returns the outputs in order.
    pub fn process_inputs(&mut self, now: Instant) -> Vec<Event> {
        self.executor.get_shared().real_clock.set_elapsed(now - self.started_at);
        self.executor.run_until_stalled();
        let events = std::mem::take(&mut *self.adapter.events.lock());
        for event in &events {
            match event {
                Event::Certified { view } => self.view = self.view.max(view + 1),
                Event::Certificate(statement, _) => self.record_certificate(*statement),
                _ => {}
            }
        }
        events
    }

    /// Mirrors the rules by which the library enters a view.
    fn record_certificate(&mut self, Statement { view, kind, .. }: Statement) {
        self.certificates.insert((view, kind));
        match kind {
            Kind::Notarize => {}
            Kind::Nullify => self.view = self.view.max(get_next_term_start(view)),
            Kind::Finalize => {
                self.view = self.view.max(view + 1);
                self.finalized_view = self.finalized_view.max(view);
                self.certificates.retain(|&(view, _)| view > self.finalized_view);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let elapsed = self.executor.get_shared().real_clock.get_next_deadline()?;
        self.started_at.checked_add(elapsed)
    }

    pub fn get_position(&self) -> Position {
        Position { epoch: self.epoch, view: self.view }
    }

    /// Returns the latest view that the known certificates let any replica enter.
    pub fn get_observed_position(&self) -> Position {
        let after_certificates = self.certificates.last().map_or(0, |&(view, _)| view + 1);
        Position { epoch: self.epoch, view: self.view.max(after_certificates) }
    }

    pub fn get_finalized_position(&self) -> Position {
        Position { epoch: self.epoch, view: self.finalized_view }
    }

    pub fn get_scheme(&self) -> &Scheme {
        &self.scheme
    }

    /// Returns whether this replica's key belongs to the epoch's membership.
    pub fn is_member(&self) -> bool {
        self.scheme.me().is_some()
    }
}

type LibraryConfig = simplex::Config<
    Scheme,
    Committee,
    Adapter,
    LibraryDigest,
    Adapter,
    Adapter,
    Adapter,
    Sequential,
>;

fn create_library_config(
    config: &Config,
    record: &EpochRecord,
    scheme: &Scheme,
    adapter: &Adapter,
) -> LibraryConfig {
    simplex::Config {
        scheme: scheme.clone(),
        elector: Committee::clone(&adapter.committee),
        blocker: adapter.clone(),
        automaton: adapter.clone(),
        relay: adapter.clone(),
        reporter: adapter.clone(),
        track_historical_votes: false,
        strategy: Sequential,
        partition: "journal".to_owned(),
        mailbox_size: MAILBOX_CAPACITY,
        epoch: Epoch::new(record.origin.epoch),
        floor: Floor::Genesis(record.origin.genesis.digest.0.into()),
        replay_buffer: NZUsize!(4096),
        write_buffer: NZUsize!(2048),
        // The page size is part of the log's format.
        page_cache: CacheRef::new(NZU16!(1012), NZUsize!(8)),
        leader_timeout: VIEW_CLOCK_STEP / 2,
        certification_timeout: VIEW_CLOCK_STEP,
        timeout_retry: VIEW_CLOCK_STEP,
        view_retention: ViewDelta::new(1),
        skip: SkipPolicy::Disabled,
        fetch_timeout: NZDuration!(config.timeouts.max_view / 8),
        fetch_retry_delay: config.timeouts.view / 8,
        forward: ForwardPolicy::Disabled,
    }
}
