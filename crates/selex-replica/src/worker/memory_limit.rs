//! The limits that the operating system puts on this process's memory.

use std::path::Path;

use procfs::{Current, Meminfo};
use rustix::process::{Resource, getrlimit};

/// What a worker uses beyond its cache under a light load: the prefaulted buffers, the cache of shared
/// objects, the allocator's headroom, and a coordinator with a small state.
const MIN_OVERHEAD_BYTES: u64 = 1 << 30;
/// The same under full load, with as many unwritten outputs as admission allows.
const FULL_LOAD_OVERHEAD_BYTES: u64 = 2 << 30;

/// Refuses a cache that would get the process killed once it is full, which may be hours later.
pub fn check_cache_size(cache_bytes: u64) -> anyhow::Result<()> {
    let process_limits = [
        (Meminfo::current().ok().map(|memory| memory.mem_total), "the machine's memory"),
        (getrlimit(Resource::As).current, "RLIMIT_AS"),
        (getrlimit(Resource::Data).current, "RLIMIT_DATA"),
    ];
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = (process_limits.into_iter())
        .filter_map(|(limit_bytes, origin)| Some((limit_bytes?, origin.to_owned())))
        .chain(read_cgroup_limits(Path::new("/sys/fs/cgroup"), &cgroups));
    limits
        .min()
        .map_or(Ok(()), |(limit_bytes, origin)| check_limit(cache_bytes, limit_bytes, &origin))
}

fn check_limit(cache_bytes: u64, limit_bytes: u64, origin: &str) -> anyhow::Result<()> {
    let describe_shortage = |overhead_bytes: u64| {
        format!(
            "{overhead_bytes} bytes more than cache_bytes, which is {cache_bytes}, but the process's \
             memory limit is {limit_bytes} bytes ({origin}); raise the limit, or lower cache_bytes"
        )
    };
    let remaining_bytes = limit_bytes.saturating_sub(cache_bytes);
    anyhow::ensure!(
        remaining_bytes >= MIN_OVERHEAD_BYTES,
        "a worker needs {}",
        describe_shortage(MIN_OVERHEAD_BYTES)
    );
    if remaining_bytes < FULL_LOAD_OVERHEAD_BYTES {
        tracing::warn!(
            "under full load, a worker needs {}",
            describe_shortage(FULL_LOAD_OVERHEAD_BYTES)
        );
    }
    Ok(())
}

/// Returns the limit in bytes and the file of each cgroup in `cgroups`, and of its ancestors.
/// `cgroups` has the format of `/proc/self/cgroup`.
fn read_cgroup_limits(mount_point: &Path, cgroups: &str) -> Vec<(u64, String)> {
    let mut paths = Vec::new();
    for line in cgroups.lines() {
        let (hierarchy, cgroup, file_name) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", cgroup] => ("", cgroup, "memory.max"),
            [_, "memory", cgroup] => ("memory", cgroup, "memory.limit_in_bytes"),
            _ => continue,
        };
        let ancestors = Path::new(cgroup.trim_start_matches('/')).ancestors();
        paths.extend(ancestors.map(|path| mount_point.join(hierarchy).join(path).join(file_name)));
    }
    let read_limit = |path: &Path| std::fs::read_to_string(path).ok()?.trim().parse().ok();
    paths.iter().filter_map(|path| Some((read_limit(path)?, path.display().to_string()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_must_cover_the_cache_and_the_rest_of_the_process() {
        let cache_bytes = selex_config::WorkerSettings::default().cache_bytes;
        let error = check_limit(cache_bytes, 512 << 20, "memory.max").unwrap_err().to_string();
        assert!(error.contains("memory limit is 536870912 bytes (memory.max)"), "{error}");
        check_limit(cache_bytes, 2 << 30, "memory.max").unwrap();
    }

    #[test]
    fn limits_of_ancestors_apply_in_both_cgroup_versions() {
        let directory = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("system/selex/memory.max", "max\n"),
            ("system/memory.max", "1000\n"),
            ("other/memory.max", "5\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let cgroups = "4:memory:/container\n1:cpu:/other\n0::/system/selex\n";
        let limits = read_cgroup_limits(directory.path(), cgroups);
        assert_eq!(Vec::from_iter(limits.iter().map(|limit| limit.0)), [2000, 1000]);
    }
}
