//! The datasets of a generated state, and the execution of a request under them.

use std::sync::Arc;

use bytes::Bytes;
use selex_service::{Context, Service, run_request};
use selex_types::limits::DATASET_ALIGNMENT;
use selex_types::{
    Dataset, DatasetContent, DatasetEntry, DatasetTable, DatasetVersion, Digest, Object, Outcome,
    Plan, create_absent_input,
};

use crate::Model;

/// What a new cluster has after the uploads of [`Model::generate_datasets`], in their order.
#[derive(Default)]
pub struct GeneratedDatasets {
    table: DatasetTable,
    datasets: Vec<Arc<Dataset>>,
}

impl GeneratedDatasets {
    pub fn generate(model: &dyn Model) -> Self {
        let mut generated = Self::default();
        for ((name, bytes), number) in model.generate_datasets().into_iter().zip(1..) {
            let (digest, byte_count) = (Digest::of_bytes(&bytes), bytes.len() as u64);
            let version = DatasetVersion { number, content: DatasetContent { digest, byte_count } };
            let mut buffer = Vec::<u8>::with_capacity(bytes.len() + DATASET_ALIGNMENT);
            let offset = buffer.as_ptr().addr().wrapping_neg() % DATASET_ALIGNMENT;
            buffer.resize(offset, 0);
            buffer.extend(bytes);
            let bytes = Bytes::from_owner(buffer).slice(offset..);
            generated.datasets.push(Arc::new(Dataset { version, bytes }));
            let entry = DatasetEntry { name: name.into(), active: Some(version), staged: None };
            generated.table.entries.push(entry);
        }
        generated
    }

    /// Iterates over the datasets with their names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Dataset)> {
        let names = self.table.entries.iter().map(|entry| entry.name.as_str());
        names.zip(self.datasets.iter().map(Arc::as_ref))
    }

    /// Like [`run_request`], for a `plan` that names datasets as a service does. Their inputs are ignored.
    pub fn run_request(
        &self,
        service: &dyn Service,
        context: &Context,
        payload: &[u8],
        plan: &Plan,
        inputs: &[Object],
    ) -> (Outcome, Vec<Object>) {
        if !plan.accesses.iter().any(|access| access.object.is_dataset()) {
            return run_request(service, context, payload, plan, inputs);
        }
        let (mut plan, mut inputs) = (plan.clone(), inputs.to_vec());
        self.table.resolve_plan(&mut plan);
        let accesses = plan.accesses.iter().zip(&mut inputs);
        for (access, input) in accesses.filter(|(access, _)| access.object.is_dataset()) {
            let dataset = create_absent_input(access.object, &self.datasets);
            *input = dataset.expect("each active version was generated");
        }
        run_request(service, context, payload, &plan, &inputs)
    }
}
