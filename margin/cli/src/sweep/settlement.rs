//! `selex settle`: starts a settlement, prints every portfolio's amount, and finishes it.

use std::fmt::Display;
use std::io::{Write, stdout};
use std::pin::pin;
use std::time::Instant;

use anyhow::Context;
use futures::TryStreamExt;
use selex_cli::objects::list_ordinary_objects;
use selex_cli::output::escape_invisible_characters;
use selex_cli::progress::Progress;
use selex_cli::runtime::block_on_until_signal;
use selex_client::{CallError, Rejection};
use selex_margin::{
    Decimal, MARKET_OBJECT, Name, Operation, Reply, ReplyBody, Settlement, SettlementPreview,
    Status,
};
use selex_operations::{CheckpointReader, RemoteCluster};
use selex_types::{Failure, Sequence};
use serde_json::json;

use super::{FailureCounts, Sweep, list_book};

#[derive(clap::Args)]
pub struct SettlementArguments {
    #[command(flatten)]
    sweep: super::Arguments,
    /// The settlement's number. That of a finished one prints its amounts again [default: that of
    /// an interrupted settlement, or 1 before the first]
    #[arg(long)]
    id: Option<u32>,
    /// Print the amounts and their sum, and change nothing
    #[arg(long)]
    dry_run: bool,
}

pub fn run_command(arguments: &SettlementArguments) -> anyhow::Result<()> {
    let mut settlement_id = None;
    let result = block_on_until_signal(async {
        let report = Report::new(arguments.sweep.json);
        let sweep = Sweep::from_arguments(&arguments.sweep.connection)?;
        let cluster = sweep.connect_administrator()?;
        if arguments.dry_run {
            return preview_settlement(&sweep, &cluster, arguments.id, report).await;
        }
        let id = match arguments.id {
            Some(id) => id,
            None => fetch_default_id(&sweep).await?,
        };
        run_settlement(
            &sweep,
            &cluster,
            arguments.sweep.concurrency,
            *settlement_id.insert(id),
            report,
        )
        .await
    });
    let result = result.and_then(|completion| completion.context("interrupted"));
    // The finish may have been ordered, after which a repeat needs the identifier.
    result.map_err(|error| match (settlement_id, error.downcast_ref()) {
        (None, _) | (_, Some(CallError::Rejected(Rejection::Failed { .. }))) => error,
        (Some(id), _) => anyhow::anyhow!("{error:#}; run `selex settle --id {id}` to complete the settlement and print all amounts"),
    })
}

/// Fails once a settlement is finished, since a repeat of that run looks like a run for the next.
async fn fetch_default_id(sweep: &Sweep) -> anyhow::Result<u32> {
    let latest = sweep.call_operation(Operation::GetMarket {}).await?.get_settlement();
    let latest = latest.context("the reply to get_market has no settlement")?;
    let (id, pending_id) = (latest.id, latest.get_pending_id());
    anyhow::ensure!(
        latest.is_open || id == 0,
        "settlement {id} is finished; pass --id {pending_id} to start the next, or --id {id} to print its amounts again"
    );
    Ok(pending_id)
}

async fn run_settlement(
    sweep: &Sweep,
    cluster: &RemoteCluster,
    concurrency: u16,
    id: u32,
    mut report: Report,
) -> anyhow::Result<()> {
    // A settlement that this command could not complete would stay open.
    cluster.fetch_checkpoint(Sequence(0)).await?;
    // A delayed `start_settlement` without an identifier could start the next settlement instead.
    let start =
        sweep.call_operation(Operation::StartSettlement { settlement_id: Some(id) }).await?;
    let ReplyBody::StartSettlement { status, settlement_id } = start.body else {
        anyhow::bail!("unexpected reply to start_settlement: {start:?}");
    };
    if status == Status::Unchanged {
        eprintln!("Settlement {settlement_id} started earlier. No amount is paid a second time.");
    }
    let create_operation = |portfolio| Operation::ReportSettlement { portfolio, settlement_id };
    let handle_reply = |reply: Reply| match &reply.body {
        ReplyBody::ReportSettlement { portfolio, amount, .. } => {
            report.add_amount(portfolio, *amount, serde_json::to_string(&reply)?)
        }
        _ => anyhow::bail!("unexpected reply to report_settlement: {reply:?}"),
    };
    let portfolios = list_book(cluster, Sequence(start.sequence)).await?;
    let failures =
        sweep.call_portfolios(portfolios, concurrency, create_operation, handle_reply).await?;
    report.print_totals("Settled", settlement_id, start.price_version)?;
    // Finish last: until one run has printed everything, the next must repeat this settlement.
    failures.check_counts()?;
    eprintln!(
        "`selex settle --id {settlement_id}` prints these amounts again. Each later settlement needs its own --id."
    );
    sweep
        .call_operation(Operation::FinishSettlement { settlement_id, confirm: true })
        .await
        .map(drop)
}

