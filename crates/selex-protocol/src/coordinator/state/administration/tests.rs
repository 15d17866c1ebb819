use bytes::Bytes;
use proptest::prelude::*;
use selex_types::{
    CLIENT_PARTITION_COUNT, ClientTable, ExecutionMode, FaultKind, Manifest, Membership,
    Parameters, SecretKey, Sequence, Snapshot, Timestamp, decode, encode,
};

use super::*;
use crate::coordinator::state::ReplicatedState;

const ADMINISTRATOR: ClientId = ClientId(0);
/// The identity, a point of order 4, and an encoding of no point.
const INVALID_KEYS: [PublicKey; 3] = [create_raw_key(1), create_raw_key(0), create_raw_key(2)];

const fn create_raw_key(first_byte: u8) -> PublicKey {
    let mut bytes = [0; 32];
    bytes[0] = first_byte;
    PublicKey(bytes)
}

fn create_key(seed: u8) -> PublicKey {
    SecretKey::from_seed([seed; 32]).public_key()
}

fn create_member(seed: u8) -> Member {
    let [peer_address, client_address] = [1, 2].map(|port| format!("host-{seed}:{port}"));
    Member { key: create_key(seed), peer_address, client_address }
}

fn create_profile(key: PublicKey, is_administrator: bool, weight: u16) -> ClientProfile {
    ClientProfile {
        name: "client".into(),
        key,
        roles: 0,
        is_administrator,
        weight,
        object_quota: 0,
    }
}

struct State {
    registry: Registry,
    control: ControlState,
}

impl State {
    fn new() -> Self {
        let mut registry = Registry::new(vec![ClientTable::new(); CLIENT_PARTITION_COUNT]);
        registry.insert(ADMINISTRATOR, ClientRecord::new(create_profile(create_key(100), true, 1)));
        registry.index_administrators();
        let members = (0..4).map(create_member).collect();
        let membership = Membership { epoch: 0, first_height: Height(1), members };
        let parameters = Parameters::new(ExecutionMode::Selective, 0, Bytes::new());
        Self { registry, control: ControlState::new(parameters, membership) }
    }

    fn apply_command(&mut self, caller: ClientId, command: &AdminCommand) -> Result<(), String> {
        apply_admin_command(
            &mut self.registry,
            &mut self.control,
            Height(1),
            Sequence(1),
            caller,
            command,
        )
    }

    fn assert_refused(&mut self, command: AdminCommand, expected_message: &str) {
        let message = self.apply_command(ADMINISTRATOR, &command).unwrap_err();
        assert!(message.contains(expected_message), "{message}");
    }

    /// Also checks that a checkpoint stores `retired_keys`.
    fn activate_membership(&mut self) {
        let genesis = Snapshot::create_genesis(self.control.clone(), Sequence(0), [], []);
        let decoded: Manifest = decode(&encode(genesis.manifest())).unwrap();
        assert_eq!(decoded.control.retired_keys, self.control.retired_keys);
        let mut replicated = ReplicatedState::decode(genesis.into()).unwrap();
        replicated.position.height = Height(MEMBERSHIP_ACTIVATION_DELAY);
        replicated.end_block();
        self.control = replicated.control;
    }

    fn replace_replica(&mut self, slot: u8, member: Member) -> Result<(), String> {
        let command = AdminCommand::ForceReplaceReplica { replica: ReplicaId(slot), member };
        self.apply_command(ADMINISTRATOR, &command).map(|()| self.activate_membership())
    }

    fn copy_contents(&self) -> (Bytes, ControlState) {
        (encode(&Vec::from_iter(self.registry.iter())), self.control.clone())
    }
}

#[test]
fn replacement_with_an_unusable_key_or_address_is_refused() {
    let (mut state, replica, member) = (State::new(), ReplicaId(1), create_member(9));
    let with_address = |address: &str| Member { peer_address: address.into(), ..member.clone() };
    let cases = INVALID_KEYS.map(|key| (Member { key, ..member.clone() }, "not a public key"));
    let address_cases =
        [(with_address("host-3:2"), "used twice"), (with_address("host"), "expected host:port")];
    for (member, expected_message) in cases.into_iter().chain(address_cases) {
        state.assert_refused(
            AdminCommand::ForceReplaceReplica { replica, member },
            expected_message,
        );
    }
}

