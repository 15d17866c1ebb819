use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use selex_types::limits::PAGE_BYTES;
use selex_types::{ChangedPage, Object, ObjectDelta, Page, decode, encode};

use crate::create_config;

/// Contents built from few distinct pages, so that two objects often share some.
fn generate_contents() -> impl Strategy<Value = Vec<u8>> {
    (vec(0..3u8, 0..5), generate_page()).prop_map(|(fills, tail)| {
        fills
            .into_iter()
            .flat_map(|fill| [fill; PAGE_BYTES])
            .chain(tail)
            .take(5 * PAGE_BYTES)
            .collect()
    })
}

/// Pages whose lengths lie at and around the limits.
fn generate_page() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![0..3usize, PAGE_BYTES - 1..=PAGE_BYTES + 1];
    (0..3u8, length).prop_map(|(fill, length)| vec![fill; length])
}

fn generate_changed_page() -> impl Strategy<Value = ChangedPage> {
    let create_suffix = |(kept_bytes, suffix, is_full): (u16, Vec<u8>, _)| ChangedPage::Appended {
        kept_bytes,
        suffix: suffix.into(),
        is_full,
    };
    let kept_bytes = prop_oneof![0..3u16, 8191..8194u16];
    prop_oneof![
        generate_page().prop_map(ChangedPage::from),
        (kept_bytes, generate_page(), any::<bool>()).prop_map(create_suffix)
    ]
}

fn create_object(contents: &[u8]) -> Object {
    Object::from_bytes(Bytes::copy_from_slice(contents)).unwrap()
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn pages_that_are_hashed_together_have_their_blake3_digests(
        seed: [u8; 32],
        lengths in vec(prop_oneof![9 => Just(PAGE_BYTES), 1 => 0..2 * PAGE_BYTES], 0..50),
    ) {
        let mut stream = blake3::Hasher::new_keyed(&seed).finalize_xof();
        let contents = Vec::from_iter(lengths.into_iter().map(|length| {
            let mut bytes = vec![0; length];
            stream.fill(&mut bytes);
            Bytes::from(bytes)
        }));
        let pages = Page::hash_all(contents.clone());
        prop_assert!(pages.iter().map(Page::bytes).eq(&contents));
        for page in pages {
            prop_assert_eq!(blake3::hash(page.bytes()), page.digest().0);
        }
    }

    #[test]
    fn object_keeps_its_bytes(contents in generate_contents()) {
        let object = create_object(&contents);
        prop_assert_eq!(object.len(), contents.len());
        prop_assert!(object.to_vec() == contents);
    }

    #[test]
    fn digests_are_equal_only_for_equal_bytes(
        left in generate_contents(),
        right in generate_contents(),
    ) {
        let is_same_digest = create_object(&left).digest() == create_object(&right).digest();
        prop_assert_eq!(is_same_digest, left == right);
    }

    #[test]
    fn delta_has_only_changed_pages_and_rebuilds_the_target(
        base in generate_contents(),
        target in generate_contents(),
    ) {
        let delta = create_object(&target).compute_delta(&create_object(&base).list_base_pages(true));
        let pairs = delta.pages.iter().zip(target.chunks(PAGE_BYTES));
        for (index, (page, expected)) in pairs.enumerate() {
            prop_assert_eq!(page.is_none(), base.chunks(PAGE_BYTES).nth(index) == Some(expected));
        }
        prop_assert!(create_object(&base).apply_delta(delta).unwrap().to_vec() == target);
    }

    #[test]
    fn arbitrary_delta_is_rejected_or_has_the_digest_of_its_bytes(
        base in generate_contents(),
        pages in vec(proptest::option::of(generate_changed_page()), 0..6),
    ) {
        if let Ok(object) = create_object(&base).apply_delta(ObjectDelta { pages }) {
            prop_assert_eq!(object.digest(), create_object(&object.to_vec()).digest());
        }
    }
}

#[test]
fn delta_has_only_the_suffix_of_a_page_that_starts_with_its_base() {
    let pad = |bytes: &[u8]| [bytes, &vec![0; PAGE_BYTES - bytes.len()]].concat();
    for (base, target, expected_bytes) in [
        (vec![1, 0], vec![1, 0, 0, 2, 0], 3),
        (pad(&[1, 0]), pad(&[1, 0, 0, 2, 0]), 3),
        (vec![1, 2], vec![1, 3, 4], 3),
        (pad(&[1, 2]), pad(&[1, 3, 4]), PAGE_BYTES),
        (vec![1, 2], pad(&[1, 2, 3]), PAGE_BYTES),
    ] {
        let [base, target] = [base, target].map(|contents| create_object(&contents));
        let delta = target.compute_delta(&base.list_base_pages(true));
        assert_eq!(delta.count_bytes(), expected_bytes);
        assert_eq!(base.apply_delta(decode(&encode(&delta)).unwrap()), Ok(target.clone()));
        assert_eq!(target.compute_delta(&base.list_base_pages(false)).count_bytes(), target.len());
    }
}

#[test]
fn encoded_delta_omits_the_trailing_zeros_of_full_pages() {
    for (data_bytes, zero_bytes, max_bytes) in
        [(0, 8192, 256), (257, 7935, 512), (7937, 255, 8192), (10, 1000, 1010)]
    {
        let page = [vec![7; data_bytes], vec![0; zero_bytes]].concat();
        let delta = ObjectDelta { pages: vec![None, Some(page.into())] };
        let mut bytes = encode(&delta).to_vec();
        assert_eq!((bytes.len(), decode(&bytes)), (max_bytes + 10, Ok(delta)));
        // The other tag of the page is no encoding of this delta, and is canonical if it is valid.
        bytes[5] ^= 3;
        assert!(decode::<ObjectDelta>(&bytes).into_iter().all(|other| encode(&other) == bytes));
    }
}