/// Reads one checkpoint, so the amounts are of one position in the order without any write.
async fn preview_settlement(
    sweep: &Sweep,
    cluster: &RemoteCluster,
    id: Option<u32>,
    mut report: Report,
) -> anyhow::Result<()> {
    let min_sequence = sweep.fetch_latest_sequence().await?;
    let reader = CheckpointReader::open(cluster, min_sequence).await?;
    let snapshot = &reader.checkpoint().snapshot;
    let portfolios = list_ordinary_objects(snapshot);
    let (progress, total_count) = (Progress::new("portfolios"), portfolios.len() as u64);
    let entries = snapshot.find_object(MARKET_OBJECT).into_iter().chain(portfolios);
    let mut objects = pin!(reader.read_objects(entries));
    let (_, market) = objects.try_next().await?.context("the checkpoint has no market data")?;
    let preview = SettlementPreview::new(market, id)?;
    let Settlement { id, price_version, .. } = preview.settlement;
    let mut failures = FailureCounts::default();
    while let Some((entry, object)) = objects.try_next().await? {
        let (portfolio, amount) = match preview.compute_amount(entry.object, object) {
            Ok(result) => result,
            Err(error) => {
                failures.add_failure(&entry.object.0.into(), &Failure::Service(error.to_string()));
                continue;
            }
        };
        let json_line = json!({
            "settlement_id": id,
            "price_version": price_version,
            "portfolio": portfolio,
            "amount": amount,
        });
        report.add_amount(&portfolio, amount, json_line)?;
        progress.set_counts(report.portfolio_count, total_count);
    }
    drop(progress);
    report.print_totals("Would settle", id, price_version)?;
    failures.check_counts()
}

/// Prints and sums the amounts.
struct Report {
    is_json: bool,
    started_at: Instant,
    portfolio_count: u64,
    /// The mantissas of the totals, which have `scale`.
    gains: i128,
    losses: i128,
    scale: u8,
}

impl Report {
    fn new(is_json: bool) -> Self {
        let started_at = Instant::now();
        Self { is_json, started_at, portfolio_count: 0, gains: 0, losses: 0, scale: 0 }
    }

    fn add_amount(
        &mut self,
        portfolio: &Name,
        amount: Decimal,
        json_line: impl Display,
    ) -> anyhow::Result<()> {
        if self.portfolio_count == 0 && !self.is_json {
            print_row("PORTFOLIO", "AMOUNT")?;
        }
        self.portfolio_count += 1;
        self.gains += amount.get_mantissa().max(0);
        self.losses -= amount.get_mantissa().min(0);
        self.scale = amount.get_scale();
        if self.is_json { print_line(json_line) } else { print_row(portfolio, amount) }
    }

    fn print_totals(&self, verb: &str, id: u32, price_version: u64) -> anyhow::Result<()> {
        let [gains, losses, sum] = [self.gains, self.losses, self.gains - self.losses]
            .map(|total| Decimal::new(total, self.scale));
        if !self.is_json {
            print_row("(sum)", sum)?;
        }
        eprintln!(
            "{verb} {} portfolios at price version {price_version} as settlement {id}, in {:.1?}: \
             {gains} of gains and {losses} of losses. The sum is {sum}.",
            self.portfolio_count,
            self.started_at.elapsed(),
        );
        if self.gains != self.losses {
            let cause = match self.gains.abs_diff(self.losses) < self.portfolio_count.into() {
                true => "which is within the rounding of a minor unit per portfolio",
                false => {
                    "so the book has one-sided positions, or part of it was settled separately"
                }
            };
            eprintln!("warning: the amounts sum to {sum} instead of 0, {cause}");
        }
        Ok(())
    }
}

fn print_row(portfolio: impl ToString, amount: impl ToString) -> anyhow::Result<()> {
    print_line(format_args!("{:24} {:>20}", portfolio.to_string(), amount.to_string()))
}

/// Fails also if the reader has exited, since the amounts are then not delivered.
fn print_line(line: impl Display) -> anyhow::Result<()> {
    let line = escape_invisible_characters(line.to_string());
    writeln!(stdout(), "{line}").context("cannot write to standard output")
}
