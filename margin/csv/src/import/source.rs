//! The directory of an import: its files, its manifest, and the errors that they have shown so far.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use selex_margin::{MAX_LOGIC_VERSION, RISK_ARRAYS_LOGIC_VERSION};
use selex_types::LogicVersion;

use crate::report::ErrorReport;
use crate::schema::{
    CLOSED_LOTS, ExportManifest, FORMAT_VERSION, MANIFEST_FILE_NAME, POSITIONS, SORT_INDEX, Schema,
    TRADES,
};
use crate::table::{BookContext, Table};
use crate::{CsvError, ImportOptions, Omissions};

pub(super) struct Source {
    pub directory: PathBuf,
    /// Present if the directory is an export.
    pub manifest: Option<ExportManifest>,
    pub book: Arc<BookContext>,
    pub errors: ErrorReport,
    /// What the import has assumed, and what it has accepted only because it was exported.
    pub warnings: ErrorReport,
    /// Whether it has risk arrays that are not those of an exported cluster.
    pub has_new_arrays: bool,
    unopened_paths: Vec<PathBuf>,
}

impl Source {
    /// Returns a source that has no files of its own.
    pub fn new(directory: &Path, options: ImportOptions) -> Self {
        Self {
            directory: directory.into(),
            manifest: None,
            book: Arc::new(BookContext { options, ..BookContext::default() }),
            errors: ErrorReport::default(),
            warnings: ErrorReport::default(),
            has_new_arrays: false,
            unopened_paths: Vec::new(),
        }
    }

    pub fn open(directory: &Path, options: ImportOptions) -> Result<Self, CsvError> {
        let mut errors = ErrorReport::default();
        if directory.is_file() {
            errors.add_file_error(directory, "file", "expected the directory of the CSV files");
            return Err(errors.into());
        }
        let entries = directory.read_dir().map_err(CsvError::for_io(directory))?;
        let paths = entries.map(|entry| entry.map(|entry| entry.path()));
        let mut unopened_paths: Vec<_> =
            paths.collect::<Result<_, _>>().map_err(CsvError::for_io(directory))?;
        unopened_paths.sort();
        let mut source = Self { unopened_paths, ..Self::new(directory, options) };
        if let Some(path) = source.find_file(MANIFEST_FILE_NAME) {
            match read_manifest(&path) {
                Ok(manifest) => source.manifest = Some(manifest),
                Err(cause) => source.errors.add_file_error(&path, "manifest", cause),
            }
        }
        Ok(source)
    }

    /// Whether the files are a cluster's state, which is imported even where a new book is refused.
    pub fn is_export(&self) -> bool {
        self.manifest.is_some()
    }

    /// Refuses an export's files without the manifest, which has their logic version and their omissions.
    /// It must precede the opening of the optional files.
    pub fn check_manifest(&mut self, has_sort_index: bool) {
        let mut file_names = [CLOSED_LOTS.file_name, TRADES.file_name].into_iter();
        let evidence = file_names.find(|name| self.has_unopened_file(name));
        let path = self.directory.join(MANIFEST_FILE_NAME);
        if let Some(name) = evidence.or(has_sort_index.then_some(SORT_INDEX.name))
            && !self.is_export()
            && !path.exists()
        {
            let message = format_args!(
                "the file is missing, but only an export has {name}; copy the export's whole \
                 directory, since the margins depend on its logic version and its risk arrays"
            );
            self.errors.add_file_error(&path, "missing", message);
        }
    }

    fn has_unopened_file(&self, name: &str) -> bool {
        let mut names = self.unopened_paths.iter().filter_map(|path| path.file_name());
        names.any(|actual| actual.eq_ignore_ascii_case(name))
    }

    pub fn add_warning(&mut self, file_name: &str, cause: &'static str, message: impl Display) {
        self.warnings.add_file_error(&self.directory.join(file_name), cause, message);
    }

