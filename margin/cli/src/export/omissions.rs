//! Reports what an export omits, and refuses its import unless `--discard` names each omission.

use clap::ValueEnum;
use selex_margin_csv::Omissions;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Omission {
    IdempotencyKeys,
    Reservations,
    AdditionalKeys,
    UnusablePortfolios,
    TailCount,
}

impl Omission {
    fn list_from(omissions: Omissions) -> impl Iterator<Item = Self> {
        let Omissions {
            idempotency_keys,
            reservations,
            additional_keys,
            unusable_portfolios,
            tail_count,
        } = omissions;
        let flags = [
            (idempotency_keys, Self::IdempotencyKeys),
            (reservations, Self::Reservations),
            (additional_keys, Self::AdditionalKeys),
            (unusable_portfolios, Self::UnusablePortfolios),
            (tail_count, Self::TailCount),
        ];
        flags.into_iter().filter_map(|(is_omitted, omission)| is_omitted.then_some(omission))
    }

    fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().into()
    }

    fn describe_effect(self) -> &'static str {
        match self {
            Self::IdempotencyKeys => {
                "the cluster's idempotency keys, so a repeated call takes effect again"
            }
            Self::Reservations => {
                "the cluster's reservations, so the margin of open orders can be withdrawn, and a repeated \
                 order reserves again"
            }
            Self::AdditionalKeys => {
                "each client's keys beyond its first, so they are refused until `selex client add-key`"
            }
            Self::UnusablePortfolios => {
                "the portfolios with a position in a removed instrument, including their collateral and \
                 their other positions"
            }
            Self::TailCount => {
                "the tail_count of any removed risk arrays, so an upload that names none gets the default, \
                 which may lower margins"
            }
        }
    }
}

pub fn print_omissions(omissions: Omissions) {
    for effect in Omission::list_from(omissions).map(Omission::describe_effect) {
        eprintln!("note: a cluster that is imported from this export lacks {effect}");
    }
}

/// Fails unless `discarded` has each of `omissions`.
pub fn check_omissions(omissions: Omissions, discarded: &[Omission]) -> anyhow::Result<()> {
    let omissions: Vec<_> = Omission::list_from(omissions).collect();
    let unnamed = omissions.iter().copied().filter(|omission| !discarded.contains(omission));
    let effects: Vec<_> = unnamed.map(Omission::describe_effect).collect();
    anyhow::ensure!(
        effects.is_empty(),
        "the export omits {}. `selex restore` keeps the whole state. If no client depends on what is \
         omitted, pass --discard {}",
        effects.join(", and "),
        omissions.into_iter().map(Omission::get_name).collect::<Vec<_>>().join(",")
    );
    Ok(())
}
