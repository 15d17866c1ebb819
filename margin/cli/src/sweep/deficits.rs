//! `selex deficits`: prints the portfolios in deficit, the largest deficit first.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Context;
use selex_cli::output::{escape_invisible_characters, print_line};
use selex_cli::runtime::block_on_until_signal;
use selex_margin::{Operation, Reply, ReplyBody};

use super::{Arguments, Sweep, check_failure_count};

pub fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let (mut deficits, mut price_versions, mut reply_count) = (Vec::new(), BTreeSet::new(), 0);
    let handle_reply = |reply: Reply| {
        reply_count += 1;
        price_versions.insert(reply.price_version);
        if let ReplyBody::GetMargin { margin, .. } = reply.body
            && let deficit @ 1.. = margin.requirement.get_mantissa() - margin.equity.get_mantissa()
        {
            deficits.push((deficit, reply));
        }
        Ok(())
    };
    let result = block_on_until_signal(async {
        let sweep = Sweep::connect(arguments)?;
        let min_sequence = sweep.fetch_latest_sequence().await?;
        let create_operation = |portfolio| Operation::GetMargin { portfolio };
        sweep.call_portfolios(min_sequence, create_operation, handle_reply).await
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
    let failure_count =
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
    check_failure_count(failure_count)
}

fn print_row(cells: [&dyn ToString; 5]) -> anyhow::Result<()> {
    let [name, owner, excess, equity, requirement] =
        cells.map(|cell| escape_invisible_characters(cell.to_string()));
    print_line(format_args!("{name:24} {owner:>8} {excess:>20} {equity:>20} {requirement:>20}"))
}
