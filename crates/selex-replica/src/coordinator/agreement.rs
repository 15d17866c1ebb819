//! Connects agreement to the ordering half's driver.
//!
//! Agreement starts from a checkpoint. A replica without one starts it only once it has synced a
//! checkpoint, so no block is delivered that the state machine cannot apply.

use std::mem::discriminant;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use selex_agreement::{
    Agreement, Application, BatchCopies, Config, Handle, LogScrubber, Status, Timeouts, Verdict,
};
use selex_protocol::coordinator::{AgreementCommand, BlockVerdict, DecodedBlock, OrderingInput};
use selex_types::{
    Block, Height, LocalTime, Membership, Now, Position, ProposedPayload, RequestBatch, Timestamp,
    WallTime,
};
use tokio::sync::oneshot;

use super::events::{AgreementEvent, EventSender};
use super::peers::PeerLinks;
use crate::process::{CriticalTasks, Process};
use crate::threads;

/// Empty until agreement has started.
#[derive(Clone, Default)]
pub(super) struct HandleSlot(Arc<OnceLock<(Handle, LogScrubber)>>);

impl HandleSlot {
    pub fn get(&self) -> Option<&Handle> {
        self.0.get().map(|(handle, _)| handle)
    }

    pub fn get_with_log_scrubber(&self) -> Option<&(Handle, LogScrubber)> {
        self.0.get()
    }

    pub fn get_status(&self) -> Status {
        self.get().map(Handle::get_status).unwrap_or_default()
    }

    /// The system clock stands in for the block clock until agreement has synchronized that.
    pub fn read_clocks(&self) -> Now {
        let local = LocalTime::now();
        let block =
            self.get_status().block_clock.map(|reading| reading.get_time(local.to_instant()));
        Now { local, block: block.unwrap_or_else(|| Timestamp(WallTime::now().0)) }
    }
}

pub(super) struct AgreementLink {
    process: Process,
    directory: PathBuf,
    peers: PeerLinks,
    events: EventSender,
    pub slot: HandleSlot,
    task: CriticalTasks<()>,
    /// The latest command of each kind from before the start.
    early_commands: Vec<AgreementCommand>,
    acknowledged_height: Height,
    is_equivocating: bool,
}

impl AgreementLink {
    pub fn new(
        process: &Process,
        directory: PathBuf,
        peers: &PeerLinks,
        events: &EventSender,
    ) -> Self {
        Self {
            process: process.clone(),
            directory,
            peers: peers.clone(),
            events: events.clone(),
            slot: HandleSlot::default(),
            task: CriticalTasks::new(),
            early_commands: Vec::new(),
            acknowledged_height: Height(0),
            is_equivocating: false,
        }
    }

    /// Returns agreement's error once it has stopped.
    pub fn check_running(&mut self, context: &mut Context) -> anyhow::Result<()> {
        match self.task.poll_join_next(context) {
            Poll::Ready(Some(result)) => result?,
            _ => Ok(()),
        }
    }

    pub fn start_agreement(
        &mut self,
        position: Position,
        memberships: Vec<Membership>,
    ) -> anyhow::Result<()> {
        // The log's thread inherits the core.
        threads::pin_thread_as(threads::AGREEMENT);
        let agreement = Agreement::open(Config {
            cluster: self.process.cluster.id,
            replica: self.process.id.replica,
            key: self.process.key.clone(),
            directory: self.directory.clone(),
            start: position.into(),
            memberships,
            timeouts: Timeouts::default(),
        })?;
        threads::pin_thread();
        self.slot.0.get_or_init(|| (agreement.get_handle(), agreement.get_log_scrubber()));
        let task = agreement.run(self.peers.clone(), DriverApplication(self.events.clone()));
        let run_agreement = async {
            task.await?;
            anyhow::bail!("agreement has stopped")
        };
        self.task.spawn_on(run_agreement, &self.peers.runtime);
        let commands = std::mem::take(&mut self.early_commands);
        commands.into_iter().try_for_each(|command| self.perform_command(command))
    }