#[test]
fn replacement_beyond_the_tolerated_faults_must_be_forced() {
    let replace = |replica| AdminCommand::ReplaceReplica { replica, member: create_member(9) };
    let force =
        AdminCommand::ForceReplaceReplica { replica: ReplicaId(1), member: create_member(9) };
    for command in [replace(ReplicaId(2)), force] {
        let mut state = State::new();
        state.control.replicas[2].demotion = Some(FaultKind::Silent);
        state.assert_refused(replace(ReplicaId(1)), "replicas [2] are faulty");
        assert_eq!(state.apply_command(ADMINISTRATOR, &command), Ok(()));
    }
}

#[test]
fn new_member_counts_as_faulty_from_its_first_block_without_the_record_of_the_old_one() {
    for old_demotion in [None, Some(FaultKind::WrongOutcome)] {
        let replace = |slot| AdminCommand::ReplaceReplica {
            replica: ReplicaId(slot),
            member: create_member(9 + slot),
        };
        let mut state = State::new();
        state.control.replicas[1].demotion = old_demotion;
        state.control.replicas[0].reports.insert(ReplicaId(1), Timestamp(1));
        state.apply_command(ADMINISTRATOR, &replace(1)).unwrap();
        state.activate_membership();
        state.assert_refused(replace(2), "replicas [1] are faulty");
        assert_eq!(state.control.replicas[1].demotion, Some(FaultKind::Silent));
        assert!(state.control.replicas[0].reports.is_empty());
    }
}

#[test]
fn key_of_a_former_member_is_refused_for_every_slot() {
    let mut state = State::new();
    state.replace_replica(1, create_member(9)).unwrap();
    state.replace_replica(1, create_member(10)).unwrap();
    for (slot, key_seed) in [(1, 1), (2, 1), (1, 9), (3, 9)] {
        let member = Member { key: create_key(key_seed), ..create_member(11) };
        let message = state.replace_replica(slot, member).unwrap_err();
        assert!(message.contains("former member"), "{message}");
    }
    // A former member's addresses remain usable.
    state.replace_replica(1, Member { key: create_key(11), ..create_member(1) }).unwrap();
}

#[test]
fn key_that_an_earlier_release_retired_is_refused() {
    let mut state = State::new();
    state.control.rules.revision = Revision::R2;
    state.replace_replica(1, create_member(9)).unwrap();
    state.control.rules.revision = Revision::CURRENT;
    let (replica, member) = (ReplicaId(1), create_member(1));
    for command in [
        AdminCommand::ReplaceReplica { replica, member: member.clone() },
        AdminCommand::ReplaceReplicaInEpoch { replica, member: member.clone(), epoch: 1 },
        AdminCommand::ForceReplaceReplica { replica, member },
    ] {
        state.assert_refused(command, "may be a former member's");
    }
    let replace = |seed, epoch| AdminCommand::ReplaceReplicaWithNewKey {
        replica,
        member: create_member(seed),
        epoch,
    };
    state.assert_refused(replace(10, Some(0)), "checked in epoch 0");
    assert_eq!(state.apply_command(ADMINISTRATOR, &replace(10, Some(1))), Ok(()));
    state.activate_membership();
    state.assert_refused(replace(9, None), "belongs to a former member");
    assert!(state.replace_replica(1, create_member(1)).is_err());
}

#[test]
fn rekey_lifts_a_revocation_only_under_a_released_revision() {
    for (revision, is_revoked) in [(Revision::R3, false), (Revision::R4, true)] {
        let (mut state, client, key) = (State::new(), ClientId(1), create_key(2));
        state.control.rules.revision = revision;
        let record = ClientRecord::new(create_profile(create_key(1), false, 1));
        state.registry.insert(client, ClientRecord { is_revoked: true, ..record });
        let result = state.apply_command(ADMINISTRATOR, &AdminCommand::RekeyClient { client, key });
        assert_eq!(
            [result.is_err(), state.registry.get(client).unwrap().is_revoked],
            [is_revoked; 2]
        );
    }
}

