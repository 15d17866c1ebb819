//! Compares [`ObjectView`] with a `Vec<u8>`. Set `PROPTEST_RNG_SEED` to explore other cases.

use proptest::collection::vec;
use proptest::prelude::*;
use selex_service::limits::PAGE_BYTES;
use selex_service::{Access, AccessMode, Object, ObjectId, ObjectView};
use selex_testing::create_config;

#[derive(Clone, Debug)]
enum Operation {
    Read { offset: usize, length: usize },
    Write { offset: usize, length: usize },
    Append { length: usize },
    Resize { length: usize },
}

/// Most lengths lie next to a page boundary.
fn generate_length() -> impl Strategy<Value = usize> {
    let near_boundary = (0..4usize, 0..3usize)
        .prop_map(|(page_count, offset)| (page_count * PAGE_BYTES + offset).saturating_sub(1));
    prop_oneof![3 => near_boundary, 1 => 0..4 * PAGE_BYTES]
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    (0..4, generate_length(), generate_length()).prop_map(|(kind, offset, length)| match kind {
        0 => Operation::Read { offset, length },
        1 => Operation::Write { offset, length },
        2 => Operation::Append { length },
        _ => Operation::Resize { length },
    })
}

fn create_bytes(seed: usize, length: usize) -> Vec<u8> {
    (0..length).map(|index| ((seed + index) % 251 + 1) as u8).collect()
}

fn apply_operation(operation: Operation, seed: usize, view: &mut ObjectView, model: &mut Vec<u8>) {
    let clamp_range =
        |offset: usize, length| offset.min(model.len())..model.len().min(offset + length);
    match operation {
        Operation::Read { offset, length } => {
            let range = clamp_range(offset, length);
            let mut buffer = vec![0; range.len()];
            view.read_at(range.start, &mut buffer);
            assert!(buffer == model[range]);
        }
        Operation::Write { offset, length } => {
            let range = clamp_range(offset, length);
            let bytes = create_bytes(seed, range.len());
            view.write_at(range.start, &bytes);
            model[range].copy_from_slice(&bytes);
        }
        Operation::Append { length } => {
            view.append(&create_bytes(seed, length));
            model.extend(create_bytes(seed, length));
        }
        Operation::Resize { length } => {
            view.resize(length);
            model.resize(length, 0);
        }
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn view_matches_a_vector(
        length in generate_length(),
        operations in vec(generate_operation(), 0..12),
    ) {
        let mut model = create_bytes(0, length);
        let input = Object::from_bytes(model.clone().into()).unwrap();
        let access = Access { object: ObjectId(1), mode: AccessMode::Write };
        let mut view = ObjectView::new(access, input.clone());
        for (index, operation) in operations.into_iter().enumerate() {
            apply_operation(operation, index + 1, &mut view, &mut model);
            prop_assert_eq!(view.len(), model.len());
            prop_assert!(view.iter_pages().eq(model.chunks(PAGE_BYTES)));
        }
        prop_assert_eq!(view.input_digest(), input.digest());
        prop_assert_eq!(view.into_object(), Object::from_bytes(model.into()).unwrap());
    }
}
