//! The flow-control window of all components.

/// A limit on what is in flight, in any unit. The owner counts what it has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    limit: u64,
    min_limit: u64,
}

impl Window {
    /// Creates a window of `limit`, which never shrinks below `min_limit`.
    pub const fn new(limit: u64, min_limit: u64) -> Self {
        Self { limit, min_limit }
    }

    /// Returns the present limit.
    pub fn get_limit(&self) -> u64 {
        self.limit
    }

    /// Returns whether a sender that has `in_flight` must wait.
    pub fn is_full(&self, in_flight: u64) -> bool {
        in_flight >= self.limit
    }

    /// Returns whether it cannot shrink further.
    pub fn is_minimal(&self) -> bool {
        self.limit == self.min_limit
    }

    /// Raises the limit to `limit`, unless it is higher.
    pub fn grow_to(&mut self, limit: u64) {
        self.limit = self.limit.max(limit);
    }

    /// Raises the limit by `increment`.
    pub fn grow_by(&mut self, increment: u64) {
        self.limit = self.limit.saturating_add(increment);
    }

    /// Lowers the limit to `limit`, unless it is lower.
    pub fn shrink_to(&mut self, limit: u64) {
        self.limit = self.limit.min(limit).max(self.min_limit);
    }
}