#[test]
fn upgraded_state_adds_no_client_until_its_owners_are_confirmed() {
    let mut state = State::new();
    state.control.rules.revision = Revision::R3;
    let genesis = Snapshot::create_genesis(state.control, Sequence(0), [], []);
    let mut replicated = ReplicatedState::decode(genesis.into()).unwrap();
    replicated.upgrade_rules(Revision::R4);
    let checkpoint = Snapshot::create_genesis(replicated.control, Sequence(0), [], []);
    state.control = decode::<Manifest>(&encode(checkpoint.manifest())).unwrap().control;
    let profile = ClientProfile { name: "new".into(), ..create_profile(create_key(1), false, 1) };
    let command = AdminCommand::AddClient { client: ClientId(1), profile };
    state.assert_refused(command.clone(), UNCHECKED_OWNERS_ERROR);
    state.apply_command(ADMINISTRATOR, &AdminCommand::ConfirmOwners).unwrap();
    assert_eq!(state.apply_command(ADMINISTRATOR, &command), Ok(()));
}

#[test]
fn name_of_several_clients_selects_none() {
    let mut state = State::new();
    assert_eq!(state.registry.find_client("client"), Ok(ADMINISTRATOR));
    state.registry.insert(ClientId(1), ClientRecord::new(create_profile(create_key(1), false, 1)));
    assert!(state.registry.find_client("client").unwrap_err().contains("several clients"));
    assert_eq!(state.registry.find_client("id:1"), Ok(ClientId(1)));
}

#[test]
fn replacement_of_a_released_revision_keeps_its_outcome() {
    let mut state = State::new();
    state.control.rules.revision = Revision::R2;
    state.replace_replica(1, create_member(9)).unwrap();
    assert_eq!(state.replace_replica(1, create_member(1)), Ok(()));
}

#[test]
fn replacement_that_was_checked_in_an_earlier_epoch_is_refused() {
    let replace = |epoch| AdminCommand::ReplaceReplicaInEpoch {
        replica: ReplicaId(1),
        member: create_member(9),
        epoch,
    };
    let mut state = State::new();
    state.replace_replica(2, create_member(8)).unwrap();
    state.control.replicas[2].demotion = None;
    state.assert_refused(replace(0), "checked in epoch 0");
    assert_eq!(state.apply_command(ADMINISTRATOR, &replace(1)), Ok(()));
}

#[test]
fn commands_do_not_visit_every_client_of_a_full_registry() {
    let mut state = State::new();
    let record = ClientRecord::new(create_profile(create_key(1), false, 1));
    (1..MAX_CLIENT_COUNT as u32)
        .for_each(|client| state.registry.insert(ClientId(client), record.clone()));
    let started_at = std::time::Instant::now();
    for client in (1..=5000).map(ClientId) {
        state.apply_command(ADMINISTRATOR, &AdminCommand::RevokeClient { client }).unwrap();
        // All take about a millisecond, and 15 s if each visits every client.
        assert!(started_at.elapsed().as_secs() < 3, "only {client} commands have finished");
    }
}

#[test]
fn logic_version_never_decreases() {
    let set_version = |version| AdminCommand::SetLogicVersion { version: LogicVersion(version) };
    let mut state = State::new();
    assert_eq!(state.apply_command(ADMINISTRATOR, &set_version(3)), Ok(()));
    state.assert_refused(set_version(2), "version 3 is in force");
    assert_eq!(state.control.rules.logic_version, LogicVersion(3));
}

fn generate_command() -> impl Strategy<Value = AdminCommand> {
    let key = prop_oneof![
        4 => (0..12u8).prop_map(create_key),
        1 => prop::sample::select(&INVALID_KEYS[..]),
        1 => any::<[u8; 32]>().prop_map(PublicKey),
    ];
    let address = || prop_oneof![4 => "host-[0-9]:[0-3]", 1 => ".{0,600}"];
    let weight = prop_oneof![0..3u16, any::<u16>()];
    let fields = (0..7, 0..4u32, key, address(), address(), weight, any::<(bool, u8, u32)>());
    fields.prop_map(
        |(kind, client, key, peer_address, client_address, weight, (flag, slot, number))| {
            let (client, replica) =
                (ClientId(client), ReplicaId(if flag { slot % 5 } else { slot }));
            let profile =
                ClientProfile { name: peer_address.clone(), ..create_profile(key, flag, weight) };
            let member = Member { key, peer_address, client_address };
            let (roles, object_quota) = (Some(number), flag.then_some(u64::MAX));
            match kind {
                0 => AdminCommand::AddClient { client, profile },
                1 => AdminCommand::RevokeClient { client },
                2 => AdminCommand::RekeyClient { client, key },
                3 => AdminCommand::ReplaceReplica { replica, member },
                4 => AdminCommand::ForceReplaceReplica { replica, member },
                5 => {
                    AdminCommand::UpdateClient { client, roles, weight: Some(weight), object_quota }
                }
                _ => AdminCommand::SetLogicVersion { version: LogicVersion(number % 4) },
            }
        },
    )
}

