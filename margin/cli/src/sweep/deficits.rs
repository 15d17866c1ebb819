//! `selex deficits`: prints the portfolios in deficit, the largest deficit first.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Context;
use selex_cli::output::{escape_invisible_characters, print_line};
use selex_cli::runtime::block_on_until_signal;
use selex_margin::{Name, Operation, Reply, ReplyBody};

use super::portfolios::is_owner_missing;
use super::{Arguments, Sweep, list_book};

#[derive(clap::Args)]
pub struct DeficitArguments {
    #[command(flatten)]
    arguments: Arguments,
    /// Only the portfolios of this client [default: the caller's, or for the clearing house all]
    #[arg(long)]
    owner: Option<Name>,
}

pub fn run_command(DeficitArguments { arguments, owner }: DeficitArguments) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let (mut deficits, mut price_versions, mut reply_count) = (Vec::new(), BTreeSet::new(), 0);
    let handle_reply = |reply: Reply| {
        reply_count += 1;
        price_versions.insert(reply.price_version);
        if let ReplyBody::GetMargin { margin, .. } = reply.body
            && let Some(deficit) = margin.compute_deficit()
        {
            deficits.push((deficit, reply));
        }
        Ok(())
    };
    let result = block_on_until_signal(async {
        let sweep = Sweep::from_arguments(&arguments.connection)?;
        let portfolios = match sweep.list_portfolios(owner).await {
            Err(error) if is_owner_missing(&error) => {
                let min_sequence = sweep.fetch_latest_sequence().await?;
                list_book(&sweep.connect_administrator()?, min_sequence).await?
            }
            result => result?,
        };
        let create_operation = |portfolio| Operation::GetMargin { portfolio };
        sweep
            .call_portfolios(portfolios, arguments.concurrency, create_operation, handle_reply)
            .await
    });
    deficits.sort_by_key(|&(deficit, _)| -deficit);
    if !arguments.json && !deficits.is_empty() {
        print_row([&"PORTFOLIO", &"OWNER", &"EXCESS", &"EQUITY", &"REQUIREMENT"])?;
    }
    for (_, reply) in &deficits {
        if arguments.json {
            print_line(serde_json::to_string(reply)?)?;
        } else if let ReplyBody::GetMargin { portfolio: Some(name), owner: Some(owner), margin } =
            &reply.body
        {
            print_row([name, owner, &margin.excess, &margin.equity, &margin.requirement])?;
        }
    }
    let failures =
        result?.context("interrupted before the last portfolio; run the command again")?;
    let prices = match (price_versions.first(), price_versions.last()) {
        (Some(first), Some(last)) if first != last => {
            format!(" at price versions {first} to {last}")
        }
        (Some(version), _) => format!(" at price version {version}"),
        _ => String::new(),
    };
    let (deficit_count, duration) = (deficits.len(), started_at.elapsed());
    eprintln!("{deficit_count} in deficit of {reply_count} portfolios{prices}, in {duration:.1?}.");
    failures.check_counts()
}

fn print_row(cells: [&dyn ToString; 5]) -> anyhow::Result<()> {
    let [name, owner, excess, equity, requirement] =
        cells.map(|cell| escape_invisible_characters(cell.to_string()));
    print_line(format_args!("{name:24} {owner:>8} {excess:>20} {equity:>20} {requirement:>20}"))
}
