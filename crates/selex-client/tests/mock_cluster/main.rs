//! The client against replicas that lie, withhold, refuse and disconnect.

mod calls;
mod mock;
mod queries;