proptest! {
    #![proptest_config(selex_testing::create_config())]

    #[test]
    fn any_commands_leave_a_usable_cluster(
        commands in prop::collection::vec((0..2u32, generate_command()), 0..40),
    ) {
        let mut state = State::new();
        for (caller, command) in commands {
            // The sessions refuse a revoked client's requests before they are commands.
            if state.registry.get(ClientId(caller)).is_some_and(|record| record.is_revoked) {
                continue;
            }
            let before = state.copy_contents();
            if state.apply_command(ClientId(caller), &command).is_err() {
                prop_assert_eq!(state.copy_contents(), before);
            }
            if let Some(next) = state.control.next_membership.take() {
                prop_assert_eq!(next.validate(), Ok(()));
                state.control.membership = next;
            }
            prop_assert!(state.control.rules.logic_version >= LogicVersion::INITIAL);
            prop_assert!(!state.registry.get_administrator_keys().is_empty());
            for (_, record) in state.registry.iter() {
                prop_assert!(record.profile.key.validate().is_ok() && record.profile.weight > 0);
            }
        }
    }
}

#[test]
fn activation_of_an_unknown_revision_stops_this_build() {
    let (mut state, newest) = (State::new(), Revision::NEWEST as u8);
    state.assert_refused(AdminCommand::SetRevision { revision: newest - 1 }, "cannot read");
    for (revision, is_implemented) in [(newest, true), (newest + 1, false)] {
        state.apply_command(ADMINISTRATOR, &AdminCommand::SetRevision { revision }).unwrap();
        assert_eq!(state.control.rules.check_revision().is_ok(), is_implemented);
    }
}

fn create_attachment() -> AdminCommand {
    AdminCommand::AcknowledgeArchive(selex_types::ArchiveAcknowledgement {
        archiver: selex_types::ArchiverId([1; 8]),
        location: String::new(),
        archived_sequence: Sequence(0),
        may_attach: true,
        replaces_unnamed: false,
        previous_sequence: Sequence(0),
        may_rewind: true,
        first_pending_dataset: 1,
    })
}

#[test]
fn archiver_attaches_only_under_revision_5() {
    let mut state = State::new();
    state.control.rules.revision = Revision::R4;
    assert_eq!(create_attachment().get_required_revision(), Revision::R5);
    state.assert_refused(create_attachment(), "needs revision 5");
    state.apply_command(ADMINISTRATOR, &AdminCommand::SetRevision { revision: 5 }).unwrap();
    state.apply_command(ADMINISTRATOR, &create_attachment()).unwrap();
    let genesis = Snapshot::create_genesis(state.control.clone(), Sequence(0), [], []);
    let rules = decode::<Manifest>(&encode(genesis.manifest())).unwrap().control.rules;
    assert!(rules.may_have_unnamed_archiver() && rules.archivers.entries.len() == 1);
}

#[test]
fn former_version_that_an_archiver_needs_stays_listed() {
    let mut state = State::new();
    state.apply_command(ADMINISTRATOR, &create_attachment()).unwrap();
    for number in 1..=selex_types::limits::MAX_FORMER_DATASET_COUNT as u32 + 1 {
        let content =
            selex_types::DatasetContent { digest: Default::default(), byte_count: number.into() };
        let (version, datasets) =
            (selex_types::DatasetVersion { number, content }, &mut state.control.rules.datasets);
        datasets.stage_version("risk", content).unwrap();
        datasets.activate_version("risk", version, Sequence(1)).unwrap();
    }
    let removal = AdminCommand::RemoveDataset { name: "risk".into() };
    state.assert_refused(removal.clone(), "lacks 128 former versions");
    let archiver = selex_types::ArchiverId([1; 8]);
    state.apply_command(ADMINISTRATOR, &AdminCommand::DetachArchiver { archiver }).unwrap();
    state.apply_command(ADMINISTRATOR, &removal).unwrap();
}
