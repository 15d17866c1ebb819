//! The schemas of the types that have more than one JSON form, or that no OpenAPI format fits.

use utoipa::openapi::schema::{ObjectBuilder, SchemaType};
use utoipa::openapi::{RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::{Decimal, Name};

fn create_schema(number_type: Type, description: &str) -> RefOr<Schema> {
    let types = SchemaType::from_iter([Type::String, number_type]);
    ObjectBuilder::new().schema_type(types).description(Some(description)).into()
}

impl PartialSchema for Name {
    fn schema() -> RefOr<Schema> {
        create_schema(Type::Integer, "A name such as `ESH7`, or a number.")
    }
}

impl ToSchema for Name {}

impl PartialSchema for Decimal {
    fn schema() -> RefOr<Schema> {
        let description = "An exact number, such as `\"110.515625\"`. A book without a currency \
            has only integers, in minor units. In a book with a currency, an amount needs a decimal \
            point.";
        create_schema(Type::Number, description)
    }
}

impl ToSchema for Decimal {}

/// `int64` is signed, and code generators map an integer of another format to 32 bits. They map a number
/// without a format to a type such as Java's `BigDecimal`.
pub(crate) fn create_work_result_schema() -> RefOr<Schema> {
    let description = "The result of the simulated CPU work: an unsigned integer of up to 64 bits.";
    ObjectBuilder::new().schema_type(Type::Number).description(Some(description)).into()
}
