//! Requests of revisions 1 and 2 must have the plans, replies, errors and objects that their
//! releases gave them.

use std::time::Duration;

use selex_margin::Operation;
use selex_service::{Digest, LogicVersion, Revision, Service};

use crate::requests::{Request, create_book, generate_request};

/// What the margin service of commit 1ece356 gives under logic versions 1 and 2.
const EXPECTED_DIGESTS: [&str; 2] = [
    "8d11883c25d7a43cc1ce5d7798b8ecf624968bd45be1415894c19d0f3afa3886",
    "917beb83cd9b41d92d03d07cc2da515d8a2d224599edf9343cc074b09ee869ec",
];

/// The same for commit e8ea8d9.
const REVISION_2_DIGESTS: [&str; 2] = [
    "e88c6c31581ddba2579cd171fdccbb091d89967a445062acb60201ff300a07dd",
    "69bd89a4b270f137692c6a98dc0afcb29031d9362e732a0552e3579c05f61023",
];

fn compute_outcome_digest(revision: Revision, logic_version: u32) -> String {
    let mut digest = Digest::ZERO;
    for book_index in 0..40 {
        let mut fixture = create_book();
        (fixture.revision, fixture.logic_version) = (revision, LogicVersion(logic_version));
        for index in 0..500 {
            if index % 100 == 99 {
                fixture.advance_time(Duration::from_secs(13 * 3_600));
            }
            let Request { caller, name, mut fields } =
                generate_request(book_index * 500 + index, revision, 0);
            fields["operation"] = name.into();
            let payload = serde_json::from_value::<Operation>(fields).unwrap().encode();
            let (plan, result) = (
                fixture.service.plan_for_revision(&payload, revision),
                fixture.run_payload(caller, &payload),
            );
            let objects: Vec<_> =
                fixture.objects.iter().map(|(id, object)| (id, object.digest())).collect();
            digest = Digest::of_value("outcomes", &(digest, &payload[..], plan, result, objects));
        }
    }
    digest.to_string()
}

#[test]
fn requests_of_revision_1_keep_their_outcomes() {
    assert_eq!(
        [1, 2].map(|version| compute_outcome_digest(Revision::R1, version)),
        EXPECTED_DIGESTS
    );
}

#[test]
fn requests_of_revision_2_keep_their_outcomes() {
    assert_eq!(
        [1, 2].map(|version| compute_outcome_digest(Revision::R2, version)),
        REVISION_2_DIGESTS
    );
}