    /// Whether release 0.1 exported the files.
    pub fn is_export_format_1(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| manifest.format_version == 1)
    }

    /// Returns the version that computed an export's margins, or the first one that suits the book.
    pub fn get_logic_version(&self) -> LogicVersion {
        if self.has_new_arrays {
            return LogicVersion(RISK_ARRAYS_LOGIC_VERSION);
        }
        let exported = self.manifest.iter().filter_map(|manifest| manifest.logic_version);
        exported.fold(LogicVersion::INITIAL, Ord::max)
    }

    /// File names ignore case.
    pub fn find_file(&mut self, name: &str) -> Option<PathBuf> {
        let has_name = |path: &mut PathBuf| {
            path.file_name().is_some_and(|actual| actual.eq_ignore_ascii_case(name))
        };
        let mut paths = self.unopened_paths.extract_if(.., has_name);
        let first = paths.next()?;
        for other in paths {
            let message = format_args!("{} has the same name; remove one", first.display());
            self.errors.add_file_error(&other, "name", message);
        }
        Some(first)
    }

    /// Returns `None` after recording an error.
    pub fn open_table<const COLUMN_COUNT: usize>(
        &mut self,
        schema: &'static Schema<COLUMN_COUNT>,
    ) -> Option<Table<COLUMN_COUNT>> {
        let Some(path) = self.find_file(schema.file_name) else {
            let columns = schema.list_columns(schema.required_count).join(", ");
            let message = format_args!("the file is missing; it needs the columns {columns}");
            self.errors.add_file_error(&self.directory.join(schema.file_name), "missing", message);
            return None;
        };
        self.open_path(path, schema)
    }

    /// Like [`Self::open_table`], for a file of any name.
    pub fn open_path<const COLUMN_COUNT: usize>(
        &mut self,
        path: PathBuf,
        schema: &'static Schema<COLUMN_COUNT>,
    ) -> Option<Table<COLUMN_COUNT>> {
        let export_format = self.manifest.as_ref().map(|manifest| manifest.format_version);
        let table = Table::open(path.clone(), schema, self.book.clone(), export_format);
        table.map_err(|cause| self.errors.add_file_error(&path, "header", cause)).ok()
    }

    /// A file that the manifest lists with rows, or that an option names, is not optional.
    pub fn open_optional_table<const COLUMN_COUNT: usize>(
        &mut self,
        schema: &'static Schema<COLUMN_COUNT>,
    ) -> Option<Table<COLUMN_COUNT>> {
        let name = schema.file_name;
        let is_expected =
            self.get_exported_row_count(name) > Some(0) || self.book.options.refers_to_file(name);
        (self.has_unopened_file(name) || is_expected).then(|| self.open_table(schema))?
    }

    fn get_exported_row_count(&self, file_name: &str) -> Option<u64> {
        self.manifest.as_ref()?.row_counts.get(file_name).copied()
    }

    /// Detects an exported file that has lost whole rows, and repeated rows of positions, which have
    /// no unique key. `row_count` is `None` for an unread file.
    pub fn check_row_count(&mut self, file_name: &str, row_count: Option<u64>) {
        if let Some((row_count, expected)) = row_count.zip(self.get_exported_row_count(file_name))
            && (row_count < expected || row_count > expected && file_name == POSITIONS.file_name)
        {
            let message = format_args!(
                "it has {row_count} rows, and the export wrote {expected}; if rows were removed or \
                 added on purpose, change its count in {MANIFEST_FILE_NAME}"
            );
            self.errors.add_file_error(&self.directory.join(file_name), "row count", message);
        }
    }

    /// Returns the files that the import has not opened, apart from hidden ones.
    pub fn list_unused_files(&self) -> Vec<PathBuf> {
        let is_hidden = |path: &Path| {
            path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."))
        };
        self.unopened_paths
            .iter()
            .filter(|path| path.is_file() && !is_hidden(path))
            .cloned()
            .collect()
    }
}

impl Omissions {
    /// Returns `None` unless `directory` is an export.
    pub fn read(directory: &Path) -> Result<Option<Self>, CsvError> {
        let source = Source::open(directory, ImportOptions::default())?;
        Ok(source.manifest.map(|manifest| manifest.omitted))
    }
}

fn read_manifest(path: &Path) -> Result<ExportManifest, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let mut manifest: ExportManifest = toml::from_str(&text).map_err(|error| error.to_string())?;
    if let Some(version) = manifest.logic_version.filter(|it| it.0 > MAX_LOGIC_VERSION) {
        return Err(format!("logic_version is {version}; expected at most {MAX_LOGIC_VERSION}"));
    }
    if manifest.format_version > 1 && manifest.logic_version.is_none() {
        return Err("logic_version is missing".into());
    }
    // Formats 1 to 4 do not say whether the cluster has had risk arrays.
    manifest.omitted.tail_count |= manifest.format_version <= 4
        && manifest.risk_arrays_digest.is_none()
        && manifest.logic_version.is_some_and(|version| version.0 >= RISK_ARRAYS_LOGIC_VERSION);
    match manifest.format_version {
        1..=FORMAT_VERSION => Ok(manifest),
        version => Err(format!("format_version is {version}; expected 1 to {FORMAT_VERSION}")),
    }
}
