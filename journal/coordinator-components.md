# The coordinator's components

## Problem

`Coordinator` had 31 fields that 16 files changed freely, and eight of its modules formed one call cycle. No part could be tested
or replaced alone, and three were about to be rewritten at once.

## Options

The rejected ones were judged by reasoning.

- **One mutable context for all components,** as in the worker. Any component could change the replicated state.
- **A view type per call.** It is the narrowest, but needs about twenty types, and a macro to borrow the fields apart.
- **Chosen: a read-only `Context`, an `Outbox` for actions and events, and the tracker's log by shared reference.** Only the routing
  changes the context. A test needs those two values.

## Result

All scenarios and random seeds passed unchanged. The runs are not identical: 60 seeds sent 25,701 requests against 25,682. Observations
now reach the failure detector at the end of an input instead of at once, which is the probable cause.
