//! The client against replicas that lie, withhold, refuse and disconnect.

mod calls;
mod feed;
mod mock;
mod queries;