    pub fn perform_command(&mut self, command: AgreementCommand) -> anyhow::Result<()> {
        let Some(handle) = self.slot.get() else {
            if let AgreementCommand::SkipTo { position, memberships } = command {
                return self.start_agreement(position, memberships);
            }
            self.early_commands.retain(|early| discriminant(early) != discriminant(&command));
            self.early_commands.push(command);
            return Ok(());
        };
        match command {
            AgreementCommand::NotifyWork => handle.notify_work(),
            AgreementCommand::SetBlockInterval(interval) => {
                handle.set_block_interval(interval);
                crate::coalescing::follow_block_interval(interval);
            }
            AgreementCommand::AvoidLeaders(replicas) => handle.set_avoided_leaders(replicas),
            AgreementCommand::SetDraining(is_draining) => handle.set_draining(is_draining),
            AgreementCommand::SetQuorumDelay(delay) => handle.set_quorum_delay(delay),
            AgreementCommand::Prune(height) => handle.prune_blocks(height),
            AgreementCommand::SkipTo { position, memberships } => {
                handle.skip_to(position.into(), memberships);
            }
            AgreementCommand::ScheduleMembership(next) => handle.schedule_membership(next),
        }
        Ok(())
    }

    pub fn forward_batch(&self, batch: RequestBatch) {
        self.peers.send_batch(&batch);
        self.slot.get().inspect(|handle| handle.add_batch(batch));
    }

    /// Asks for a proposal if this replica leads. On a follower, unverified requests must not count
    /// as work, because agreement suspects a leader that leaves work waiting.
    pub fn notify_unverified_work(&self) {
        if let Some(handle) = self.slot.get().filter(|_| self.is_leader()) {
            handle.notify_work();
        }
    }

    pub fn is_leader(&self) -> bool {
        self.slot.get_status().leader == Some(self.process.id.replica)
    }

    /// Call it after the commands that the blocks up to `height` caused.
    pub fn acknowledge_blocks(&mut self, height: Height) {
        if let Some(handle) = self.slot.get().filter(|_| height > self.acknowledged_height) {
            self.acknowledged_height = height;
            handle.acknowledge_blocks(height);
        }
    }

    pub fn apply_injected_faults(&mut self) {
        let is_equivocating = self.process.faults.get_faults().equivocate;
        if let Some(handle) = self.slot.get().filter(|_| is_equivocating != self.is_equivocating) {
            self.is_equivocating = is_equivocating;
            handle.set_equivocating(is_equivocating);
        }
    }
}

/// Queues agreement's calls for the driver, in order.
struct DriverApplication(EventSender);

impl Application for DriverApplication {
    fn propose(
        &mut self,
        _height: Height,
        time: Timestamp,
        ancestors: Vec<Block>,
    ) -> BoxFuture<'static, ProposedPayload> {
        let (payload, receiver) = oneshot::channel();
        self.0.send_agreement_event(AgreementEvent::Propose { time, ancestors, payload });
        receiver.map(Result::unwrap_or_default).boxed()
    }

    fn verify(
        &mut self,
        block: Block,
        copies: BatchCopies,
        ancestors: Vec<Block>,
    ) -> BoxFuture<'static, Verdict> {
        let (height, (verdict, receiver)) = (block.height, oneshot::channel());
        let (events, verified) = (self.0.clone(), OrderingInput::SignaturesVerified(block.digest));
        let block = Arc::new(DecodedBlock::new(&block, &copies));
        self.0.send_agreement_event(AgreementEvent::CheckBlock {
            height,
            block: block.clone(),
            ancestors,
            verdict,
        });
        let future = async move {
            // This task frees the decoded requests, so that the driver's thread need not.
            let _block = block;
            let reason = match receiver.await {
                Ok((BlockVerdict::Valid { unverified }, _)) if unverified.is_empty() => {
                    return Verdict::Valid;
                }
                Ok((BlockVerdict::Valid { unverified }, checker)) => {
                    if checker.are_requests_signed(unverified).await {
                        events.send_agreement_event(AgreementEvent::Input(verified));
                        return Verdict::Valid;
                    }
                    "a request has an invalid signature".into()
                }
                Ok((BlockVerdict::Invalid(reason), _)) => reason,
                Ok((BlockVerdict::Abstain, _)) | Err(_) => return Verdict::Abstain,
            };
            tracing::warn!(%height, reason, "rejected a proposed block");
            Verdict::Invalid
        };
        future.boxed()
    }

    fn deliver(&mut self, block: Block) {
        self.0.send_agreement_event(AgreementEvent::Input(OrderingInput::Block(block)));
    }
}
