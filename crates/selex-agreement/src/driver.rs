//! The task that connects a [`Node`] to time, the disk, the network and the application.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use selex_types::{Activity, ActivityRecorder, ProposedPayload, WallTime};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::log::{Disk, FileDisk, LogScrubber};
use crate::mailbox::Mailbox;
use crate::node::{Action, Node};
use crate::{Application, Config, Error, Handle, Network, Status, Verdict};

/// One replica's agreement, recovered from its log and ready to run.
pub struct Agreement {
    node: Node,
    disk: Box<dyn Disk>,
    log_scrubber: LogScrubber,
    read_wall_clock: Box<dyn Fn() -> WallTime + Send>,
    mailbox: Arc<Mailbox>,
    status: watch::Sender<Status>,
    activities: ActivityRecorder,
}

/// The operations in progress, at most one of each kind.
#[derive(Default)]
struct Operations {
    write: Option<BoxFuture<'static, Result<Duration, Error>>>,
    payload: Option<BoxFuture<'static, ProposedPayload>>,
    verdict: Option<BoxFuture<'static, Verdict>>,
}

enum Completion {
    Write(Duration),
    Payload(ProposedPayload),
    Verdict(Verdict),
}

impl Agreement {
    /// Opens and replays the log. It blocks on the disk.
    pub fn open(config: Config) -> Result<Self, Error> {
        let disk = FileDisk::open(&config.directory)?;
        let log_scrubber = disk.get_scrubber();
        let agreement =
            Self::recover(config, Box::new(disk), rand::random(), Box::new(WallTime::now))?;
        Ok(Self { log_scrubber, ..agreement })
    }

    pub(crate) fn recover(
        config: Config,
        mut disk: Box<dyn Disk>,
        seed: [u8; 32],
        read_wall_clock: Box<dyn Fn() -> WallTime + Send>,
    ) -> Result<Self, Error> {
        let node = Node::recover(config, disk.as_mut(), seed, Instant::now().into_std())?;
        let status = watch::Sender::new(node.get_status());
        Ok(Self {
            node,
            disk,
            log_scrubber: LogScrubber::default(),
            read_wall_clock,
            mailbox: Arc::default(),
            status,
            activities: ActivityRecorder::default(),
        })
    }

    pub fn get_log_scrubber(&self) -> LogScrubber {
        self.log_scrubber.clone()
    }

    pub fn get_handle(&self) -> Handle {
        Handle::new(self.mailbox.clone(), self.status.subscribe(), self.activities.clone())
    }

    /// Runs as one task of any tokio runtime, until [`Handle::stop`] or an error.
    pub async fn run(
        mut self,
        network: impl Network,
        mut application: impl Application,
    ) -> Result<(), Error> {
        let mut operations = Operations::default();
        let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now()));
        self.update_time();
        let mut step_started_at = Instant::now();
        while self.pass_inputs()? {
            for action in self.node.process_inputs()? {
                operations.perform_action(action, self.disk.as_mut(), &network, &mut application);
            }
            self.status.send_replace(self.node.get_status());
            if !self.node.has_work() {
                self.mailbox.request_work_wakeup();
            }
            // A timer that is too early costs one idle step, which is cheaper than resetting it for
            // every view.
            let deadline = Instant::from_std(self.node.get_deadline());
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            self.activities.record_duration(Activity::AgreementStep, step_started_at.elapsed());
            let completion = tokio::select! {
                biased;
                completion = operations.wait_for_completion() => Some(completion?),
                () = self.mailbox.wait_for_input() => None,
                () = &mut timer => None,
            };
            step_started_at = Instant::now();
            self.update_time();
            self.mailbox.take_batches().iter().for_each(|batch| self.node.add_batch(batch));
            match completion {
                Some(Completion::Write(duration)) => {
                    self.activities.record_duration(Activity::AgreementSync, duration);
                    self.node.handle_write_completion();
                }
                Some(Completion::Payload(payload)) => self.node.handle_payload(payload),
                Some(Completion::Verdict(verdict)) => self.node.handle_verdict(verdict),
                None => {}
            }
        }
        Ok(())
    }

    /// Passes the mailbox's inputs to the node, and returns false if the task should end.
    fn pass_inputs(&mut self) -> Result<bool, Error> {
        let inputs = self.mailbox.take_inputs();
        inputs.commands.into_iter().try_for_each(|command| self.node.handle_command(command))?;
        if inputs.has_work {
            self.node.handle_work();
        }
        for (sender, frame) in inputs.frames {
            self.node.handle_frame(sender, &frame);
        }
        Ok(!inputs.is_stopped)
    }

    fn update_time(&mut self) {
        self.node.set_time(Instant::now().into_std(), (self.read_wall_clock)());
    }
}

impl Operations {
    async fn wait_for_completion(&mut self) -> Result<Completion, Error> {
        tokio::select! {
            biased;
            result = wait_for_operation(&mut self.write) => result.map(Completion::Write),
            payload = wait_for_operation(&mut self.payload) => Ok(Completion::Payload(payload)),
            verdict = wait_for_operation(&mut self.verdict) => Ok(Completion::Verdict(verdict)),
        }
    }

    fn perform_action(
        &mut self,
        action: Action,
        disk: &mut dyn Disk,
        network: &impl Network,
        application: &mut impl Application,
    ) {
        match action {
            Action::Send(recipients, frame) => network.send(recipients, frame),
            Action::Write(write) => {
                let (started_at, completion) = (Instant::now(), disk.write(write));
                self.write = Some(Box::pin(completion.map_ok(move |()| started_at.elapsed())));
            }
            Action::Deliver(block) => application.deliver(block),
            Action::Propose { height, time, ancestors } => {
                self.payload = Some(application.propose(height, time, ancestors));
            }
            Action::Verify { block, copies, ancestors } => {
                self.verdict = Some(application.verify(block, copies, ancestors));
            }
        }
    }
}

/// Awaits and removes `operation`. It never completes if there is none.
async fn wait_for_operation<T>(operation: &mut Option<BoxFuture<'static, T>>) -> T {
    let Some(future) = operation else { return std::future::pending().await };
    let output = future.await;
    *operation = None;
    output
}
