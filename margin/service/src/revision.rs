//! The margin rules that differ between revisions. Each predicate is false only before its revision's
//! activation, and in a replay of older requests.

use selex_service::Revision;

/// Defines for each `name: REVISION` a predicate that holds from that revision on.
macro_rules! define_predicates {
    ($($(#[$doc:meta])* $name:ident: $first:ident,)*) => {
        pub(crate) trait MarginRevision: Copy + Into<Revision> {$(
            $(#[$doc])*
            fn $name(self) -> bool {
                self.into() >= Revision::$first
            }
        )*}
    };
}

impl MarginRevision for Revision {}

define_predicates! {
    /// No operation of a firm changes the net positions, and input is checked strictly.
    balances_book: R2,
    /// Replies state the running time, by which trade identifiers expire.
    counts_running_time: R2,
    /// Trade identifiers are in a portfolio's growing table.
    has_trade_tables: R2,
    /// The canonical form also unifies names, amounts and lists.
    canonicalizes_notations: R3,
    /// A new name must start and end with a visible character.
    checks_new_names: R3,
    /// The reply to a write states the names of its portfolios.
    states_portfolio_names: R3,
    /// A lot stores its credit, and records that netting would remove do not count as used.
    tracks_lot_credit: R3,
    /// A deposit applies even if the requirement overflows.
    accepts_overflowing_deposits: R3,
    /// Fills consume reservations, which have limits and an origin.
    has_order_tables: R3,
    /// A reduce-only caller must also lower the requirement.
    has_strict_reduce_only: R3,
    /// A trade that both sides reject reports the more important status.
    ranks_rejections: R3,
    /// A risk class with scenarios is not reused for another name.
    keeps_defined_risk_classes: R3,
    /// Earlier settlements and a settlement's prices are retained.
    retains_settlements: R3,
    /// A further settlement needs its identifier.
    requires_settlement_id: R4,
    /// A portfolio has subtotals, so an operation's cost follows its positions.
    has_position_subtotals: R4,
    /// An owner may be given by name.
    has_named_owners: R4,
    /// `open_portfolio` adds to its owner's index.
    indexes_owners: R4,
    /// An operation on portfolios reads the risk arrays, and a reply has space for their version.
    plans_risk_arrays: R4,
    /// Access is denied before any error about a portfolio's positions.
    checks_access_first: R5,
    /// Each side of a trade gets its own order's table, also if both portfolios share a growing table.
    assigns_order_tables_by_key: R5,
    /// A closing trade needs no margin before or after it, and no order without a risk array prevents it.
    accepts_unvalued_closing_trades: R5,
    /// An instrument expires before its expiry date only with `confirm`.
    confirms_early_expiry: R5,
    /// A repeated expiry does not restart the count of settlements until the removal.
    keeps_expiry_counts: R5,
    /// An expired instrument is not removed while the active risk arrays have a row with its name.
    keeps_names_with_arrays: R5,
    /// A trade fails if it would fill another order than the one that it names.
    checks_order_ids: R5,
    /// A reservation's prices must be within their bands.
    checks_reservation_bands: R5,
    /// An option's price must not be negative.
    refuses_negative_option_prices: R5,
    /// The change feed has a settlement's start and its confirmed finish, and a report names its settlement.
    describes_settlements: R5,
}
