//! Background load that checks every reply.
//!
//! Each portfolio has one sequential depositor, so each deposit must raise its collateral by
//! exactly 1: a lost, repeated or wrong result fails the test. Group reads add cross-object fetches.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use selex_client::{Client, ClientOptions, Identity};
use selex_margin::{Operation, Reply, ReplyBody};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::{TIMEOUT, Workspace, wait_until};

const PORTFOLIO_COUNT: u64 = 16;
/// Keeps the load low enough for several clusters on 2 cores.
const DEPOSIT_INTERVAL: Duration = Duration::from_millis(50);

pub struct Deposits {
    runtime: Runtime,
    depositors: Vec<(Arc<AtomicU64>, JoinHandle<()>)>,
    is_stopping: Arc<AtomicBool>,
}

impl Deposits {
    pub fn start(workspace: &Workspace) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let _context = runtime.enter();
        let directory = workspace.get_directory();
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        let client = Client::open(directory.path(), options).unwrap();
        let identity =
            client.load_identity(&directory.get_client_key_path("clearing-house-1")).unwrap();
        let is_stopping = Arc::<AtomicBool>::default();
        let start_depositor = |portfolio| {
            let (client, identity) = (client.clone(), identity.clone());
            let depositor =
                Depositor { client, identity, portfolio, deposit_count: Arc::default() };
            (depositor.deposit_count.clone(), tokio::spawn(depositor.run(is_stopping.clone())))
        };
        let depositors = (0..PORTFOLIO_COUNT).map(start_depositor).collect();
        Self { runtime, depositors, is_stopping }
    }

    /// Waits until every portfolio has accepted a few more deposits.
    pub fn wait_for_progress(&self) {
        let get_count = |count: &AtomicU64| count.load(Ordering::Relaxed);
        let targets: Vec<_> =
            self.depositors.iter().map(|(count, _)| get_count(count) + 5).collect();
        for ((count, task), target) in self.depositors.iter().zip(targets) {
            wait_until("accepted deposits", || {
                assert!(!task.is_finished(), "a depositor failed");
                get_count(count) >= target
            });
        }
    }

    pub fn finish(self) {
        self.wait_for_progress();
        self.is_stopping.store(true, Ordering::Relaxed);
        self.depositors.into_iter().for_each(|(_, task)| self.runtime.block_on(task).unwrap());
    }
}

struct Depositor {
    client: Client,
    identity: Identity,
    portfolio: u64,
    deposit_count: Arc<AtomicU64>,
}

impl Depositor {
    async fn run(self, is_stopping: Arc<AtomicBool>) {
        let [portfolio, partner] = [self.portfolio, self.portfolio + PORTFOLIO_COUNT];
        let get_margin = |number: u64| Operation::GetMargin { portfolio: number.into() };
        let mut expected = self.get_collateral(get_margin(portfolio)).await;
        let partner_collateral = self.get_collateral(get_margin(partner)).await;
        while !is_stopping.load(Ordering::Relaxed) {
            expected += 1;
            let deposit =
                Operation::AdjustCollateral { portfolio: portfolio.into(), amount: 1.into() };
            assert_eq!(self.get_collateral(deposit).await, expected);
            let group =
                Operation::GetGroupMargin { portfolios: vec![partner.into(), portfolio.into()] };
            assert_eq!(self.get_collateral(group).await, expected + partner_collateral);
            self.deposit_count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(DEPOSIT_INTERVAL).await;
        }
    }

    async fn get_collateral(&self, operation: Operation) -> i128 {
        let accepted = self.client.call(&self.identity, operation.encode()).await.unwrap();
        match Reply::decode(&accepted.reply).unwrap().body {
            ReplyBody::GetMargin { margin, .. }
            | ReplyBody::AdjustCollateral { margin: Some(margin), .. }
            | ReplyBody::GetGroupMargin { margin } => margin.collateral.get_mantissa(),
            body => panic!("unexpected reply {body:?}"),
        }
    }
}
