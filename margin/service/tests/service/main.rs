//! Tests of the margin service through its public interface.

mod amendments;
mod balance;
mod busy_portfolios;
mod canonical;
mod capacity;
mod conservation;
mod defaults;
mod fixture;
mod generator;
mod interface;
mod legs;
mod margins;
mod market;
mod migration;
mod model;
mod names;
mod omissions;
mod release_1;
mod release_2;
mod requests;
mod reservation_limits;
mod reservations;
mod risk_arrays;
mod settlement;
mod settlement_model;
mod trade_tables;
