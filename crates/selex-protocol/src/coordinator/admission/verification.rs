//! The checks on a request that need no replicated state, so that any thread can run them.

use bytes::Bytes;
use selex_service::{Service, add_key_tables, call_service, plan_request_for_revision};
use selex_types::limits::{MAX_CLIENT_MESSAGE_BYTES, SESSION_WINDOW};
use selex_types::{
    Answer, CallProgress, ClusterId, Command, Digest, Failure, LocalTime, LogicVersion, ObjectId,
    Plan, Request, Revision, ServerMessage, Signature, Timestamp, compute_cost_us, encode,
};

use super::signatures::are_all_signed;

use crate::coordinator::descriptor::RequestDescriptor;
use crate::coordinator::tracker::StoredRequest;

/// What a request is charged at least, for the work of ordering it.
pub(super) const MIN_COST_US: u32 = 50;
/// The memory that a pooled request takes beyond its encoding.
const OVERHEAD_BYTES: usize = 1024;
/// What an ordered request takes besides: its entry in the log, its descriptor and its outcome's digests.
const ORDERED_OVERHEAD_BYTES: usize =
    size_of::<StoredRequest>() + size_of::<RequestDescriptor>() + 4 * size_of::<Digest>();
/// A failed batch is split into batches of this length before signatures are checked one by one.
const RECHECK_BATCH_LENGTH: usize = 16;

/// A well-formed request with its digest and plan. Its signature is unchecked.
///
/// The fields that only the proposer and the order read come last, so that admission need not load them.
#[derive(Clone, Debug)]
#[repr(C)]
pub(crate) struct PlannedRequest {
    pub byte_count: usize,
    /// The size of its objects in this replica's stable checkpoint.
    pub estimated_input_bytes: u64,
    /// What executors get. Until the request is applied, its tables and datasets may be resolved for an
    /// earlier state, so admission uses [`Self::get_declared_plan`].
    pub plan: Plan,
    /// The service's plan, if `plan` is resolved.
    pub declared_plan: Option<Plan>,
    pub required_logic_version: LogicVersion,
    pub required_revision: Revision,
    /// The service allows a caller with these roles to send it.
    pub authorized_roles: Option<u32>,
    pub call_progress: CallProgress,
    /// Whether `plan` writes a shared object.
    pub is_shared_write: bool,
    /// When it reached this coordinator, unless only a block has brought it.
    pub received_at: Option<LocalTime>,
    /// That of `request`. The payload is a slice of it.
    pub encoding: Bytes,
    /// Present if another replica has forwarded the attempt.
    pub route: Option<super::forwarding::Route>,
    pub digest: Digest,
    pub request: Request,
    /// See [`selex_types::Task::rejection`]. Applying the request sets it, and shortens `plan`.
    pub rejection: Option<Box<Failure>>,
    /// The result of [`Service::resolve_clients`]. Applying the request sets it.
    pub resolved_payload: Option<Bytes>,
    /// Applying the request sets it.
    pub key_use: selex_types::KeyUse,
    /// See [`selex_types::HistoryRecord::full_node`]. Applying the request sets it.
    pub full_node: Option<ObjectId>,
    pub stored_inputs: super::StoredInputs,
}

/// What a request counts for in the limits on work and memory.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub cost_us: u32,
    pub byte_count: u32,
}

const EMPTY_PLAN: Plan = Plan { accesses: Vec::new(), cost_us: 0, max_reply_bytes: 0 };

impl PlannedRequest {
    /// Returns the payload that executors get, unless the order alone applies the request.
    pub fn get_executed_payload(&self) -> Option<&Bytes> {
        static EMPTY: Bytes = Bytes::new();
        match &self.request.body.command {
            Command::Service(payload) => Some(self.resolved_payload.as_ref().unwrap_or(payload)),
            _ => (!self.plan.accesses.is_empty()).then_some(&EMPTY),
        }
    }

    pub fn new(service: &dyn Service, request: Request) -> Result<Self, InvalidRequest> {
        let (digest, encoding) = (request.compute_digest(), encode(&request));
        Self::from_parts(service, request, digest, encoding)
    }

