//! Tests of the margin service through its public interface.

mod fixture;
mod generator;
mod model;
mod operations;