    /// `digest` and `encoding` are those of `request`.
    pub fn from_parts(
        service: &dyn Service,
        request: Request,
        digest: Digest,
        encoding: Bytes,
    ) -> Result<Self, InvalidRequest> {
        let byte_count = encoding.len();
        let (number, acknowledged) = (request.body.id.number.0, request.body.acknowledged.0);
        let mut required_logic_version = LogicVersion::INITIAL;
        let mut required_revision = match &request.body.command {
            Command::Admin(command) => command.get_required_revision(),
            _ => Revision::CURRENT,
        };
        let revision = request.body.get_revision();
        let plan = match &request.body.command {
            _ if number.checked_sub(acknowledged).is_none_or(|lead| lead >= SESSION_WINDOW) => Err(
                format!("number {number} is not among the {SESSION_WINDOW} from {acknowledged} on"),
            ),
            Command::Service(payload) => plan_request_for_revision(service, payload, revision)
                .and_then(|mut plan| {
                    if let Some(key) = request.body.get_idempotency_key() {
                        add_key_tables(&mut plan, request.body.id.client, key, revision)?;
                    }
                    (required_logic_version, required_revision) = call_service(|| {
                        let logic_version = service.get_required_logic_version(payload);
                        Ok((logic_version, service.get_required_revision(payload)))
                    })?;
                    Ok(plan)
                }),
            Command::Admin(_) if byte_count > MAX_CLIENT_MESSAGE_BYTES => Err(format!(
                "the request has {byte_count} bytes; the limit is {MAX_CLIENT_MESSAGE_BYTES}"
            )),
            Command::Admin(_)
                if request.body.get_idempotency_key().is_some()
                    && request.body.get_revision().refuses_keyed_admin_commands() =>
            {
                Err("an administrative command cannot have an idempotency key".into())
            }
            Command::Acknowledge
                if !request.body.is_legacy_format() && !revision.has_barriers() =>
            {
                Err(format!("revision {revision:?} has no separate acknowledgements"))
            }
            Command::Barrier if !revision.has_barriers() => {
                Err(format!("revision {revision:?} has no barriers"))
            }
            Command::Barrier if request.body.get_idempotency_key().is_some() => {
                Err("a barrier cannot have an idempotency key".into())
            }
            Command::Admin(command) => match **command {
                selex_types::AdminCommand::CompactTableNode { node } => {
                    match revision.compacts_tables() {
                        true => selex_service::plan_compaction(node),
                        false => Err(format!("revision {revision:?} cannot compact tables")),
                    }
                }
                _ => Ok(EMPTY_PLAN),
            },
            Command::Acknowledge | Command::Barrier => Ok(EMPTY_PLAN),
        };
        let plan = plan.map_err(|reason| InvalidRequest { digest, reason })?;
        let is_shared_write = plan.iter_writes().any(ObjectId::is_shared);
        let mut planned = Self {
            request,
            digest,
            plan,
            is_shared_write,
            declared_plan: None,
            encoding: Bytes::new(),
            authorized_roles: None,
            rejection: None,
            resolved_payload: None,
            key_use: Default::default(),
            full_node: None,
            byte_count,
            required_logic_version,
            required_revision,
            received_at: None,
            call_progress: CallProgress::default(),
            route: None,
            estimated_input_bytes: 0,
            stored_inputs: Default::default(),
        };
        planned.set_encoding(encoding);
        Ok(planned)
    }

    /// Makes `encoding` the only buffer of the request.
    pub fn set_encoding(&mut self, encoding: Bytes) {
        if let Command::Service(payload) = &mut self.request.body.command {
            let end = encoding.len() - size_of::<Signature>();
            *payload = encoding.slice(end - payload.len()..end);
        }
        self.encoding = encoding;
    }

    /// Returns the attempt's deadline. That of a legacy request is 0.
    pub fn get_deadline(&self) -> Timestamp {
        self.request.body.get_deadline().unwrap_or_default()
    }

    /// Returns whether `request`, which has this request's digest, is the same attempt.
    pub fn is_same_attempt(&self, request: &Request) -> bool {
        let (own, other) = (&self.request.body, &request.body);
        (own.terms, own.acknowledged) == (other.terms, other.acknowledged)
            && self.request.signature == request.signature
    }

    pub fn get_declared_plan(&self) -> &Plan {
        self.declared_plan.as_ref().unwrap_or(&self.plan)
    }

    pub fn needs_forwarding(&self) -> bool {
        self.call_progress.needs_forwarding && self.route.is_none()
    }

    /// Returns whether this attempt was signed after `other`, another attempt of the request.
    pub fn supersedes(&self, other: &Self) -> bool {
        let get_key = |this: &Self| (this.get_deadline(), this.request.body.acknowledged);
        get_key(self) > get_key(other)
    }

    /// Returns the charge of the request if its objects have `input_bytes`.
    pub fn get_charge(&self, input_bytes: u32) -> Charge {
        Charge {
            cost_us: compute_cost_us(self.get_charged_cost_us(), input_bytes.into()) as u32,
            // Its block has a second copy of the encoding.
            byte_count: (self.get_charged_bytes() + self.byte_count + ORDERED_OVERHEAD_BYTES)
                as u32,
        }
    }

    pub fn get_charged_cost_us(&self) -> u64 {
        let byte_count = self.byte_count as u64 + u64::from(self.plan.max_reply_bytes);
        compute_cost_us(self.plan.cost_us.max(MIN_COST_US).into(), byte_count)
    }

    /// Returns the memory that the request takes before it has a reply.
    pub fn get_pooled_bytes(&self) -> usize {
        self.byte_count + OVERHEAD_BYTES
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.get_pooled_bytes() + self.plan.max_reply_bytes as usize
    }
}

/// A well-formed request whose signature is unchecked.
#[derive(Clone, Debug)]
pub struct UnverifiedRequest(pub(crate) Box<PlannedRequest>);

impl UnverifiedRequest {
    pub fn new(service: &dyn Service, request: Request) -> Result<Self, InvalidRequest> {
        Self::with_progress(service, request, CallProgress::default())
    }

    pub fn with_progress(
        service: &dyn Service,
        request: Request,
        call_progress: CallProgress,
    ) -> Result<Self, InvalidRequest> {
        let planned = PlannedRequest::new(service, request)?;
        Ok(Self(Box::new(PlannedRequest { call_progress, ..planned })))
    }

    pub fn request(&self) -> &Request {
        &self.0.request
    }

    /// Returns whether its client asks this replica to forward it.
    pub fn needs_forwarding(&self) -> bool {
        self.0.needs_forwarding()
    }
}

/// A well-formed request that is signed by the key that it names.
#[derive(Clone, Debug)]
pub struct VerifiedRequest(pub(crate) Box<PlannedRequest>);

impl VerifiedRequest {
    pub fn request(&self) -> &Request {
        &self.0.request
    }
}

/// A request that no correct replica ever orders.
#[derive(Clone, Debug, thiserror::Error)]
#[error("request {digest:?} is invalid: {reason}")]
pub struct InvalidRequest {
    pub digest: Digest,
    pub reason: String,
}

impl InvalidRequest {
    pub fn into_reply(self) -> ServerMessage {
        ServerMessage::Reply { request_digest: self.digest, answer: Answer::Invalid(self.reason) }
    }
}

/// Returns one result per request, in order. A larger batch costs less per request.
pub fn verify_requests(
    cluster: ClusterId,
    requests: Vec<UnverifiedRequest>,
) -> Vec<Result<VerifiedRequest, InvalidRequest>> {
    let is_batch_signed = are_requests_signed(cluster, &requests);
    if !is_batch_signed && requests.len() > RECHECK_BATCH_LENGTH {
        let batches = requests.chunks(RECHECK_BATCH_LENGTH);
        return batches.flat_map(|batch| verify_requests(cluster, batch.to_vec())).collect();
    }
    let verify_request = |request: UnverifiedRequest| {
        let is_signed =
            is_batch_signed || are_requests_signed(cluster, std::slice::from_ref(&request));
        let planned = request.0;
        if !is_signed {
            let reason = format!("the signature is not valid for its key in cluster {cluster}");
            return Err(InvalidRequest { digest: planned.digest, reason });
        }
        Ok(VerifiedRequest(planned))
    };
    requests.into_iter().map(verify_request).collect()
}

/// Returns whether every request is signed by the key that it names.
pub fn are_requests_signed(cluster: ClusterId, requests: &[UnverifiedRequest]) -> bool {
    are_all_signed(cluster, requests.iter().map(|request| (request.request(), request.0.digest)))
}
